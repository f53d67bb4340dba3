package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** An open plain or gzip file. It stays readable after it is renamed or deleted. */
final class LogFile implements Closeable {
    /** How the content compares with a part of it that was read earlier. */
    enum Match {
        /** The fingerprint is present. */
        FULL,
        /** The file starts alike, but ends before the position. */
        SHORTER,
        NONE
    }

    private static final int VERIFICATION_BUFFER_SIZE = 1 << 16;

    private final FileChannel channel;
    private final boolean isGzip;
    private volatile long lastReadOffset;

    private LogFile(FileChannel channel) throws IOException {
        this.channel = channel;
        this.isGzip = InputDecoder.isGzip(new ChannelInput(0).readNBytes(InputDecoder.MAGIC_LENGTH));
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
            return new LogFile(channel);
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

    boolean isGzip() {
        return isGzip;
    }

    long getSize() throws IOException {
        return channel.size();
    }

    /** A gzip file ends with the size of its content, modulo 2^32. */
    boolean isArchiveOfSize(long size) throws IOException {
        return isGzip && readTrailerSize() == (int) size;
    }

    int readTrailerSize() throws IOException {
        return readIntBeforeEnd(Integer.BYTES);
    }

    /** Returns the CRC-32 of the content of a gzip file. */
    int readTrailerChecksum() throws IOException {
        return readIntBeforeEnd(2 * Integer.BYTES);
    }

    /** Returns the CRC-32 of the content in {@code [start, end)}, or of the part before its end or a corruption. */
    int computeChecksum(long start, long end) throws IOException {
        var checksum = new CRC32();
        try {
            InputStream content = new CheckedInputStream(openContent(start), checksum);
            byte[] buffer = new byte[(int) Math.min(end - start, VERIFICATION_BUFFER_SIZE)];
            for (long offset = start; offset < end; offset += buffer.length) {
                content.readNBytes(buffer, 0, (int) Math.min(end - offset, buffer.length));
            }
        } catch (EOFException | ZipException e) {
            // The follower reports a corrupt archive if it has to read it.
        }
        return (int) checksum.getValue();
    }

    /** Returns the offset in the raw file at which the latest read ended. Thread-safe. */
    long getLastReadOffset() {
        return lastReadOffset;
    }

    LineReader createReader(ReadPosition position) throws IOException {
        InputStream input = position.hasContent() ? openContent(position.offset()) : decodeFromStart();
        return new LineReader(input, position.hasContent() ? position : ReadPosition.START);
    }

    /** Reads the content before {@code position}, and returns null unless its CRC32C is {@code expectedChecksum}. */
    @Nullable
    LineReader createVerifiedReader(ReadPosition position, long expectedChecksum) throws IOException {
        InputStream content = decodeFromStart();
        var checksum = new CRC32C();
        var prefix = new CheckedInputStream(content, checksum);
        byte[] buffer = new byte[VERIFICATION_BUFFER_SIZE];
        for (long remaining = position.offset(); remaining > 0; ) {
            int count = prefix.read(buffer, 0, (int) Math.min(remaining, buffer.length));
            if (count < 0) {
                return null;
            }
            remaining -= count;
        }
        return checksum.getValue() == expectedChecksum ? new LineReader(content, position, checksum) : null;
    }

    /** Returns the {@link ReadPosition#head} of the whole file. */
    String readHead() throws IOException {
        LineReader reader = createReader(ReadPosition.START);
        while (reader.getPosition().head().length() < ReadPosition.FINGERPRINT_LENGTH && reader.readChunk()) {
            reader.skipBuffer();
        }
        return reader.getPosition().head();
    }

    /** Returns whether the file still has the content before {@code position}. Nothing rewrites an archive. */
    boolean isIntact(ReadPosition position) throws IOException {
        return isGzip || compare(position) == Match.FULL;
    }

    /** Compares the first bytes only, which takes no time even in a gzip file. */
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
        try {
            LineReader reader = createReader(ReadPosition.START);
            while (reader.readChunk()) {
                reader.skipBuffer();
                if (other.compare(reader.getPosition()) != Match.FULL) {
                    return false;
                }
            }
            return reader.getPosition().hasContent();
        } catch (EOFException | ZipException e) {
            return false;
        }
    }

    /** Returns a position whose fingerprint is a plain file's last bytes, to detect a later truncation. */
    ReadPosition sampleEnd() throws IOException {
        long start = Math.max(0, getSize() - ReadPosition.FINGERPRINT_LENGTH);
        String text = readText(start, ReadPosition.FINGERPRINT_LENGTH);
        return new ReadPosition(start + text.length(), 0, start, text, text);
    }

    /** Flushes what other processes have written, so that a power loss cannot leave a position beyond the file. */
    void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private int readIntBeforeEnd(int distance) throws IOException {
        ByteBuffer value = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        channel.read(value, Math.max(0, getSize() - distance));
        return value.getInt(0);
    }

    /** Returns fewer than {@code length} characters if the content ends, or is corrupt, before that. */
    private String readText(long offset, int length) throws IOException {
        try {
            return new String(openContent(offset).readNBytes(length), ISO_8859_1);
        } catch (EOFException | ZipException e) {
            return "";
        }
    }

    private InputStream openContent(long offset) throws IOException {
        if (!isGzip) {
            return new ChannelInput(offset);
        }
        InputStream content = decodeFromStart();
        content.skipNBytes(offset);
        return content;
    }

    private InputStream decodeFromStart() throws IOException {
        return InputDecoder.decode(new ChannelInput(0));
    }

    /** Reads at its own offset, so that several streams share the channel. */
    private final class ChannelInput extends InputStream {
        private long offset;

        ChannelInput(long offset) {
            this.offset = offset;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
        }

        @Override
        public int read(byte[] target, int start, int length) throws IOException {
            int count = channel.read(ByteBuffer.wrap(target, start, length), offset);
            offset += Math.max(count, 0);
            lastReadOffset = offset;
            return count;
        }
    }
}
