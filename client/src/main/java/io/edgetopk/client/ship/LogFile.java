package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.edgetopk.records.LogFormat;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** An open plain or compressed file. It stays readable after it is renamed or deleted. */
final class LogFile implements Closeable {
    /** How much of an archive is decompressed to identify it. */
    static final int SAMPLE_SIZE = 1 << 16;

    /** The JDK reads through a direct buffer of the requested size, which should stay in the CPU's cache. */
    private static final int MAX_READ_SIZE = 1 << 17;

    /** How the content compares with a part of it that was read earlier. */
    enum Match {
        /** The fingerprint is present. */
        FULL,
        /** The file starts alike, but ends before the position. */
        SHORTER,
        NONE
    }

    private final FileStatus status;
    private final FileChannel channel;
    private final @Nullable String compression;
    private InputStream readerInput = InputStream.nullInputStream();
    private volatile long lastReadOffset;

    private LogFile(FileStatus status, FileChannel channel) throws IOException {
        this.status = status;
        this.channel = channel;
        this.compression = InputDecoder.readCompression(new ChannelInput(0));
    }

    /**
     * Opens the file that {@code status} describes.
     *
     * @throws NoSuchFileException if the path no longer names that inode
     */
    static LogFile open(FileStatus status) throws IOException {
        FileChannel channel = FileChannel.open(status.path());
        try {
            if (!status.isCurrent()) {
                throw new NoSuchFileException(status.path().toString());
            }
            return new LogFile(status, channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** Opens the file that {@code status} describes, and compares it with {@code position}. */
    static Match compare(FileStatus status, ReadPosition position) throws IOException {
        try (LogFile file = open(status)) {
            return file.compare(position);
        }
    }

    /** Returns the metadata from when the file was opened. */
    FileStatus getStatus() {
        return status;
    }

    boolean isCompressed() {
        return compression != null;
    }

    long getSize() throws IOException {
        return channel.size();
    }

    /** Returns the size of a gzip file's last member modulo 2^32, or {@link FileCursor#UNKNOWN_SIZE} for other files. */
    long readTrailerSize() throws IOException {
        if (!InputDecoder.GZIP.equals(compression)) {
            return FileCursor.UNKNOWN_SIZE;
        }
        ByteBuffer value = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        channel.read(value, Math.max(0, getSize() - Integer.BYTES));
        return Integer.toUnsignedLong(value.getInt(0));
    }

    boolean isGzipOfSize(long contentSize) throws IOException {
        return readTrailerSize() == Integer.toUnsignedLong((int) contentSize);
    }

    /** Returns the offset in the raw file at which the latest read ended. Thread-safe. */
    long getLastReadOffset() {
        return lastReadOffset;
    }

    /** Returns a reader from {@code position}, which replaces the previous reader. An archive is decompressed so far. */
    LineReader createReader(ReadPosition position, LogFormat format) throws IOException {
        return openReader(position.hasContent() ? position : ReadPosition.START, format);
    }

    /** Like {@link #createReader}, but skips leading NULs, so that its positions can lack a checksum. */
    LineReader createTextReader(ReadPosition position, LogFormat format) throws IOException {
        return openReader(position.hasContent() ? position : findTextStart(Long.MAX_VALUE), format);
    }

    private ReadPosition findTextStart(long maxOffset) throws IOException {
        long offset = Math.min(maxOffset, LeadingNuls.findTextOffset(status, channel));
        return new ReadPosition(offset, 0, offset, "", "", 0, null);
    }

    private LineReader openReader(ReadPosition start, LogFormat format) throws IOException {
        readerInput.close();
        readerInput = openContent(start.offset());
        return new LineReader(readerInput::read, start, format);
    }

    /** Returns whether the CRC32C of the content before {@code position} is that of {@code position}. */
    boolean hasChecksumOf(ReadPosition position) throws IOException {
        ReadPosition actual = scanContent(position.offset(), Integer.MAX_VALUE);
        return actual.offset() == position.offset() && actual.checksum() == position.checksum();
    }

    /** Returns the {@link ReadPosition#head} of the whole file, or of the part before a corruption. */
    String readHead() throws IOException {
        return scanContent(Long.MAX_VALUE, ReadPosition.FINGERPRINT_LENGTH).head();
    }

    /** Parses the content before {@code endOffset}, up to {@link #SAMPLE_SIZE} bytes after any leading NULs. */
    ContentSample parseSample(long endOffset, LogFormat format) throws IOException {
        long start = scanContent(endOffset, 1).headOffset();
        var text = new StringBuilder();
        byte[] buffer = new byte[ReadPosition.FINGERPRINT_LENGTH];
        long length = Math.min(SAMPLE_SIZE, endOffset - start);
        try (InputStream content = openContent(start)) {
            for (int count = 1; count > 0; ) {
                count = content.readNBytes(buffer, 0, (int) Math.min(buffer.length, length - text.length()));
                text.append(new String(buffer, 0, count, ISO_8859_1));
            }
        } catch (InvalidContentException e) {
            // An archive that is being written has a sample too.
        }
        return ContentSample.parse(text.toString(), format);
    }

    /** Returns a position with the fingerprint at {@code offset}, or at the end of an archive that is shorter. */
    ReadPosition readPosition(long offset) throws IOException {
        ReadPosition start = scanContent(offset, isCompressed() ? Integer.MAX_VALUE : ReadPosition.FINGERPRINT_LENGTH);
        if (isCompressed() || !start.hasContent()) {
            return start;
        }
        ReadPosition end = sampleContent(offset);
        return new ReadPosition(end.offset(), 0, start.headOffset(), start.head(), end.tail(), 0, null);
    }

    /** Returns a position whose fingerprint is a plain file's bytes before {@code offset}, to detect a truncation. */
    ReadPosition sampleContent(long offset) throws IOException {
        long start = Math.max(0, offset - ReadPosition.FINGERPRINT_LENGTH);
        String text = readText(start, (int) (offset - start));
        return new ReadPosition(start + text.length(), 0, start, text, text, 0, null);
    }

    /** Returns whether the file still has the content before {@code position}. Nothing rewrites an archive. */
    boolean isIntact(ReadPosition position) throws IOException {
        return isCompressed() || compare(position) == Match.FULL;
    }

    /** Compares the first bytes only, which takes no time even in an archive. */
    Match compareHead(ReadPosition position) throws IOException {
        String head = readText(position.headOffset(), position.head().length());
        if (head.equals(position.head())) {
            return Match.FULL;
        }
        return !head.isEmpty() && position.head().startsWith(head) ? Match.SHORTER : Match.NONE;
    }

    Match compare(ReadPosition position) throws IOException {
        Match headMatch = compareHead(position);
        if (headMatch != Match.FULL) {
            return headMatch;
        }
        int tailLength = position.tail().length();
        String tail = readText(position.offset() - tailLength, tailLength);
        return tail.equals(position.tail())
                ? Match.FULL
                : position.tail().startsWith(tail) ? Match.SHORTER : Match.NONE;
    }

    /** Returns whether this file is not empty, and {@code other} has the fingerprint of all of it. */
    boolean isPrefixOf(LogFile other) throws IOException {
        ReadPosition sample = readPosition(isCompressed() ? SAMPLE_SIZE : getSize());
        return sample.hasContent()
                && other.compare(sample) == Match.FULL
                && (!isCompressed() || other.compare(readPosition(Long.MAX_VALUE)) == Match.FULL);
    }

    /** Flushes what other processes have written, so that a power loss cannot leave a position beyond the file. */
    void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            readerInput.close();
        }
    }

    /** Reads from the start until {@code endOffset}, a head of {@code headLength} bytes, the end or a corruption. */
    private ReadPosition scanContent(long endOffset, int headLength) throws IOException {
        boolean needsChecksum = isCompressed() || headLength == Integer.MAX_VALUE;
        ReadPosition position = needsChecksum ? ReadPosition.START : findTextStart(endOffset);
        byte[] buffer = new byte[SAMPLE_SIZE];
        try (InputStream content = openContent(position.offset())) {
            while (position.offset() < endOffset && position.head().length() < headLength) {
                // A head needs few bytes, and a decoder fills the whole buffer.
                int length = position.offset() < SAMPLE_SIZE ? ReadPosition.FINGERPRINT_LENGTH : buffer.length;
                int count = content.read(buffer, 0, (int) Math.min(length, endOffset - position.offset()));
                if (count < 0) {
                    break;
                }
                position = position.advance(buffer, 0, count);
            }
        } catch (InvalidContentException e) {
            // The corruption is reported if the lines have to be shipped.
        }
        return position;
    }

    /** Returns fewer than {@code length} characters if the content ends, or is corrupt, before that. */
    private String readText(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        int end = 0;
        try (InputStream content = openContent(offset)) {
            for (int count = 0; count >= 0 && end < length; end += Math.max(count, 0)) {
                count = content.read(bytes, end, length - end);
            }
        } catch (InvalidContentException e) {
            // The bytes before the corruption identify the file.
        }
        return new String(bytes, 0, end, ISO_8859_1);
    }

    private InputStream openContent(long offset) throws IOException {
        if (!isCompressed()) {
            return new ChannelInput(offset);
        }
        var content = new InputDecoder(new ChannelInput(0));
        try {
            content.skipNBytes(offset);
        } catch (EOFException | InvalidContentException e) {
            // The next read finds the same end or corruption.
        }
        return content;
    }

    /** Reads at its own offset, so that several streams share the channel. */
    private final class ChannelInput extends BulkInputStream {
        private long offset;

        ChannelInput(long offset) {
            this.offset = offset;
        }

        @Override
        public int read(byte[] target, int start, int length) throws IOException {
            int count = channel.read(ByteBuffer.wrap(target, start, Math.min(length, MAX_READ_SIZE)), offset);
            offset += Math.max(count, 0);
            lastReadOffset = offset;
            return count;
        }
    }
}
