package io.edgetopk.site.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.retained.FieldBuffer;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BackfillTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long NOW_MS = START_MS + 100_000;
    private static final String NAME = "filled";
    private static final List<String> FIELDS = List.of("key", "status", "bytes");
    private static final Map<String, ?> WINDOW = Map.of("window", "1m");

    /** {@code values} are the first of {@link #FIELDS}. */
    private record Row(long timeMs, List<String> values) {}

    /** Few keys fit the memory, and a step has about one block. */
    private final StoreFixture fixture = new StoreFixture(StoreFixture.createSettings(60, 2000, 1 << 20));

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Row> rows = new ArrayList<>();
    private RankingCatalog catalog = RankingCatalog.INITIAL;
    private Map<String, String> labels = Map.of();

    BackfillTest() throws IOException {
        var retention = new Window.Retention(600_000, 1L << 30);
        catalog = catalog.withRanking(
                1,
                RankingCatalog.RETENTION_NAME,
                requireNonNull(QueryCommand.ofRetain("", FIELDS, retention).definition()),
                START_MS - 60_000);
        saveCatalog();
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS, 0, 0));
    }

    @Test
    void everyStepLeavesAnExactCutThroughRestartsAndLiveEvents() throws IOException {
        commitSeconds(0, 100);
        createRanking(WINDOW);
        int stepCount = 0;

        for (Cut cut = checkCut(NOW_MS - 60_000); runStep(); cut = checkCut(NOW_MS - 60_000)) {
            checkCounts(cut); // The step and its spill leave a held cut as it was.
            if (++stepCount % 3 == 0) {
                commitSecond(100);
            } else if (stepCount % 7 == 0) {
                fixture.restartAfterPowerLoss();
            }
        }

        Coverage coverage = checkCut(NOW_MS - 60_000).getCoverage();
        assertThat(stepCount).isGreaterThan(20);
        assertThat(rows.subList(0, (int) coverage.first() - 1))
                .isNotEmpty()
                .allMatch(row -> row.timeMs() < NOW_MS - 60_000);
        assertThat(coverage.gaps().get(0).untilMs()).isLessThan(NOW_MS - 60_000);
        assertThat(coverage.lacksInput()).isFalse();
        assertThat(fixture.store.isBackfilling()).isFalse();
        checkCut(NOW_MS - 30_000);
    }

    @Test
    void stepYieldsToWaitingBatchesAndOutlastsTheirSpills() {
        commitSeconds(90, 100);
        createRanking(WINDOW);
        sealCut(NOW_MS - 60_000);
        int yieldCount = 0;

        for (int attempt = 0; attempt < 10_000 && fixture.store.isBackfilling(); attempt++) {
            if (fixture.store.appendBackfillStep(() -> true, () -> {})) {
                fixture.store.commit();
                checkCut(NOW_MS - 60_000);
            } else if (++yieldCount % 7 == 0 && yieldCount < 100) {
                commitRows(NOW_MS, StoreFixture.createRandomKeys(yieldCount, 100, 8));
            }
            fixture.finishTasks();
        }

        assertThat(yieldCount).isGreaterThan(100);
        assertThat(checkCut(NOW_MS - 60_000).getCoverage().first()).isEqualTo(1);
    }

    @Test
    void allTimeIsFilledOnlyOnRequest() {
        commitSeconds(0, 100);
        createRanking(Map.of());
        assertThat(fixture.store.isBackfilling()).isFalse();
        catalog = catalog.withoutRanking(catalog.version() + 1, NAME);

        createRanking(Map.of("backfill", "20s"));
        finishBackfill();

        long first = checkCut(0).getCoverage().first();
        assertThat(first).isEqualTo(1 + 80 * 50);
    }

    @Test
    void conditionsWeightsAndJoinedKeysApplyAsToLiveRecords() {
        commitRows(
                START_MS,
                List.of("/a 200 10", "/a 200 0", "/a 404 7", "/b 200 x", "/b 200", "/c 404", "/b 200 5", "/a 200 1"));
        createRanking(Map.of(
                "key",
                List.of("key", "status"),
                "separator",
                " ",
                "where",
                "status=200",
                "weight",
                "bytes",
                "backfill",
                "5m"));

        finishBackfill();

        Cut cut = sealCut(0);
        assertThat(readCounts(cut)).isEqualTo(Map.of("/a 200", 11L, "/b 200", 5L));
        assertThat(cut.getEventCounts()).isEqualTo(new EventCounts(4, 2, 0));
    }

    @Test
    void stepEndsWithinABlockOfLongKeys() {
        commitRows(START_MS, StoreFixture.createRandomKeys(1, 30, 4000));
        createRanking(Map.of("backfill", "5m"));

        assertThat(runStep()).isTrue();

        assertThat(checkCut(0).getCoverage().first()).isBetween(20L, 30L);
        finishBackfill();
        assertThat(checkCut(0).getCoverage().first()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"crash", "clock", "labels"})
    void backfillEndsAtPositionsThatItCannotUseAndStatesThem(String cause) throws IOException {
        labels = Map.of("region", "asia", "rack", "1");
        saveCatalog();
        commitSeconds(50, 70);
        switch (cause) {
            case "crash" -> {
                fixture.commitGroup(
                        createBatch(START_MS + 70_000, List.of(new Row(START_MS + 70_000, List.of("/lost")))));
                fixture.restartAfterPowerLoss();
            }
            case "clock" -> fixture.store.saveClockCorrection(new ClockCorrection(NOW_MS, START_MS, START_MS + 70_000));
            default -> {
                labels = Map.of("region", "asia", "rack", "2");
                saveCatalog();
            }
        }
        int unusableCount = rows.size();
        commitSeconds(71, 100);
        createRanking(Map.of("window", "1m", "sites", Map.of("region", "asia")));
        sealCut(NOW_MS - 60_000);

        finishBackfill();

        Coverage coverage = checkCut(NOW_MS - 60_000).getCoverage();
        assertThat(coverage.first()).isEqualTo(unusableCount + 1);
        assertThat(coverage.lacksInput()).isTrue();
        assertThat(coverage.gaps().get(0).untilMs()).isBetween(START_MS + 69_000, START_MS + 71_000);
    }

    @Test
    void fullDiskEndsTheBackfillAndCountsNothingTwice() throws IOException {
        commitSeconds(0, 100);
        createRanking(Map.of("backfill", "5m"));
        runStep();
        long first = checkCut(0).getCoverage().first();

        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
        finishBackfill();

        assertThat(checkCut(0).getCoverage().lacksInput()).isTrue();
        fixture.disk.setCapacityBytes(Long.MAX_VALUE);
        fixture.restartAfterPowerLoss();
        assertThat(checkCut(0).getCoverage().first()).isBetween(2L, first);
        finishBackfill();
        assertThat(checkCut(0).getCoverage().first()).isEqualTo(1);
    }

    @Test
    void mirrorHasTheStepsAndKeepsTheRestAsAGap() throws IOException {
        commitSeconds(0, 100);
        createRanking(Map.of("backfill", "5m"));
        fixture.finishTasks();
        var mirrorDisk = StoreFixture.copyFiles(fixture.store);
        try (ReplicaStore mirror = ReplicaStore.open(mirrorDisk, fixture.settings, new PageMemory(), Runnable::run)) {
            fixture.store.retainFrames(mirror.getEnd().position());
            for (int step = 0; step < 5; step++) {
                runStep();
            }
            while (mirror.getEnd().position() < fixture.store.getEnd().position()) {
                mirror.appendFramesAndSync(
                        StoreFixture.readFrames(fixture.store, mirror.getEnd().position(), Integer.MAX_VALUE)
                                .orElseThrow(),
                        () -> {});
            }
        }
        long first = checkCut(0).getCoverage().first();

        fixture.open(mirrorDisk);
        finishBackfill();

        Coverage coverage = checkCut(0).getCoverage();
        assertThat(coverage.first()).isEqualTo(first).isLessThan(rows.size());
        assertThat(coverage.lacksInput()).isTrue();
    }

    @Test
    void lateAdoptionIsStaleUntilItsGapIsFilled() {
        commitSeconds(90, 120);
        catalog = catalog.withRanking(
                catalog.version() + 1,
                NAME,
                RankingDefinition.fromFields(Map.of("window", "1m", "backfill", "none")),
                NOW_MS);
        saveCatalog();
        assertThat(sealCut(NOW_MS - 40_000).isMistimed()).isTrue();

        finishBackfill();

        Cut cut = checkCut(NOW_MS - 40_000);
        assertThat(cut.isMistimed()).isFalse();
        assertThat(cut.getCoverage().first())
                .as("from 2 s before the creation on")
                .isEqualTo(1 + 8 * 50);
    }

    @Test
    void periodIsReportedOnlyOnceItIsFilled() {
        commitSeconds(0, 100);
        createRanking(Map.of("window", "hour"));
        int closingId = catalog.findClosingEntry(NAME).orElseThrow().id();
        assertThat(fixture.store.sealCut(closingId, START_MS).getCoverage().windowStartMs())
                .isZero();

        sealCut(START_MS);
        finishBackfill();

        Cut closing = fixture.store.sealCut(closingId, START_MS);
        assertThat(closing.getCoverage().windowStartMs()).isEqualTo(START_MS);
        assertThat(closing.getCoverage().first()).isEqualTo(1);
        checkCounts(closing);
    }

    /** The late record belongs to an earlier period, or to the ranking's first one after its grace. */
    @ParameterizedTest
    @CsvSource({"100000, -7200000", "3700000, 1000"})
    void lateRecordDoesNotEndTheBackfillOfAPeriod(long savedAfterMs, long eventAfterMs) {
        commitSeconds(0, 100);
        createRanking(Map.of("window", "hour"));
        sealCut(START_MS);
        runStep();

        long savedAtMs = START_MS + savedAfterMs;
        fixture.commitGroup(createBatch(savedAtMs, List.of(new Row(START_MS + eventAfterMs, List.of("/late")))));
        finishBackfill();

        Cut closing = fixture.store.sealCut(
                catalog.findClosingEntry(NAME).orElseThrow().id(), START_MS);
        assertThat(closing.getCoverage().first()).isEqualTo(1);
        assertThat(closing.getCoverage().lacksInput()).isFalse();
        checkCounts(closing);
    }

    @Test
    void recordOfAnEarlierPeriodDoesNotKeepAFailedBackfillFromResuming() throws IOException {
        commitSeconds(0, 100);
        createRanking(Map.of("window", "hour"));
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
        sealCut(START_MS);
        finishBackfill();
        fixture.disk.setCapacityBytes(Long.MAX_VALUE);
        fixture.store.maintain();
        fixture.finishTasks();
        assertThat(fixture.commitGroup(createBatch(NOW_MS, List.of(new Row(START_MS - 7_200_000, List.of("/late"))))))
                .allMatch(AppendResult.Saved.class::isInstance);

        fixture.restartAfterPowerLoss();
        sealCut(START_MS);
        finishBackfill();

        int closingId = catalog.findClosingEntry(NAME).orElseThrow().id();
        assertThat(fixture.store.sealCut(closingId, START_MS).getCoverage().first())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1m", "hour"})
    void explicitBackfillWaitsForTheWindowStartAndCountsNoOlderRecord(String window) {
        long timeMs = NOW_MS - 10_000;
        commitAndRetain(
                createBatch(
                        timeMs, List.of(new Row(timeMs - 86_400_000, List.of("/old")), new Row(timeMs, List.of("/a")))),
                timeMs);
        createRanking(Map.of("window", window, "backfill", "30s"));
        for (int attempt = 0; attempt < 10; attempt++) {
            fixture.finishTasks();
            if (fixture.store.appendBackfillStep(() -> false, () -> {})) {
                fixture.store.commit();
            }
        }

        sealCut(NOW_MS - 60_000);
        finishBackfill();

        assertThat(checkCut(NOW_MS - 60_000).getEventCounts()).isEqualTo(new EventCounts(1, 0, 0));
    }

    /** This site starts a spill whenever the last has ended. Its period is reported only after the backfill. */
    @Test
    void backfillOfAPeriodEndsWhileOneSpillFollowsAnother() {
        commitSeconds(0, 100);
        createRanking(Map.of("window", "hour"));
        sealCut(START_MS);

        for (int round = 0; round < 500 && fixture.store.isBackfilling(); round++) {
            fixture.commitGroup(createBatch(
                    START_MS + 3_700_000,
                    StoreFixture.createRandomKeys(round, 100, 8).stream()
                            .map(key -> new Row(START_MS + 3_700_000, List.of(key)))
                            .toList()));
            if (fixture.store.appendBackfillStep(() -> false, () -> {})) {
                fixture.store.commit();
            }
            fixture.finishTasks();
        }

        int closingId = catalog.findClosingEntry(NAME).orElseThrow().id();
        assertThat(fixture.store.isBackfilling()).isFalse();
        Coverage period = fixture.store.sealCut(closingId, START_MS).getCoverage();
        assertThat(period.windowStartMs()).isEqualTo(START_MS);
        assertThat(period.first()).isEqualTo(1);
    }

    private void createRanking(Map<String, ?> fields) {
        catalog = catalog.withRanking(catalog.version() + 1, NAME, RankingDefinition.fromFields(fields), NOW_MS);
        fixture.store.saveCatalogUpdateAndSync(createRegistration());
    }

    private void saveCatalog() {
        fixture.store.saveRegistrationAndSync(createRegistration());
    }

    private Registration createRegistration() {
        return new Registration(1, 1, false, 1, catalog, new TreeMap<>(labels), Set.of());
    }

    /** Returns false once the backfill has ended. */
    private boolean runStep() {
        for (int attempt = 0; attempt < 100 && fixture.store.isBackfilling(); attempt++) {
            fixture.finishTasks();
            if (fixture.store.appendBackfillStep(() -> false, () -> {})) {
                fixture.store.commit();
                fixture.finishTasks();
                return true;
            }
        }
        assertThat(fixture.store.isBackfilling()).isFalse();
        return false;
    }

    private void finishBackfill() {
        while (fixture.store.isBackfilling()) {
            runStep();
        }
    }

    private void commitSeconds(int start, int end) {
        for (int second = start; second < end; second++) {
            commitSecond(second);
        }
    }

    /** A tenth of the 50 events are up to 20 s late. */
    private void commitSecond(int second) {
        long timeMs = START_MS + 1000L * second;
        List<Row> added = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            long delayMs = random.nextInt(10) == 0 ? random.nextInt(20_000) : 0;
            added.add(new Row(timeMs - delayMs, List.of("/key" + random.nextInt(1 + random.nextInt(300)))));
        }
        commitAndRetain(createBatch(timeMs, added), timeMs);
    }

    private void commitRows(long timeMs, List<String> texts) {
        commitAndRetain(
                createBatch(
                        timeMs,
                        texts.stream()
                                .map(text -> new Row(timeMs, List.of(text.split(" ", -1))))
                                .toList()),
                timeMs);
    }

    private void commitAndRetain(EventBatch batch, long timeMs) {
        assertThat(fixture.commitGroup(batch).get(0)).isInstanceOf(AppendResult.Saved.class);
        fixture.store.maintainRetainedRecords(StoreFixture.createAgreedTime(timeMs));
        fixture.finishTasks();
    }

    private EventBatch createBatch(long timeMs, List<Row> added) {
        rows.addAll(added);
        EventBatch batch = StoreFixture.createBatch(
                added.stream().map(row -> row.values().get(0)).toList());
        batch.setTimeMs(timeMs);
        batch.setEventTimes(added.stream().mapToLong(Row::timeMs).toArray());
        var record = new ParsedRecord(FIELDS);
        var fields = new FieldBuffer(FIELDS, record, 1 << 20);
        for (Row row : added) {
            record.clear(/* isAsciiLine= */ false);
            for (int index = 0; index < row.values().size(); index++) {
                byte[] value = row.values().get(index).getBytes(UTF_8);
                record.setField(index, value, 0, value.length);
            }
            fields.addRecord();
        }
        batch.setRetainedFields(fields);
        return batch;
    }

    private Cut sealCut(long windowStartMs) {
        return fixture.store.sealCut(catalog.findEntry(NAME).orElseThrow().id(), windowStartMs);
    }

    private Cut checkCut(long windowStartMs) {
        Cut cut = sealCut(windowStartMs);
        checkCounts(cut);
        return cut;
    }

    /** Recounts the positions that {@code cut} states. */
    private void checkCounts(Cut cut) {
        Coverage coverage = cut.getCoverage();
        Map<String, Long> expected = rows.subList((int) coverage.first() - 1, (int) coverage.watermark()).stream()
                .filter(row -> row.timeMs() >= coverage.windowStartMs())
                .collect(Collectors.groupingBy(row -> row.values().get(0), Collectors.counting()));
        List<String> keys =
                rows.stream().map(row -> row.values().get(0)).distinct().toList();
        assertThat(cut.getCounts(keys.stream().map(Key::of).toList()))
                .isEqualTo(keys.stream()
                        .mapToLong(key -> expected.getOrDefault(key, 0L))
                        .toArray());
        assertThat(coverage.total())
                .isEqualTo(expected.values().stream().mapToLong(Long::longValue).sum());
    }

    private static Map<String, Long> readCounts(Cut cut) {
        return StoreFixture.findLargest(cut, 0, 100).stream()
                .collect(Collectors.toMap(ranked -> ranked.key().toString(), ranked -> ranked.count()));
    }
}
