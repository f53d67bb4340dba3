package io.edgetopk.benchmarks.ingest;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Measures a real site's acknowledgements at 200,000 events/s while its queries have to read the cold keys. */
@Command(name = "QueryStallBenchmark", mixinStandardHelpOptions = true)
public final class QueryStallBenchmark implements Callable<Integer> {
    private static final IngestScenario PACED = new IngestScenario(BodyForm.KEYS, 1000, 16, 200_000);
    private static final IngestScenario SATURATED = new IngestScenario(BodyForm.KEYS, 4000, 8, 0);
    private static final int COLD_KEY_COUNT = 9_700_000;
    private static final int RAISED_K = 10_000;
    private static final int POPULAR_KEY_COUNT = 50;

    enum Case {
        /** Raises k with about 10 million cold keys. */
        RAISE_K,
        /** Sends 90% single-use keys, and fewer than k popular ones, for long enough to spill twice. */
        FLOOD
    }

    @Parameters(description = "${COMPLETION-CANDIDATES}")
    private Case measuredCase;

    @Mixin
    private LaunchOptions launchOptions;

    public static void main(String[] args) {
        System.exit(new CommandLine(new QueryStallBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        try (SiteProcess site = launchOptions.startSite(100, 0)) {
            if (measuredCase == Case.RAISE_K) {
                measureRaisedK(site);
            } else {
                var settings = WorkloadSettings.of(WorkloadKind.ZIPF, 1, 10_000_000, POPULAR_KEY_COUNT);
                var load = new IngestLoad(site.getSiteUrl(), new Workload(settings, 1, 10), 90);
                load.runPhase(PACED, 10);
                measurePhase(site, load, 90, "the popular keys are in /prefix", true, POPULAR_KEY_COUNT);
            }
        }
        return 0;
    }

    private static void measureRaisedK(SiteProcess site) throws IOException, InterruptedException, ExecutionException {
        var load = new IngestLoad(site.getSiteUrl(), IngestLoad.createWorkload(1, 5_000_000), 50);
        while (load.getSentEventCount() < 2L * COLD_KEY_COUNT) {
            load.runPhase(SATURATED, 1);
        }
        load.runPhase(PACED, 15);
        var admin = new AdminClient(List.of(site.getCoordinatorUrl()), ClientOptions.createDefault());
        Future<?> change = Executors.newSingleThreadScheduledExecutor()
                .schedule(
                        () -> admin.put("/v1/admin/rankings/default", Map.of("k", RAISED_K), Object.class),
                        1,
                        TimeUnit.SECONDS);
        measurePhase(site, load, 30, "the answer has k=" + RAISED_K, false, RAISED_K);
        change.get();
    }

    /** Also samples, five times a second, whether the answer has {@code keyCount} keys and is current. */
    private static void measurePhase(
            SiteProcess site, IngestLoad load, int seconds, String description, boolean readsPrefix, int keyCount)
            throws IOException, InterruptedException, ExecutionException {
        var reader = new TopKReader(List.of(site.getCoordinatorUrl()), ClientOptions.createDefault());
        double startCpuSeconds = site.getUsage().getCpuSeconds();
        Future<IngestLoad.Totals> phase =
                Executors.newSingleThreadExecutor().submit(() -> load.runPhase(PACED, seconds));
        int sampleCount = 0;
        int currentCount = 0;
        for (; !phase.isDone(); sampleCount++) {
            TopK answer = readsPrefix ? reader.getPrefix() : reader.getTopK();
            currentCount += answer.ranking().size() >= keyCount
                            && !answer.sites().get(0).stale()
                    ? 1
                    : 0;
            Thread.sleep(200);
        }
        Histogram latency = phase.get().latencyMicros();
        System.out.printf(
                Locale.ROOT,
                "ack p50 %.1f, p99 %.1f, p99.9 %.1f, max %.0f ms; %.2f cores; %d MB; %s in %d of %d samples%n",
                (double) latency.getValueAtPercentile(50) / 1e3,
                (double) latency.getValueAtPercentile(99) / 1e3,
                (double) latency.getValueAtPercentile(99.9) / 1e3,
                (double) latency.getMaxValue() / 1e3,
                (site.getUsage().getCpuSeconds() - startCpuSeconds) / seconds,
                site.getUsage().getPeakResidentBytes() / 1_000_000,
                description,
                currentCount,
                sampleCount);
    }
}
