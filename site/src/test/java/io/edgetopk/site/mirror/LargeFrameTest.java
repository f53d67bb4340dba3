package io.edgetopk.site.mirror;

import static io.edgetopk.site.storage.StoreFixture.createBatch;
import static io.edgetopk.site.storage.StoreFixture.createRandomKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.MirroredLog.Point;
import io.edgetopk.site.storage.ReplicaStore;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.disk.DiskFile;
import io.edgetopk.site.storage.disk.FileDisk;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Frames of any size must reach a mirror, because a site acknowledges nothing behind an unconfirmed one. */
final class LargeFrameTest {
    private static final StoreSettings SETTINGS =
            StoreSettings.forMemoryLimit(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES);

    @Test
    void newKeysOfALargeBatchAreLoggedInSmallFrames() throws IOException {
        var system = new MirroredSite(1, SETTINGS, new SplittableRandom(1));
        system.startAll();
        system.runUntilIdle();
        SiteStore store = system.getStore();
        long position = store.getEnd().position();

        List<AppendResult> results = system.commitBatch(createBatch(createRandomKeys(1, 1500, 8000)));
        system.runUntilIdle();

        assertThat(results).containsExactly(new AppendResult.Saved(1, 1500, false, 0, 0));
        List<Long> frameLengths = new ArrayList<>();
        while (position < store.getEnd().position()) {
            try (var frame = store.openFrames(position, 1).orElseThrow()) {
                frameLengths.add(frame.getRemainingBytes());
                position += frame.getRemainingBytes();
            }
        }
        assertThat(frameLengths).hasSizeGreaterThan(3).allMatch(length -> length < 3 << 20);
        system.site.replaceDisk(new MemoryDisk());
        system.startAll();
        system.runUntilIdle();
        assertThat(system.getStore().getWatermark()).isEqualTo(1500);
        assertThat(system.getStore().getStatistics().memoryKeyCount()).isEqualTo(1500);
    }

    /** The heap holds the frame once, but not twice. */
    @Test
    void frameThatRelease030CouldWriteIsSentAndSavedInOneCopy(@TempDir Path directory) throws Exception {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-Xmx400m",
                        "-Xmn16m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Transfer.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            int exitCode = process.waitFor();
            assertThat(Files.readString(output)).contains("mirror has watermark=" + Transfer.RECORD_COUNT);
            assertThat(exitCode).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    /** Appends a frame of over 256 MiB to a site's log, and sends that log to a mirror that lacks only this frame. */
    static final class Transfer {
        /** Each record adds 1 to the watermark, in a varint that is padded to 9 bytes. */
        private static final byte[] RECORD = {9, -127, -128, -128, -128, -128, -128, -128, -128, 0};

        private static final int RECORDS_PER_CHUNK = 100_000;
        private static final int CHUNK_COUNT = 270;
        static final long RECORD_COUNT = (long) RECORDS_PER_CHUNK * CHUNK_COUNT;

        private Transfer() {}

        public static void main(String[] args) throws Exception {
            try (Disk siteDisk = FileDisk.open(Path.of(args[0], "site"));
                    Disk mirrorDisk = FileDisk.open(Path.of(args[0], "mirror"));
                    ReplicaDirectory mirror = ReplicaDirectory.open("s1", mirrorDisk, SETTINGS, Runnable::run)) {
                SiteStore.open(siteDisk, SETTINGS, Runnable::run, new SplittableRandom(1))
                        .close();
                sendLog(siteDisk, mirror);
                appendFrame(siteDisk, mirror.getEnd().orElseThrow());
                sendLog(siteDisk, mirror);
                System.out.println("mirror has watermark=" + mirror.getWatermark());
            }
        }

        private static void sendLog(Disk siteDisk, ReplicaDirectory mirror) throws IOException, TransferException {
            var toMirror = new Pipe();
            var toSite = new Pipe();
            try (ReplicaStore site = ReplicaStore.open(siteDisk, SETTINGS, new PageMemory(), Runnable::run);
                    var sender = new LogSender(site, toMirror, mirror.getEnd());
                    var receiver = new LogReceiver(mirror, toSite)) {
                for (sender.sendPending(); !toMirror.messages.isEmpty(); sender.sendPending()) {
                    receiver.handleData((MirrorMessage.Data) MirrorMessageCodec.decode(toMirror.messages.remove()));
                    sender.handleAck((MirrorMessage.Ack) MirrorMessageCodec.decode(toSite.messages.remove()));
                }
            }
        }

        private static void appendFrame(Disk disk, Point end) throws IOException {
            ByteBuffer chunk = ByteBuffer.allocate(RECORDS_PER_CHUNK * RECORD.length);
            while (chunk.hasRemaining()) {
                chunk.put(RECORD);
            }
            ByteBuffer header = ByteBuffer.allocate(Blocks.HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
            header.putInt(0).putInt(3).putInt(CHUNK_COUNT * chunk.capacity()).putLong(end.position() ^ end.logId());
            var checksum = new CRC32C();
            checksum.update(header.array(), Integer.BYTES, header.capacity() - Integer.BYTES);
            try (DiskFile segment = disk.openFile("log-0000000000000000")) {
                for (long index = 0; index < CHUNK_COUNT; index++) {
                    long offset = end.position() + header.capacity() + index * chunk.capacity();
                    segment.write(offset, chunk.array(), 0, chunk.capacity());
                    checksum.update(chunk.array());
                }
                segment.write(
                        end.position(),
                        header.putInt(0, (int) checksum.getValue()).array(),
                        0,
                        header.capacity());
            }
        }
    }
}
