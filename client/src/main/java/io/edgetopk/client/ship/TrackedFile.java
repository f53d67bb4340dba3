package io.edgetopk.client.ship;

import io.edgetopk.client.ship.FollowCheckpoint.Cursor;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** An open file of a followed path, with its reader. */
final class TrackedFile implements Closeable {
    private final LogFile file;
    private long startedNs;
    private FileStatus status;
    private LineReader reader;
    private long lastGrowthNs = System.nanoTime();
    private long lastReadNs = lastGrowthNs;

    private TrackedFile(FileStatus status, LogFile file, long startedNs, LineReader reader) {
        this.status = status;
        this.file = file;
        this.startedNs = startedNs;
        this.reader = reader;
    }

    static TrackedFile open(FileStatus status, long startedNs, ReadPosition position) throws IOException {
        LogFile file = LogFile.open(status);
        try {
            return new TrackedFile(status, file, startedNs, file.createReader(position));
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Returns the metadata from when the file was last seen in the directory. */
    FileStatus getStatus() {
        return status;
    }

    void setStatus(FileStatus status) {
        this.status = status;
        if (!hasConsumedContent()) {
            startedNs = status.modifiedNs();
        }
    }

    LineReader getReader() {
        return reader;
    }

    Cursor getCursor() {
        return new Cursor(status.inode(), status.createdNs(), startedNs, reader.getPosition());
    }

    long getSize() throws IOException {
        return file.getSize();
    }

    boolean isGzip() {
        return file.isGzip();
    }

    boolean hasConsumedContent() {
        return reader.getPosition().hasContent();
    }

    /** Drops a buffered partial line, which a truncation may have removed from the file. */
    void discardBuffer() throws IOException {
        reader = file.createReader(reader.getPosition());
    }

    /** Returns false at the end of the file. The chunk is valid only if {@link #isIntact} holds afterwards. */
    boolean readChunk() throws IOException {
        boolean hasChunk = reader.readChunk();
        lastReadNs = System.nanoTime();
        if (hasChunk) {
            lastGrowthNs = lastReadNs;
            file.sync();
        }
        return hasChunk;
    }

    /** Returns whether the file still has the content before {@code position}. */
    boolean isIntact(ReadPosition position) throws IOException {
        return file.isIntact(position);
    }

    /** Returns whether reads have found the end of the file for {@code duration}. */
    boolean isIdleFor(Duration duration) {
        return lastReadNs - lastGrowthNs > duration.toNanos();
    }

    /** Returns {@link Long#MAX_VALUE} for an archive, whose size is known only at its end. */
    long getUnconsumedSize() throws IOException {
        return file.isGzip()
                ? Long.MAX_VALUE
                : file.getSize() - reader.getPosition().offset();
    }

    void resetIdleTime() {
        lastGrowthNs = System.nanoTime();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
