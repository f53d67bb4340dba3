package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.ship.Generation.SavedPosition;
import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.client.ship.SiteSession.RemoteStream;
import io.edgetopk.records.LogFormat;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one generation from where the site's stream ends. One thread ships, and another can replace the file. */
final class FileCursor implements BatchSender.Target, Closeable {
    private static final long IDLE_BUFFER_TIMEOUT_NS = FileStatus.SECOND_NS;

    enum Result {
        /** The file has nothing new. */
        IDLE,
        /** The file is shipped up to where it ended during the call. */
        SHIPPED,
        /** The next call has more to do. */
        BEHIND
    }

    private final Generation generation;
    private final FileTable table;
    private final SiteSession session;
    private final LogFormat format;
    private final PrecedingContext precedingContext;

    /** Null if no file has the content any more. */
    private volatile @Nullable LogFile file;

    private volatile long lastActiveNs = System.nanoTime();
    private volatile long readOffset;
    private boolean isLive;
    private @Nullable RemoteStream stream;
    private @Nullable LineReader reader;

    /** The file of {@link #reader}, whose lines stay valid after it is replaced. */
    private @Nullable LogFile readerFile;

    private InputStream readerInput = InputStream.nullInputStream();
    private boolean hasUnsentLines;
    private long skippedLineCount;
    private long rejectedOffset;

    FileCursor(Generation generation, FileTable table, SiteSession session, LogFormat format) {
        this.generation = generation;
        this.table = table;
        this.session = session;
        this.format = format;
        precedingContext = new PrecedingContext(generation, table, format);
    }

    Generation getGeneration() {
        return generation;
    }

    @Nullable
    LogFile getFile() {
        return file;
    }

    /** Closes the previous file. Call it in a transaction. */
    void setFile(@Nullable LogFile next) throws IOException {
        LogFile previous = file;
        file = next;
        if (previous != null) {
            previous.close();
        }
    }

    boolean isLive() {
        return isLive;
    }

    void setLive(boolean isAtFollowedPath) {
        isLive = isAtFollowedPath;
    }

    long getLineCount() {
        return reader == null ? 0 : reader.getPosition().lineCount();
    }

    void resetIdleTime() {
        lastActiveNs = System.nanoTime();
    }

    boolean isIdleFor(Duration duration) {
        return System.nanoTime() - lastActiveNs >= duration.toNanos();
    }

    /** Returns the number of lines that had been shipped before this cursor. */
    long getSkippedLineCount() {
        return skippedLineCount;
    }

    /** Returns whether lines have been consumed without moving the stream, because all were rejected. */
    private boolean isAheadOfSite() {
        return reader != null
                && reader.getPosition().hasContent()
                && reader.getPosition().offset() > getResumeOffset();
    }

    /** Returns whether the file has no header, and would inherit another one if a held file were adopted. */
    private boolean isAwaitingDecision() {
        return precedingContext.isAmbiguous();
    }

    /** Returns the bytes of the file, compressed or not, that are not shipped yet. Thread-safe. */
    long getBacklogSize() {
        LogFile current = file;
        try {
            return current == null
                    ? 0
                    : Math.max(
                            0, current.getSize() - (current.isCompressed() ? current.getLastReadOffset() : readOffset));
        } catch (IOException e) {
            return 0; // The watcher has closed it.
        }
    }

    /** Ships what the file has now. It returns even if the file keeps growing. */
    void shipToEnd(BatchSender sender, BooleanSupplier isStopped) throws IOException {
        LogFile current = file;
        long size = current == null || current.isCompressed() ? Long.MAX_VALUE : current.getSize();
        Result result = Result.BEHIND;
        while (result != Result.IDLE && (result == Result.BEHIND || readOffset < size) && !isStopped.getAsBoolean()) {
            result = shipChunk(sender, true);
        }
    }

    /**
     * Reads and ships at most one batch.
     *
     * @param isFinal whether an unterminated line at the end of the file counts
     * @throws InvalidContentException after the lines before a corruption are shipped
     */
    Result shipChunk(BatchSender sender, boolean isFinal) throws IOException {
        LogFile current = file;
        if (generation.fingerprint.isEmpty() || (!isFinal && isUnchanged())) {
            return Result.IDLE;
        }
        updateStream();
        if (getResumeOffset() == Generation.UNKNOWN_SIZE) {
            return Result.IDLE;
        } else if (hasUnsentLines && reader != null) {
            hasUnsentLines = !sender.shipLines(getName(), reader, false, this);
            return Result.BEHIND;
        } else if (current == null) {
            return Result.IDLE;
        }
        LineReader lines;
        boolean hasChunk;
        try {
            lines = current.equals(readerFile) && reader != null ? reader : openReader(current);
            Fingerprint bufferEnd = Fingerprint.of(lines.getBufferEnd());
            hasChunk = lines.readChunk();
            if (!current.isCompressed() && !(current.contains(bufferEnd) && current.contains(generation.fingerprint))) {
                readerFile = null; // The file was truncated, so the chunk can be of its next content.
                return Result.IDLE;
            } else if (hasChunk) {
                resetIdleTime();
                current.sync();
            }
        } catch (ClosedChannelException e) {
            if (current.equals(file)) {
                throw e;
            }
            return Result.BEHIND;
        }
        boolean isFull = lines.getBufferedSize() >= LineReader.MAX_BATCH_SIZE;
        boolean isAtEnd = !hasChunk && isFinal;
        if (lines.needsContext()
                && !(precedingContext.tryResolve() && lines.inheritContext(precedingContext.getContext(), isAtEnd))) {
            return hasChunk ? Result.SHIPPED : Result.IDLE;
        }
        if (lines.getPosition().offset() <= getResumeOffset() && lines.skipLines(getResumeOffset())) {
            skippedLineCount = skippedLineCount == 0 && readOffset == 0
                    ? lines.getPosition().lineCount()
                    : skippedLineCount;
        }
        hasUnsentLines = true;
        hasUnsentLines = !sender.shipLines(getName(), lines, isAtEnd, this);
        if (lines.getPosition().offset() >= getResumeOffset()) {
            readOffset = lines.getPosition().offset();
        }
        if (!hasChunk && !hasUnsentLines && current.isCompressed()) {
            saveArchiveSize(current, lines.getBufferEnd().offset());
        }
        return hasUnsentLines || isFull || (hasChunk && current.isCompressed())
                ? Result.BEHIND
                : hasChunk ? Result.SHIPPED : Result.IDLE;
    }

    /** Returns whether the last read found that the file no longer has the generation. */
    boolean isTruncated() {
        return reader != null && readerFile == null;
    }

    @Override
    public long getResumeOffset() {
        return stream == null ? 0 : stream.resumeOffset();
    }

    @Override
    public long getSiteOffset() {
        return stream == null ? 0 : stream.siteOffset();
    }

    @Override
    public void saveRejectedOffset(long offset) throws IOException {
        if (offset != rejectedOffset) {
            session.saveRejectedOffset(generation, Objects.requireNonNull(stream), offset);
            rejectedOffset = offset;
        }
    }

    /** Returns whether every line that has been read is counted, or is recorded as rejected. */
    boolean isSettled() {
        return !isAwaitingDecision()
                && (!isAheadOfSite() || (reader != null && reader.getPosition().offset() == rejectedOffset));
    }

    @Override
    public @Nullable IngestAck sendBatch(Batch batch, boolean hasRecords) throws IOException {
        ReadPosition end = batch.endPosition();
        IngestAck ack = session.sendBatch(generation, Objects.requireNonNull(stream), batch, hasRecords, () -> {
            // A copy that has replaced the file can be shorter than the lines that were read before.
            if (Objects.equals(file, readerFile) && end.offset() > generation.fingerprint.size()) {
                generation.fingerprint = Fingerprint.of(end);
                generation.hasRecords |= hasRecords;
                generation.size = Math.max(generation.size, end.offset());
            }
        });
        if (ack == null) {
            updateStream();
        } else {
            stream = Objects.requireNonNull(stream).advance(end);
        }
        return ack;
    }

    @Override
    public void close() throws IOException {
        setFile(null);
        readerInput.close();
    }

    /** Returns whether the file has nothing that has not been read. */
    boolean isUnchanged() {
        LogFile current = file;
        if (reader == null
                || stream == null
                || current == null
                || !current.equals(readerFile)
                || current.isCompressed()
                || hasUnsentLines
                || isAwaitingDecision()
                || !stream.processId().equals(session.getProcessId())
                || getBacklogSize() != reader.getBufferedSize()) {
            return false;
        } else if (System.nanoTime() - lastActiveNs > IDLE_BUFFER_TIMEOUT_NS) {
            reader.trimBuffer(); // A pattern can match thousands of files.
        }
        return true;
    }

    private void updateStream() throws IOException {
        RemoteStream next = session.getStream(generation);
        if (stream != null
                && (next.resumeOffset() < stream.resumeOffset()
                        || (!next.id().equals(stream.id()) && isAheadOfSite()))) {
            reader = null;
            rejectedOffset = 0;
            hasUnsentLines = false;
        }
        stream = next;
    }

    private LineReader openReader(LogFile source) throws IOException {
        SavedPosition saved =
                reader == null ? Objects.requireNonNull(stream).position() : SavedPosition.of(reader.getPosition());
        Fingerprint fingerprint = generation.fingerprint;
        long textLength = saved.offset() - fingerprint.headOffset();
        ReadPosition start;
        readerInput.close();
        if (textLength <= 0 || (reader == null && saved.offset() > getResumeOffset())) {
            start = source.findStart();
            readerInput = source.openContent(start.offset());
        } else {
            int length = (int) Math.min(ReadPosition.FINGERPRINT_LENGTH, textLength);
            readerInput = source.openContent(saved.offset() - length);
            String tail = new String(readerInput.readNBytes(length), ISO_8859_1);
            String head = fingerprint
                    .head()
                    .substring(0, Math.min(length, fingerprint.head().length()));
            start = new ReadPosition(
                    saved.offset(),
                    saved.lineCount(),
                    fingerprint.headOffset(),
                    head,
                    tail,
                    saved.checksum(),
                    saved.header());
        }
        reader = new LineReader(readerInput::read, start, format);
        readerFile = source;
        return reader;
    }

    private void saveArchiveSize(LogFile archive, long size) throws IOException {
        table.update(() -> {
            if (generation.size == Generation.UNKNOWN_SIZE && generation.file.isUnchanged(archive.getStatus())) {
                generation.size = size;
                table.put(generation);
            }
        });
    }

    String getName() {
        return generation.file.path().toString();
    }
}
