package io.edgetopk.benchmarks.ingest;

import io.edgetopk.benchmarks.ClusterProcess;
import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.workload.load.BodyEncoder;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What an edge pays from the log line to the saved event. Every ranking is checked at the end. Linux only. */
@Command(
        name = "benchmarks/edge",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Append combined log lines at a steady rate, and measure 'ship --follow' and the site together.")
@SuppressWarnings("ByteBufferBackingArray") // BodyEncoder allocates its buffer.
public final class EdgeBenchmark implements Callable<Integer> {
    private static final int K = 100;
    private static final int WRITES_PER_SECOND = 200;
    private static final int CHUNK_LINE_COUNT = 10_000;
    private static final long SAMPLE_INTERVAL_NANOS = 97_000_000; // Not a multiple of the shipper's poll interval.

    @Mixin
    private LaunchOptions launch = new LaunchOptions();

    @Option(names = "--rate", defaultValue = "200000", description = "Lines a second.")
    private int linesPerSecond;

    @Option(
            names = "--preload",
            defaultValue = "20000000",
            description = "Lines posted first, to fill the site's tables.")
    private long preloadCount;

    @Option(names = "--warm-up", defaultValue = "15", description = "Seconds of following before the measurement.")
    private int warmUpSeconds;

    @Option(
            names = "--seconds",
            defaultValue = "30",
            description = "Measured seconds. With --cdn, all must end within 5 minutes.")
    private int seconds;

    @Option(names = "--single-use-share", defaultValue = "0", description = "Share of the lines whose key occurs once.")
    private double singleUseShare;

    @Option(
            names = "--cdn",
            description = "Add rankings over 5 minutes and 1 hour, by bytes, of clients and of errors.")
    private boolean hasCdnRankings;

    @Option(
            names = "--shippers",
            defaultValue = "1",
            description = "Logs that share the lines, each with its own shipper.")
    private int shipperCount;

    @Option(names = "--seed", defaultValue = "1", description = "Seed of the keys and the stream.")
    private long seed;

    @Option(names = "--write-log", description = "Only write the --preload lines to this file, for benchmarks/peers.")
    private @Nullable Path logFile;

    public static void main(String[] args) {
        System.exit(new CommandLine(new EdgeBenchmark()).execute(args));
    }

    @Override
    public Integer call() throws Exception {
        var workload = new Workload(
                WorkloadSettings.of(WorkloadKind.ZIPF, seed, linesPerSecond, WorkloadSettings.DEFAULT_KEY_COUNT)
                        .withRecords(singleUseShare),
                1,
                K);
        var encoder = new BodyEncoder(workload, 0, workload.openStream(0));
        if (logFile != null) {
            try (OutputStream output = Files.newOutputStream(logFile)) {
                for (long position = 0; position < preloadCount; position += CHUNK_LINE_COUNT) {
                    ByteBuffer lines = encodeChunk(encoder, position);
                    output.write(lines.array(), 0, lines.limit());
                }
            }
            return 0;
        }
        Path directory = Files.createTempDirectory(launch.getParentDirectory(), "edgetopk-edge");
        try (SiteProcess site = launch.startSite(K, 0)) {
            RecordRanking.createAll(listAddedRankings(), site);
            var client = new SiteClient(site.getSiteUrl(), ClientOptions.createDefault());
            for (long position = 0; position < preloadCount; position += CHUNK_LINE_COUNT) {
                ByteBuffer lines = encodeChunk(encoder, position);
                client.sendLines(
                        null,
                        "preload",
                        position / CHUNK_LINE_COUNT + 1,
                        "format=combined",
                        lines.array(),
                        0,
                        lines.limit());
            }
            long lineCount = measureFollowing(site, client, encoder, directory);
            checkRankings(site, workload, lineCount);
        } finally {
            ClusterProcess.deleteRecursively(directory);
        }
        return 0;
    }

    private ByteBuffer encodeChunk(BodyEncoder encoder, long position) {
        return encoder.encodeEvents(
                position, (int) Math.min(CHUNK_LINE_COUNT, preloadCount - position), System.currentTimeMillis());
    }

    /** Returns the number of lines that the site has then. */
    private long measureFollowing(SiteProcess site, SiteClient client, BodyEncoder encoder, Path directory)
            throws Exception {
        List<Path> files = new ArrayList<>();
        List<Process> shippers = new ArrayList<>();
        for (int index = 0; index < shipperCount; index++) {
            files.add(Files.createFile(directory.resolve("access" + index + ".log")));
            shippers.add(launch.startShip(
                    site,
                    directory,
                    "--format=combined",
                    "--follow",
                    files.get(index).toString()));
        }
        long startNanos = System.nanoTime();
        var writer = new FutureTask<>(() -> appendLines(encoder, files, startNanos));
        new Thread(writer).start();
        Thread.sleep(warmUpSeconds * 1000L);

        double shipStartSeconds = sumCpuSeconds(shippers);
        double siteStartSeconds = site.getUsage().getCpuSeconds();
        long startWatermark = client.getStatus().watermark();
        long watermark = startWatermark;
        var delayMs = new Histogram(2);
        while (!writer.isDone()) {
            LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
            watermark = client.getStatus().watermark();
            delayMs.recordValue(Math.max(0, System.nanoTime() - getWriteNanos(startNanos, watermark)) / 1_000_000);
        }
        double trafficSeconds = (double) (watermark - startWatermark) / linesPerSecond;
        double shipCores = (sumCpuSeconds(shippers) - shipStartSeconds) / trafficSeconds;
        double siteCores = (site.getUsage().getCpuSeconds() - siteStartSeconds) / trafficSeconds;
        System.out.printf(
                Locale.ROOT,
                "%.3f cores: ship %.3f, site %.3f. Peak RSS: ship %d MB, site %d MB. Oldest unsaved line: p50 %d ms, max %d ms.%n",
                shipCores + siteCores,
                shipCores,
                siteCores,
                new ProcessUsage(shippers.get(0).pid()).getPeakResidentBytes() / 1_000_000,
                site.getUsage().getPeakResidentBytes() / 1_000_000,
                delayMs.getValueAtPercentile(50),
                delayMs.getMaxValue());
        site.waitForAnswer("default", writer.get());
        for (Process ship : shippers) {
            ship.destroy();
            ship.waitFor();
        }
        return writer.get();
    }

    private static double sumCpuSeconds(List<Process> processes) throws IOException {
        double sum = 0;
        for (Process process : processes) {
            sum += new ProcessUsage(process.pid()).getCpuSeconds();
        }
        return sum;
    }

    private long appendLines(BodyEncoder encoder, List<Path> files, long startNanos) throws IOException {
        int linesPerWrite = Math.max(1, linesPerSecond / WRITES_PER_SECOND / files.size());
        long position = preloadCount;
        for (int index = 0; position < preloadCount + (long) linesPerSecond * (warmUpSeconds + seconds); index++) {
            ByteBuffer lines = encoder.encodeEvents(position, linesPerWrite, System.currentTimeMillis());
            LockSupport.parkNanos(getWriteNanos(startNanos, position) - System.nanoTime());
            try (OutputStream output =
                    Files.newOutputStream(files.get(index % files.size()), StandardOpenOption.APPEND)) {
                output.write(lines.array(), 0, lines.limit());
            }
            position += linesPerWrite;
        }
        return position;
    }

    private long getWriteNanos(long startNanos, long position) {
        return startNanos + (long) ((double) (position - preloadCount) * 1e9 / linesPerSecond);
    }

    private List<RecordRanking> listAddedRankings() {
        return hasCdnRankings ? RecordRanking.CDN : List.of();
    }

    private void checkRankings(SiteProcess site, Workload workload, long lineCount)
            throws IOException, InterruptedException {
        var recount = new Recount(workload);
        recount.addEvents(0, lineCount);
        List<RecordRanking> rankings = new ArrayList<>(listAddedRankings());
        rankings.add(RecordRanking.DEFAULT);
        for (RecordRanking ranking : rankings) {
            ranking.selector().apply(recount).checkAnswer(site.waitForAnswer(ranking.name(), lineCount));
        }
        System.out.println(
                "Exact: " + rankings.stream().map(RecordRanking::name).sorted().toList() + ".");
    }
}
