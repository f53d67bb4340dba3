package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.mirror.ReplicaDirectory;
import io.edgetopk.site.storage.count.RankingCounts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class MergeTest {
    private static final RankingDefinition ALL_KEYS = StoreFixture.createDefinition(RecordProjection.KEY, Window.ALL);
    private static final RankingDefinition RECENT_KEYS =
            StoreFixture.createDefinition(RecordProjection.KEY, new Window.Sliding(60_000, 2000));

    private static final long START_MS = 1_800_000_000_000L;
    private static final long MERGE_TIME_MS = START_MS + 600_000;

    /** Long enough that a few hundred keys need several steps. */
    private static final String PADDING = "/".repeat(4000);

    @Test
    @Tag("system")
    void countsOnceThroughCrashesRetriesSpillsAndIngest() throws IOException {
        for (int seed = 0; seed < 25; seed++) {
            var random = new SplittableRandom(seed);
            Map<Key, Long> retiredCounts = new HashMap<>();
            StoreFixture retired = createSite(seed + 1000);
            addEvents(retired, retiredCounts, 600);
            Map<Key, Long> ownCounts = new HashMap<>();
            StoreFixture site = createSite(seed);
            addEvents(site, ownCounts, 200);
            RetiredDirectory.Receiver receiver = step -> {
                try {
                    site.disk.crashAfterOperations(random.nextInt(6) == 0 ? random.nextInt(6) : Long.MAX_VALUE / 2);
                    AppendResult result = site.commitMergeStep(step);
                    if (random.nextInt(4) == 0) {
                        site.finishTasks();
                        assertThat(site.commitMergeStep(step)).isInstanceOf(AppendResult.Saved.class);
                    }
                    site.open(random.nextBoolean() ? site.disk.losePower(random) : site.disk.killProcess());
                    checkCounts(site, ownCounts, retiredCounts);
                    addEvents(site, ownCounts, 20);
                    return ((AppendResult.Saved) result).duplicate();
                } catch (MemoryDisk.CrashException e) {
                    site.restartAfterPowerLoss();
                    throw new IOException("the site has crashed", e);
                }
            };
            for (int successCount = 0; successCount < 2; ) {
                try (RetiredDirectory directory = RetiredDirectory.open(retired.disk, "s1")) {
                    boolean isNew = directory.mergeInto("s1", receiver, random);
                    assertThat(isNew && successCount > 0).isFalse();
                    successCount++;
                } catch (IOException e) {
                    assertThat(e).hasMessage("the site has crashed");
                }
                checkCounts(site, ownCounts, retiredCounts);
            }
            assertThat(site.store.sealCut().getCoverage().mergedLogs())
                    .containsExactly(new Coverage.MergedLog(retired.store.getLogId(), 1, 600));
            assertThat(site.store.sealCut(1, 0).getCoverage().mergedLogs())
                    .isEqualTo(site.store.sealCut().getCoverage().mergedLogs());
        }
    }

    @Test
    void heldCutExcludesTheMergeAndTheNextOneHasItAtTheSameWatermark() throws IOException {
        Map<Key, Long> retiredCounts = new HashMap<>();
        StoreFixture retired = createSite(1);
        addEvents(retired, retiredCounts, 600);
        Map<Key, Long> ownCounts = new HashMap<>();
        StoreFixture site = createSite(2);
        addEvents(site, ownCounts, 200);
        Cut held = site.store.sealCut();
        StoreModel.checkLargest(held, ownCounts, 0, 1000, Long.MAX_VALUE);

        merge(retired, "s2", site);

        StoreModel.checkLargest(held, ownCounts, 0, 1000, Long.MAX_VALUE);
        assertThat(site.store.sealCut().findGrown(200, 0, new MapOffsets(Map.of()), 1000))
                .isEmpty();
        assertThat(site.store.sealCut().getCoverage().progress()).isEqualTo(800);
        checkCounts(site, ownCounts, retiredCounts);
    }

    @Test
    void sourceBoundsItsTimesOnlyIfALeaderHasCheckedThem() throws IOException {
        StoreFixture retired = createSite(1);
        retired.commitAt(START_MS, List.of("a"));
        assertThat(readLatestTimeMs(retired)).isBetween(START_MS, START_MS + 1000);

        retired.open(retired.disk.killProcess());
        retired.commitAt(START_MS + 5000, List.of("a"));
        assertThat(readLatestTimeMs(retired)).isEqualTo(LogSummary.UNKNOWN_TIME);
    }

    private static long readLatestTimeMs(StoreFixture retired) throws IOException {
        List<MergeStep> steps = new ArrayList<>();
        try (RetiredDirectory directory = RetiredDirectory.open(retired.disk.copy(), "s1")) {
            directory.mergeInto("s2", steps::add, retired.random);
        }
        return steps.get(0).decodeSource().log().latestTimeMs();
    }

    @Test
    void receiverGetsTheSendersThatItLacks() throws IOException {
        var stopped = new SenderIdentity("stopped", "edge1:/a", "p1");
        var moved = new SenderIdentity("moved", "edge2:/a", "p3");
        StoreFixture retired = createSite(1);
        retired.commitSenders(stopped, new SenderIdentity("moved", "edge2:/a", "p2"));
        StoreFixture site = createSite(2);
        site.commitSenders(moved);

        merge(retired, "s2", site);
        site.restartAfterPowerLoss();

        assertThat(site.store.getReportingSenders()).containsExactly(moved, stopped);
    }

    @Test
    void mergedLogsMoveOnAndNeverCountTwice() throws IOException {
        List<StoreFixture> sites = List.of(createSite(1), createSite(2), createSite(3));
        sites.forEach(site -> site.commitKeys("a"));
        MemoryDisk backup = sites.get(0).disk.copy();
        sites.get(0).commitKeys("a");

        assertThat(merge(sites.get(0), "s2", sites.get(1))).isTrue();
        assertThat(createFirstStep(sites.get(0)).decodeSource().siteId()).isEqualTo("s1");
        assertThatThrownBy(() -> ReplicaDirectory.open("s1", sites.get(0).disk, sites.get(0).settings, Runnable::run))
                .hasMessageContaining("merged into site s2");
        assertThat(merge(sites.get(1), "s3", sites.get(2))).isTrue();
        sites.get(0).disk = backup;
        assertThatThrownBy(() -> merge(sites.get(0), "s3", sites.get(2)))
                .hasMessageContaining("another copy of log_id");

        assertThat(sites.get(2).getCount("a")).isEqualTo(4);
        assertThat(sites.get(2).store.sealCut().getCoverage().mergedLogs()).hasSize(2);
    }

    @Test
    void refusesItsOwnLogAnotherClusterAndAnOldCoordinator() throws IOException {
        StoreFixture retired = createSite(1);
        StoreFixture site = createSite(2);
        StoreFixture copy = createSite(3);
        copy.disk = site.disk.copy();
        assertThatThrownBy(() -> merge(copy, "s2", site)).hasMessageContaining("another copy of log_id");
        site.store.saveRegistrationAndSync(new Registration(1, 1, false));
        assertThatThrownBy(() -> merge(retired, "s2", site)).hasMessageContaining("upgraded first");
        site.store.saveRegistrationAndSync(new Registration(2, 1, false));
        assertThatThrownBy(() -> merge(retired, "s2", site)).hasMessageContaining("another cluster");

        assertThat(RetiredDirectory.findReceiver(retired.disk)).isEmpty();
    }

    @Test
    void windowIsMistimedUntilTheMergeOfALogWithUncheckedTimes() throws IOException {
        StoreFixture retired = createSite(1);
        retired.restartAfterPowerLoss();
        retired.commitAt(START_MS, List.of("unchecked"));
        StoreFixture site = createSite(2);
        site.restartAfterPowerLoss();
        assertThatThrownBy(() -> merge(retired, "s2", site)).hasMessageContaining("correct the clocks");
        site.store.saveClockCorrection(new ClockCorrection(MERGE_TIME_MS, 0, 0));

        merge(retired, "s2", site);

        assertThat(site.store.sealCut(1, MERGE_TIME_MS).isMistimed()).isTrue();
        assertThat(site.store.sealCut(1, MERGE_TIME_MS + 2000).isMistimed()).isFalse();
    }

    @Test
    void mergedEventsLeaveAWindowAtTheirOwnTimesThroughTwoMerges() throws IOException {
        List<StoreFixture> sites = List.of(createSite(1), createSite(2), createSite(3));
        for (int step = 0; step < 5; step++) {
            for (StoreFixture site : sites) {
                site.commitAt(START_MS + 2000L * step, StoreFixture.createKeys("k", 400));
                site.finishTasks();
            }
        }
        sites.get(0).store.saveClockCorrection(new ClockCorrection(START_MS + 9000, START_MS + 5000, START_MS + 7000));
        sites.get(1).store.sealCut(1, START_MS + 2000);
        merge(sites.get(0), "s2", sites.get(1));
        StoreFixture last = sites.get(2);
        assertThatThrownBy(() -> merge(sites.get(1), "s3", last)).hasMessageContaining("starts before");
        assertThat(last.getCount("k399")).isEqualTo(15);
        last.store.sealCut(1, START_MS + 2000);
        merge(sites.get(1), "s3", last);

        for (int step = 1; step <= 5; step++) {
            Cut cut = last.store.sealCut(1, START_MS + 2000L * step);
            assertThat(cut.getCount(Key.of("k399"))).isEqualTo(3L * (5 - step));
            assertThat(cut.getCoverage().total()).isEqualTo(400L * 3 * (5 - step));
            assertThat(cut.getCoverage().mergedLogs()).hasSize(2);
            assertThat(cut.isMistimed()).isEqualTo(step == 3);
            last.commitAt(START_MS, StoreFixture.createKeys("old" + step, 400));
            last.finishTasks();
            last.restartAfterPowerLoss();
        }
    }

    @Test
    void panesMayExpireDuringTheMerge() throws IOException {
        StoreFixture retired = createSite(1);
        retired.commitAt(START_MS, List.of("a"));
        retired.commitAt(START_MS + 2000, List.of("a", "a"));
        StoreFixture site = createSite(2);
        try (RetiredDirectory directory = RetiredDirectory.open(retired.disk, "s1")) {
            directory.mergeInto(
                    "s2",
                    step -> {
                        site.store.sealCut(1, step.commit() == null ? 0 : START_MS + 2000);
                        return ((AppendResult.Saved) site.commitMergeStep(step)).duplicate();
                    },
                    site.random);
        }
        assertThat(site.store.sealCut(1, 0).getCount(Key.of("a"))).isEqualTo(2);
    }

    @Test
    void waitsForARankingThatIsNotAdoptedYetAndLeavesOutADeletedOne() throws IOException {
        StoreFixture retired = createSite(1);
        retired.saveCatalog(2, ALL_KEYS, RECENT_KEYS, ALL_KEYS);
        retired.commitKeys("a");
        StoreFixture site = createSite(2);
        assertThatThrownBy(() -> merge(retired, "s2", site)).hasMessageContaining("has not adopted");
        assertThat(RetiredDirectory.findReceiver(retired.disk)).isEmpty();

        site.saveCatalog(3, ALL_KEYS, null, ALL_KEYS);
        assertThat(merge(retired, "s2", site)).isTrue();
        assertThat(site.store.sealCut(2, 0).getCount(Key.of("a"))).isEqualTo(1);
        assertThat(merge(retired, "s2", site)).isFalse();
    }

    @Test
    void repeatedMergeAddsOnlyTheRankingsThatAnEarlierOneLeftOut() throws IOException {
        StoreFixture retired = createSite(1);
        retired.commitKeys("a");
        StoreFixture site = createSite(2);
        site.saveCatalog(2, ALL_KEYS);
        merge(retired, "s2", site);
        site.saveCatalog(3, ALL_KEYS, RECENT_KEYS);

        assertThat(merge(retired, "s2", site)).isTrue();
        assertThat(site.getCount("a")).isEqualTo(1);
        assertThat(site.store.sealCut(1, 0).getCount(Key.of("a"))).isEqualTo(1);
    }

    @Test
    void receiverDropsOnlyTheLogThatTheCatalogGivesToAnotherOne() throws IOException {
        Map<Key, Long> expectedCounts = new HashMap<>();
        Map<Key, Long> droppedCounts = new HashMap<>();
        StoreFixture site = createSite(1);
        addEvents(site, expectedCounts, 200);
        StoreFixture kept = createSite(2);
        addEvents(kept, expectedCounts, 300);
        StoreFixture dropped = createSite(3);
        addEvents(dropped, droppedCounts, 600);
        merge(dropped, "s1", site);
        merge(kept, "s1", site);
        Map<Key, Long> allCounts = new HashMap<>(expectedCounts);
        droppedCounts.forEach((key, count) -> allCounts.merge(key, count, Long::sum));
        checkCounts(site, allCounts, Map.of());

        saveReceiver(site, dropped, kept.store.getLogId());

        checkCounts(site, expectedCounts, Map.of());
        addEvents(site, expectedCounts, 600);
        site.restartAfterPowerLoss();
        checkCounts(site, expectedCounts, Map.of());
        assertThat(site.store.sealCut().getCoverage().mergedLogs())
                .extracting(Coverage.MergedLog::logId)
                .containsExactly(kept.store.getLogId());

        saveReceiver(site, dropped, site.store.getLogId());
        assertThat(merge(dropped, "s1", site)).isTrue();
        checkCounts(site, expectedCounts, droppedCounts);
    }

    @Test
    void directoryNamesItsSite() throws IOException {
        var disk = new MemoryDisk();
        assertThat(ReplicaDirectory.findSiteId(disk)).isEmpty();
        ReplicaDirectory.open("edge-7", disk, createSite(1).settings, Runnable::run);
        assertThat(ReplicaDirectory.findSiteId(disk)).contains("edge-7");
    }

    @Test
    void attemptsThatEndAfterTheirFirstStepTakeNoNumber() throws IOException {
        StoreFixture retired = createSite(1);
        retired.commitKeys("a");
        StoreFixture site = createSite(2);
        for (int count = 0; count < RankingCounts.MAX_MERGE_ATTEMPT; count++) {
            assertThat(site.commitMergeStep(createFirstStep(retired))).isInstanceOf(AppendResult.Saved.class);
        }

        assertThat(merge(retired, "s2", site)).isTrue();
        assertThat(site.getCount("a")).isEqualTo(1);
    }

    @Test
    void firstStepStatesWhereEachIncarnationEnded() throws IOException {
        StoreFixture retired = createSite(1);
        long firstId = retired.store.getIncarnationId();
        retired.commitKeys("a", "b");
        retired.restartAfterPowerLoss();
        retired.commitKeys("c");

        MergeSource source = createFirstStep(retired).decodeSource();

        assertThat(source.endWatermarks()).isEqualTo(Map.of(firstId, 2L, retired.store.getIncarnationId(), 3L));
        assertThat(source.log().rankings().get(0).eventCounts().counted()).isEqualTo(3);
    }

    /** Gives {@code site} a catalog in which the log of {@code source} has the receiver {@code receiverLogId}. */
    private static void saveReceiver(StoreFixture site, StoreFixture source, long receiverLogId) throws IOException {
        LogSummary log = createFirstStep(source).decodeSource().log();
        var merge = new RegisteredMerge(receiverLogId, Labels.NONE, log);
        var entry = new SiteEntry(
                1,
                "source",
                1,
                SiteEntry.NO_LOSS,
                START_MS,
                false,
                log.logId(),
                log.watermark(),
                Labels.NONE,
                merge,
                SiteEntry.NOT_REVOKED);
        RankingCatalog catalog = site.store.getRegistration().orElseThrow().catalog();
        site.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog.withSites(List.of(entry))));
    }

    /** Returns the first step of a new attempt, and leaves the directory unchanged. */
    private static MergeStep createFirstStep(StoreFixture retired) throws IOException {
        List<MergeStep> steps = new ArrayList<>();
        try (RetiredDirectory directory = RetiredDirectory.open(retired.disk.copy(), "s1")) {
            directory.mergeInto("s3", steps::add, retired.random);
        }
        return steps.get(0);
    }

    private static StoreFixture createSite(long seed) throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(150, 1 << 20, 1 << 20), seed);
        fixture.saveRankings(ALL_KEYS, RECENT_KEYS);
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS, 0, 0));
        return fixture;
    }

    private static boolean merge(StoreFixture retired, String siteId, StoreFixture site) throws IOException {
        try (RetiredDirectory directory = RetiredDirectory.open(retired.disk, "s1")) {
            return directory.mergeInto(
                    siteId,
                    step -> {
                        AppendResult result = site.commitMergeStep(step.extendDamage(() -> MERGE_TIME_MS));
                        site.finishTasks();
                        if (result instanceof AppendResult.Refused refused) {
                            throw new IOException(refused.message());
                        }
                        return ((AppendResult.Saved) result).duplicate();
                    },
                    site.random);
        }
    }

    private static void addEvents(StoreFixture site, Map<Key, Long> counts, int eventCount) {
        for (int done = 0; done < eventCount; done += 20) {
            List<String> keys = site.random
                    .doubles(20)
                    .mapToObj(x -> (int) (x * x * 400) + PADDING)
                    .toList();
            site.commitAt(START_MS + 100L * done, keys);
            site.finishTasks();
            keys.forEach(key -> counts.merge(Key.of(key), 1L, Long::sum));
        }
    }

    /** The cut must have all of {@code retiredCounts} if it names the log, and none otherwise. */
    private static void checkCounts(StoreFixture site, Map<Key, Long> ownCounts, Map<Key, Long> retiredCounts) {
        for (int rankingId = 0; rankingId < 2; rankingId++) {
            Cut cut = site.store.sealCut(rankingId, Coverage.NO_WINDOW);
            Map<Key, Long> expected = new HashMap<>(ownCounts);
            if (!cut.getCoverage().mergedLogs().isEmpty()) {
                retiredCounts.forEach((key, count) -> expected.merge(key, count, Long::sum));
            }
            assertThat(cut.getCoverage().total())
                    .isEqualTo(expected.values().stream()
                            .mapToLong(Long::longValue)
                            .sum());
            StoreModel.checkLargest(cut, expected, 0, 1000, Long.MAX_VALUE);
        }
    }
}
