package io.edgetopk.client;

import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON calls to the administration API of the first coordinator that answers. Thread-safe. */
public final class AdminClient {
    private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final Endpoints endpoints;

    public AdminClient(List<URI> coordinatorUrls, ClientOptions options) {
        endpoints = new Endpoints(coordinatorUrls, options, DEFAULT_REQUEST_TIMEOUT);
    }

    public <T> T get(String path, Class<T> responseType) throws IOException {
        return endpoints.retryWithHealthCheck(
                Endpoints::isTransient,
                baseUrl -> endpoints.exchange(
                        endpoints.createRequest(baseUrl + path).build(), responseType));
    }

    /**
     * Posts {@code body} as JSON, or an empty body if it is null. A command need not be idempotent, so it is repeated
     * only after a failed connection attempt or health check, or a 503 response.
     */
    public <T> T post(String path, @Nullable Object body, Class<T> responseType) throws IOException {
        return sendCommand("POST", path, body, responseType);
    }

    /** Posts a command that is safe to repeat, and repeats it after any transient failure. */
    public <T> T postIdempotent(String path, String mediaType, byte[] body, Class<T> responseType) throws IOException {
        return endpoints.retry(
                Endpoints::isTransient,
                baseUrl -> endpoints.exchangeBulk(
                        "POST",
                        baseUrl + path,
                        Map.of("Content-Type", mediaType),
                        ByteBuffer.wrap(body),
                        responseType));
    }

    /** Like {@link #post}, with the method PUT. */
    public <T> T put(String path, Object body, Class<T> responseType) throws IOException {
        return sendCommand("PUT", path, body, responseType);
    }

    /** Like {@link #post}, with the method DELETE. */
    public <T> T delete(String path, Class<T> responseType) throws IOException {
        return sendCommand("DELETE", path, null, responseType);
    }

    private <T> T sendCommand(String method, String path, @Nullable Object body, Class<T> responseType)
            throws IOException {
        byte[] json = body == null ? new byte[0] : Json.toBytes(body);
        return endpoints.retryWithHealthCheck(AdminClient::isNotExecuted, baseUrl -> {
            HttpRequest request = endpoints
                    .createRequest(baseUrl + path)
                    .header("Content-Type", "application/json")
                    .method(method, HttpRequest.BodyPublishers.ofByteArray(json))
                    .build();
            return endpoints.exchange(request, responseType);
        });
    }

    private static boolean isNotExecuted(IOException failure) {
        return failure instanceof ApiException response
                ? response.getStatusCode() == 503
                : Endpoints.isConnectFailure(failure);
    }
}
