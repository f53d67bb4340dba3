package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.DEFAULT_SETTINGS;
import static io.edgetopk.site.storage.StoreFixture.createKeys;
import static io.edgetopk.site.storage.StoreFixture.createSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.CorruptDataException;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.log.CommitMark;
import io.edgetopk.site.storage.log.WriteAheadLog;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

final class RecoveryTest {
    @Test
    void cutsOffEveryPrefixOfAnUnacknowledgedFrame() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        fixture.commitKeys("a", "b", "a");
        long savedSize = fixture.store.getEnd().position();
        fixture.store.append(StoreFixture.createBatch(List.of("a", "c")), result -> {});
        fixture.store.write();
        long writtenSize = fixture.store.getEnd().position();
        MemoryDisk original = fixture.disk;
        for (long size = savedSize; size < writtenSize; size++) {
            MemoryDisk torn = original.copy();
            torn.openFile(fixture.findFile(WriteAheadLog.PREFIX)).truncate(size);
            fixture.open(torn);
            assertThat(fixture.commitKeys("d")).isEqualTo(new AppendResult.Saved(4, 4, false, 0, 0));
            fixture.restartAfterPowerLoss();
            assertThat(List.of(fixture.getCount("a"), fixture.getCount("c"), fixture.getCount("d")))
                    .containsExactly(2L, 0L, 1L);
        }
    }

    @Test
    void reportsAnyDamagedByteOfAnyDataFile() throws IOException {
        StoreFixture fixture = createStoreWithEveryFileKind();
        MemoryDisk original = fixture.disk;
        for (String name : listDataFiles(original)) {
            for (long offset = 0; offset < original.openFile(name).getSize(); offset++) {
                MemoryDisk damaged = original.copy();
                flipBit(damaged, name, offset);
                assertThatThrownBy(() -> readEverything(fixture, damaged), "%s at offset=%d", name, offset)
                        .hasStackTraceContaining("saved data is corrupt: file " + name);
            }
        }
    }

    @Test
    void reportsAMissingOrTruncatedDataFile() throws IOException {
        StoreFixture fixture = createStoreWithEveryFileKind();
        MemoryDisk original = fixture.disk;
        for (String name : listDataFiles(original)) {
            MemoryDisk incomplete = original.copy();
            incomplete.deleteFile(name);
            assertThatThrownBy(() -> fixture.open(incomplete), name).isInstanceOf(CorruptDataException.class);
            MemoryDisk truncated = original.copy();
            truncated.openFile(name).truncate(original.openFile(name).getSize() - 1);
            assertThatThrownBy(() -> fixture.open(truncated), name).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void reportsDamageBeforeAValidFrameWithoutTheCommitMark() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        long damagedOffset = fixture.store.getEnd().position();
        fixture.commitKeys(createKeys("key", 20_000));
        fixture.commitKeys("a");
        MemoryDisk disk = fixture.disk.copy();
        String segmentName = fixture.findFile(WriteAheadLog.PREFIX);
        disk.deleteFile(CommitMark.FILE_NAME);
        flipBit(disk, segmentName, damagedOffset + 9);
        long size = disk.openFile(segmentName).getSize();

        assertThatThrownBy(() -> fixture.open(disk))
                .hasMessageContaining("offset=" + damagedOffset + ", and valid frames follow");
        assertThat(disk.openFile(segmentName).getSize()).isEqualTo(size);
    }

    @Test
    void reportsDamageToTheLastAcknowledgedFrameAfterAPowerLoss() throws IOException {
        for (int seed = 0; seed < 50; seed++) {
            var fixture = new StoreFixture(DEFAULT_SETTINGS, seed);
            long damagedOffset = fixture.store.getEnd().position();
            fixture.commitKeys("a");
            MemoryDisk disk = fixture.disk.copyAfterPowerLoss(fixture.random);
            flipBit(disk, fixture.findFile(WriteAheadLog.PREFIX), damagedOffset + 9);

            assertThatThrownBy(() -> fixture.open(disk), "seed=%d", seed)
                    .hasMessageContaining("offset=" + damagedOffset + ", and the log was synced");
        }
    }

    @Test
    void refusesAnotherFormatVersion() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        MemoryDisk disk = fixture.disk.copy();
        DiskFile snapshot = disk.openFile(fixture.findFile(Snapshot.PREFIX));
        byte[] block = new byte[(int) snapshot.getSize()];
        snapshot.read(0, block, 0, block.length);
        ByteWriter.INT.set(block, 4, 99);
        var checksum = new CRC32C();
        checksum.update(block, 4, block.length - 4);
        ByteWriter.INT.set(block, 0, (int) checksum.getValue());
        snapshot.write(0, block, 0, block.length);

        assertThatThrownBy(() -> fixture.open(disk)).hasMessageContaining("format version 99");
    }

    @Test
    void detectsARolledBackLogThatHasPassedTheOldWatermark() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        long incarnationId = fixture.store.getIncarnationId();
        fixture.commitKeys("a");
        MemoryDisk backup = fixture.disk.copy();
        fixture.commitKeys("b");
        MirroredLog.Point lostEnd = fixture.store.getEnd();
        fixture.restartAfterPowerLoss();
        long lostIncarnationId = fixture.store.getIncarnationId();
        assertThat(fixture.store.containsHistory(incarnationId, 2)).isTrue();
        assertThat(fixture.store.containsPoint(lostEnd)).isTrue();

        fixture.open(backup);
        fixture.commitKeys(createKeys("key", 100));

        assertThat(fixture.store.containsHistory(incarnationId, 1)).isTrue();
        assertThat(fixture.store.containsHistory(incarnationId, 2)).isFalse();
        assertThat(fixture.store.containsHistory(lostIncarnationId, 0)).isFalse();
        assertThat(fixture.store.containsPoint(lostEnd)).isFalse();
    }

    @Test
    void survivesAKillAtEveryStepOfASpillAndThenAPowerLoss() throws IOException {
        for (int seed = 0; seed < 600; seed++) {
            var fixture = new StoreFixture(createSettings(8, 1 << 10, 1 << 10), seed);
            fixture.commitKeys(createKeys("key", 10));
            fixture.tasks.remove().run(); // Chooses the keys to retain.
            fixture.store.maintain();
            fixture.disk.crashAfterOperations(seed % 20);
            fixture.tasks.remove().run();
            fixture.open(fixture.disk.killProcess());
            fixture.commitKeys("key0");
            fixture.restartAfterPowerLoss();

            assertThat(List.of(fixture.getCount("key0"), fixture.getCount("key9")))
                    .containsExactly(2L, 1L);
        }
    }

    @Test
    void recoversAFrameOfSeveralMegabytes() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        String prefix = "/".repeat(60);
        fixture.commitKeys(createKeys(prefix, 100_000));
        fixture.restartAfterPowerLoss();

        assertThat(fixture.store.getStatistics().memoryKeyCount()).isEqualTo(100_000);
        assertThat(createKeys(prefix, 100_000)).allMatch(key -> fixture.getCount(key) == 1);
    }

    @Test
    void diskUseDoesNotGrowWithEvents() throws IOException {
        var fixture = new StoreFixture(createSettings(1000, 4096, 4096));
        for (int i = 0; i < 2000; i++) {
            fixture.commitKeys(createKeys("key", 100));
            fixture.finishTasks();
            assertThat(fixture.disk.getUsedBytes()).isLessThan(3 * 4096);
        }
        fixture.restartAfterPowerLoss();
        assertThat(fixture.getCount("key7")).isEqualTo(2000);
    }

    @Test
    void leavesOtherFilesInTheDirectory() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        var disk = new MemoryDisk();
        disk.createFile("log-notes.tmp").close();
        fixture.open(disk);

        assertThat(disk.listFiles()).contains("log-notes.tmp");
    }

    private static StoreFixture createStoreWithEveryFileKind() throws IOException {
        var fixture = new StoreFixture(createSettings(8, 1, 1));
        EventBatch batch = StoreFixture.createBatch(createKeys("key", 10));
        batch.setProducer("producer", 1, 0);
        fixture.commitGroup(batch);
        fixture.finishTasks();
        fixture.commitKeys("a");
        fixture.commitKeys("a", "b");
        // The segment of the spill stays until the next snapshot, but recovery does not read it.
        fixture.restartAfterPowerLoss();
        assertThat(listDataFiles(fixture.disk).stream().map(name -> name.substring(0, name.indexOf('-'))))
                .containsOnly("counts", "log", "senders", "snapshot");
        return fixture;
    }

    private static List<String> listDataFiles(MemoryDisk disk) {
        return disk.listFiles().stream()
                .filter(name -> !name.equals(CommitMark.FILE_NAME) && !name.equals(DiskReserve.FILE_NAME))
                .toList();
    }

    private static void readEverything(StoreFixture fixture, MemoryDisk disk) throws IOException {
        fixture.open(disk);
        StoreFixture.findLargest(fixture.store.sealCut(), 0, 100);
        EventBatch batch = StoreFixture.createBatch(List.of());
        batch.setProducer("producer", 2, 0);
        fixture.store.append(batch, result -> {});
    }

    private static void flipBit(MemoryDisk disk, String name, long offset) throws IOException {
        byte[] content = new byte[1];
        disk.openFile(name).read(offset, content, 0, 1);
        content[0] ^= (byte) (1 << (offset % 8));
        disk.openFile(name).write(offset, content, 0, 1);
    }
}
