package io.edgetopk.client.ship;

import io.edgetopk.records.LogFormat;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A file of a followed log that is being read. */
final class OpenFile implements Closeable {
    private final LogFile content;
    private final LogFormat format;

    /** Where the next reader starts. */
    private ReadPosition startPosition;

    /** Created by the first read, so that a backlog of archives holds one decompressor and one buffer at a time. */
    private @Nullable LineReader reader;

    private long lastGrowthNs = System.nanoTime();
    private long lastReadNs = lastGrowthNs;

    OpenFile(FileStatus status, ReadPosition position, LogFormat format) throws IOException {
        this.content = LogFile.open(status);
        this.format = format;
        this.startPosition = position;
    }

    LogFile getContent() {
        return content;
    }

    ReadPosition getPosition() {
        return reader == null ? startPosition : reader.getPosition();
    }

    LineReader getReader() throws IOException {
        if (reader == null) {
            reader = content.createTextReader(startPosition, format);
        }
        return reader;
    }

    /** Returns false at the end of the file. The chunk is valid only if the buffer's previous end is intact afterwards. */
    boolean readChunk() throws IOException {
        boolean hasChunk = getReader().readChunk();
        lastReadNs = System.nanoTime();
        if (hasChunk) {
            lastGrowthNs = lastReadNs;
            content.sync();
        }
        return hasChunk;
    }

    /** Drops the buffered lines, which a truncation may have removed from the file. */
    void discardBuffer() {
        startPosition = getPosition();
        reader = null;
    }

    /** Returns whether reads have found the end of the file for {@code duration}. */
    boolean isIdleFor(Duration duration) {
        return lastReadNs - lastGrowthNs > duration.toNanos();
    }

    void resetIdleTime() {
        lastGrowthNs = System.nanoTime();
    }

    /** Returns the bytes of the file, compressed or not, that are not shipped yet. */
    long getBacklogSize() throws IOException {
        long readSize = content.isCompressed() && reader != null
                ? content.getLastReadOffset()
                : getPosition().offset();
        return Math.max(0, content.getSize() - readSize);
    }

    @Override
    public void close() throws IOException {
        content.close();
    }
}
