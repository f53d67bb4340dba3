package io.edgetopk.workload.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.HistoryChecker;
import io.edgetopk.workload.check.LogId;
import io.edgetopk.workload.check.Promise;
import io.edgetopk.workload.check.RankingChecker;
import io.edgetopk.workload.check.RankingModel;
import io.edgetopk.workload.check.Read;
import io.edgetopk.workload.check.ReplayedEvents;
import io.edgetopk.workload.check.SavedBatch;
import io.edgetopk.workload.check.Violation;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the oracle with a count of the text that the feeder sends: one batch a second, at each of two sites. */
class RecordRecountTest {
    private static final int BATCH_SIZE = 500;
    private static final int BATCH_COUNT = 40;
    private static final int K = 20;
    private static final List<LogId> LOGS = List.of(new LogId("s1", 1), new LogId("s2", 1));
    private static final RankingSpec OBJECTS = createSpec("key", null, null);

    private final Workload workload = new Workload(
            WorkloadSettings.of(WorkloadKind.CDN, 1, BATCH_SIZE, 20_000).withRecords(0.1), LOGS.size(), K);
    private final ReplayedEvents events = new ReplayedEvents(workload, LOGS);

    @ParameterizedTest
    @CsvSource({"key,,", "path,,bytes", "client,,", "status,,bytes", "target,status>=500,", "client,status!=200,bytes"})
    void acceptsOnlyTheRankingOfTheSentLines(String key, String condition, String weight) {
        RankingSpec spec = createSpec(key, condition, weight);
        addBatches(0);
        var checker = new RankingChecker(
                events.withRanking(RankingModel.parseSpec(spec).orElseThrow()), 2);

        // The last two steps move the window past every event, and then start the ranking again.
        int[][] steps = {{0, 0, 1}, {0, 0, 12}, {0, 4, 14}, {6, 5, 30}, {0, 28, 39}, {0, 45, 40}, {3, 0, 40}};
        for (int[] step : steps) {
            TopK answer =
                    createAnswer(countLines(spec, Math.max(step[0], step[1]), step[2]), step[0], step[1], step[2]);
            assertThat(checker.check(answer)).as(Arrays.toString(step)).isEmpty();
        }
        assertThat(checker.check(createAnswer(countLines(spec, 9, 30), 0, 10, 30)))
                .isNotEmpty();
        assertThat(checker.check(createAnswer(countLines(spec, 9, 30), 10, 0, 30)))
                .isNotEmpty();
    }

    @Test
    void skipsOnlyTheWindowsThatMayHoldEventsOfAnEarlierRun() {
        LOGS.forEach(log -> events.extendLog(log, 10L * BATCH_SIZE, 9_500));
        addBatches(10);
        HistoryChecker checker = createChecker();

        checker.recordRead("recent", new Read("poller", 20_000, 20_000, createAnswer(List.of(), 0, 9, 20)));
        assertThat(checker.checkRankings()).isEmpty();
        checker.recordRead("recent", new Read("poller", 21_000, 21_000, createAnswer(List.of(), 0, 10, 21)));
        assertThat(checker.checkRankings()).extracting(Violation::promise).containsExactly(Promise.P2);
        assertThat(checker.getRankingStatistics(0).get(0).skippedVersionCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1", "2, 1", "3, 0"})
    void skipsOnlyTheWindowsThatStartAmongTheUnrecordedEventsOfAKilledFeeder(int windowStartSecond, int skippedCount) {
        for (LogId log : LOGS) {
            events.addBatch(new SavedBatch(log, 1, BATCH_SIZE, 0), 0);
            events.extendLog(log, 3L * BATCH_SIZE, 2_500);
        }
        addBatches(3);
        var checker = new RankingChecker(
                events.withRanking(RankingModel.parseSpec(OBJECTS).orElseThrow()), 1);

        assertThat(checker.check(createAnswer(countLines(OBJECTS, windowStartSecond, 10), 0, windowStartSecond, 10)))
                .isEmpty();
        assertThat(checker.getSkippedCount()).isEqualTo(skippedCount);
    }

    @ParameterizedTest
    @CsvSource({"19999, 2", "20000, 0", "23000, 0", "23001, 2"})
    void reportsAWindowThatIsTooShortOrTooLong(long readAtMs, int violationCount) {
        addBatches(0);
        HistoryChecker checker = createChecker();

        checker.recordRead(
                "recent", new Read("poller", readAtMs, readAtMs, createAnswer(countLines(OBJECTS, 10, 20), 0, 10, 20)));

        assertThat(checker.checkRankings())
                .hasSize(violationCount)
                .allMatch(found -> found.message().startsWith("ranking=recent "));
    }

    @Test
    void reportsAWindowThatMovesBack() {
        addBatches(0);
        HistoryChecker checker = createChecker();

        checker.recordRead(
                "recent", new Read("poller", 21_000, 21_000, createAnswer(countLines(OBJECTS, 11, 20), 0, 11, 20)));
        checker.recordRead(
                "recent", new Read("poller", 22_000, 22_000, createAnswer(countLines(OBJECTS, 10, 21), 0, 10, 21)));

        assertThat(checker.checkRankings()).extracting(Violation::promise).containsExactly(Promise.P3);
    }

    private HistoryChecker createChecker() {
        RankingModel model = RankingModel.parseSpec(OBJECTS).orElseThrow();
        var checker = new HistoryChecker();
        checker.addRanking("recent", model, 0, new RankingChecker(events.withRanking(model), 1));
        return checker;
    }

    private void addBatches(int firstBatch) {
        for (LogId log : LOGS) {
            for (long batch = firstBatch; batch < BATCH_COUNT; batch++) {
                events.addBatch(new SavedBatch(log, batch * BATCH_SIZE + 1, (batch + 1) * BATCH_SIZE, 0), batch * 1000);
            }
        }
    }

    private List<TopK.Entry> countLines(RankingSpec spec, int startBatch, int endBatch) {
        Map<String, Long> counts = new HashMap<>();
        for (int site = 0; site < LOGS.size() && startBatch < endBatch; site++) {
            var encoder = new BodyEncoder(workload, site, workload.openStream(site));
            var body = encoder.encodeEvents((long) startBatch * BATCH_SIZE, (endBatch - startBatch) * BATCH_SIZE, 0);
            UTF_8.decode(body)
                    .toString()
                    .lines()
                    .map(line -> line.split(" ", -1))
                    .forEach(words -> {
                        int status = Integer.parseInt(words[8]);
                        if (spec.where().isEmpty()
                                || (spec.where().contains("status>=500") ? status >= 500 : status != 200)) {
                            String key = words[
                                    Map.of("client", 0, "status", 8)
                                            .getOrDefault(spec.key().get(0), 6)];
                            counts.merge(key, spec.weight() == null ? 1 : Long.parseLong(words[9]), Long::sum);
                        }
                    });
        }
        List<TopK.Entry> ranking = new ArrayList<>();
        counts.keySet().stream()
                .sorted(Comparator.<String>comparingLong(key -> -counts.get(key))
                        .thenComparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned))
                .limit(K)
                .forEach(key -> ranking.add(new TopK.Entry(ranking.size() + 1, key, counts.get(key), counts.get(key))));
        return ranking;
    }

    private static TopK createAnswer(
            List<TopK.Entry> ranking, long firstBatch, int windowStartSecond, long batchCount) {
        Instant start = Instant.ofEpochSecond(windowStartSecond);
        List<TopK.Site> sites = LOGS.stream()
                .map(log -> new TopK.Site(
                        log.siteId(),
                        1,
                        batchCount * BATCH_SIZE,
                        false,
                        true,
                        TopK.SiteState.ACTIVE,
                        0,
                        firstBatch * BATCH_SIZE + 1,
                        start,
                        null,
                        null,
                        null))
                .toList();
        return new TopK(batchCount, K, TopK.Status.LIVE, Instant.EPOCH, List.of(), null, ranking, sites, List.of());
    }

    private static RankingSpec createSpec(String key, String condition, String weight) {
        return new RankingSpec(
                List.of(key),
                "",
                condition == null ? List.of() : List.of(condition),
                weight,
                "10s",
                "1s",
                "UTC",
                K,
                false);
    }
}
