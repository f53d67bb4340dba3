package io.edgetopk.client;

import com.fasterxml.jackson.core.JacksonException;
import io.edgetopk.client.api.Json;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.UnresolvedAddressException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The base URLs of equivalent servers, with failover between them and retries. Thread-safe. */
final class Endpoints {
    private static final long MIN_BACKOFF_MS = 50;
    private static final long MAX_BACKOFF_MS = 1000;
    private static final long MAX_RETRY_AFTER_MS = 30_000;

    /** An upload gets at most one default request timeout for this many bytes: 30 s for 64 KiB. */
    private static final int BYTES_PER_TIMEOUT = 1 << 16;

    private static final Duration HEALTH_CHECK_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_HEALTH_CHECK_TIMEOUT_FACTOR = 8;

    private final List<String> baseUrls;
    private final ClientOptions options;
    private final Duration requestTimeout;

    /** The server that is tried first. It changes only after a failure. */
    private final AtomicInteger preferredIndex = new AtomicInteger();

    /** Grows while large bodies time out. A socket's buffers hide whether such an upload is slow or has stalled. */
    private volatile int uploadTimeoutFactor = 1;

    interface Attempt<T> {
        T run(String baseUrl) throws IOException;
    }

    /** The server has not been sent the request itself. */
    private static final class HealthCheckException extends IOException {
        private static final long serialVersionUID = 1;

        HealthCheckException(IOException cause) {
            super(cause.getMessage(), cause);
        }
    }

    Endpoints(List<URI> urls, ClientOptions options, Duration defaultRequestTimeout) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("urls must not be empty");
        }
        this.baseUrls = urls.stream().map(Endpoints::toBaseUrl).toList();
        this.options = options;
        this.requestTimeout = Objects.requireNonNullElse(options.requestTimeout, defaultRequestTimeout);
    }

    private static String toBaseUrl(URI url) {
        if (url.getRawUserInfo() != null || url.getRawQuery() != null || url.getRawFragment() != null) {
            throw new IllegalArgumentException("a server URL must not have credentials, a query or a fragment");
        }
        if (!url.toString().matches("(?i)https?://.*") || url.getHost() == null) {
            throw new IllegalArgumentException("url=" + url + " must be http://HOST:PORT or https://HOST:PORT");
        }
        return url.toString().replaceFirst("/+$", "");
    }

    /** Percent-encodes a path segment or a query value. */
    static String encodeComponent(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Returns whether a request that is safe to repeat should be repeated after {@code failure}. */
    static boolean isTransient(IOException failure) {
        if (failure instanceof ApiException response) {
            return response.isRetryable();
        }
        return !hasCause(failure, CertificateException.class) && !hasCause(failure, JacksonException.class);
    }

    /** Returns whether {@code failure} proves that the request did not reach a server. */
    static boolean isConnectFailure(IOException failure) {
        return hasCause(failure, ConnectException.class) || hasCause(failure, HttpConnectTimeoutException.class);
    }

    /**
     * Runs {@code attempt} on the servers in turn until it succeeds, with a pause after each round.
     *
     * @throws IOException the first failure that is not retryable, or the last when the retry timeout has expired
     */
    <T> T retry(Predicate<IOException> isRetryable, Attempt<T> attempt) throws IOException {
        long firstFailureNs = 0;
        long backoffMs = MIN_BACKOFF_MS;
        for (boolean isFirstRound = true; ; isFirstRound = false) {
            IOException roundFailure = null;
            int untrustedCount = 0;
            int firstIndex = preferredIndex.get();
            for (int i = 0; i < baseUrls.size(); i++) {
                int index = (firstIndex + i) % baseUrls.size();
                try {
                    return attempt.run(baseUrls.get(index));
                } catch (IOException e) {
                    // An untrusted server has not received the request, and the other servers may be trusted.
                    boolean othersMayBeTrusted =
                            hasCause(e, CertificateException.class) && ++untrustedCount < baseUrls.size();
                    if (Thread.currentThread().isInterrupted() || !(othersMayBeTrusted || isRetryable.test(e))) {
                        throw e;
                    }
                    preferredIndex.set((index + 1) % baseUrls.size());
                    // A server's own explanation says more than a failed connection to another server.
                    roundFailure = roundFailure instanceof ApiException ? roundFailure : e;
                }
            }
            Objects.requireNonNull(roundFailure);
            long nowNs = System.nanoTime();
            // The retry timeout starts after the first round, because one request timeout can be as long.
            firstFailureNs = isFirstRound ? nowNs : firstFailureNs;
            long remainingMs = options.retryTimeout.toMillis() - (nowNs - firstFailureNs) / 1_000_000;
            if (remainingMs <= 0) {
                throw roundFailure;
            }
            options.retryListener.accept(roundFailure);
            long retryAfterMs = roundFailure instanceof ApiException response
                    ? Math.min(response.getRetryAfter().toMillis(), MAX_RETRY_AFTER_MS)
                    : 0;
            long jitteredMs = ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs);
            sleep(Math.min(Math.max(retryAfterMs, jitteredMs), remainingMs));
            backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
        }
    }

    /**
     * Like {@link #retry}, but skips a server that does not answer {@code /healthz} if there are several. A paused one would
     * hold the request until its timeout, after which a command cannot be repeated elsewhere.
     */
    <T> T retryWithHealthCheck(Predicate<IOException> isRetryable, Attempt<T> attempt) throws IOException {
        var timeoutFactor = new AtomicInteger(1);
        return retry(
                failure -> failure instanceof HealthCheckException ? isTransient(failure) : isRetryable.test(failure),
                baseUrl -> {
                    if (baseUrls.size() > 1) {
                        checkHealth(baseUrl, timeoutFactor);
                    }
                    return attempt.run(baseUrl);
                });
    }

    /**
     * Any status passes, since a proxy need not forward that path. A timeout doubles {@code timeoutFactor}, because the link
     * may be slow. A response resets it, so that a paused server does not delay each round more during an election.
     */
    private void checkHealth(String baseUrl, AtomicInteger timeoutFactor) throws IOException {
        HttpRequest request = createRequest(baseUrl + "/healthz").build();
        try {
            var unused = await(
                    request.uri(),
                    options.getHttpClient().sendAsync(request, HttpResponse.BodyHandlers.discarding()),
                    Objects.requireNonNullElse(
                            options.requestTimeout, HEALTH_CHECK_TIMEOUT.multipliedBy(timeoutFactor.get())));
            timeoutFactor.set(1);
        } catch (IOException e) {
            if (e instanceof HttpTimeoutException) {
                timeoutFactor.set(Math.min(2 * timeoutFactor.get(), MAX_HEALTH_CHECK_TIMEOUT_FACTOR));
            }
            throw Thread.currentThread().isInterrupted() ? e : new HealthCheckException(e);
        }
    }

    /** Moves on to the next server after a failure outside {@link #retry}, with a pause that spreads reconnects. */
    void skipPreferredServer() throws InterruptedIOException {
        preferredIndex.updateAndGet(index -> (index + 1) % baseUrls.size());
        sleep(ThreadLocalRandom.current().nextLong(MIN_BACKOFF_MS, 4 * MIN_BACKOFF_MS));
    }

    Duration getRequestTimeout() {
        return requestTimeout;
    }

    HttpRequest.Builder createRequest(String url) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url)).header("Accept-Encoding", "gzip");
        return options.token == null ? request : request.header("Authorization", "Bearer " + options.token);
    }

    <T> T get(String path, Class<T> type) throws IOException {
        return retry(
                Endpoints::isTransient,
                baseUrl -> exchange(createRequest(baseUrl + path).build(), type));
    }

    /** Sends {@code request} once, and parses the response body. */
    <T> T exchange(HttpRequest request, Class<T> type) throws IOException {
        HttpResponse<byte[]> response = await(
                request.uri(),
                options.getHttpClient().sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()),
                requestTimeout);
        return parseBody(request.uri(), openBody(response, new ByteArrayInputStream(response.body())), type);
    }

    /** Like {@link #exchange}, at less CPU time for a large {@code body}, and without compression. */
    <T> T exchangeBulk(String method, String url, Map<String, String> headers, @Nullable ByteBuffer body, Class<T> type)
            throws IOException {
        URI uri = URI.create(url);
        int maxFactor = body == null || options.requestTimeout != null ? 1 : body.remaining() / BYTES_PER_TIMEOUT;
        int factor = Math.max(1, Math.min(maxFactor, uploadTimeoutFactor));
        long startNs = System.nanoTime();
        try {
            byte[] response = await(
                    uri,
                    BlockingExchange.start(options, method, uri, headers, body),
                    requestTimeout.multipliedBy(factor));
            if (factor > 1 && System.nanoTime() - startNs < requestTimeout.toNanos() * factor / 4) {
                uploadTimeoutFactor = factor / 2;
            }
            return parseBody(uri, new ByteArrayInputStream(response), type);
        } catch (HttpTimeoutException e) {
            if (maxFactor > factor && isResponding(uri)) {
                uploadTimeoutFactor = 2 * factor;
            }
            throw e;
        }
    }

    /** Tells a slow link from an outage, after which a long timeout would only delay the next attempt. */
    private boolean isResponding(URI uri) throws InterruptedIOException {
        try {
            var unused = await(uri, BlockingExchange.start(options, "GET", uri, Map.of(), null), requestTimeout);
            return true;
        } catch (IOException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw convertInterrupt();
            }
            return e instanceof ApiException refusal && !refusal.isRetryable();
        }
    }

    private static <T> T parseBody(URI uri, InputStream body, Class<T> type) throws IOException {
        try (body) {
            return Json.MAPPER.readValue(body, type);
        } catch (JacksonException e) {
            throw new IOException(uri + ": the response is not a valid " + type.getSimpleName(), e);
        }
    }

    /**
     * Returns the decoded content of {@code rawBody}, which is the body of {@code response}.
     *
     * @throws ApiException if the status is not 2xx
     */
    static InputStream openBody(HttpResponse<?> response, InputStream rawBody) throws IOException {
        boolean isGzip =
                response.headers().firstValue("Content-Encoding").orElse("").equalsIgnoreCase("gzip");
        InputStream body = !isGzip
                ? rawBody
                : new GZIPInputStream(rawBody) {
                    /** The inherited 1 would make a reader wait for a full buffer before it returns an event. */
                    @Override
                    public int available() {
                        return 0;
                    }
                };
        if (response.statusCode() / 100 != 2) {
            throw ApiException.fromResponse(
                    response.uri(),
                    response.statusCode(),
                    response.headers().firstValue("Retry-After").orElse(null),
                    body.readAllBytes());
        }
        return body;
    }

    /** Unlike {@link HttpRequest#timeout()}, this timeout also covers a response body that stalls. */
    private <T> T await(URI uri, CompletableFuture<T> response, Duration timeout) throws IOException {
        try {
            return response.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof ApiException refusal
                    ? refusal
                    : describeFailure(uri, Objects.requireNonNullElse(e.getCause(), e));
        } catch (TimeoutException e) {
            throw new HttpTimeoutException(uri + ": no response within " + timeout.toMillis() + " ms");
        } catch (InterruptedException e) {
            throw convertInterrupt();
        } finally {
            response.cancel(true);
        }
    }

    /** Adds the URL to a failure of the JDK's client, whose exceptions often have no message. */
    static IOException describeFailure(URI uri, Throwable failure) {
        String description;
        if (hasCause(failure, UnresolvedAddressException.class) || failure instanceof UnknownHostException) {
            description = "unknown host";
        } else if (hasCause(failure, CertificateException.class)) {
            description = "the server's certificate is not trusted; check the CA file (--ca-file) and the host name";
        } else if (failure instanceof ConnectException) {
            description = "cannot connect";
        } else if ((hasCause(failure, EOFException.class) || failure instanceof SocketException)
                && "http".equalsIgnoreCase(uri.getScheme())) {
            description = "the server closed the connection without a response; it has stopped, or it expects https://";
        } else {
            description = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        }
        return new IOException(uri + ": " + description, failure);
    }

    /** Restores the interrupt flag, and returns the exception to throw. */
    static InterruptedIOException convertInterrupt() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("interrupted");
    }

    private static void sleep(long durationMs) throws InterruptedIOException {
        try {
            Thread.sleep(durationMs);
        } catch (InterruptedException e) {
            throw convertInterrupt();
        }
    }

    private static boolean hasCause(Throwable failure, Class<? extends Throwable> type) {
        Throwable cause = failure.getCause();
        return type.isInstance(failure) || (cause != null && hasCause(cause, type));
    }
}
