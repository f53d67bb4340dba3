package io.edgetopk.workload.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OracleTest {
    private static final int SITE_COUNT = 4;
    private static final int MAX_WATERMARK = 60_000;

    @ParameterizedTest
    @CsvSource({
        "ZIPF, 3000, 3",
        "MIXED, 3000, 3",
        "TIES, 3000, 3",
        "FLAT, 3000, 3",
        "ZIPF, 30, 1",
        "FLAT, 14, 1",
        "TIES, 21, 2"
    })
    void agreesWithSortingAllCountsAsWatermarksMoveInBothDirections(WorkloadKind kind, int keyCount, int threadCount) {
        Workload workload = new Workload(WorkloadSettings.of(kind, 7, 500, keyCount), SITE_COUNT, 10);
        List<LogId> logs = IntStream.range(0, SITE_COUNT)
                .mapToObj(index -> new LogId("s" + index, 1))
                .toList();
        List<List<String>> keys = IntStream.range(0, SITE_COUNT)
                .mapToObj(index -> workload.openStream(index).readKeys(0, MAX_WATERMARK))
                .toList();
        Oracle oracle = new Oracle(new ReplayedEvents(workload, logs), threadCount);
        Random random = new Random(kind.name().hashCode());

        for (int step = 0; step < 60; step++) {
            int k = List.of(1, 10, 10, 10, 5000).get(random.nextInt(5));
            int watermarkBound = step % 10 == 9 ? 3 : MAX_WATERMARK * (step + 1) / 60;
            Map<LogId, Long> watermarks = new HashMap<>();
            Map<String, Long> counts = new HashMap<>();
            for (int site = random.nextInt(2); site < SITE_COUNT; site++) {
                int watermark = random.nextInt(watermarkBound);
                watermarks.put(logs.get(site), (long) watermark);
                keys.get(site).subList(0, watermark).forEach(key -> counts.merge(key, 1L, Long::sum));
            }

            assertThat(oracle.computeRanking(watermarks, k)).as("step %d", step).isEqualTo(sortCounts(counts, k));
        }
    }

    private static List<Oracle.KeyCount> sortCounts(Map<String, Long> counts, int k) {
        return counts.entrySet().stream()
                .map(entry -> new Oracle.KeyCount(entry.getKey(), entry.getValue()))
                .sorted((left, right) -> left.count() != right.count()
                        ? Long.compare(right.count(), left.count())
                        : Arrays.compareUnsigned(
                                left.key().getBytes(UTF_8), right.key().getBytes(UTF_8)))
                .limit(k)
                .toList();
    }
}
