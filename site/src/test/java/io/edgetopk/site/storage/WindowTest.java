package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.createDefinition;
import static io.edgetopk.site.storage.StoreFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.RankingOutcome;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WindowTest {
    private static final long START_MS = 1_800_000_000_000L;
    private static final Window MINUTE = new Window.Sliding(60_000, 2000);
    private static final RankingDefinition ALL_KEYS = createDefinition(RecordProjection.KEY, Window.ALL);

    @Test
    void memoryAndDiskStayFlatOverThreeDaysOfADayWindow() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(2000, 1 << 16, 1 << 16));
        Window day = Window.Sliding.withDefaultStep(24 * 3_600_000L);
        fixture.saveRankings(null, createDefinition(RecordProjection.KEY, day));
        long[] maxDiskBytes = new long[3];
        for (int step = 0; step < 3 * 288; step++) {
            long nowMs = START_MS + step * 300_000L;
            commitAt(fixture, nowMs, createKeys(10_000 + step + "/", 200));
            commitAt(fixture, nowMs, List.of("hot", "hot"));
            Cut cut = fixture.store.sealCut(1, day.getStartMs(nowMs));
            long stepCount = (nowMs - Math.max(START_MS, day.getStartMs(nowMs))) / 300_000 + 1;
            assertThat(cut.getCount(Key.of("hot"))).isEqualTo(2 * stepCount);
            fixture.finishTasks();
            assertThat(fixture.store.getStatistics().tableBytes()).isLessThan(1 << 20);
            maxDiskBytes[step / 288] = Math.max(maxDiskBytes[step / 288], fixture.disk.getUsedBytes());
        }
        assertThat(maxDiskBytes[2]).isLessThan(maxDiskBytes[1] * 11 / 10).isLessThan(maxDiskBytes[0] * 13 / 10);
    }

    @Test
    void expiredKeysLeaveAnIdleSiteAndItsMirror() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1 << 20, 1 << 20));
        fixture.saveRankings(null, createDefinition(RecordProjection.KEY, MINUTE));
        MemoryDisk mirrorDisk = StoreFixture.copyFiles(fixture.store);
        ReplicaStore mirror = ReplicaStore.open(mirrorDisk, fixture.settings, new PageMemory(), Runnable::run);
        fixture.store.retainFrames(0);
        for (int index = 0; index < 5; index++) {
            commitAt(fixture, START_MS, createKeys("secret" + index + "/", 700));
            fixture.finishTasks();
        }
        fixture.store.sealCut(1, START_MS + 2000);
        while (!mirror.getEnd().equals(fixture.store.getEnd())) {
            mirror.appendFramesAndSync(
                    StoreFixture.readFrames(fixture.store, mirror.getEnd().position(), 1 << 20)
                            .orElseThrow(),
                    () -> {});
        }
        assertThat(StoreFixture.readText(mirrorDisk)).contains("secret0", "secret4");

        fixture.store.maintain();
        fixture.tasks.remove().run();
        fixture.store.maintain();
        mirror.appendFramesAndSync(
                StoreFixture.readFrames(fixture.store, mirror.getEnd().position(), 1 << 20)
                        .orElseThrow(),
                () -> {});
        mirror.maintain();
        fixture.store.retainFrames(Long.MAX_VALUE);
        fixture.finishTasks();

        assertThat(fixture.store.getStatistics().memoryKeyCount()).isZero();
        assertThat(StoreFixture.readText(fixture.disk) + StoreFixture.readText(mirrorDisk))
                .doesNotContain("secret");
    }

    @Test
    void startsOfSeveralWindowsAreSavedInOneFrame() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        RankingDefinition minute = createDefinition(RecordProjection.KEY, MINUTE);
        fixture.saveRankings(ALL_KEYS, minute, minute);
        commitAt(fixture, START_MS, List.of("a"));
        commitAt(fixture, START_MS + 10_000, List.of("a"));
        long startPosition = fixture.store.getEnd().position();

        fixture.store.advanceWindows(Map.of(0, Coverage.NO_WINDOW, 1, START_MS + 10_000, 2, START_MS + 20_000));
        fixture.store.sealCut(1, START_MS + 10_000);
        fixture.store.sealCut(2, START_MS + 20_000);

        assertThat(StoreFixture.readFrames(fixture.store, startPosition, 1).orElseThrow())
                .hasSize((int) (fixture.store.getEnd().position() - startPosition));
        fixture.restartAfterPowerLoss();
        assertThat(List.of(0, 1, 2))
                .map(id -> fixture.store.sealCut(id, Coverage.NO_WINDOW).getCount(Key.of("a")))
                .containsExactly(2L, 1L, 0L);
    }

    @Test
    void deletedRankingLeavesMemoryAndDisk() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1 << 20, 1 << 20));
        fixture.saveRankings(ALL_KEYS, createDefinition(StoreModel.CLIENT, Window.ALL));
        for (int index = 0; index < 5; index++) {
            fixture.commitGroup(createBatch(createKeys("secret" + index + "/", 700).stream()
                    .map(client -> new StoreModel.Event("kept", client, 1, START_MS))
                    .toList()));
            fixture.finishTasks();
        }
        assertThat(StoreFixture.readText(fixture.disk)).contains("secret0", "secret4");

        fixture.saveRankings(ALL_KEYS);
        fixture.finishTasks();

        assertThat(fixture.store.getStatistics().memoryKeyCount()).isEqualTo(1);
        assertThat(StoreFixture.readText(fixture.disk)).doesNotContain("secret");
        fixture.restartAfterPowerLoss();
        assertThat(fixture.getCount("kept")).isEqualTo(3500);
    }

    @Test
    void batchThatWasParsedBeforeAnAdoptionIsRefusedWithoutUsingItsSequence() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        EventBatch batch = StoreFixture.createBatch(List.of("a"));
        batch.setProducer("p", 1, 7);
        batch.markEventTimesOmitted();
        fixture.saveRankings(ALL_KEYS, createDefinition(RecordProjection.KEY, MINUTE));
        StoreFixture.assertRefused(fixture.commitGroup(batch).get(0), AppendResult.Reason.STALE_PROJECTIONS);
        fixture.saveRankings(ALL_KEYS, createDefinition(StoreModel.BYTES, Window.ALL));
        StoreFixture.assertRefused(fixture.commitGroup(batch).get(0), AppendResult.Reason.STALE_PROJECTIONS);
        assertThat(fixture.store.getProjections())
                .isEqualTo(new ActiveProjections(Set.of(RecordProjection.KEY, StoreModel.BYTES), false));

        batch.addProjection(StoreModel.BYTES, batch.getKeys(), new long[] {5});

        assertThat(fixture.commitGroup(batch)).containsExactly(new AppendResult.Saved(1, 1, false, 0, 0));
        assertThat(fixture.store.sealCut(1, Coverage.NO_WINDOW).getCount(Key.of("a")))
                .isEqualTo(5);
    }

    @Test
    void limitOfTheTotalStopsOnlyThatRanking() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.saveRankings(ALL_KEYS, createDefinition(StoreModel.BYTES, Window.ALL));
        fixture.commitGroup(LongStream.of(Coverage.MAX_PROGRESS - 1, 1, Long.MAX_VALUE, 0, 1)
                .mapToObj(bytes -> createBatch(List.of(new StoreModel.Event("a", null, bytes, START_MS))))
                .toArray(EventBatch[]::new));
        fixture.restartAfterPowerLoss();

        Cut stopped = fixture.store.sealCut(1, Coverage.NO_WINDOW);
        assertThat(stopped.getCoverage().stopped()).isTrue();
        assertThat(stopped.getWatermark()).isEqualTo(2);
        assertThat(stopped.getCount(Key.of("a"))).isEqualTo(Coverage.MAX_PROGRESS);
        assertThat(fixture.getCount("a")).isEqualTo(5);
    }

    @Test
    void outcomeNamesTheRankingsThatLeaveABatchOut() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.saveRankings(
                ALL_KEYS, createDefinition(StoreModel.BYTES, Window.ALL), createDefinition(StoreModel.BYTES, MINUTE));
        var counted = new RankingOutcome(1, 0, 0, 0, 0, 0, 0);
        var leftOut = new RankingOutcome(0, 0, 0, 0, 0, 0, 0, 1);

        // The last two are a retry, and a batch that would fit the window.
        assertThat(commitSequence(fixture, 1, Coverage.MAX_PROGRESS - 1)).containsExactly(counted, counted, counted);
        assertThat(commitSequence(fixture, 2, 2)).containsExactly(counted, leftOut, leftOut);
        fixture.restartAfterPowerLoss();
        assertThat(commitSequence(fixture, 2, 2)).containsExactly(counted, leftOut, leftOut);
        assertThat(commitSequence(fixture, 3, 1)).containsExactly(counted, leftOut, counted);
        assertThat(fixture.getCount("a")).isEqualTo(3);
    }

    private static List<RankingOutcome> commitSequence(StoreFixture fixture, long sequence, long bytes) {
        EventBatch batch = createBatch(List.of(new StoreModel.Event("a", null, bytes, START_MS)));
        batch.setProducer("producer", sequence, bytes);
        assertThat(fixture.commitGroup(batch).get(0)).isInstanceOf(AppendResult.Saved.class);
        return List.copyOf(batch.getOutcomes().values());
    }

    @Test
    void windowByBytesRunsFor30YearsAt100Gigabits() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.saveRankings(null, createDefinition(StoreModel.BYTES, MINUTE));
        long monthMs = 30 * 86_400_000L;
        long bytesPerMonth = 12_500_000L * monthMs;
        for (long nowMs = START_MS; nowMs < START_MS + 365 * monthMs; nowMs += monthMs) {
            commitBytes(fixture, nowMs, bytesPerMonth);
            Cut cut = fixture.store.sealCut(1, MINUTE.getStartMs(nowMs));

            assertThat(cut.getCoverage().stopped()).isFalse();
            assertThat(cut.getCoverage().progress()).isBetween(bytesPerMonth, Coverage.MAX_PROGRESS);
            assertThat(cut.getCount(Key.of("a"))).isEqualTo(bytesPerMonth);
        }
    }

    @Test
    void windowRecoversOnceTheBatchThatPassedItsLimitHasLeftIt() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1, 1 << 20));
        fixture.saveRankings(null, createDefinition(StoreModel.BYTES, MINUTE));
        commitBytes(fixture, START_MS, Coverage.MAX_PROGRESS - 100);
        commitBytes(fixture, START_MS + 2000, 101);
        commitBytes(fixture, START_MS + 4000, 9);
        fixture.finishTasks();
        fixture.restartAfterPowerLoss();

        assertThat(fixture.store.sealCut(1, START_MS + 2000).getCoverage().stopped())
                .isTrue();
        commitBytes(fixture, START_MS + 6000, 500);
        Cut cut = fixture.store.sealCut(1, START_MS + 4000);
        assertThat(cut.getCoverage().stopped()).isFalse();
        assertThat(cut.getCoverage().first()).isEqualTo(1);
        assertThat(cut.getCount(Key.of("a"))).isEqualTo(509);
    }

    @Test
    void correctionCoversTheFirstBatchWhileItWaitsForAMirror() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1, 1 << 20));
        fixture.saveRankings(ALL_KEYS, createDefinition(RecordProjection.KEY, MINUTE));
        var batch = StoreFixture.createBatch(List.of("early"));
        batch.setTimeMs(START_MS + 10_000);
        fixture.store.append(batch, result -> {});
        fixture.store.write();
        fixture.store.sync();
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS + 5000, START_MS, START_MS + 10_000));
        fixture.store.apply();

        assertThat(fixture.store.sealCut(1, START_MS + 2000).isMistimed()).isTrue();
    }

    @Test
    void windowIsMistimedWhileItsStartDividesTheWrongTimes() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1, 1 << 20));
        fixture.saveRankings(ALL_KEYS, createDefinition(RecordProjection.KEY, MINUTE));
        commitAt(fixture, START_MS + 10_000, List.of("early"));
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS + 5000, START_MS, START_MS + 10_000));
        fixture.restartAfterPowerLoss();

        assertThat(fixture.store.sealCut(1, START_MS).isMistimed()).isFalse();
        assertThat(fixture.store.sealCut(1, START_MS + 2000).isMistimed()).isTrue();
        assertThat(fixture.store.sealCut().isMistimed()).isFalse();
        fixture.finishTasks();
        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.sealCut(1, START_MS + 10_000).isMistimed()).isTrue();
        assertThat(fixture.store.sealCut(1, START_MS + 12_000).isMistimed()).isFalse();
    }

    @Test
    void futureTimesOfAnEarlierProcessAreFoundAtTheFirstAgreement() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.saveRankings(null, createDefinition(RecordProjection.KEY, MINUTE));
        commitAt(fixture, START_MS + 3_600_000, List.of("early"));
        fixture.restartAfterPowerLoss();
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS, 0, 0));

        assertThat(fixture.store.sealCut(1, START_MS).isMistimed()).isTrue();
        assertThat(fixture.store.sealCut(1, START_MS + 3_600_000).isMistimed()).isTrue();
        assertThat(fixture.store.sealCut(1, START_MS + 3_602_000).isMistimed()).isFalse();
    }

    /** The last checked time is 100 s after the start, and the next process agrees at 200 s. */
    @ParameterizedTest
    @CsvSource({"50,true", "150,true", "210,true"})
    void uncheckedTimesOfAnEarlierProcessCountAsWrong(int second, boolean isMistimed) throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, 1, 1 << 20));
        fixture.saveRankings(null, createDefinition(RecordProjection.KEY, new Window.Sliding(600_000, 60_000)));
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS, 0, 0));
        commitAt(fixture, START_MS + 100_000, List.of("checked"));
        fixture.restartAfterPowerLoss();
        commitAt(fixture, START_MS + 1000L * second, List.of("unchecked"));
        fixture.finishTasks();
        fixture.restartAfterPowerLoss();
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS + 200_000, 0, 0));

        assertThat(fixture.store.sealCut(1, START_MS).isMistimed()).isFalse();
        assertThat(fixture.store.sealCut(1, START_MS + 180_000).isMistimed()).isEqualTo(isMistimed);
        assertThat(fixture.store.sealCut(1, START_MS + 240_000).isMistimed()).isFalse();
    }

    @Test
    void deletedKeysLeaveWithTheFramesThatWereRetainedForAMirror() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.store.retainFrames(0);
        fixture.commitKeys("secret");
        fixture.saveRankings();
        fixture.finishTasks();
        assertThat(StoreFixture.readText(fixture.disk)).contains("secret");

        fixture.store.retainFrames(fixture.store.getPurgePosition());
        fixture.finishTasks();
        assertThat(StoreFixture.readText(fixture.disk)).doesNotContain("secret");
    }

    private static EventBatch createBatch(List<StoreModel.Event> events) {
        return new StoreModel.Request(events, null, 0, null, 0).toBatch(START_MS);
    }

    private static void commitAt(StoreFixture fixture, long timeMs, List<String> keys) {
        assertThat(fixture.commitAt(timeMs, keys)).isInstanceOf(AppendResult.Saved.class);
    }

    private static void commitBytes(StoreFixture fixture, long timeMs, long bytes) {
        var event = new StoreModel.Event("a", null, bytes, timeMs);
        fixture.commitGroup(new StoreModel.Request(List.of(event), null, 0, null, 0).toBatch(timeMs));
    }
}
