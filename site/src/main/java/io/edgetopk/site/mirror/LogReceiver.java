package io.edgetopk.site.mirror;

import io.edgetopk.site.mirror.MirrorMessage.Ack;
import io.edgetopk.site.mirror.MirrorMessage.CopyEnd;
import io.edgetopk.site.mirror.MirrorMessage.CopyStart;
import io.edgetopk.site.mirror.MirrorMessage.Data;
import io.edgetopk.site.mirror.MirrorMessage.FileChunk;
import io.edgetopk.site.mirror.MirrorMessage.Frames;
import io.edgetopk.site.storage.ReplicaStore;
import io.edgetopk.site.storage.disk.CorruptDataException;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves what the {@link LogSender} of one connection sends, and acknowledges it after the sync.
 *
 * <p>While the disk is short of space, the acknowledgement of a batch is deferred. That stops the site's next batches,
 * but not the deletions and window starts that free space, whose acknowledgements repeat the earlier position.
 */
final class LogReceiver implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LogReceiver.class);

    /** A site logs a due spill before its next batch only if the group has waited for two of its maintenances. */
    private static final int MIN_DEFERRED_SECONDS = 3;

    private final ReplicaDirectory replica;
    private final StagingArea staging;
    private final Connection connection;
    private @Nullable FrameAssembler partialFrames;
    private boolean isCopying;
    private boolean isAckDeferred;
    private int deferredMaintenanceCount;
    private long acknowledgedPosition;

    LogReceiver(ReplicaDirectory replica, Connection connection) {
        this.replica = replica;
        this.staging = replica.getStagingArea();
        this.connection = connection;
        acknowledgedPosition = Ack.toPosition(replica.getEnd());
    }

    boolean isCopying() {
        return isCopying;
    }

    boolean isAckDeferred() {
        return isAckDeferred;
    }

    /**
     * Call it after the replica's maintenance. Only a spill drops expired keys from the log, and the site can log one
     * only after the deferred acknowledgement.
     */
    void sendDeferredAckIfDue() throws IOException {
        if (isAckDeferred) {
            ReplicaStore store = replica.getStore().orElseThrow();
            if (!store.isShortOfSpace()
                    || (++deferredMaintenanceCount > MIN_DEFERRED_SECONDS && store.pollExpiredKeys())) {
                sendDeferredAck();
            }
        }
    }

    void handleData(Data data) throws IOException, TransferException {
        if (data instanceof Frames frames && !isCopying) {
            handleFrames(frames);
        } else if (data instanceof CopyStart start && !isCopying && partialFrames == null) {
            startCopy(start.totalBytes());
            sendDeferredAck();
            sendAck();
        } else if (data instanceof FileChunk chunk && isCopying) {
            saveChunk(chunk);
            sendAck();
        } else if (data instanceof CopyEnd end && isCopying) {
            replica.installCopy(end.end());
            isCopying = false;
            LOG.info("Installed the copy: watermark={}", replica.getWatermark());
            sendAck();
        } else {
            throw TransferException.forUnexpected(data);
        }
    }

    /** Deletes an unfinished copy. */
    @Override
    public void close() throws IOException {
        if (isCopying) {
            staging.discardCopy();
        }
    }

    private void sendAck() {
        acknowledgedPosition = isAckDeferred ? acknowledgedPosition : Ack.toPosition(replica.getEnd());
        connection.send(MirrorMessageCodec.encode(new Ack(acknowledgedPosition)));
    }

    private void sendDeferredAck() {
        if (isAckDeferred) {
            isAckDeferred = false;
            sendAck();
        }
    }

    private void handleFrames(Frames frames) throws IOException, TransferException {
        if (frames.bytes().length == 0) {
            throw new TransferException("received a message with no log bytes");
        }
        ReplicaStore store =
                replica.getStore().orElseThrow(() -> new TransferException("received frames before a copy of the log"));
        if (partialFrames == null && frames.isLast()) {
            saveFrames(store, frames.bytes());
            return;
        }
        FrameAssembler assembler = partialFrames == null ? new FrameAssembler(store) : partialFrames;
        assembler.addPart(frames.bytes());
        partialFrames = frames.isLast() ? null : assembler;
        if (frames.isLast()) {
            saveFrames(store, assembler.getFrames());
        } else {
            sendAck();
        }
    }

    private void saveFrames(ReplicaStore store, byte[] frames) throws IOException, TransferException {
        long watermark = store.getWatermark();
        long incarnationId = store.getEnd().incarnationId();
        int deletionCount = store.getDeletionCount();
        var isAcknowledged = new AtomicBoolean();
        Runnable syncListener = () -> {
            if (!isAckDeferred && !store.isShortOfSpace()) {
                isAcknowledged.set(true);
                sendAck();
            }
        };
        try {
            if (!store.appendFramesAndSync(frames, syncListener)) {
                throw new TransferException("the receiver cannot write to its data directory, whose disk may be full");
            }
        } catch (IllegalArgumentException e) {
            throw new TransferException("received an invalid frame", e);
        }
        if (isAcknowledged.get()) {
            return;
        }
        // A site needs a confirmed log to start, and to log the spill that drops a deleted ranking's keys.
        if (store.getEnd().incarnationId() != incarnationId || store.getDeletionCount() > deletionCount) {
            sendDeferredAck();
        } else if (!isAckDeferred && store.getWatermark() > watermark) {
            LOG.warn(
                    "The disk is nearly full, so no batch after watermark={} is confirmed until it has space",
                    watermark);
            isAckDeferred = true;
            deferredMaintenanceCount = 0;
            return;
        }
        sendAck();
    }

    private void startCopy(long totalBytes) throws IOException, TransferException {
        long usableBytes = staging.getUsableBytes();
        if (usableBytes < totalBytes) {
            throw new TransferException(
                    "the copy needs " + totalBytes + " bytes, and the receiver's disk has " + usableBytes + " free");
        }
        LOG.info("Receiving a copy of {} bytes", totalBytes);
        isCopying = true;
    }

    private void saveChunk(FileChunk chunk) throws TransferException {
        if (!ReplicaStore.isStoreFile(chunk.name())) {
            throw new TransferException("the copy has a file whose name is not that of a store file");
        }
        try {
            staging.appendChunk(chunk.name(), chunk.bytes());
        } catch (CorruptDataException e) {
            throw new TransferException("cannot open the copy, because a file of the sender is damaged", e);
        } catch (IOException e) {
            throw new TransferException("the receiver cannot write file " + chunk.name(), e);
        }
    }
}
