package io.edgetopk.site.mirror;

import io.edgetopk.site.mirror.MirrorMessage.Ack;
import io.edgetopk.site.mirror.MirrorMessage.CopyEnd;
import io.edgetopk.site.mirror.MirrorMessage.CopyStart;
import io.edgetopk.site.mirror.MirrorMessage.Data;
import io.edgetopk.site.mirror.MirrorMessage.Frames;
import io.edgetopk.site.storage.MirroredLog;
import io.edgetopk.site.storage.MirroredLog.Point;
import io.edgetopk.site.storage.disk.BlockChunkReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends a log to the {@link LogReceiver} of one connection: the frames after the receiver's end or, if a snapshot has
 * replaced those, a copy of all files first.
 *
 * <p>The log on disk is the only queue. At most {@link #MAX_UNACKNOWLEDGED_MESSAGES} are in flight, so a slow receiver
 * costs no memory, and gets more frames in each message.
 */
final class LogSender implements Closeable {
    static final int MAX_MESSAGE_BYTES = 256 << 10;
    static final int MAX_UNACKNOWLEDGED_MESSAGES = 4;

    private final MirroredLog log;
    private final Connection connection;
    private long nextPosition;
    private long syncedPosition;
    private int unacknowledgedCount;
    private @Nullable BlockChunkReader unsentFrames;
    private @Nullable FileCopy copy;

    /** Where the latest copy ends, until the receiver has installed it. */
    private @Nullable Point copyEnd;

    /** {@code log} must contain {@code receiverEnd}. */
    LogSender(MirroredLog log, Connection connection, Optional<Point> receiverEnd) {
        this.log = log;
        this.connection = connection;
        syncedPosition = Ack.toPosition(receiverEnd);
        nextPosition = syncedPosition;
    }

    /** Returns the position up to which the receiver has synced the log. */
    long getSyncedPosition() {
        return syncedPosition;
    }

    /** Returns the first position that the receiver needs as frames, if the connection breaks now or later. */
    long getNeededPosition() {
        return copyEnd == null ? syncedPosition : copyEnd.position();
    }

    boolean isCopying() {
        return copyEnd != null;
    }

    void handleAck(Ack ack) throws TransferException {
        if (unacknowledgedCount == 0 || ack.position() < syncedPosition || ack.position() > nextPosition) {
            throw new TransferException("unexpected acknowledgement of position=" + ack.position());
        }
        unacknowledgedCount--;
        syncedPosition = ack.position();
        if (copy == null && unacknowledgedCount == 0) {
            copyEnd = null;
        }
    }

    /** Sends as much as the window allows. */
    void sendPending() throws IOException {
        while (unacknowledgedCount < MAX_UNACKNOWLEDGED_MESSAGES) {
            Data data = readNext();
            if (data == null) {
                return;
            }
            unacknowledgedCount++;
            connection.send(MirrorMessageCodec.encode(data));
        }
    }

    @Override
    public void close() throws IOException {
        try (BlockChunkReader unusedFrames = unsentFrames;
                FileCopy unusedCopy = copy) {
            unsentFrames = null;
        }
    }

    private @Nullable Data readNext() throws IOException {
        if (copyEnd != null) {
            return readNextOfCopy(copyEnd);
        }
        if (unsentFrames == null) {
            if (nextPosition == log.getEnd().position()) {
                return null;
            }
            unsentFrames = log.openFrames(nextPosition, MAX_MESSAGE_BYTES / 2).orElse(null);
            if (unsentFrames == null) {
                return startCopy();
            }
            nextPosition += unsentFrames.getRemainingBytes();
        }
        byte[] bytes = unsentFrames.readChunk(MAX_MESSAGE_BYTES);
        boolean isLast = unsentFrames.getRemainingBytes() == 0;
        if (isLast) {
            unsentFrames.close();
            unsentFrames = null;
        }
        return new Frames(bytes, isLast);
    }

    private CopyStart startCopy() throws IOException {
        copy = new FileCopy(log.exportFiles());
        copyEnd = log.getEnd();
        nextPosition = copyEnd.position();
        return new CopyStart(copy.getRemainingBytes());
    }

    /** Sends nothing while the receiver installs the copy: it does not read then, and TCP would time out. */
    private @Nullable Data readNextOfCopy(Point end) throws IOException {
        if (copy == null) {
            return null;
        } else if (copy.hasNextChunk()) {
            return copy.readNextChunk(MAX_MESSAGE_BYTES);
        }
        copy = null;
        return new CopyEnd(end);
    }
}
