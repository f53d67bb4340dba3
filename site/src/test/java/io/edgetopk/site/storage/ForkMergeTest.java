package io.edgetopk.site.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.dedup.CountedOffsets;
import io.edgetopk.site.storage.dedup.ProducerState;
import io.edgetopk.site.storage.log.WriteAheadLog;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ForkMergeTest {
    private static final RankingDefinition ALL_KEYS = StoreFixture.createDefinition(RecordProjection.KEY, Window.ALL);
    private static final RankingDefinition RECENT_KEYS =
            StoreFixture.createDefinition(RecordProjection.KEY, new Window.Sliding(60_000, 2000));
    private static final long START_MS = 1_800_000_000_000L;

    private final StoreFixture original = createSite(1, new MemoryDisk());

    ForkMergeTest() throws IOException {
        original.saveRankings(ALL_KEYS, RECENT_KEYS);
        sendBatch(original, "p", 1, "shared");
    }

    @Test
    void countsBothLogsOnceThroughSnapshotsRetriesAndCrashes() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            StoreFixture old = createSite(seed + 100, original.disk.copy());
            StoreFixture site = createSite(seed + 200, old.disk.copy());
            Map<Key, Long> expected = new HashMap<>(Map.of(Key.of("shared"), 1L));
            for (int index = 0; index < 120; index++) {
                List<String> keys = random.ints(20, 0, 300)
                        .mapToObj(number -> number + "/".repeat(1000))
                        .toList();
                keys.forEach(key -> expected.merge(Key.of(key), 1L, Long::sum));
                EventBatch batch = StoreFixture.createBatch(keys);
                int kind = random.nextInt(5);
                if (kind == 0) {
                    batch.setProducer("retried" + index, 1, index);
                } else if (kind == 1) {
                    batch = createSourceBatch(20L * index, keys);
                }
                batch.setTimeMs(START_MS + 100L * index);
                for (StoreFixture target : kind < 2 && random.nextBoolean()
                        ? List.of(old, site)
                        : List.of(random.nextInt(4) == 0 ? site : old)) {
                    target.commitGroup(batch);
                    target.finishTasks();
                }
                if (random.nextInt(30) == 0) {
                    old = createSite(random.nextLong(), old.disk.losePower(random));
                }
            }
            assertThat(listRetainedNames(old)).isNotEmpty();
            for (int successCount = 0; successCount < 2; ) {
                try {
                    ForkStep.Totals totals = ForkedDirectory.mergeInto(old.disk.copy(), step -> {
                        site.disk.crashAfterOperations(random.nextInt(3) == 0 ? random.nextInt(6) : Long.MAX_VALUE / 2);
                        return saveStep(site, step);
                    });
                    assertThat(totals.refusedCounts()).isEmpty();
                    successCount++;
                } catch (MemoryDisk.CrashException e) {
                    // The next iteration repeats the merge.
                }
                site.restartAfterPowerLoss();
            }
            for (int rankingId = 0; rankingId < 2; rankingId++) {
                Cut cut = site.store.sealCut(rankingId, Coverage.NO_WINDOW);
                assertThat(cut.getCoverage().watermark()).isEqualTo(1 + 120 * 20);
                StoreModel.checkLargest(cut, expected, 0, 1000, Long.MAX_VALUE);
            }
        }
    }

    @Test
    void producerContinuesAtTheSiteAndItsRetryIsADuplicate() throws IOException {
        StoreFixture site = takeOver();
        sendBatch(original, "p", 2, "a");
        sendBatch(original, "p", 3);
        sendBatch(original, "p", 4, "b");
        sendBatch(site, "p", 2, "a");
        StoreFixture.assertRefused(sendBatch(site, "p", 5, "c"), AppendResult.Reason.SEQUENCE_GAP);

        assertThat(merge(original, site)).isEqualTo(new ForkStep.Totals(1, 1, Map.of(), false));

        assertThat(sendBatch(site, "p", 4, "b")).isEqualTo(new AppendResult.Saved(3, 3, true, 0, START_MS));
        assertThat(sendBatch(site, "p", 5, "c")).isInstanceOf(AppendResult.Saved.class);
        assertThat(List.of("shared", "a", "b", "c")).allMatch(key -> site.getCount(key) == 1);
    }

    @Test
    void refusesALastBatchThatItsProducerMayHaveResentAfterAGap() throws IOException {
        StoreFixture site = takeOver();
        sendBatch(original, "p", 2, "a");
        sendBatch(original, "p", 3, "b");
        sendBatch(original, "p", 4, "resent");
        sendBatch(site, "p", 3, "b"); // The producer has then returned to the original.
        sendBatch(site, "p", 4, "resent");
        site.restartAfterPowerLoss();
        sendBatch(site, "renamed", 1, "resent");

        assertRefusal(merge(original, site), 1, "sequence_gap to sequence 4");
        assertThat(List.of("a", "b", "resent")).allMatch(key -> site.getCount(key) == 1);
    }

    @Test
    void refusesANewProducerThatMayRepeatABatchOfTheSite() throws IOException {
        StoreFixture site = takeOver();
        sendBatch(site, "p", 2, "a");
        sendBatch(site, "p", 3, "resent");
        sendBatch(original, "earlier", 1, "b");
        sendBatch(original, "p", 3, "resent");
        sendBatch(original, "renamed", 1, "resent");

        assertRefusal(merge(original, site), 1, "new producer renamed");
        assertThat(List.of("a", "b", "resent")).allMatch(key -> site.getCount(key) == 1);
    }

    @Test
    void refusesTheBatchesAfterASequenceWithAnotherBody() throws IOException {
        StoreFixture site = takeOver();
        sendBatch(site, "p", 2, "a");
        sendBatch(original, "p", 2); // A shipper cancels the batch, and sends its lines again.
        sendBatch(original, "p", 3, "a");

        assertRefusal(merge(original, site), 1, "follow a batch of producer p");
        assertThat(site.getCount("a")).isEqualTo(1);
    }

    @Test
    void refusesASequenceThatIsTooOldUnlessAnEarlierMergeHasComparedIt() throws IOException {
        StoreFixture site = takeOver();
        sendBatch(original, "p", 2, "a");
        sendBatch(site, "p", 2, "a");
        merge(original, site);
        sendBatch(original, "p", 3, "b");
        for (int sequence = 3; sequence <= 3 + ProducerState.MAX_RECENT_BATCHES; sequence++) {
            sendBatch(site, "p", sequence, "c");
        }

        assertRefusal(merge(original, site), 1, "too old");
        assertThat(site.getCount("a")).isEqualTo(1);
    }

    @Test
    void refusesABatchWhileTheSiteHasSomeOfItsOffsets() throws IOException {
        StoreFixture site = takeOver();
        original.commitGroup(createSourceBatch(0, List.of("a", "b")));
        original.commitGroup(createSourceBatch(2, List.of("c")));
        site.commitGroup(createSourceBatch(1, List.of("b")));
        for (int index = 0; index < 2 * CountedOffsets.MAX_RANGES_PER_PAGE; index++) {
            site.store.append(createSourceBatch(10 + 2L * index, List.of("later")), result -> {});
        }
        site.store.commit();
        site.finishTasks();

        assertRefusal(merge(original, site), 2, "some of the offsets");
        site.finishTasks();
        site.commitGroup(createSourceBatch(0, List.of("a", "b", "c")));

        assertThat(merge(original, site)).isEqualTo(new ForkStep.Totals(0, 3, Map.of(), false));
        assertThat(List.of("a", "b", "c")).allMatch(key -> site.getCount(key) == 1);
    }

    @Test
    void eventsKeepTheirPanes() throws IOException {
        StoreFixture site = takeOver();
        original.commitAt(START_MS + 2000, List.of("expired"));
        original.commitAt(START_MS + 10_000, List.of("recent"));
        site.store.sealCut(1, START_MS + 4000);

        merge(original, site);

        StoreModel.checkLargest(
                site.store.sealCut(1, START_MS + 10_000), Map.of(Key.of("recent"), 1L), 0, 10, Long.MAX_VALUE);
        assertThat(site.store.sealCut(1, START_MS + 12_000).getCoverage().total())
                .isZero();
        assertThat(site.getCount("expired")).isEqualTo(1);
    }

    @Test
    void periodGetsTheEventsThatWereOnTimeUntilTheSiteClosesIt() throws IOException {
        var hour = new Window.Calendar(Window.Period.HOUR, ZoneOffset.UTC, 0);
        RankingCatalog catalog = RankingCatalog.INITIAL
                .withRanking(1, "r", StoreFixture.createDefinition(RecordProjection.KEY, hour), START_MS)
                .withClosing(2, "r", hour, START_MS, true);
        original.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog));
        StoreFixture open = takeOver();
        StoreFixture closed = takeOver();
        original.commitAt(START_MS, List.of("on time"));
        for (StoreFixture site : List.of(original, closed)) {
            EventBatch late = StoreFixture.createBatch(List.of("late"));
            late.setEventTimes(new long[] {START_MS});
            late.setTimeMs(hour.getPaneEndMs(START_MS) + 1000);
            site.commitGroup(late);
        }

        assertThat(merge(original, open).hasLateEvents()).isFalse();
        assertThat(merge(original, closed).hasLateEvents()).isTrue();

        int closingId = catalog.findClosingEntry("r").orElseThrow().id();
        StoreModel.checkLargest(
                open.store.sealCut(closingId, START_MS), Map.of(Key.of("on time"), 1L), 0, 10, Long.MAX_VALUE);
        assertThat(closed.store.sealCut(closingId, START_MS).getCoverage().total())
                .isZero();
    }

    @Test
    void refusesEventsThatARankingOfTheSiteWouldLack() throws IOException {
        StoreFixture site = takeOver();
        sendBatch(original, "p", 2, "a");
        site.saveCatalog(2, ALL_KEYS, null, ALL_KEYS);
        assertRefusal(merge(original, site), 1, "ranking r2");

        site.saveCatalog(3, ALL_KEYS);

        assertThat(merge(original, site)).isEqualTo(new ForkStep.Totals(1, 0, Map.of(), false));
    }

    @Test
    void eventsCountOnceWhicheverCopiesTheyPassThrough() throws IOException {
        StoreFixture first = takeOver();
        original.commitAt(START_MS, List.of("a"));
        StoreFixture second = takeOver();
        original.commitAt(START_MS, List.of("b"));
        first.commitAt(START_MS, List.of("c"));
        second.commitAt(START_MS, List.of("d"));
        List<StoreFixture> copies = List.of(original, first, second);

        for (StoreFixture source : List.of(original, first, second, original, first)) {
            for (StoreFixture target : copies) {
                assertThat(merge(source, target).refusedCounts()).isEmpty();
            }
        }

        for (StoreFixture copy : copies) {
            assertThat(copy.store.getWatermark()).isEqualTo(5);
            assertThat(List.of("shared", "a", "b", "c", "d")).allMatch(key -> copy.getCount(key) == 1);
        }
    }

    @Test
    void readsTheSegmentsThatAStopHasLeftBeforeTheirRename() throws IOException {
        StoreFixture site = takeOver();
        fillSegments(original);
        assertThat(listRetainedNames(original)).isNotEmpty();
        for (String name : listRetainedNames(original)) {
            original.disk.renameFile(name, name.replace(RetainedSegments.PREFIX, WriteAheadLog.PREFIX));
        }

        assertThat(merge(original, site)).isEqualTo(new ForkStep.Totals(400, 0, Map.of(), false));
    }

    @Test
    void rankingWhoseLabelsTheSiteHasLostGetsTheEventsThatWereSavedWithThem() throws IOException {
        var region = new TreeMap<>(Map.of("region", "eu"));
        RankingCatalog catalog = RankingCatalog.INITIAL.withRanking(
                9, "eu", new RankingDefinition(RecordProjection.KEY, Window.ALL, 9, false, region), START_MS);
        int rankingId = catalog.findEntry("eu").orElseThrow().id();
        var unlabelled = new Registration(1, 1, false, 1, catalog, Labels.NONE, Set.of(rankingId));
        original.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog, region, Set.of()));
        original.finishTasks();
        StoreFixture site = takeOver();
        site.store.saveRegistrationAndSync(unlabelled);
        sendBatch(original, "p", 2, "a");
        original.store.saveRegistrationAndSync(unlabelled);
        sendBatch(original, "p", 3, "b", "c");

        assertThat(merge(original, site)).isEqualTo(new ForkStep.Totals(3, 0, Map.of(), false));
        assertThat(site.store.sealCut(rankingId, 0).getCoverage().total()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"true, lacks the labels", "false, has not adopted"})
    void refusesEventsOfARankingThatTheSiteDoesNotCount(boolean hasCatalog, String cause) throws IOException {
        var region = new TreeMap<>(Map.of("region", "eu"));
        RankingCatalog catalog = RankingCatalog.INITIAL.withRanking(
                9, "eu", new RankingDefinition(RecordProjection.KEY, Window.ALL, 9, false, region), START_MS);
        original.store.saveRegistrationAndSync(
                new Registration(1, 1, false, 1, RankingCatalog.INITIAL.withoutRanking(8, "eu")));
        original.finishTasks();
        StoreFixture site = takeOver();
        var labelled = new Registration(1, 1, false, 1, catalog, region, Set.of());
        original.store.saveRegistrationAndSync(labelled);
        sendBatch(original, "p", 2, "a");
        if (hasCatalog) {
            site.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog));
        }
        assertRefusal(merge(original, site), 1, cause);

        site.store.saveRegistrationAndSync(labelled);

        assertThat(merge(original, site)).isEqualTo(new ForkStep.Totals(1, 0, Map.of(), false));
        assertThat(site.store
                        .sealCut(catalog.findEntry("eu").orElseThrow().id(), 0)
                        .getCoverage()
                        .total())
                .isOne();
    }

    @Test
    void periodThatTheDirectoryHasClosedByAShorterGraceIsMarked() throws IOException {
        var hour = new Window.Calendar(Window.Period.HOUR, ZoneOffset.UTC, 0);
        RankingCatalog catalog = RankingCatalog.INITIAL
                .withRanking(1, "r", StoreFixture.createDefinition(RecordProjection.KEY, hour), START_MS)
                .withClosing(2, "r", hour, START_MS, true);
        original.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog));
        StoreFixture site = takeOver();
        catalog = catalog.withClosing(
                3, "r", new Window.Calendar(Window.Period.HOUR, ZoneOffset.UTC, 60_000), START_MS, true);
        site.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog));
        EventBatch late = StoreFixture.createBatch(List.of("late"));
        late.setEventTimes(new long[] {START_MS});
        late.setTimeMs(hour.getPaneEndMs(START_MS) + 1000);
        original.commitGroup(late);

        assertThat(merge(original, site).hasLateEvents()).isTrue();

        int closingId = catalog.findClosingEntry("r").orElseThrow().id();
        assertThat(site.store.sealCut(closingId, START_MS).getCoverage().windowEndMs())
                .isGreaterThan(hour.getPaneEndMs(START_MS));
    }

    @Test
    void refusesALogThatHasSpilledOrLostASegmentSinceTheFork() throws IOException {
        StoreFixture site = takeOver();
        fillSegments(original);
        StoreFixture damaged = createSite(3, original.disk.copy());
        damaged.disk.deleteFile(listRetainedNames(damaged).get(1));
        original.saveCatalog(2, null, null, ALL_KEYS);
        original.finishTasks();

        assertThat(listRetainedNames(original)).isEmpty();
        for (StoreFixture source : List.of(original, damaged)) {
            assertThatThrownBy(() -> merge(source, site)).hasMessageContaining("nothing is merged");
        }
        assertThat(site.store.getWatermark()).isEqualTo(1);
    }

    @Test
    void expiredKeysStartNoSpillWhileTheProcessMayBeReplaced() throws IOException {
        original.saveCatalog(2, null, RECENT_KEYS);
        original.finishTasks();
        StoreFixture site = takeOver();
        original.store.getRetainedSegments().setMayBeReplaced(true);
        original.store.maintain();
        original.commitAt(START_MS, StoreFixture.createKeys("expired", 100));
        original.commitAt(START_MS + 10_000, List.of("recent"));
        original.store.sealCut(1, START_MS + 10_000);
        original.finishTasks();

        assertThat(merge(original, site).addedCount()).isEqualTo(101);
        original.store.getRetainedSegments().setMayBeReplaced(false);
        original.finishTasks();
        assertThat(original.store.getStatistics().memoryKeyCount()).isEqualTo(1);
    }

    @Test
    void secondConfirmationDeletesTheSegmentsFromBeforeTheFirst() {
        RetainedSegments segments = original.store.getRetainedSegments();
        fillSegments(original);
        List<String> earlierNames = listRetainedNames(original);
        segments.handleConfirmation();
        fillSegments(original);
        assertThat(listRetainedNames(original)).containsAll(earlierNames);

        segments.handleConfirmation();
        original.finishTasks();

        assertThat(listRetainedNames(original)).isNotEmpty().doesNotContainAnyElementsOf(earlierNames);
    }

    @Test
    void diskThatIsShortOfSpaceRetainsNothing() {
        fillSegments(original);
        assertThat(listRetainedNames(original)).isNotEmpty();

        original.disk.setCapacityBytes(RetainedSegments.MIN_USABLE_BYTES);
        original.finishTasks();
        assertThat(listRetainedNames(original)).isEmpty();
        fillSegments(original);
        assertThat(listRetainedNames(original)).isEmpty();
    }

    @Test
    void failedWriteUnderAQuotaEndsTheRetention() {
        fillSegments(original);
        original.disk.hideCapacity();
        original.disk.setCapacityBytes(original.disk.getUsedBytes());
        StoreFixture.assertRefused(
                original.commitAt(START_MS, StoreFixture.createRandomKeys(1, 10, 200)), AppendResult.Reason.DISK_FULL);
        original.store.maintain();
        original.disk.setCapacityBytes(Long.MAX_VALUE);
        original.finishTasks();
        assertThat(listRetainedNames(original)).isEmpty();

        fillSegments(original);
        assertThat(listRetainedNames(original)).isEmpty();
        original.store.getRetainedSegments().handleConfirmation();
        fillSegments(original);
        assertThat(listRetainedNames(original)).isNotEmpty();
    }

    private StoreFixture takeOver() throws IOException {
        return createSite(original.random.nextLong(), original.disk.copy());
    }

    private static StoreFixture createSite(long seed, MemoryDisk disk) throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1 << 20, 1024, 2048), seed);
        fixture.open(disk);
        fixture.store.getRetainedSegments().enableRetention();
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS, 0, 0));
        return fixture;
    }

    private static void fillSegments(StoreFixture site) {
        for (int count = 0; count < 200; count++) {
            site.commitAt(START_MS, List.of("a", "b"));
            site.finishTasks();
        }
    }

    private static List<String> listRetainedNames(StoreFixture site) {
        return site.disk.listFiles().stream()
                .filter(name -> name.startsWith(RetainedSegments.PREFIX))
                .toList();
    }

    private static AppendResult sendBatch(StoreFixture site, String producerId, long sequence, String... keys) {
        EventBatch batch = StoreFixture.createBatch(List.of(keys));
        batch.setProducer(producerId, sequence, List.of(keys).hashCode());
        batch.setTimeMs(START_MS);
        return site.commitGroup(batch).get(0);
    }

    private static EventBatch createSourceBatch(long firstOffset, List<String> keys) {
        var batch = new EventBatch();
        batch.reset(String.join("", keys).getBytes(UTF_8));
        for (int index = 0, offset = 0;
                index < keys.size();
                offset += keys.get(index++).length()) {
            batch.addKey(offset, keys.get(index).length());
            batch.setLastEventSource("file", firstOffset + index, firstOffset + index + 1);
        }
        batch.setTimeMs(START_MS);
        return batch;
    }

    private static ForkStep.Totals merge(StoreFixture source, StoreFixture site) throws IOException {
        return ForkedDirectory.mergeInto(source.disk.copy(), step -> saveStep(site, step));
    }

    private static ForkStep.Result saveStep(StoreFixture site, ForkStep step) {
        site.finishTasks();
        List<AppendResult> results = new ArrayList<>();
        site.store.appendForkStep(step, START_MS, results::add);
        site.store.commit();
        return ((AppendResult.ForkSaved) results.get(0)).result();
    }

    private static void assertRefusal(ForkStep.Totals totals, long eventCount, String cause) {
        assertThat(totals.refusedCounts().values()).containsExactly(eventCount);
        assertThat(totals.refusedCounts().keySet()).singleElement().asString().contains(cause);
    }
}
