package io.edgetopk.site.storage;

import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.disk.Blocks;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.log.WriteAheadLog;
import io.edgetopk.site.storage.table.KeyArena;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** Appends log records as frames, after the new keys that they refer to, and tracks whether the log can be written. */
final class FrameWriter {
    /** More new keys take several frames, so that no node needs a second copy of them in its heap. */
    private static final int KEY_BYTES_PER_FRAME = 2 << 20;

    private final LoggedState logged;
    private final Counts counts;
    private final WriteAheadLog log;
    private final DiskReserve reserve;
    private final ByteWriter frame = new ByteWriter();
    private final ByteWriter keyBuffer = new ByteWriter();

    /** The ids from this one on have no {@code KEYS} record yet. */
    private int loggedKeyCount;

    private long loggedKeyBytes;
    private boolean writeFailed;

    FrameWriter(LoggedState logged) {
        this.logged = logged;
        counts = logged.getState().getCounts();
        log = logged.getLog();
        reserve = logged.getReserve();
        markKeysLogged();
    }

    /** Returns true from a failed write until {@link #tryWriteFrame} succeeds. */
    boolean hasFailed() {
        return writeFailed;
    }

    boolean hasUnloggedKeys() {
        return loggedKeyCount != counts.getDictionary().getKeyCount();
    }

    long getUnloggedKeyBytes() {
        return counts.getDictionary().getKeyBytes() - loggedKeyBytes;
    }

    /**
     * Writes the keys that are not logged yet, and then {@code records}, all of which are in the last frame. Several
     * frames are appended atomically, as one segment, so that a failure leaves none of them on the disk.
     */
    boolean tryWriteFrame(ByteWriter records) {
        KeyArena.Cursor unloggedKeys = counts.getDictionary().openCursor(loggedKeyCount);
        Consumer<ByteWriter> payloadWriter = output -> {
            LogRecords.writeKeys(output, unloggedKeys, KEY_BYTES_PER_FRAME, keyBuffer);
            if (unloggedKeys.getRemainingCount() == 0) {
                output.writeBytes(records.getBytes(), 0, records.getSize());
            }
        };
        encodeFrame(log.getEndPosition(), payloadWriter);
        writeFailed = !(unloggedKeys.getRemainingCount() == 0
                ? tryAppendFrame()
                : tryAppendFrames(unloggedKeys, payloadWriter));
        if (!writeFailed) {
            markKeysLogged();
        }
        return !writeFailed;
    }

    /** Writes, syncs and applies records in a frame of their own. */
    boolean trySaveRecord(Consumer<ByteWriter> recordWriter) {
        var record = new ByteWriter();
        recordWriter.accept(record);
        while (!tryAppendFrame(output -> output.writeBytes(record.getBytes(), 0, record.getSize()))) {
            if (!reserve.releaseStep()) {
                writeFailed = true;
                return false;
            }
        }
        log.sync();
        applyRecords(record);
        return true;
    }

    void applyRecords(ByteWriter records) {
        try {
            logged.applyFrame(records.toReader());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot apply the log at position=" + log.getEndPosition(), e);
        }
    }

    void markKeysLogged() {
        loggedKeyCount = counts.getDictionary().getKeyCount();
        loggedKeyBytes = counts.getDictionary().getKeyBytes();
    }

    /** Appends {@link #frame}, and further frames from {@code payloadWriter} until it has consumed {@code keys}. */
    private boolean tryAppendFrames(KeyArena.Cursor keys, Consumer<ByteWriter> payloadWriter) {
        try {
            return log.tryAppendSegment(segment -> {
                long length = 0;
                while (true) {
                    logged.getDirectory().writeFile(segment, length, frame.getBytes(), frame.getSize());
                    length += frame.getSize();
                    if (keys.getRemainingCount() == 0) {
                        return length;
                    }
                    encodeFrame(log.getEndPosition() + length, payloadWriter);
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot add a log segment at position=" + log.getEndPosition(), e);
        } finally {
            frame.clear();
        }
    }

    private boolean tryAppendFrame(Consumer<ByteWriter> payloadWriter) {
        encodeFrame(log.getEndPosition(), payloadWriter);
        return tryAppendFrame();
    }

    private boolean tryAppendFrame() {
        boolean written = log.tryAppend(frame.getBytes(), 0, frame.getSize());
        frame.clear();
        return written;
    }

    /** Replaces the content of {@link #frame} with a frame for the log position {@code position}. */
    private void encodeFrame(long position, Consumer<ByteWriter> payloadWriter) {
        frame.clear();
        int start = Blocks.beginBlock(frame);
        payloadWriter.accept(frame);
        Blocks.endBlock(frame, start, log.getTag(position));
    }
}
