package io.edgetopk.cli.load;

import io.edgetopk.workload.load.LoadSettings;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define the events of a run, and how they are sent. */
public final class WorkloadOptions {
    private static final double CDN_SINGLE_USE_SHARE = 0.1;

    @Option(names = "--workload", paramLabel = "KIND", description = "${COMPLETION-CANDIDATES}. Default: regional.")
    private WorkloadKind kind = WorkloadKind.REGIONAL;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of all streams. Default: 1.")
    private long seed = 1;

    @Option(names = "--rate", paramLabel = "N", description = "Mean events per second at a site. Default: 10000.")
    private int eventsPerSecond = 10_000;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Time for which to send. Default: 60s.")
    private Duration duration = Duration.ofSeconds(60);

    @Option(names = "--keys", paramLabel = "N", description = "Number of distinct keys. Default: 5000000.")
    private int keyCount = WorkloadSettings.DEFAULT_KEY_COUNT;

    @Option(names = "--key-bytes", paramLabel = "N", description = "Mean key length. Default: 64.")
    private int keyBytes = WorkloadSettings.DEFAULT_KEY_BYTES;

    @Option(names = "--zipf-exponent", paramLabel = "S", description = "Skew of the keys. Default: 0.9.")
    private double zipfExponent = WorkloadSettings.DEFAULT_ZIPF_EXPONENT;

    @Option(names = "--flash-start", paramLabel = "DURATION", description = "Start of the flash crowd. Default: 10s.")
    private Duration flashStart = Duration.ofSeconds(WorkloadSettings.DEFAULT_FLASH_START_SECONDS);

    @Option(names = "--segment-rate", paramLabel = "N", description = "New video segments per second. Default: 5.")
    private int segmentsPerSecond = WorkloadSettings.DEFAULT_SEGMENTS_PER_SECOND;

    @Option(
            names = "--single-use-share",
            paramLabel = "FRACTION",
            description = "Share of the events whose key occurs once. Default: 0, and 0.1 for cdn and cdn-crowd.")
    private @Nullable Double singleUseShare;

    @Option(
            names = "--records",
            description = "Send access log lines with a client, a status, a size and a time, instead of plain keys.")
    private boolean hasRecords;

    @Option(
            names = "--batch-interval",
            paramLabel = "DURATION",
            description = "Time between the batches of a site. Default: 50ms.")
    private Duration batchInterval = LoadSettings.DEFAULT_BATCH_INTERVAL;

    @Option(
            names = "--recovery-timeout",
            paramLabel = "DURATION",
            description = "Longest wait for the cluster, before the first batch and after the last. Default: 60s.")
    private Duration recoveryTimeout = LoadSettings.DEFAULT_RECOVERY_TIMEOUT;

    public Duration getDuration() {
        return duration;
    }

    public LoadSettings createSettings(List<URI> siteUrls, List<URI> coordinatorUrls, CredentialOptions credentials) {
        var workload = new WorkloadSettings(
                kind,
                seed,
                eventsPerSecond,
                keyCount,
                keyBytes,
                zipfExponent,
                Math.toIntExact(flashStart.toSeconds()),
                segmentsPerSecond,
                Objects.requireNonNullElse(singleUseShare, kind.isCdn() ? CDN_SINGLE_USE_SHARE : 0),
                hasRecords);
        return new LoadSettings(
                siteUrls,
                coordinatorUrls,
                workload,
                batchInterval,
                recoveryTimeout,
                credentials::createSiteClientBuilder,
                credentials::createCoordinatorClientBuilder);
    }
}
