package io.edgetopk.site.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.ranking.KeyMatch;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.retained.FieldBuffer;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RetainedRecordsTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final long HOUR_MS = 3_600_000;
    private static final List<String> FIELDS = List.of("key", "client", "status", "bytes");
    private static final Window.Retention RETENTION = new Window.Retention(600_000, 1L << 30);

    private StoreFixture fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
    private RankingCatalog catalog = RankingCatalog.INITIAL;

    RetainedRecordsTest() throws IOException {}

    @Test
    void queryAppliesConditionsWeightsMatchesAndTimesAsARankingWould() {
        retainFields(FIELDS, RETENTION);
        commitRows(
                START_MS,
                "/a c1 200 10",
                "/a c2 500 20",
                "/b c1 200 5",
                "/a c1 200.0 1",
                "/a c3",
                "7 c4 200 x",
                "007 c5 200 1");
        commitRows(START_MS + 1000, "/a c9 200 100");

        assertThat(rankKeys(Map.of("key", "client"), START_MS, START_MS + 1000))
                .containsExactly("c1=3", "c2=1", "c3=1", "c4=1", "c5=1");
        assertThat(rankKeys(Map.of("key", "client"), START_MS + 1, START_MS + 1001))
                .containsExactly("c9=1");
        assertThat(rankKeys(
                        Map.of("where", List.of("status=200", "client!=c9"), "weight", "bytes"),
                        START_MS,
                        START_MS + HOUR_MS))
                .containsExactly("/a=11", "/b=5", "007=1");
        assertThat(rankKeys(
                        Map.of("key", List.of("status", "client"), "separator", "|", "where", "key^=/a"),
                        START_MS,
                        START_MS + 1))
                .containsExactly("200.0|c1=1", "200|c1=1", "500|c2=1");
        assertThat(rankClients(new KeyMatch(List.of("key"), "", Key.of("7")))).containsExactly("c4=1");
        assertThat(rankClients(new KeyMatch(List.of("key", "status"), ":", Key.of("/a:200"))))
                .containsExactly("c1=1", "c9=1");
    }

    @ParameterizedTest
    @ValueSource(longs = {45_000, HOUR_MS, -HOUR_MS})
    void queryThatDividesMistimedRecordsHasTheirPositionsAsAGap(long errorMs) throws IOException {
        retainFields(FIELDS, RETENTION);
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS, 0, 0));
        commitRows(START_MS, "/before");
        maintainAt(START_MS);
        fixture.open(fixture.disk.killProcess());
        long trueMs = START_MS + 20_000;
        commitRows(trueMs + errorMs, "/mistimed", "/mistimed");
        long fromMs = trueMs + Math.min(0, errorMs);
        long untilMs = trueMs + Math.max(0, errorMs);
        fixture.store.saveClockCorrection(new ClockCorrection(trueMs + 5000, fromMs, untilMs));
        maintainAt(trueMs + 1000);
        commitRows(trueMs + 2000, "/after");
        maintainAt(trueMs + 2000);
        fixture.open(fixture.disk.killProcess());

        Cut divided = runQuery(Map.of(), START_MS, trueMs + 3000);
        assertThat(formatKeys(divided)).containsExactly("/after=1", "/before=1");
        assertThat(formatGaps(divided)).containsExactly("2..3");
        assertThat(formatGaps(runQuery(Map.of(), trueMs, trueMs + 3000)))
                .singleElement()
                .asString()
                .endsWith("..3");
        Cut whole = runQuery(Map.of(), Math.min(START_MS, fromMs), untilMs + 3000);
        assertThat(formatKeys(whole)).containsExactly("/mistimed=2", "/after=1", "/before=1");
        assertThat(formatGaps(whole)).isEmpty();

        maintainAt(trueMs + RETENTION.durationMs() + 60_000);
        assertThat(getRetainedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"10000, /b=1 /c=1, ''", "18000, /b=1 /c=1, 2..1", "22000, /c=1, 2..2", "30000, /c=1, ''"})
    void smallClockErrorFlagsOnlyAQueryWithABoundNearARecordAndDropsNone(long fromMs, String keys, String gaps) {
        retainFields(FIELDS, RETENTION);
        for (int index = 0; index < 3; index++) {
            commitRows(START_MS + 20_000L * index, "/" + (char) ('a' + index));
            maintainAt(START_MS + 20_000L * index);
        }
        fixture.store.saveClockCorrection(
                new ClockCorrection(START_MS + 50_000, START_MS - 4000, START_MS + 40_000, 4000));

        Cut cut = runQuery(Map.of(), START_MS + fromMs, START_MS + 50_000);

        assertThat(String.join(" ", formatKeys(cut))).isEqualTo(keys);
        assertThat(String.join(" ", formatGaps(cut))).isEqualTo(gaps);
    }

    @Test
    void recordsOfAProcessWhoseClockWasNeverCheckedAreCountedAndFlagged() throws IOException {
        retainFields(FIELDS, RETENTION);
        commitRows(START_MS + 10_000, "/a");
        maintainAt(START_MS + 10_000);
        fixture.open(fixture.disk.killProcess());
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS + 60_000, 0, 0));

        Cut cut = runQuery(Map.of(), START_MS, START_MS + 20_000);

        assertThat(formatKeys(cut)).containsExactly("/a=1");
        assertThat(formatGaps(cut)).containsExactly("1..0");
    }

    @Test
    void startWithoutALeaderContinuesTheExpiryFromTheLastCheckedTime() throws IOException {
        retainFields(FIELDS, RETENTION);
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS, 0, 0));
        commitRows(START_MS, "/old");
        commitRows(START_MS + 590_000, "/new");
        maintainAt(START_MS + 590_000);
        fixture.open(fixture.disk.killProcess());

        fixture.store.maintainRetainedRecords(new SiteTime(START_MS + HOUR_MS, OptionalLong.empty(), false, 50_000));
        fixture.finishTasks();

        assertThat(rankKeys(Map.of(), START_MS, START_MS + HOUR_MS)).containsExactly("/new=1");
    }

    @Test
    void uncheckedClockDeletesOnlyWhatIsOldByTheMonotonicClock() {
        retainFields(FIELDS, RETENTION);
        commitRows(START_MS, "/a");
        for (long uptimeMs : new long[] {0, RETENTION.durationMs() - 1, RETENTION.durationMs()}) {
            fixture.store.maintainRetainedRecords(
                    new SiteTime(START_MS + HOUR_MS + uptimeMs, OptionalLong.empty(), false, uptimeMs));
            fixture.finishTasks();
            assertThat(getRetainedBytes() > 0).isEqualTo(uptimeMs < RETENTION.durationMs());
        }
    }

    @Test
    void columnsHoldAnyNumberOfValuesAcrossBlocks() {
        retainFields(FIELDS, RETENTION);
        Map<String, Integer> expected = new TreeMap<>();
        for (int distinctCount : new int[] {253, 254, 255, 256, 31_999, 32_000, 70_000}) {
            String[] rows = IntStream.range(0, distinctCount + 300)
                    .mapToObj(index -> "/a c" + index % distinctCount)
                    .toArray(String[]::new);
            Stream.of(rows).forEach(row -> expected.merge(row.substring(3), 1, Integer::sum));
            commitRows(START_MS, rows);
            maintainAt(START_MS);
        }

        Cut cut = runQuery(Map.of("key", "client"), START_MS, START_MS + 1);

        assertThat(cut.getCounts(expected.keySet().stream().map(Key::of).toList()))
                .isEqualTo(
                        expected.values().stream().mapToLong(Integer::longValue).toArray());
        for (int index = 0; index < 70_000; index += 1999) {
            var match = new KeyMatch(List.of("client"), "", Key.of("c" + index));
            assertThat(rankClients(match)).containsExactly("c" + index + "=" + expected.get("c" + index));
        }
    }

    @Test
    void retriesRepeatedOffsetsAndDryRunsAreNotRetained() {
        retainFields(FIELDS, RETENTION);
        for (int attempt = 0; attempt < 2; attempt++) {
            EventBatch numbered = createBatch(START_MS, "/a c1");
            numbered.setProducer("p", 1, 5);
            EventBatch dryRun = createBatch(START_MS, "/a dry");
            dryRun.markDryRun();
            fixture.commitGroup(numbered, dryRun, createSourceBatch(attempt == 0 ? List.of(1) : List.of(0, 1, 2)));
        }

        Cut cut = runQuery(Map.of("key", "client"), START_MS, START_MS + 1);

        assertThat(formatKeys(cut)).containsExactly("c1=1", "line0=1", "line1=1", "line2=1");
        assertThat(cut.getCoverage().gaps()).isEmpty();
    }

    @Test
    void crashLeavesAGapOfTheUnwrittenPositionsAndAnOrderlyStopNone() throws IOException {
        retainFields(FIELDS, RETENTION);
        commitRows(START_MS, "/a c1", "/a c1");
        maintainAt(START_MS);
        commitRows(START_MS + 1000, "/a lost", "/a lost", "/a lost");
        fixture.open(fixture.disk.killProcess());
        commitRows(START_MS + 60_000, "/a c2");
        fixture.store.close();
        fixture.open(fixture.disk);

        Cut cut = runQuery(Map.of("key", "client"), START_MS, START_MS + HOUR_MS);

        assertThat(formatKeys(cut)).containsExactly("c1=2", "c2=1");
        assertThat(formatGaps(cut)).containsExactly("3..5");
        assertThat(formatGaps(runQuery(Map.of(), START_MS + 30_000, START_MS + HOUR_MS)))
                .isEmpty();
    }

    @Test
    void gapKeepsItsTimeAfterTheClockIsConfirmedAndTheSiteRestarts() throws IOException {
        retainFields(FIELDS, RETENTION);
        commitRows(START_MS, "/a lost");
        fixture.open(fixture.disk.killProcess());
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS + 20_000, 0, 0));
        commitRows(START_MS + 20_000, "/a c1");
        maintainAt(START_MS + 20_000);
        assertThat(formatGaps(runQuery(Map.of(), START_MS, START_MS + 1))).containsExactly("1..1");

        fixture.open(fixture.disk.killProcess());
        commitRows(START_MS + 40_000, "/a lost");
        fixture.open(fixture.disk.killProcess());
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS + 60_000, 0, 0));

        assertThat(formatGaps(runQuery(Map.of(), START_MS + 40_000, START_MS + 41_000)))
                .containsExactly("3..3");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void lostRecordThatAWrongClockDatedAheadIsAGap(boolean hasSnapshot, boolean hasLaterBlock) throws IOException {
        fixture = new StoreFixture(StoreFixture.createSettings(1 << 20, 1 << 20, 1 << 20));
        retainFields(FIELDS, RETENTION);
        commitRows(START_MS + 60_000, "/a lost");
        fixture.open(fixture.disk.killProcess());
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS + 20_000, 0, 0));
        String snapshotName = fixture.findFile(Snapshot.PREFIX);
        for (int index = 0; hasSnapshot && fixture.disk.listFiles().contains(snapshotName); index++) {
            fixture.commitAt(START_MS + 20_000, StoreFixture.createRandomKeys(index, 1000, 128));
            fixture.finishTasks();
        }
        fixture.open(fixture.disk.killProcess());
        long lostWatermark = fixture.store.getWatermark();
        if (hasLaterBlock) {
            commitRows(START_MS + 20_000, "/a c1");
            maintainAt(START_MS + 20_000);
        }

        assertThat(formatGaps(runQuery(Map.of(), START_MS + 60_000, START_MS + 61_000)))
                .containsExactly("1.." + lostWatermark);
        assertThat(formatGaps(runQuery(Map.of(), START_MS + 61_000, START_MS + 62_000)))
                .isEmpty();
    }

    @Test
    void lostRecordThatAWindowDatedAheadIsAGap() throws IOException {
        saveEntry("recent", RankingDefinition.fromFields(Map.of("window", "1m")));
        retainFields(FIELDS, RETENTION);
        fixture.store.sealCut(catalog.findEntry("recent").orElseThrow().id(), START_MS + HOUR_MS);
        long timeMs = ((AppendResult.Saved) commitRows(START_MS, "/a lost")).timeMs();
        fixture.open(fixture.disk.killProcess());

        assertThat(timeMs).isGreaterThan(START_MS + HOUR_MS / 2);
        assertThat(formatGaps(runQuery(Map.of(), timeMs, timeMs + 1))).containsExactly("1..1");
    }

    @Test
    void recordsOfAnotherBranchOfTheLogAreNotCounted() throws IOException {
        retainFields(FIELDS, RETENTION);
        commitRows(START_MS, "/a kept");
        MemoryDisk mirrored = StoreFixture.copyFiles(fixture.store);
        commitRows(START_MS, "/a discarded", "/a discarded");
        maintainAt(START_MS);
        String name = fixture.findFile("records-");
        byte[] segment = StoreFixture.readFile(fixture.disk, name);
        mirrored.createFile(name).write(0, segment, 0, segment.length);
        fixture.open(mirrored);
        commitRows(START_MS, "/a new", "/a new", "/a new");

        Cut cut = runQuery(Map.of("key", "client"), START_MS, START_MS + 1);

        assertThat(formatKeys(cut)).containsExactly("new=3", "kept=1");
        assertThat(formatGaps(cut)).isEmpty();
    }

    @Test
    void anyDamagedByteGivesAGapOrTheSameCounts() throws IOException {
        retainFields(FIELDS, RETENTION);
        for (String client : List.of("c1", "c2", "c3")) {
            commitRows(START_MS, "/a " + client);
            maintainAt(START_MS);
        }
        String name = fixture.findFile("records-");
        byte[] intact = StoreFixture.readFile(fixture.disk, name);
        Set<List<String>> seenGaps = new HashSet<>();
        try (DiskFile file = fixture.disk.openFile(name)) {
            for (int offset = 0; offset < intact.length; offset++) {
                file.write(offset, new byte[] {(byte) ~intact[offset]}, 0, 1);

                Cut cut = runQuery(Map.of("key", "client"), START_MS, START_MS + 1);

                List<Coverage.Gap> gaps = cut.getCoverage().gaps();
                assertThat(formatKeys(cut))
                        .isEqualTo(LongStream.rangeClosed(1, 3)
                                .filter(position -> gaps.stream()
                                        .noneMatch(gap -> gap.first() <= position && position <= gap.last()))
                                .mapToObj(position -> "c" + position + "=1")
                                .toList());
                seenGaps.add(formatGaps(cut));
                file.write(offset, intact, offset, 1);
            }
        }
        assertThat(seenGaps).contains(List.of(), List.of("2..2"), List.of("2..3"), List.of("1..3"));
    }

    @Test
    void manyGapsAreJoinedAndTheRecordsBetweenThemAreLeftOut() {
        retainFields(FIELDS, RETENTION);
        for (int size = 1; size <= 20; size++) {
            fixture.commitAt(START_MS, List.of("unretained"));
            commitRows(START_MS, Collections.nCopies(size, "/a c" + size).toArray(String[]::new));
        }

        Cut cut = runQuery(Map.of("key", "client"), START_MS, START_MS + 1);

        assertThat(formatGaps(cut)).hasSize(Coverage.Gap.MAX_COUNT).startsWith("1..15", "21..21");
        assertThat(formatKeys(cut)).hasSize(16).endsWith("c5=5");
    }

    @Test
    void fieldThatWasAddedLaterIsAGapOnlyInTheQueriesThatNeedIt() {
        retainFields(List.of("key"), RETENTION);
        commitRows(START_MS, "/a");
        retainFields(FIELDS, RETENTION);
        commitRows(START_MS, "/a c1");

        assertThat(formatGaps(runQuery(Map.of("key", "client"), START_MS, START_MS + 1)))
                .containsExactly("1..1");
        assertThat(rankKeys(Map.of(), START_MS, START_MS + 1)).containsExactly("/a=2");
    }

    @Test
    void segmentsExpireByTimeAndBySizeAndOnlyTheSizeLeavesAGap() {
        retainFields(FIELDS, new Window.Retention(600_000, 1 << 20));
        commitRows(START_MS, "/a expired");
        maintainAt(START_MS + 600_000);
        assertThat(getRetainedBytes()).isPositive();
        maintainAt(START_MS + 640_000);
        assertThat(getRetainedBytes()).isZero();
        assertThat(formatGaps(runQuery(Map.of(), START_MS + 30_000, START_MS + HOUR_MS)))
                .isEmpty();

        for (int index = 0; index < 20; index++) {
            commitLargeBatch(START_MS + HOUR_MS, index);
        }

        assertThat(getRetainedBytes()).isBetween(800_000L, 1L << 20);
        Cut cut = runQuery(Map.of(), START_MS + HOUR_MS, START_MS + 2 * HOUR_MS);
        assertThat(cut.getCoverage().total())
                .isPositive()
                .isEqualTo(cut.getWatermark() - cut.getCoverage().gaps().get(0).last());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsGiveUpTheirSpaceAndNoBatchIsRefused(boolean isQuota) throws IOException {
        fixture = new StoreFixture(StoreFixture.createSettings(1 << 20, 64 << 10, 1 << 20));
        fixture.disk.setCapacityBytes(3 << 20);
        if (isQuota) {
            fixture.disk.hideCapacity();
        }
        retainFields(FIELDS, RETENTION);

        for (int index = 0; index < 60; index++) {
            assertThat(commitLargeBatch(START_MS + index * 10_000L, index)).isInstanceOf(AppendResult.Saved.class);
        }

        Cut cut = runQuery(Map.of(), START_MS, START_MS + HOUR_MS);
        long missingCount = cut.getCoverage().gaps().stream()
                .mapToLong(gap -> gap.last() - gap.first() + 1)
                .sum();
        assertThat(missingCount).isPositive();
        assertThat(cut.getCoverage().total()).isPositive().isEqualTo(cut.getWatermark() - missingCount);
    }

    @Test
    void purgeErasesTheRecordsEvenAtASiteThatSeesOnlyTheNextRetention() throws IOException {
        retainFields(FIELDS, RETENTION);
        commitRows(START_MS, "/a secret-client");
        maintainAt(START_MS);
        assertThat(StoreFixture.readText(fixture.disk)).contains("secret-client");

        catalog = catalog.withoutRanking(catalog.version() + 1, RankingCatalog.RETENTION_NAME);
        retainFields(FIELDS, RETENTION);
        fixture.open(fixture.disk.killProcess());
        fixture.finishTasks();

        assertThat(StoreFixture.readText(fixture.disk.losePower(fixture.random)))
                .doesNotContain("secret-client");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeErasesTheValuesThatQueriesHaveMatched(boolean isKilled) throws IOException {
        fixture = new StoreFixture(StoreFixture.createSettings(1 << 20, 1 << 20, 1 << 20));
        retainFields(FIELDS, RETENTION);
        rankClients(new KeyMatch(List.of("client"), "", Key.of("secret-client")));
        assertThat(hasTextAtAnyBitOffset("secret-client")).isTrue();

        catalog = catalog.withoutRanking(catalog.version() + 1, RankingCatalog.QUERY_PREFIX)
                .withoutRanking(catalog.version() + 1, RankingCatalog.RETENTION_NAME);
        fixture.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog));
        if (isKilled) {
            fixture.open(fixture.disk.killProcess());
        }
        fixture.finishTasks();

        assertThat(hasTextAtAnyBitOffset("secret-client")).isFalse();
    }

    @Test
    void keysBeyondTheTableAreBoundedAndRecountedOnDemand() throws IOException {
        fixture = new StoreFixture(StoreFixture.createSettings(1 << 20, 1024, 1 << 20));
        retainFields(FIELDS, RETENTION);
        commitRows(
                START_MS,
                IntStream.range(0, 20_000).mapToObj(index -> "/a c" + index).toArray(String[]::new));
        maintainAt(START_MS);
        commitRows(START_MS, Collections.nCopies(500, "/a late").toArray(String[]::new));

        Cut cut = runQuery(Map.of("key", "client"), START_MS, START_MS + 1);

        Cut.LargestKeys largest = cut.findLargest(0, 100, Long.MAX_VALUE);
        assertThat(largest.keys()).containsExactly(new KeyCount(Key.of("late"), 500));
        assertThat(largest.maxOmittedCount()).isBetween(1L, 50L);
        assertThat(cut.getCounts(
                        Stream.of("c19999", "c0", "absent", "late").map(Key::of).toList()))
                .containsExactly(1, 1, 0, 500);

        try (DiskFile file = fixture.disk.openFile(fixture.findFile("records-"))) {
            file.truncate(100);
        }
        List<Key> otherKeys = IntStream.range(10_000, 11_000)
                .mapToObj(index -> Key.of("c" + index))
                .toList();
        assertThatThrownBy(() -> cut.getCounts(otherKeys)).isInstanceOf(Cut.UnreadableException.class);
        assertThat(sealQuery().getCoverage().windowEndMs()).isEqualTo(START_MS);
        fixture.finishTasks();
        assertThat(formatGaps(sealQuery())).containsExactly("1..20500");
    }

    @Test
    void weightsBeyondTheLimitStopTheQuery() {
        retainFields(FIELDS, RETENTION);
        for (int index = 0; index < 11; index++) {
            commitRows(
                    START_MS,
                    Collections.nCopies(100_000, "/a c 200 " + (1L << 40)).toArray(String[]::new));
            maintainAt(START_MS);
        }

        assertThat(runQuery(Map.of("weight", "bytes"), START_MS, START_MS + 1)
                        .getCoverage()
                        .stopped())
                .isTrue();
    }

    /** A catalog is a stream of bits. The first and last byte of a shifted text depend on its neighbours. */
    private boolean hasTextAtAnyBitOffset(String text) throws IOException {
        String content = StoreFixture.readText(fixture.disk);
        return IntStream.range(0, Byte.SIZE).anyMatch(offset -> {
            var writer = new BitWriter();
            IntStream.range(0, offset).forEach(unused -> writer.writeBoolean(false));
            writer.writeString(text);
            byte[] bytes = writer.toByteArray();
            return content.contains(new String(bytes, 3, bytes.length - 4, ISO_8859_1));
        });
    }

    private void retainFields(List<String> fields, Window.Retention retention) {
        saveEntry(
                RankingCatalog.RETENTION_NAME,
                requireNonNull(QueryCommand.ofRetain("", fields, retention).definition()));
    }

    private void saveEntry(String name, RankingDefinition definition) {
        catalog = catalog.withRanking(catalog.version() + 1, name, definition, START_MS);
        fixture.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog));
    }

    /** Each row has the first of the retained fields, with spaces between them. */
    private EventBatch createBatch(long timeMs, String... rows) {
        EventBatch batch = StoreFixture.createBatch(Collections.nCopies(rows.length, "k"));
        batch.setTimeMs(timeMs);
        batch.setRetainedFields(createFields(rows));
        return batch;
    }

    private EventBatch createSourceBatch(List<Integer> lines) {
        EventBatch batch = new EventBatch();
        batch.reset(new byte[] {'k'});
        for (int line : lines) {
            batch.addKey(0, 1);
            batch.setLastEventSource("file", line, line + 1);
        }
        batch.setTimeMs(START_MS);
        batch.setRetainedFields(
                createFields(lines.stream().map(line -> "/a line" + line).toArray(String[]::new)));
        return batch;
    }

    private FieldBuffer createFields(String... rows) {
        List<String> names = fixture.store.getProjections().retainedFields();
        var record = new ParsedRecord(names);
        var fields = new FieldBuffer(
                names, record, Stream.of(rows).mapToInt(String::length).sum());
        for (String row : rows) {
            record.clear(/* isAsciiLine= */ false);
            String[] values = row.split(" ", -1);
            for (int index = 0; index < values.length; index++) {
                record.setField(index, values[index].getBytes(UTF_8), 0, values[index].length());
            }
            fields.addRecord();
        }
        return fields;
    }

    private AppendResult commitRows(long timeMs, String... rows) {
        return fixture.commitGroup(createBatch(timeMs, rows)).get(0);
    }

    /** It takes about 100 kB. */
    private AppendResult commitLargeBatch(long timeMs, int seed) {
        AppendResult result = commitRows(
                timeMs,
                StoreFixture.createRandomKeys(seed, 1000, 128).stream()
                        .map(client -> "/a " + client)
                        .toArray(String[]::new));
        maintainAt(timeMs);
        maintainAt(timeMs);
        return result;
    }

    private void maintainAt(long timeMs) {
        fixture.store.maintainRetainedRecords(StoreFixture.createAgreedTime(timeMs));
        fixture.finishTasks();
    }

    private long getRetainedBytes() {
        return fixture.store.getStatistics().retained().byteCount();
    }

    private Cut runQuery(Map<String, ?> fields, long fromMs, long toMs, KeyMatch... matches) {
        catalog = catalog.withoutRanking(catalog.version() + 1, RankingCatalog.QUERY_PREFIX);
        saveEntry(
                RankingCatalog.QUERY_PREFIX,
                RankingDefinition.fromFields(fields).withWindow(new Window.Past(fromMs, toMs, List.of(matches))));
        fixture.finishTasks();
        Cut cut = sealQuery();
        assertThat(cut.getCoverage().windowEndMs()).isEqualTo(toMs);
        return cut;
    }

    private Cut sealQuery() {
        return fixture.store.sealCut(catalog.listQueries().get(0).id(), 0);
    }

    private List<String> rankKeys(Map<String, ?> fields, long fromMs, long toMs) {
        return formatKeys(runQuery(fields, fromMs, toMs));
    }

    private List<String> rankClients(KeyMatch match) {
        return formatKeys(runQuery(Map.of("key", "client"), START_MS, START_MS + HOUR_MS, match));
    }

    private static List<String> formatKeys(Cut cut) {
        return StoreFixture.findLargest(cut, 0, 100).stream()
                .map(ranked -> ranked.key() + "=" + ranked.count())
                .toList();
    }

    private static List<String> formatGaps(Cut cut) {
        return cut.getCoverage().gaps().stream()
                .map(gap -> gap.first() + ".." + gap.last())
                .toList();
    }
}
