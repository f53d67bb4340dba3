package io.edgetopk.benchmarks.ingest;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures a real site process through HTTP, with fsync, and checks the ranking at the end. */
@Command(
        name = "benchmarks/ingest",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measure the CPU cost and latency of durable ingest on Zipf 0.9 keys of about 64 bytes.")
public final class IngestBenchmark implements Callable<Integer> {
    private static final int K = 100;
    private static final int ANSWER_TIMEOUT_SECONDS = 60;
    private static final String HTTP_THREAD = "http-";
    /** The serial collector runs on this thread. */
    private static final String GC_THREAD = "VM Thread";

    @Parameters(
            paramLabel = "FORM:BATCH:CONNECTIONS[:RATE]",
            defaultValue = "keys:4000:8,keys:1000:8,keys:1000:16:200000,keys:10:256,keys:1:256,"
                    + "gzip:4000:8,ndjson:4000:8,json:4000:8,combined:4000:8,shipper:4000:8",
            split = ",",
            description = "Scenarios, run in order. RATE is in events/s; without it the site is saturated.")
    private List<Scenario> scenarios;

    @Option(names = "--launcher", defaultValue = "${sys:edgetopk.home}/bin/edgetopk", description = "Version to run.")
    private Path launcher;

    @Option(names = "--dir", defaultValue = "${sys:java.io.tmpdir}", description = "A directory on the disk to use.")
    private Path parentDirectory;

    @Option(names = "--base-port", defaultValue = "7000", description = "As for 'edgetopk cluster'.")
    private int basePort;

    @Option(names = "--keys", defaultValue = "5000000", description = "Distinct keys, all sent before measuring.")
    private int keyCount;

    @Option(names = "--seconds", defaultValue = "15", description = "Measured time of each scenario.")
    private double seconds;

    @Option(names = "--warmup", defaultValue = "5", description = "Seconds of each scenario before measuring.")
    private double warmupSeconds;

    @Option(names = "--seed", defaultValue = "1", description = "Seed of the keys and the stream.")
    private long seed;

    public static void main(String[] args) {
        System.exit(new CommandLine(new IngestBenchmark())
                .registerConverter(Scenario.class, Scenario::parse)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        var workload = new Workload(WorkloadSettings.of(WorkloadKind.ZIPF, seed, 10_000_000, keyCount), 1, K);
        try (var site = new SiteProcess(launcher, parentDirectory, basePort, K)) {
            var load = new IngestLoad(site.getSiteUrl(), workload);
            load.sendEveryKey();
            System.out.println("site pid " + site.getPid() + "\n");
            System.out.println(
                    "| scenario | events/s | events/CPU-s | cores | HTTP ns/event | GC ns/event | p50 ms | p99 ms | p99.9 ms | max ms"
                            + " | disk B/event | peak RSS MB | 429s |\n" + "|---".repeat(13) + "|");
            for (Scenario scenario : scenarios) {
                load.runPhase(scenario, warmupSeconds);
                measureScenario(site, load, scenario);
            }
            load.checkRanking(waitForAnswer(site, load.getSentEventCount()));
            System.out.println("\nThe top " + K + " of " + load.getSentEventCount() + " events is exact.");
        }
        return 0;
    }

    private void measureScenario(SiteProcess site, IngestLoad load, Scenario scenario)
            throws IOException, InterruptedException, ExecutionException {
        double startCpuSeconds = site.getCpuSeconds();
        long startHttpNanos = site.getThreadCpuNanos(HTTP_THREAD);
        long startGcNanos = site.getThreadCpuNanos(GC_THREAD);
        long startDiskBytes = site.getDiskWrittenBytes();
        IngestLoad.Totals totals = load.runPhase(scenario, seconds);
        double cpuSeconds = site.getCpuSeconds() - startCpuSeconds;
        Histogram latency = totals.latencyMicros();
        System.out.printf(
                Locale.ROOT,
                "| %s | %,.0f | %,.0f | %.3f | %d | %d | %.1f | %.1f | %.1f | %.0f | %.1f | %d | %d |%n",
                scenario,
                totals.eventCount() / totals.seconds(),
                totals.eventCount() / cpuSeconds,
                cpuSeconds / totals.seconds(),
                (site.getThreadCpuNanos(HTTP_THREAD) - startHttpNanos) / totals.eventCount(),
                (site.getThreadCpuNanos(GC_THREAD) - startGcNanos) / totals.eventCount(),
                latency.getValueAtPercentile(50) / 1e3,
                latency.getValueAtPercentile(99) / 1e3,
                latency.getValueAtPercentile(99.9) / 1e3,
                latency.getMaxValue() / 1e3,
                (double) (site.getDiskWrittenBytes() - startDiskBytes) / totals.eventCount(),
                site.getPeakResidentBytes() / 1_000_000,
                totals.retryCount());
    }

    private static TopK waitForAnswer(SiteProcess site, long watermark) throws IOException, InterruptedException {
        var reader = new TopKReader(List.of(site.getCoordinatorUrl()), ClientOptions.createDefault());
        for (int second = 0; second < ANSWER_TIMEOUT_SECONDS; second++) {
            TopK answer = reader.getTopK();
            if (answer.sites().get(0).watermark() == watermark) {
                return answer;
            }
            Thread.sleep(1000);
        }
        throw new IOException("no answer reached watermark=" + watermark + " in " + ANSWER_TIMEOUT_SECONDS + " s");
    }
}
