package io.edgetopk.workload.load;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/**
 * Which sites to feed, with what, and how to reach the cluster.
 *
 * @param batchInterval the time between the batches of a site that keeps up
 * @param recoveryTimeout the longest wait for the cluster, before the first batch and after the last
 * @param siteClients has the ingest token
 * @param coordinatorClients has the read token
 */
public record LoadSettings(
        List<URI> siteUrls,
        List<URI> coordinatorUrls,
        WorkloadSettings workload,
        Duration batchInterval,
        Duration recoveryTimeout,
        ClientFactory siteClients,
        ClientFactory coordinatorClients) {

    public static final Duration DEFAULT_BATCH_INTERVAL = Duration.ofMillis(50);
    public static final Duration DEFAULT_RECOVERY_TIMEOUT = Duration.ofSeconds(60);

    /** Creates builders that have the credentials. The caller adds its timeouts. */
    public interface ClientFactory {
        ClientOptions.Builder createBuilder() throws IOException;
    }

    /** @throws IllegalArgumentException if a list of URLs is empty, or {@code batchInterval} is below 1 ms */
    public LoadSettings {
        siteUrls = List.copyOf(siteUrls);
        coordinatorUrls = List.copyOf(coordinatorUrls);
        if (siteUrls.isEmpty() || coordinatorUrls.isEmpty()) {
            throw new IllegalArgumentException("siteUrls and coordinatorUrls must not be empty");
        }
        if (batchInterval.toMillis() < 1) {
            throw new IllegalArgumentException("batch-interval must be at least 1ms");
        }
    }

    /** Returns settings with the default times, for a cluster that needs no credentials. */
    public static LoadSettings of(List<URI> siteUrls, List<URI> coordinatorUrls, WorkloadSettings workload) {
        return new LoadSettings(
                siteUrls,
                coordinatorUrls,
                workload,
                DEFAULT_BATCH_INTERVAL,
                DEFAULT_RECOVERY_TIMEOUT,
                ClientOptions::builder,
                ClientOptions::builder);
    }

    public LoadSettings withBatchInterval(Duration interval) {
        return new LoadSettings(
                siteUrls, coordinatorUrls, workload, interval, recoveryTimeout, siteClients, coordinatorClients);
    }
}
