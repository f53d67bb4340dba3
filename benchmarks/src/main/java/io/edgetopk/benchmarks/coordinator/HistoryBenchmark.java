package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.history.HourFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes one ranking's history into an empty directory, and prints its size and the times of queries with their JSON encoding.
 * Arguments: the directory, how many of the 100 keys are new each minute, and optionally the numbers of sites (400) and days (30).
 */
public final class HistoryBenchmark {

    private static final int K = 100;
    private static final long MINUTE_MS = 60_000;
    private static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private static final String RANKING = "benchmark.1";

    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] watermarks;
    private final double[] eventsPerMs;
    private final String[] keys;

    private HistoryBenchmark(int siteCount) {
        watermarks = new long[siteCount];
        eventsPerMs = random.doubles(siteCount, 36, 364).toArray();
        keys = Stream.generate(this::createKey).limit(K).toArray(String[]::new);
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        var files = new HourFiles(directory, () -> {});
        int storedDayCount = arguments.length > 3 ? Integer.parseInt(arguments[3]) : 30;
        var benchmark = new HistoryBenchmark(arguments.length > 2 ? Integer.parseInt(arguments[2]) : 400);
        benchmark.writeHistory(files, Integer.parseInt(arguments[1]), storedDayCount);
        try (Stream<Path> hours = Files.list(directory.resolve(RANKING))) {
            System.out.printf(
                    "size: %.1f MB%n",
                    hours.mapToLong(file -> file.toFile().length()).sum() / 1e6);
        }
        Instant end = Instant.ofEpochMilli(START_MS).plus(Duration.ofDays(storedDayCount));
        TopK last = files.findAnswer(RANKING, end.toEpochMilli()).orElseThrow();
        printTimes(
                "answer at a time",
                () -> files.findAnswer(RANKING, benchmark.random.nextLong(START_MS + MINUTE_MS, end.toEpochMilli()))
                        .orElseThrow());
        for (int dayCount :
                IntStream.of(1, 7, 30).filter(count -> count <= storedDayCount).toArray()) {
            printTimes(
                    "one key over " + dayCount + " d",
                    () -> files.readKeyHistory(
                            RANKING, last.ranking().get(0).key(), end.minus(Duration.ofDays(dayCount)), end));
        }
        printTimes("adding an answer to a full hour", () -> {
            files.addAnswers(
                    RANKING, new TreeMap<>(Map.of(end.toEpochMilli() - benchmark.random.nextLong(1, MINUTE_MS), last)));
            return "";
        });
    }

    private void writeHistory(HourFiles files, int newKeysPerMinute, int dayCount) throws IOException {
        var hour = new TreeMap<Long, TopK>();
        long previousMs = START_MS - MINUTE_MS;
        for (int minute = 0; minute < dayCount * 24 * 60; minute++) {
            long timeMs = START_MS + minute * MINUTE_MS + random.nextInt(1_500);
            random.ints(0, K)
                    .distinct()
                    .limit(newKeysPerMinute)
                    .boxed()
                    .toList()
                    .forEach(index -> keys[index] = createKey());
            hour.put(timeMs, createAnswer(timeMs, timeMs - previousMs));
            previousMs = timeMs;
            if (hour.size() == 60) {
                files.addAnswers(RANKING, hour);
                hour.clear();
            }
        }
    }

    /** A 5-minute window. Load has a daily cycle, and each site's and key's varies by 2% from minute to minute. */
    private TopK createAnswer(long timeMs, long elapsedMs) {
        double load = 1
                + 0.5
                        * Math.sin(2
                                * Math.PI
                                * (timeMs - START_MS)
                                / Duration.ofDays(1).toMillis());
        var sites = new ArrayList<TopK.Site>();
        Instant windowStart = Instant.ofEpochMilli((timeMs - 5 * MINUTE_MS) / 10_000 * 10_000);
        for (int index = 0; index < watermarks.length; index++) {
            watermarks[index] += (long) (eventsPerMs[index] * elapsedMs * load * random.nextGaussian(1, 0.02));
            sites.add(new TopK.Site(
                    "edge-" + (100 + index),
                    1,
                    watermarks[index],
                    false,
                    true,
                    TopK.SiteState.ACTIVE,
                    -1,
                    1_000_003L * (index + 1),
                    windowStart,
                    null,
                    null,
                    null));
        }
        var counts = new TreeMap<Long, String>(Comparator.reverseOrder());
        for (int index = 0; index < K; index++) {
            counts.put(
                    (long) (6e8 / Math.pow(index + 1, 0.9) * load * random.nextGaussian(1, 0.02)) / K * K + index,
                    keys[index]);
        }
        var ranking = new ArrayList<TopK.Entry>();
        counts.forEach((count, key) ->
                ranking.add(new TopK.Entry(ranking.size() + 1, key, count, count + random.nextLong(count / 200))));
        return new TopK(
                timeMs, K, TopK.Status.LIVE, Instant.ofEpochMilli(timeMs), List.of(), null, ranking, sites, List.of());
    }

    private String createKey() {
        return "media.example.org/vod/" + HexFormat.of().toHexDigits(random.nextLong()) + "/1080p/segment-"
                + random.nextInt(10_000) + ".m4s";
    }

    private static void printTimes(String name, Callable<Object> query) throws Exception {
        var timesMs = new double[21];
        for (int run = 0; run < timesMs.length; run++) {
            long startNanos = System.nanoTime();
            Json.toBytes(query.call());
            timesMs[run] = (System.nanoTime() - startNanos) / 1e6;
        }
        double firstMs = timesMs[0];
        Arrays.sort(timesMs);
        System.out.printf("%s: median %.1f ms, first %.1f ms%n", name, timesMs[timesMs.length / 2], firstMs);
    }
}
