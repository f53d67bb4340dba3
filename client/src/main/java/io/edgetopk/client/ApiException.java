package io.edgetopk.client;

import io.edgetopk.client.api.ApiError;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An HTTP response whose status is not 2xx. */
public final class ApiException extends IOException {
    private static final long serialVersionUID = 1;
    private static final ApiError FOREIGN_ERROR = new ApiError("unknown", "the response is not an edgetopk error");

    /** {@code HttpURLConnection} discards the body of a 401 to a streamed request. */
    private static final ApiError TOKEN_ERROR = new ApiError("unauthorized", "the token is missing or not valid");

    private final int statusCode;
    private final String errorCode;
    private final Duration retryAfter;
    private final byte[] body;

    private ApiException(@Nullable String message, int statusCode, String errorCode, Duration retryAfter, byte[] body) {
        super(message);
        this.statusCode = statusCode;
        this.errorCode = errorCode;
        this.retryAfter = retryAfter;
        this.body = body;
    }

    static ApiException fromResponse(URI uri, int statusCode, @Nullable String retryAfter, byte[] body) {
        long retryAfterSeconds = Optional.ofNullable(retryAfter)
                .filter(value -> value.matches("[0-9]{1,6}"))
                .map(Long::parseLong)
                .orElse(0L);
        ApiError error = statusCode == 401 && body.length == 0 ? TOKEN_ERROR : parseError(body);
        String message = uri + ": HTTP " + statusCode + " " + error.code() + ": " + error.message();
        return new ApiException(message, statusCode, error.code(), Duration.ofSeconds(retryAfterSeconds), body);
    }

    ApiException copy() {
        return new ApiException(getMessage(), statusCode, errorCode, retryAfter, body);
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
