package io.edgetopk.transport.http;

import java.time.Duration;

/**
 * The resource limits of an HTTP server.
 *
 * @param maxBodyBytes largest body, before and after decoding; a larger one gets 413
 * @param maxBufferedBytes memory for all requests in progress; a request beyond it gets 429
 * @param maxConnections open connections; a request on a further one gets 503
 * @param idleTimeout longest time for receiving one request, for sending one response, and between requests
 */
public record HttpLimits(int maxBodyBytes, long maxBufferedBytes, int maxConnections, Duration idleTimeout) {
    public static final HttpLimits DEFAULT = new HttpLimits(1 << 20, 16 << 20, 4096, Duration.ofMinutes(2));

    public HttpLimits {
        if (maxConnections < 1) {
            throw new IllegalArgumentException("maxConnections=" + maxConnections + " must be positive");
        }
    }

    public HttpLimits withBodyLimits(int newMaxBodyBytes, long newMaxBufferedBytes) {
        return new HttpLimits(newMaxBodyBytes, newMaxBufferedBytes, maxConnections, idleTimeout);
    }

    public HttpLimits withMaxConnections(int newMaxConnections) {
        return new HttpLimits(maxBodyBytes, maxBufferedBytes, newMaxConnections, idleTimeout);
    }
}
