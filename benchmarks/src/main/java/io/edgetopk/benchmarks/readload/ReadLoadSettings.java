package io.edgetopk.benchmarks.readload;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reads to send, and how to reach the coordinators.
 *
 * @param urls the coordinators; connections are spread evenly over them
 * @param caFile the CA of the HTTPS servers; null for the JVM's trust store
 * @param warmup the time before {@code duration} in which reads are sent and checked, but not measured
 * @param connectionCount the connections that share the requests
 * @param acceptsGzip whether requests and streams ask for a compressed body
 * @param requestsSummary whether they ask for {@code sites=summary}
 */
public record ReadLoadSettings(
        List<URI> urls,
        @Nullable String token,
        @Nullable Path caFile,
        Duration warmup,
        Duration duration,
        int requestsPerSecond,
        int connectionCount,
        boolean acceptsGzip,
        boolean requestsSummary,
        int streamCount) {

    /** @throws IllegalArgumentException if a URL is not an HTTP or HTTPS URL, or a number is out of range */
    public ReadLoadSettings {
        urls = List.copyOf(urls);
        if (urls.isEmpty() || !urls.stream().allMatch(ReadLoadSettings::isHttpUrl)) {
            throw new IllegalArgumentException("urls=" + urls + " must be http:// or https:// URLs");
        }
        if (requestsPerSecond < 0 || streamCount < 0 || (requestsPerSecond == 0 && streamCount == 0)) {
            throw new IllegalArgumentException("rate=" + requestsPerSecond + " and streams=" + streamCount
                    + " must not be negative, and one must be positive");
        }
        if (connectionCount < 1) {
            throw new IllegalArgumentException("connections=" + connectionCount + " must be at least 1");
        }
        if (duration.toSeconds() < 1) {
            throw new IllegalArgumentException("duration=" + duration.toMillis() + "ms must be at least 1s");
        }
    }

    private static boolean isHttpUrl(URI url) {
        return url.getHost() != null && ("http".equals(url.getScheme()) || "https".equals(url.getScheme()));
    }
}
