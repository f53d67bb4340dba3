package io.edgetopk.benchmarks.ingest;

import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.File;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One real site at a steady rate, from its first event to a restart. Every ranking is checked at the end. Linux only. */
@Command(
        name = "benchmarks/site",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Post combined log lines at a steady rate, and measure the site's CPU, memory, acknowledgements,"
                + " answers and restart.")
public final class SiteBenchmark implements Callable<Integer> {
    private static final int K = 100;
    private static final long POLL_INTERVAL_MS = 47; // Not a divisor of a tick.

    /** Lets the producers connect and encode before the first batch is due. */
    private static final long START_DELAY_NANOS = 200_000_000;

    @Mixin
    private LaunchOptions launch = new LaunchOptions();

    @Option(
            names = "--cdn",
            description = "Add rankings over 5 minutes and 1 hour, by bytes, of clients and of errors.")
    private boolean hasCdnRankings;

    @Option(
            names = "--hosts",
            defaultValue = "0",
            description = "Divide all lines among this many hosts, and add a ranking for each.")
    private int hostCount;

    @Option(names = "--memory-limit", defaultValue = "2GiB", description = "As for 'edgetopk site'.")
    private String memoryLimit = "";

    @Option(names = "--rate", defaultValue = "200000", description = "Lines a second.")
    private int linesPerSecond;

    @Option(
            names = "--single-use-share",
            defaultValue = "0.1",
            description = "Share of the lines whose key occurs once.")
    private double singleUseShare;

    @Option(
            names = "--preload",
            defaultValue = "0",
            description = "Lines posted first, as fast as the site takes them.")
    private long preloadCount;

    @Option(
            names = "--preload-rate",
            defaultValue = "0",
            description = "Limit those lines a second, so that the site can retain all of them.")
    private int preloadLinesPerSecond;

    @Option(
            names = "--look-back",
            description =
                    "With --retain: after the first interval, time queries of two objects' clients, and then the backfill of a window of 1 hour.")
    private boolean looksBack;

    @Option(names = "--idle", defaultValue = "0", description = "Seconds without traffic before the measurement.")
    private int idleSeconds;

    @Option(names = "--rows", defaultValue = "6", description = "Measured intervals.")
    private int rowCount;

    @Option(names = "--row-seconds", defaultValue = "10", description = "The length of an interval.")
    private int rowSeconds;

    @Option(
            names = "--restarts",
            defaultValue = "1",
            description = "How often the site is killed after the last interval.")
    private int restartCount;

    @Option(names = "--seed", defaultValue = "1", description = "Seed of the keys and the stream.")
    private long seed;

    private final List<RecordRanking> rankings = new ArrayList<>();

    public static void main(String[] args) {
        System.exit(new CommandLine(new SiteBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        var workload = new Workload(
                WorkloadSettings.of(WorkloadKind.ZIPF, seed, linesPerSecond, WorkloadSettings.DEFAULT_KEY_COUNT)
                        .withRecords(singleUseShare),
                1,
                K);
        var hosts = new Hosts(hostCount);
        rankings.addAll(hasCdnRankings ? RecordRanking.CDN : List.of());
        rankings.addAll(RecordRanking.listHostRankings(hosts));
        try (SiteProcess site = launch.startSite(K, 0, "--site-arg=--memory-limit=" + memoryLimit)) {
            RecordRanking.createAll(rankings, site);
            rankings.add(RecordRanking.DEFAULT);
            System.out.println("site pid " + site.getUsage().pid() + "\n");
            var load = new RecordLoad(site.getSiteUrl(), workload, hosts);
            load.warmUp();
            load.sendEvents(preloadCount, preloadLinesPerSecond, System.nanoTime());
            Thread.sleep(TimeUnit.SECONDS.toMillis(idleSeconds));
            measureIntervals(site, load);
            for (int restart = 0; restart < restartCount; restart++) {
                measureRestart(site, load);
            }
            checkRankings(site, load);
        }
        return 0;
    }

    /** The delay is that of the oldest line which an answer lacks, from its scheduled time. The rankings are polled in turn. */
    private void measureIntervals(SiteProcess site, RecordLoad load)
            throws IOException, InterruptedException, ExecutionException {
        System.out.println("| second | cores | ack p50 ms | p99 | p99.9 | max | 429s | longest delay s | peak RSS MB"
                + " | disk B/event |\n" + "|---".repeat(10) + "|");
        List<TopKReader> readers = rankings.stream()
                .map(ranking -> new TopKReader(
                        List.of(site.getCoordinatorUrl()), ClientOptions.createDefault(), ranking.name()))
                .toList();
        site.waitForAnswer(load.getSentEventCount());
        load.getLatencyMicros().reset();
        load.takeRetryCount();
        long firstPosition = load.getSentEventCount();
        long startNanos = System.nanoTime() + START_DELAY_NANOS;
        var sender = new FutureTask<>(() -> {
            load.sendEvents((long) linesPerSecond * rowSeconds * rowCount, linesPerSecond, startNanos);
            return null;
        });
        new Thread(sender).start();
        var allMicros = new Histogram(3);
        var lookBack = new LookBack(site, load.getWorkload());
        var lookBackTask = new FutureTask<>(lookBack::measureAll);
        ProcessUsage usage = site.getUsage();
        for (int row = 1, pollCount = 0; row <= rowCount; row++) {
            double startCpuSeconds = usage.getCpuSeconds();
            long startDiskBytes = usage.getDiskWrittenBytes();
            double delaySeconds = 0;
            if (looksBack && row == 2) {
                new Thread(lookBackTask).start();
            }
            while (!sender.isDone() && (row == rowCount || getSecondsSince(startNanos) < (double) row * rowSeconds)) {
                TopK answer = readers.get(pollCount++ % readers.size()).getTopK();
                double answeredSeconds = (double) (answer.sites().get(0).watermark() - firstPosition) / linesPerSecond;
                delaySeconds = Math.max(delaySeconds, getSecondsSince(startNanos) - answeredSeconds);
                Thread.sleep(POLL_INTERVAL_MS);
            }
            Histogram micros = load.getLatencyMicros().getIntervalHistogram();
            allMicros.add(micros);
            System.out.printf(
                    Locale.ROOT,
                    "| %d | %.2f | %s | %d | %.2f | %d | %.1f |%n",
                    row * rowSeconds,
                    (usage.getCpuSeconds() - startCpuSeconds) / rowSeconds,
                    formatLatency(micros),
                    load.takeRetryCount(),
                    delaySeconds,
                    usage.getPeakResidentBytes() / 1_000_000,
                    (double) (usage.getDiskWrittenBytes() - startDiskBytes) / linesPerSecond / rowSeconds);
        }
        sender.get();
        System.out.println("| all | | " + formatLatency(allMicros) + " | | | | |\n");
        if (looksBack && rowCount > 1) {
            System.out.println(lookBackTask.get());
            lookBack.checkQueries(load);
            rankings.add(RecordRanking.BACKFILLED);
        }
    }

    private static double getSecondsSince(long startNanos) {
        return (double) (System.nanoTime() - startNanos) * 1e-9;
    }

    private static String formatLatency(Histogram micros) {
        return String.format(
                Locale.ROOT,
                "%.1f | %.1f | %.1f | %.0f",
                (double) micros.getValueAtPercentile(50) / 1e3,
                (double) micros.getValueAtPercentile(99) / 1e3,
                (double) micros.getValueAtPercentile(99.9) / 1e3,
                (double) micros.getMaxValue() / 1e3);
    }

    private void measureRestart(SiteProcess site, RecordLoad load)
            throws IOException, InterruptedException, ExecutionException {
        long snapshotBytes = sumFileBytes(site, "snapshot-");
        long logBytes = sumFileBytes(site, "log-");
        long killNanos = site.killAndRestart(/* deletesData= */ false);
        load.sendEvents(RecordLoad.BATCH_SIZE, 0, killNanos);
        double ackSeconds = getSecondsSince(killNanos);
        double cpuSeconds = site.getUsage().getCpuSeconds();
        site.waitForAnswer(load.getSentEventCount());
        System.out.printf(
                Locale.ROOT,
                "SIGKILL to first ack: %.1f s and %.1f CPU-seconds, to its answer %.1f s, with %d MB of snapshots and %d MB of log.%n",
                ackSeconds,
                cpuSeconds,
                getSecondsSince(killNanos),
                snapshotBytes / 1_000_000,
                logBytes / 1_000_000);
    }

    private static long sumFileBytes(SiteProcess site, String prefix) {
        return site.listDataFiles().stream()
                .filter(file -> file.getName().startsWith(prefix))
                .mapToLong(File::length)
                .sum();
    }

    private void checkRankings(SiteProcess site, RecordLoad load) throws IOException, InterruptedException {
        Map<RecordRanking, TopK> answers = new HashMap<>();
        for (RecordRanking ranking : rankings) {
            answers.put(ranking, site.waitForAnswer(ranking.name(), load.getSentEventCount()));
        }
        Map<BitSet, Recount> recounts = new HashMap<>();
        answers.forEach((ranking, answer) -> {
            Instant start = answer.sites().get(0).windowStart();
            Recount recount = recounts.computeIfAbsent(
                    load.selectBatches(start == null ? 0 : start.toEpochMilli()), load::recountBatches);
            ranking.selector().apply(recount).checkAnswer(answer);
        });
        System.out.println(
                "All " + rankings.size() + " rankings of " + load.getSentEventCount() + " events are exact.");
    }
}
