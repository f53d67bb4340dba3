package io.edgetopk.coordinator.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free space of a directory, or 0 while a quota or another limit that the file system does not report is nearly
 * reached. Only a write shows that, so it writes a file and deletes it before it reaches the disk. One caller.
 */
final class QuotaProbe implements LongSupplier {
    /** Finds a quota that the history fills. One that fills faster fails a write of the log, which ends the process. */
    private static final long INTERVAL_MS = 60_000;

    private static final long RETRY_INTERVAL_MS = 5_000;

    /** With less free space, the file could fill the disk. */
    private static final long MIN_FREE_BYTES = 8 * DiskSpaceMonitor.SUSPEND_BYTES;

    private static final int BLOCK_BYTES = 1 << 18;
    private static final Logger LOG = LoggerFactory.getLogger(QuotaProbe.class);

    private final Path directory;
    private final LongSupplier clockMs;
    private boolean hasProbed;
    private volatile long nextProbeMs = Long.MIN_VALUE;
    private volatile boolean isExhausted;

    QuotaProbe(Path directory, LongSupplier clockMs) {
        this.directory = directory;
        this.clockMs = clockMs;
    }

    /** Returns the lower free space of {@code dataDirectory} and of its Raft directory, which can link to another volume. */
    static LongSupplier createForReplica(Path dataDirectory, LongSupplier clockMs) {
        var dataProbe = new QuotaProbe(dataDirectory, clockMs);
        Path raftDirectory = DataDirectory.getRaftDirectory(dataDirectory);
        if (!Files.isSymbolicLink(raftDirectory)) {
            return dataProbe;
        }
        var raftProbe = new QuotaProbe(raftDirectory, clockMs);
        return () -> Math.min(dataProbe.getAsLong(), raftProbe.getAsLong());
    }

    /** Waits only for the first probe, which must precede the first write of the log. */
    @Override
    public long getAsLong() {
        long freeBytes = directory.toFile().getUsableSpace();
        if (clockMs.getAsLong() >= nextProbeMs && (isExhausted || freeBytes >= MIN_FREE_BYTES)) {
            nextProbeMs = Long.MAX_VALUE;
            var probe = CompletableFuture.runAsync(this::runProbe, QuotaProbe::startDaemon);
            if (!hasProbed) {
                probe.join();
            }
        }
        hasProbed = true;
        return isExhausted ? 0 : freeBytes;
    }

    private static void startDaemon(Runnable task) {
        var thread = new Thread(task, "quota-probe");
        thread.setDaemon(true);
        thread.start();
    }

    private void runProbe() {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        try (var channel = FileChannel.open(
                directory.resolve("quota-probe"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            while (channel.position() < DiskSpaceMonitor.SUSPEND_BYTES) {
                channel.write(block.clear());
            }
            isExhausted = false;
        } catch (IOException e) {
            if (!isExhausted) {
                LOG.warn(
                        "Cannot write {} MiB in {}: {}", DiskSpaceMonitor.SUSPEND_BYTES >> 20, directory, e.toString());
            }
            isExhausted = true;
        }
        nextProbeMs = clockMs.getAsLong() + (isExhausted ? RETRY_INTERVAL_MS : INTERVAL_MS);
    }
}
