package io.edgetopk.transport.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** A complete HTTP request. */
public final class Request {
    /** The coding {@code gzip} in an Accept-Encoding header, unless its quality value is 0. */
    private static final Pattern ACCEPTS_GZIP =
            Pattern.compile("\\bgzip\\b(?!\\s*;\\s*q=0(?:\\.0*)?\\s*(?:,|$))", Pattern.CASE_INSENSITIVE);

    private final Caller caller;
    private final HttpHeaders headers;
    private final Map<String, String> pathParameters;
    private final Map<String, List<String>> queryParameters;
    private final RequestBody body;
    private final Executor executor;
    private final long readAtNanos = System.nanoTime();
    private final Supplier<CompletableFuture<Boolean>> closeCheck;

    Request(
            Caller caller,
            HttpHeaders headers,
            Map<String, String> pathParameters,
            Map<String, List<String>> queryParameters,
            RequestBody body,
            Executor executor,
            Supplier<CompletableFuture<Boolean>> closeCheck) {
        this.caller = caller;
        this.headers = headers;
        this.pathParameters = pathParameters;
        this.queryParameters = queryParameters;
        this.body = body;
        this.executor = executor;
        this.closeCheck = closeCheck;
    }

    /**
     * Completes, on the I/O thread, with whether the client has closed the connection or its direction of it. On an admin
     * route it fails with 503 after a pause of this process, because a proxy's connection can outlast its client's.
     * It fails with 401 if the request's token has been revoked meanwhile.
     */
    public CompletableFuture<Boolean> checkClientClosed() {
        return closeCheck.get().thenApply(isClosed -> {
            caller.checkAccess();
            if (!isClosed && PauseDetector.PROCESS.mayHaveDelayed(readAtNanos, System.nanoTime())) {
                throw new HttpException(
                        503,
                        "not_current",
                        "the command was not executed, because it may have waited through a pause of the server: repeat it");
            }
            return isClosed;
        });
    }

    /** Returns the only rankings that the request's token may see, if it has such a limit. */
    public Optional<Set<String>> getRankingLimit() {
        return caller.getRankingLimit();
    }

    /** Returns the connection's I/O thread, for building the response away from a thread that is a bottleneck. */
    public Executor getExecutor() {
        return executor;
    }

    /** Returns the header's value, or throws 400 if it is repeated. */
    public Optional<String> getHeader(String name) {
        return getOnlyValue("header", name, headers.getAll(name));
    }

    public boolean acceptsGzip() {
        return headers.getAll("Accept-Encoding").stream().anyMatch(ACCEPTS_GZIP.asPredicate());
    }

    /** Returns the parameter's decoded value, or throws 400 if it is repeated. */
    public Optional<String> getQueryParameter(String name) {
        return getOnlyValue("query parameter", name, queryParameters.getOrDefault(name, List.of()));
    }

    /** Returns the query parameter {@code limit}, or the largest int without it. Throws 400 if it is invalid. */
    public int getLimit() {
        String text = getQueryParameter("limit").orElse(null);
        if (text != null && !text.matches("0*[1-9][0-9]{0,8}")) {
            throw new HttpException(
                    400, "invalid_parameter", "limit='" + text + "' must be a positive integer of at most 9 digits");
        }
        return text == null ? Integer.MAX_VALUE : Integer.parseInt(text);
    }

    public Iterable<String> getQueryParameterNames() {
        return queryParameters.keySet();
    }

    /** Returns the path segment that matched {@code {name}} in the route. */
    public String getPathParameter(String name) {
        String value = pathParameters.get(name);
        if (value == null) {
            throw new IllegalArgumentException("the route has no path parameter name=" + name);
        }
        return value;
    }

    /** Returns the decoded body. The handler may modify its array range, and use it until the response completes. */
    public ByteBuffer getBody() {
        return body.toByteBuffer();
    }

    /** Returns a copy of the body. */
    public byte[] copyBody() {
        ByteBuffer buffer = getBody();
        byte[] copy = new byte[buffer.remaining()];
        buffer.get(copy);
        return copy;
    }

    /** Charges {@code byteCount} more bytes to the server's memory limit until the response completes, or throws 429. */
    public void reserveMemory(long byteCount) {
        body.reserveMemory(byteCount);
    }

    Optional<String> getMemoryRefusal() {
        return body.getBudget().getRefusal();
    }

    private static Optional<String> getOnlyValue(String kind, String name, List<String> values) {
        if (values.size() > 1) {
            throw new HttpException(400, "bad_request", kind + " " + name + " must not be repeated");
        }
        return values.isEmpty() ? Optional.empty() : Optional.of(values.get(0));
    }
}
