package io.edgetopk.client;

import io.edgetopk.client.api.ApiError;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.time.Duration;

/** An HTTP response whose status is not 2xx. */
public final class ApiException extends IOException {
    private static final long serialVersionUID = 1;
    private static final ApiError FOREIGN_ERROR = new ApiError("unknown", "the response is not an edgetopk error");

    private final int statusCode;
    private final String errorCode;
    private final Duration retryAfter;
    private final byte[] body;

    private ApiException(URI uri, int statusCode, ApiError error, Duration retryAfter, byte[] body) {
        super(uri + ": HTTP " + statusCode + " " + error.code() + ": " + error.message());
        this.statusCode = statusCode;
        this.errorCode = error.code();
        this.retryAfter = retryAfter;
        this.body = body;
    }

    static ApiException fromResponse(URI uri, int statusCode, HttpHeaders headers, byte[] body) {
        long retryAfterSeconds = headers.firstValue("Retry-After")
                .filter(value -> value.matches("[0-9]{1,6}"))
                .map(Long::parseLong)
                .orElse(0L);
        return new ApiException(uri, statusCode, parseError(body), Duration.ofSeconds(retryAfterSeconds), body);
    }

    private static ApiError parseError(byte[] body) {
        try {
            ApiError error = Json.MAPPER.readValue(body, ApiError.class);
            return error == null || error.code() == null ? FOREIGN_ERROR : error;
        } catch (IOException e) {
            return FOREIGN_ERROR; // For example the HTML page of a proxy.
        }
    }

    public int getStatusCode() {
        return statusCode;
    }

    /** Returns the {@code code} of the error body, or {@code "unknown"}. */
    public String getErrorCode() {
        return errorCode;
    }

    /** Parses the error body as {@code type}, for its fields beyond the code and the message. */
    public <T> T readBody(Class<T> type) throws IOException {
        return Json.MAPPER.readValue(body, type);
    }

    /** Returns whether the same request can succeed later. */
    public boolean isRetryable() {
        return statusCode == 408 || statusCode == 429 || (statusCode >= 500 && statusCode != 501);
    }

    Duration getRetryAfter() {
        return retryAfter;
    }
}
