package io.edgetopk.benchmarks.ingest;

import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.MirrorList;
import io.edgetopk.workload.stream.Workload;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures what mirrors cost a real site, how fast they catch up, and how long a rebuild takes. */
@Command(
        name = "benchmarks/mirrors",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measure ack latency and CPU with 0, 1 and 2 mirrors. All processes share one disk.")
public final class MirrorBenchmark implements Callable<Integer> {
    private static final double WARMUP_SECONDS = 4;
    private static final double POLL_SECONDS = 0.25;
    private static final double CATCH_UP_TIMEOUT_SECONDS = 60;

    @Parameters(
            paramLabel = "FORM:BATCH:CONNECTIONS[:RATE]",
            defaultValue = "keys:4000:8,keys:1000:16:200000",
            split = ",",
            description = "Scenarios, as for benchmarks/ingest. The last is repeated with a paused mirror.")
    private List<IngestScenario> scenarios;

    @Option(names = "--mirrors", defaultValue = "0,1,2", split = ",", description = "Mirror counts, run in order.")
    private List<Integer> mirrorCounts;

    @Mixin
    private LaunchOptions launchOptions;

    @Option(names = "--keys", defaultValue = "5000000", description = "Distinct keys, all sent before measuring.")
    private int keyCount;

    @Option(names = "--seconds", defaultValue = "10", description = "Measured time of each scenario.")
    private double seconds;

    public static void main(String[] args) {
        System.exit(new CommandLine(new MirrorBenchmark())
                .registerConverter(IngestScenario.class, IngestScenario::parse)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Workload workload = IngestLoad.createWorkload(1, keyCount);
        System.out.println("| mirrors | scenario | events/s | site cores | cores of all mirrors | p50 ms | p99 ms"
                + " | p99.9 ms | retries |\n" + "|---".repeat(9) + "|");
        for (int mirrorCount : mirrorCounts) {
            try (var site = launchOptions.startSite(workload.getK(), mirrorCount)) {
                var load = new IngestLoad(site.getSiteUrl(), workload, 0);
                load.sendEveryKey();
                for (IngestScenario scenario : scenarios) {
                    load.runPhase(scenario, WARMUP_SECONDS);
                    measureScenario(Integer.toString(mirrorCount), site, load, scenario);
                }
                if (mirrorCount == 2) {
                    measureMirrorFaults(site, load, scenarios.get(scenarios.size() - 1));
                    measureRebuild(site, load);
                }
                load.checkRanking(site.waitForAnswer(load.getSentEventCount()));
            }
        }
        return 0;
    }

    private void measureScenario(String label, SiteProcess site, IngestLoad load, IngestScenario scenario)
            throws InterruptedException, ExecutionException {
        double startSiteSeconds = site.getUsage().getCpuSeconds();
        double startMirrorSeconds = getMirrorCpuSeconds(site);
        IngestLoad.Totals totals = load.runPhase(scenario, seconds);
        Histogram latency = totals.latencyMicros();
        System.out.printf(
                Locale.ROOT,
                "| %s | %s | %,.0f | %.3f | %.3f | %.1f | %.1f | %.1f | %d |%n",
                label,
                scenario,
                totals.eventCount() / totals.seconds(),
                (site.getUsage().getCpuSeconds() - startSiteSeconds) / totals.seconds(),
                (getMirrorCpuSeconds(site) - startMirrorSeconds) / totals.seconds(),
                latency.getValueAtPercentile(50) / 1e3,
                latency.getValueAtPercentile(99) / 1e3,
                latency.getValueAtPercentile(99.9) / 1e3,
                totals.retryCount());
    }

    private void measureMirrorFaults(SiteProcess site, IngestLoad load, IngestScenario scenario)
            throws IOException, InterruptedException, ExecutionException {
        ProcessHandle mirror = site.listMirrors().get(0);
        sendSignal(mirror, "STOP");
        try {
            measureScenario("2, one paused", site, load, scenario);
        } finally {
            sendSignal(mirror, "CONT");
        }
        System.out.println();
        measureCatchUp("resumed", site, load, scenario);
        site.replaceFirstMirror();
        measureCatchUp("emptied", site, load, scenario);
    }

    private static void measureCatchUp(String label, SiteProcess site, IngestLoad load, IngestScenario scenario)
            throws IOException, InterruptedException, ExecutionException {
        var client = new AdminClient(List.of(site.getSiteUrl()), ClientOptions.createDefault());
        long startNanos = System.nanoTime();
        long maxLatencyMicros = 0;
        MirrorList.State state;
        do {
            Histogram latency = load.runPhase(scenario, POLL_SECONDS).latencyMicros();
            maxLatencyMicros = Math.max(maxLatencyMicros, latency.getMaxValue());
            state = client.get("/v1/mirrors", MirrorList.class).mirrors().get(0).state();
        } while (state != MirrorList.State.IN_SYNC && getSecondsSince(startNanos) < CATCH_UP_TIMEOUT_SECONDS);
        System.out.printf(
                Locale.ROOT,
                "The %s mirror is %s after %.1f s. The slowest ack took %d ms.%n",
                label,
                state,
                getSecondsSince(startNanos),
                maxLatencyMicros / 1000);
    }

    private static void measureRebuild(SiteProcess site, IngestLoad load) throws IOException, InterruptedException {
        long killNanos = site.killAndRestart(/* deletesData= */ true);
        load.sendOneBatch();
        System.out.printf(
                Locale.ROOT,
                "SIGKILL and disk loss to first ack: %.1f s, with %,d MB of files and a peak RSS of %,d MB.%n%n",
                getSecondsSince(killNanos),
                site.listDataFiles().stream().mapToLong(File::length).sum() / 1_000_000,
                site.getUsage().getPeakResidentBytes() / 1_000_000);
    }

    private static double getMirrorCpuSeconds(SiteProcess site) {
        return site.listMirrors().stream()
                .mapToDouble(mirror -> new ProcessUsage(mirror.pid()).getCpuSeconds())
                .sum();
    }

    private static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) * 1e-9;
    }

    private static void sendSignal(ProcessHandle process, String signal) throws IOException, InterruptedException {
        String command = "kill -s " + signal + " " + process.pid();
        if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
            throw new IOException("'" + command + "' failed");
        }
    }
}
