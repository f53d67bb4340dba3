package io.edgetopk.benchmarks.records;

import com.sun.management.OperatingSystemMXBean;
import io.edgetopk.benchmarks.ClusterProcess;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.records.RecordReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares the layouts of retained records on one thread. Every answer is checked. */
@Command(
        name = "benchmarks/records",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Retain seven fields of an access log at 200,000 records a second, and query them. All times are the process's CPU time.")
public final class RecordsBenchmark implements Callable<Integer> {
    private static final int K = 20;
    private static final long START_MS = 1_800_000_000_000L;

    enum Kind {
        COLUMNS,
        BODIES,
        DUCKDB
    }

    @Parameters(
            paramLabel = "LAYOUT",
            defaultValue = "COLUMNS,BODIES,DUCKDB",
            split = ",",
            description = "Run in order.")
    private List<Kind> kinds = List.of();

    @Option(names = "--seconds", description = "Seconds of traffic. A minute takes up to 1 GB of disk.")
    private int seconds = 60;

    @Option(names = "--queries", description = "Objects whose clients are ranked. The first is the most popular.")
    private int queryCount = 10;

    @Option(names = "--seed", description = "Seed of the lines.")
    private long seed = 1;

    @Option(names = "--directory", description = "Where the files are written.")
    private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    private interface Work {
        void run() throws IOException;
    }

    public static void main(String[] args) {
        System.exit(new CommandLine(new RecordsBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        System.out.println(
                "| layout | cores to retain | bytes a record | the top object's clients, s | other objects, mean s"
                        + " | all objects, s | retain and those queries of clients, s |\n" + "|---".repeat(7) + "|");
        for (Kind kind : kinds) {
            Path directory = Files.createTempDirectory(parentDirectory, "edgetopk-records");
            try (Layout layout = openLayout(kind, directory)) {
                measureLayout(kind, layout, directory);
            } finally {
                ClusterProcess.deleteRecursively(directory);
            }
        }
        return 0;
    }

    private void measureLayout(Kind kind, Layout layout, Path directory) throws IOException {
        var log = new AccessLog(seed, queryCount);
        double retainSeconds = 0;
        for (int second = 0; second < seconds; second++) {
            long timeMs = START_MS + 1000L * second;
            List<byte[]> bodies = log.createSecond(timeMs);
            parseKeys(bodies); // A site has just received a body, so it is in the CPU's cache.
            retainSeconds += measureCpuSeconds(() -> layout.addSecond(bodies, timeMs));
            retainSeconds -= layout.parsesLines() ? measureCpuSeconds(() -> parseKeys(bodies)) : 0;
        }
        List<Double> querySeconds = new ArrayList<>();
        for (var counts : log.getClientCountsByKey().entrySet()) {
            querySeconds.add(measureQuery(layout, "client", counts.getKey(), Layout.rankCounts(counts.getValue(), K)));
        }
        double unfilteredSeconds = measureQuery(layout, "key", null, log.rankKeys(K));
        try (Stream<Path> files = Files.list(directory)) {
            System.out.printf(
                    Locale.ROOT,
                    "| %s | %.3f | %.1f | %.2f | %.2f | %.1f | %.1f |%n",
                    kind.name().toLowerCase(Locale.ROOT),
                    retainSeconds / seconds,
                    (double) files.mapToLong(file -> file.toFile().length()).sum()
                            / seconds
                            / AccessLog.LINES_PER_SECOND,
                    querySeconds.get(0),
                    querySeconds.stream()
                            .skip(1)
                            .mapToDouble(Double::doubleValue)
                            .average()
                            .orElse(0),
                    unfilteredSeconds,
                    retainSeconds
                            + querySeconds.stream()
                                    .mapToDouble(Double::doubleValue)
                                    .sum());
        }
    }

    /** What a site does without retained records. */
    private static void parseKeys(List<byte[]> bodies) {
        bodies.forEach(body -> Layout.parseBody(
                new RecordReader(Layout.FORMAT, List.of(), List.of(), false, false), body, record -> {}));
    }

    private static double measureQuery(Layout layout, String field, @Nullable String key, List<KeyCount> expected)
            throws IOException {
        return measureCpuSeconds(() -> {
            List<KeyCount> ranking = layout.rankValues(field, key, K);
            if (!ranking.equals(expected)) {
                throw new IllegalStateException(
                        "field=" + field + " of key=" + key + " has " + ranking + ", expected " + expected);
            }
        });
    }

    private static double measureCpuSeconds(Work work) throws IOException {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long startNanos = system.getProcessCpuTime();
        work.run();
        return (system.getProcessCpuTime() - startNanos) * 1e-9;
    }

    private static Layout openLayout(Kind kind, Path directory) throws IOException {
        return switch (kind) {
            case COLUMNS -> new ColumnLayout(directory);
            case BODIES -> new BodyLayout(directory);
            case DUCKDB -> new DuckDbLayout(directory);
        };
    }
}
