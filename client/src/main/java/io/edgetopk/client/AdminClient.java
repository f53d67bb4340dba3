package io.edgetopk.client;

import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.Tokens;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * JSON calls to the administration API of the first coordinator that answers. Thread-safe.
 *
 * <p>A command on a ranking or a site first reads that object's revision, and sends it in {@code If-Match}. If the request is
 * delayed beyond a later command, it therefore has no effect.
 */
public final class AdminClient {
    private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final String TOKENS_PATH = "/v1/admin/tokens";
    private static final Pattern OBJECT_PATH = Pattern.compile("/v1/admin/(rankings|sites)/[^/?]+");

    private final Endpoints endpoints;

    public AdminClient(List<URI> coordinatorUrls, ClientOptions options) {
        endpoints = new Endpoints(coordinatorUrls, options, DEFAULT_REQUEST_TIMEOUT);
    }

    /**
     * Makes the coordinators refuse every certificate that has been issued to the site so far.
     *
     * @param discardsReports also removes its events from every ranking
     */
    public Admin.Result revokeSite(String siteId, boolean discardsReports) throws IOException {
        return post(
                "/v1/admin/sites/" + Endpoints.encodeComponent(siteId) + "/revoke?discard=" + discardsReports,
                null,
                Admin.Result.class);
    }

    /** Returns the new token, which cannot be read again. */
    public String createToken(Tokens.Spec spec) throws IOException {
        return post(TOKENS_PATH, spec, Tokens.Created.class).token();
    }

    public Tokens.Listing listTokens() throws IOException {
        return get(TOKENS_PATH, Tokens.Listing.class);
    }

    /** Makes every replica refuse the token, and end its streams. */
    public Admin.Result revokeToken(String name) throws IOException {
        return delete(TOKENS_PATH + "/" + Endpoints.encodeComponent(name), Admin.Result.class);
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

    /** Like {@link #post}, with the method PUT. It is also repeated after a concurrent change of its object. */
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
        Map<String, String> precondition = fetchPrecondition(path);
        while (true) {
            try {
                return sendRequest(method, path, precondition, json, responseType);
            } catch (ApiException e) {
                Map<String, String> refused = precondition;
                if (e.getStatusCode() == 412 && method.equals("PUT")) {
                    precondition = fetchPrecondition(path);
                }
                if (precondition.equals(refused)) {
                    throw e;
                }
            }
        }
    }

    /** Returns the header that limits a command at {@code path} to the present state of its object, if it has one. */
    private Map<String, String> fetchPrecondition(String path) throws IOException {
        Matcher objectPath = OBJECT_PATH.matcher(path);
        if (!objectPath.lookingAt()) {
            return Map.of();
        }
        try {
            return Map.of(
                    "If-Match",
                    '"' + get(objectPath.group(), Admin.Revision.class).revision() + '"');
        } catch (ApiException e) {
            if (e.getStatusCode() != 404) {
                throw e;
            }
            return Map.of("If-None-Match", "*");
        }
    }

    private <T> T sendRequest(
            String method, String path, Map<String, String> headers, byte[] json, Class<T> responseType)
            throws IOException {
        return endpoints.retryWithHealthCheck(AdminClient::isNotExecuted, baseUrl -> {
            HttpRequest.Builder request = endpoints
                    .createRequest(baseUrl + path)
                    .header("Content-Type", "application/json")
                    .method(method, HttpRequest.BodyPublishers.ofByteArray(json));
            headers.forEach(request::header);
            return endpoints.exchange(request.build(), responseType);
        });
    }

    private static boolean isNotExecuted(IOException failure) {
        return failure instanceof ApiException response
                ? response.getStatusCode() == 503
                : Endpoints.isConnectFailure(failure);
    }
}
