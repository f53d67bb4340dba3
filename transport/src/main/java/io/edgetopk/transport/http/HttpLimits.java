package io.edgetopk.transport.http;

import java.time.Duration;

/**
 * The resource limits of an HTTP server.
 *
 * @param maxBodyBytes largest body, before and after decoding; a larger one gets 413
 * @param maxBufferedBytes memory for all requests in progress; a request beyond it gets 429
 * @param maxPendingBytes memory for the responses that readers have yet to accept; beyond it the slowest are closed
 * @param maxConnections open connections; a request on a further one gets 503
 * @param idleTimeout longest time for receiving one request, for sending one response, and between requests
 */
public record HttpLimits(
        int maxBodyBytes, long maxBufferedBytes, long maxPendingBytes, int maxConnections, Duration idleTimeout) {
    /** Holds a write to each of 1,000 streams, with a margin of two. The rest of the heap is for the server's state. */
    private static final long DEFAULT_MAX_PENDING_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

    public static final HttpLimits DEFAULT =
            new HttpLimits(1 << 20, 16 << 20, DEFAULT_MAX_PENDING_BYTES, 4096, Duration.ofMinutes(2));

    public HttpLimits {
        if (maxConnections < 1) {
            throw new IllegalArgumentException("maxConnections=" + maxConnections + " must be positive");
        }
    }

    public HttpLimits withBodyLimits(int newMaxBodyBytes, long newMaxBufferedBytes) {
        return new HttpLimits(newMaxBodyBytes, newMaxBufferedBytes, maxPendingBytes, maxConnections, idleTimeout);
    }

    public HttpLimits withMaxConnections(int newMaxConnections) {
        return new HttpLimits(maxBodyBytes, maxBufferedBytes, maxPendingBytes, newMaxConnections, idleTimeout);
    }
}
