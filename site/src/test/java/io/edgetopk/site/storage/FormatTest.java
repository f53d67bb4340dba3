package io.edgetopk.site.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.run.ColumnSelector;
import io.edgetopk.site.storage.run.Run;
import io.edgetopk.site.storage.run.RunKey;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Pins the formats on disk. Release 0.1.0 wrote {@code format-1}, 0.2.0 {@code format-2}, 0.3.0 and 0.4.0
 * {@code format-3}, and 0.5.0 {@code format-4}. If {@link #version5IsUnchanged} fails after a release, raise the format version, and keep
 * {@code format-5} as it is.
 */
final class FormatTest {
    private static final String RUN_NAME = "run-0000000000000000-0000000000000001";

    private static final StoreSettings SETTINGS = StoreFixture.createSettings(48, 512, 1024);
    private static final Registration VERSION_1_REGISTRATION = new Registration(0x1122334455667788L, 3, false);
    private static final String COMPRESSED_RUN_HEX =
            "8101549e020000000e00000000000000000000003063676060d048241230ae610200492f16a7020000000c0000002200"
                    + "00000000000001ac020100070000008827013c846f6c020000000800000042000000000000002200000000000000";
    private static final long START_MS = 1_800_000_000_000L;
    private static final int SPARSE_EVENT_COUNT = 4098;

    @Test
    void version1SiteOpensWholeAndIsUpgraded() throws Exception {
        var fixture = new StoreFixture(SETTINGS);
        fixture.open(loadDirectory("format-1/site"));
        checkVersion1Content(fixture, 40, true);

        fixture.commitKeys(StoreFixture.createKeys("new", 100));
        fixture.finishTasks();
        assertThat(listFormatVersions(fixture.disk, Snapshot.PREFIX)).containsExactly(Blocks.FORMAT_VERSION);
        fixture.restartAfterPowerLoss();
        assertThat(fixture.getCount("/hot-0")).isEqualTo(40);
    }

    @Test
    void version1LogIsReplayed() throws Exception {
        var fixture = new StoreFixture(SETTINGS);
        fixture.open(loadDirectory("format-1/log-only"));
        checkVersion1Content(fixture, 4, false);
    }

    @Test
    void mirrorAppliesVersion1FramesAndWritesTheLatestVersion() throws Exception {
        MemoryDisk disk = loadDirectory("format-1/mirror");
        String snapshotName = disk.listFiles().stream()
                .filter(name -> name.startsWith(Snapshot.PREFIX))
                .findAny()
                .orElseThrow();
        try (ReplicaStore mirror = ReplicaStore.open(disk, SETTINGS, new PageMemory(), Runnable::run)) {
            assertThat(mirror.appendFramesAndSync(Files.readAllBytes(findResource("format-1/frames")), () -> {}))
                    .isTrue();
            mirror.maintain();
        }

        disk.deleteFile(DiskReserve.FILE_NAME); // It has no blocks.
        assertThat(disk.listFiles()).doesNotContain(snapshotName);
        assertThat(listFormatVersions(disk, Snapshot.PREFIX)).containsExactly(Blocks.FORMAT_VERSION);
        var fixture = new StoreFixture(SETTINGS);
        fixture.open(disk);
        checkVersion1Content(fixture, 40, true);
    }

    @Test
    void offsetWhoseRangeVersion1DroppedIsRefused() throws Exception {
        var fixture = new StoreFixture(SETTINGS);
        fixture.open(loadDirectory("format-1/site"));
        long watermark = fixture.store.getWatermark();

        List<AppendResult> results =
                fixture.commitGroup(createSourceBatch("sparse.log", 5, 1), createSourceBatch("sparse.log", 4, 5));

        StoreFixture.assertRefused(results.get(0), AppendResult.Reason.OFFSET_TOO_OLD);
        assertThat(results.get(1)).isEqualTo(new AppendResult.Saved(watermark + 1, watermark + 1, false, 1, 0));
    }

    /** {@code -Dstorage.goldenDirectory=PATH} writes the files there. */
    @Test
    void version5IsUnchanged() throws Exception {
        MemoryDisk actual = writeDirectory().disk;
        String goldenDirectory = System.getProperty("storage.goldenDirectory");
        for (String name : goldenDirectory == null ? List.<String>of() : actual.listFiles()) {
            Files.write(Path.of(goldenDirectory, name), StoreFixture.readFile(actual, name));
        }

        MemoryDisk expected = loadDirectory("format-5");
        assertThat(actual.listFiles()).isEqualTo(expected.listFiles());
        for (String name : expected.listFiles()) {
            assertThat(StoreFixture.readFile(actual, name)).as(name).isEqualTo(StoreFixture.readFile(expected, name));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-2", "format-3", "format-4", "format-5"})
    void directoryOpensWhole(String resourceName) throws Exception {
        SiteStore expected = writeDirectory().store;
        var fixture = new StoreFixture(SETTINGS);
        fixture.open(loadDirectory(resourceName));

        for (int rankingId = 0; rankingId < 3; rankingId++) {
            Cut expectedCut = expected.sealCut(rankingId, Coverage.NO_WINDOW);
            Cut cut = fixture.store.sealCut(rankingId, Coverage.NO_WINDOW);
            assertThat(cut.getCoverage()).isEqualTo(expectedCut.getCoverage());
            assertThat(cut.getEventCounts()).isEqualTo(expectedCut.getEventCounts());
            assertThat(StoreFixture.findLargest(cut, 0, 1000))
                    .isNotEmpty()
                    .isEqualTo(StoreFixture.findLargest(expectedCut, 0, 1000));
        }
    }

    @Test
    void windowThatVersion2StoppedForGoodRecovers() throws Exception {
        var fixture = new StoreFixture(SETTINGS);
        var logged =
                (LoggedState) ReplicaStore.open(loadDirectory("format-2"), SETTINGS, new PageMemory(), Runnable::run);
        var stop = new ByteWriter();
        LogRecords.writeRankingStop(stop, 1);
        logged.applyFrame(stop.toReader());
        fixture.store = SiteStore.promote(logged, StoreFixture.DEFAULT_SETTINGS, fixture.random);
        for (long timeMs : new long[] {START_MS + 60_000, START_MS + 62_000}) {
            var event = new StoreModel.Event("a", null, 7, timeMs);
            fixture.commitGroup(new StoreModel.Request(List.of(event), null, 0, null, 0).toBatch(timeMs));
        }

        assertThat(fixture.store.sealCut(1, START_MS + 60_000).getCoverage().stopped())
                .isTrue();
        Cut cut = fixture.store.sealCut(1, START_MS + 62_000);
        assertThat(cut.getCoverage().stopped()).isFalse();
        assertThat(cut.getWatermark()).isEqualTo(fixture.store.getWatermark());
        assertThat(cut.getCount(Key.of("a"))).isEqualTo(7);
    }

    /** Another zlib can write other bytes, so only reading is pinned. */
    @Test
    void compressedRunIsRead() throws IOException {
        byte[] bytes = HexFormat.of().parseHex(COMPRESSED_RUN_HEX);
        var disk = new MemoryDisk();
        disk.createFile(RUN_NAME).write(0, bytes, 0, bytes.length);

        Run run = Run.open(disk, RUN_NAME, ColumnSelector.NONE);

        assertThat(run.findValues(List.of(new RunKey(7, "a".repeat(40).getBytes(UTF_8))))[0])
                .containsExactly(300);
        assertThat(run.getNewestPane()).isEqualTo(5000);
    }

    /** The log is retained from its start, so it has every record type. */
    private static StoreFixture writeDirectory() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(40, 1024, 512));
        fixture.store.retainFrames(0);
        Window window = new Window.Sliding(10_000, 2000);
        fixture.saveRankings(
                StoreFixture.createDefinition(RecordProjection.KEY, Window.ALL),
                StoreFixture.createDefinition(StoreModel.BYTES, window),
                StoreFixture.createDefinition(StoreModel.CLIENT, window));
        for (int batchIndex = 0; batchIndex < 16; batchIndex++) {
            long nowMs = START_MS + 1000L * batchIndex;
            List<StoreModel.Event> events = new ArrayList<>();
            for (int index = 0; index < 10; index++) {
                events.add(new StoreModel.Event(
                        getVersion1Key(batchIndex, index),
                        index % 4 == 0 ? null : "c" + index * batchIndex % 9,
                        batchIndex == 15 ? Coverage.MAX_PROGRESS : 300L * index - 2,
                        nowMs - 1500L * index));
            }
            EventBatch batch =
                    new StoreModel.Request(events, null, 0, "file-" + batchIndex % 3, 11L * batchIndex).toBatch(nowMs);
            batch.setProducer("producer-" + batchIndex % 4, batchIndex / 4 + 1, 1000 + batchIndex);
            fixture.commitGroup(batch);
            if (batchIndex % 3 == 0) {
                fixture.store.sealCut(0, Coverage.NO_WINDOW);
                fixture.store.sealCut(1, window.getStartMs(nowMs));
            }
            if (batchIndex == 9) {
                mergeLog(fixture);
            }
            if (batchIndex % 7 == 0) {
                fixture.commitSenders(new SenderIdentity("id", "edge1:/a", "p" + batchIndex));
            }
            if (batchIndex < 13) {
                fixture.finishTasks();
            }
        }
        fixture.disk.deleteFile(DiskReserve.FILE_NAME);
        return fixture;
    }

    private static void mergeLog(StoreFixture fixture) {
        List<MergeStep.Log> logs = List.of(new MergeStep.Log(77, 20));
        var chunk = new MergeStep.Chunk(
                0, List.of("/hot-0".getBytes(UTF_8), new byte[] {'x'}), new long[2], new long[] {17, 1});
        var total = new MergeStep.RankingTotal(
                0, Map.of(0L, 18L), WindowDamage.NONE, false, List.of(new Coverage.MergedLog(77, 3, 20)), null);
        fixture.commitMergeStep(new MergeStep(5, 0, 1, 1, Map.of(0, 0L), logs, chunk, null));
        fixture.commitMergeStep(new MergeStep(5, 1, 1, 1, Map.of(0, 0L), logs, null, List.of(total)));
    }

    private static void checkVersion1Content(StoreFixture fixture, int batchCount, boolean hasSparseSource) {
        Map<Key, Long> expected = new HashMap<>();
        for (int index = 0; index < 10 * batchCount; index++) {
            expected.merge(Key.of(getVersion1Key(index / 10, index % 10)), 1L, Long::sum);
        }
        if (hasSparseSource) {
            expected.put(Key.of("sparse"), (long) SPARSE_EVENT_COUNT);
        }
        long watermark = 10L * batchCount + (hasSparseSource ? SPARSE_EVENT_COUNT : 0);
        Cut cut = fixture.store.sealCut();
        assertThat(cut.getCoverage()).isEqualTo(Coverage.createAllTime(watermark));
        expected.forEach((key, count) -> assertThat(cut.getCount(key)).isEqualTo(count));
        StoreModel.checkLargest(cut, expected, 0, 1000, Long.MAX_VALUE);
        assertThat(fixture.store.getRegistration()).contains(VERSION_1_REGISTRATION);

        for (int batchIndex = Math.max(0, batchCount - 10); batchIndex < batchCount; batchIndex += 2) {
            EventBatch retry = StoreFixture.createBatch(List.of("retry"));
            retry.setProducer("producer-" + batchIndex % 10, batchIndex / 10 + 1, 1000 + batchIndex);
            long end = watermark - 10L * (batchCount - batchIndex - 1);
            assertThat(fixture.commitGroup(
                            retry, createSourceBatch("file-" + (batchIndex + 1) % 6, 10L * batchIndex + 19)))
                    .containsExactly(
                            new AppendResult.Saved(end - 9, end, true, 0, 0),
                            new AppendResult.Saved(watermark + 1, watermark, false, 1, 0));
        }
    }

    private static String getVersion1Key(int batchIndex, int index) {
        return index < 3 ? "/hot-" + index : "/k%04d".formatted((batchIndex * 7 + index) % 150);
    }

    private static EventBatch createSourceBatch(String source, long... offsets) {
        var batch = new EventBatch();
        batch.reset(new byte[] {'a'});
        for (long offset : offsets) {
            batch.addKey(0, 1);
            batch.setLastEventSource(source, offset, offset + 1);
        }
        return batch;
    }

    /** Returns the versions of the first blocks of the files whose name starts with {@code prefix}. */
    private static Set<Integer> listFormatVersions(MemoryDisk disk, String prefix) throws IOException {
        Set<Integer> versions = new TreeSet<>();
        for (String name : disk.listFiles()) {
            byte[] bytes = StoreFixture.readFile(disk, name);
            if (name.startsWith(prefix) && bytes.length > 0) {
                versions.add(Blocks.getFormatVersion(bytes, 0));
            }
        }
        return versions;
    }

    private static MemoryDisk loadDirectory(String resourceName) throws IOException, URISyntaxException {
        var disk = new MemoryDisk();
        try (Stream<Path> paths = Files.list(findResource(resourceName))) {
            for (Path path : paths.toList()) {
                byte[] bytes = Files.readAllBytes(path);
                disk.createFile(path.getFileName().toString()).write(0, bytes, 0, bytes.length);
            }
        }
        return disk.copy();
    }

    private static Path findResource(String name) throws URISyntaxException {
        return Path.of(FormatTest.class.getResource("/" + name).toURI());
    }
}
