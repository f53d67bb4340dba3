package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** An open plain or compressed file. It stays readable after it is renamed or deleted. Offsets refer to its content. */
final class LogFile implements Closeable {
    /** How much of a content identifies it before it is shipped. */
    static final int SAMPLE_SIZE = 1 << 16;

    /** The JDK reads through a direct buffer of the requested size, which should stay in the CPU's cache. */
    private static final int MAX_READ_SIZE = 1 << 17;

    private static final int MAX_CACHED_FINGERPRINT_COUNT = 4096;
    private static final Map<ArchivePrefix, Fingerprint> ARCHIVE_FINGERPRINTS = new ConcurrentHashMap<>();

    private record ArchivePrefix(FileStatus file, long presentSize, long textLength) {}

    private final FileStatus status;
    private final FileChannel channel;
    private final @Nullable String compression;
    private volatile long lastReadOffset;

    private LogFile(FileStatus status, FileChannel channel) throws IOException {
        this.status = status;
        this.channel = channel;
        this.compression = InputDecoder.readCompression(new ChannelInput(0));
    }

    /** @throws NoSuchFileException if the path of {@code status} no longer names its inode */
    static LogFile open(FileStatus status) throws IOException {
        FileChannel channel = FileChannel.open(status.path());
        try {
            FileStatus current = FileStatus.read(status.path());
            if (current == null || current.inode() != status.inode()) {
                throw new NoSuchFileException(status.path().toString());
            }
            return new LogFile(status, channel);
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** Returns the metadata from when the file was opened. */
    FileStatus getStatus() {
        return status;
    }

    boolean isCompressed() {
        return compression != null;
    }

    /** Like {@link #isCompressed}, also for a file that was empty when it was opened. */
    boolean isCompressedNow() throws IOException {
        return InputDecoder.readCompression(new ChannelInput(0)) != null;
    }

    /** Returns the present size of the file, compressed or not. */
    long getSize() throws IOException {
        return channel.size();
    }

    /** Returns the offset in the raw file at which the latest read ended. Thread-safe. */
    long getLastReadOffset() {
        return lastReadOffset;
    }

    /** Returns the size of a gzip file's last member modulo 2^32, or -1 for other files. */
    long readTrailerSize() throws IOException {
        if (!InputDecoder.GZIP.equals(compression)) {
            return -1;
        }
        ByteBuffer value = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        channel.read(value, Math.max(0, getSize() - Integer.BYTES));
        return Integer.toUnsignedLong(value.getInt(0));
    }

    /** Returns the position after the leading NULs of a plain file, and the start of an archive. */
    ReadPosition findStart() throws IOException {
        long offset = isCompressed() ? 0 : LeadingNuls.findTextOffset(status, channel);
        return new ReadPosition(offset, 0, offset, "", "", 0, null);
    }

    /** Returns the fingerprint of the first {@code textLength} bytes after any NULs, or of all before the end or a corruption. */
    Fingerprint readFingerprint(long textLength) throws IOException {
        ReadPosition position = findStart();
        byte[] buffer = new byte[SAMPLE_SIZE];
        try (InputStream content = openContent(position.offset())) {
            for (int count = 0; count >= 0 && position.offset() - position.headOffset() < textLength; ) {
                // A decoder that meets a corruption drops what the same call has decoded.
                int length = position.offset() < SAMPLE_SIZE ? ReadPosition.FINGERPRINT_LENGTH : buffer.length;
                long remaining = textLength - (position.offset() - position.headOffset());
                count = content.read(buffer, 0, (int) Math.min(length, remaining));
                position = position.advance(buffer, 0, Math.max(count, 0));
            }
        } catch (InvalidContentException e) {
            // The corruption is reported if the lines have to be shipped.
        }
        return Fingerprint.of(position);
    }

    /** Returns the fingerprint of the whole content. It has no checksum unless the file is an archive. */
    Fingerprint readEndFingerprint() throws IOException {
        if (isCompressed()) {
            return readArchiveFingerprint(Long.MAX_VALUE);
        }
        long size = getSize();
        Fingerprint start = readFingerprint(ReadPosition.FINGERPRINT_LENGTH);
        return size <= start.size() || start.isEmpty()
                ? start
                : new Fingerprint(
                        start.headOffset(), start.head(), size, Fingerprint.computeChecksum(readTail(start, size)), 0);
    }

    /** Returns whether the content has the head and the tail of {@code fingerprint}. */
    boolean contains(Fingerprint fingerprint) throws IOException {
        if (fingerprint.isEmpty()) {
            return true;
        } else if (!readText(fingerprint.headOffset(), fingerprint.head().length())
                .equals(fingerprint.head())) {
            return false;
        } else if (isCompressed()) {
            Fingerprint own = readArchiveFingerprint(fingerprint.size() - fingerprint.headOffset());
            return own.size() == fingerprint.size() && own.tailChecksum() == fingerprint.tailChecksum();
        }
        return Fingerprint.computeChecksum(readTail(fingerprint, fingerprint.size())) == fingerprint.tailChecksum();
    }

    /** Returns the offset after the last line feed that is shortly before {@code offset}, or else {@code offset}. */
    long findLineStart(long offset) throws IOException {
        long start = Math.max(0, offset - SAMPLE_SIZE);
        int index = readText(start, (int) (offset - start)).lastIndexOf('\n');
        return index < 0 && start > 0 ? offset : start + index + 1;
    }

    /** Returns fewer than {@code length} characters if the content ends, or is corrupt, before that. */
    String readText(long offset, int length) throws IOException {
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

    /** An archive is decompressed up to {@code offset}. Closing the stream does not close the file. */
    InputStream openContent(long offset) throws IOException {
        if (!isCompressed()) {
            return new ChannelInput(offset);
        }
        var content = new InputDecoder(new ChannelInput(0));
        try {
            byte[] buffer = new byte[(int) Math.min(offset, SAMPLE_SIZE)];
            IOUtils.skip(
                    content,
                    offset,
                    () -> buffer); // A decoder reads its output again, so no other thread may share it.
        } catch (InvalidContentException e) {
            // The next read finds the same corruption.
        }
        return content;
    }

    /** Flushes what other processes have written, so that a power loss cannot leave a fingerprint beyond the file. */
    void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** An archive that is held, or is a copy, is compared at each scan, and is decompressed only for the first. */
    private Fingerprint readArchiveFingerprint(long textLength) throws IOException {
        var key = new ArchivePrefix(status, getSize(), textLength);
        Fingerprint fingerprint = ARCHIVE_FINGERPRINTS.get(key);
        if (fingerprint == null) {
            fingerprint = readFingerprint(textLength);
            if (ARCHIVE_FINGERPRINTS.size() >= MAX_CACHED_FINGERPRINT_COUNT) {
                ARCHIVE_FINGERPRINTS.clear();
            }
            ARCHIVE_FINGERPRINTS.put(key, fingerprint);
        }
        return fingerprint;
    }

    private String readTail(Fingerprint start, long endOffset) throws IOException {
        int length = (int) Math.min(ReadPosition.FINGERPRINT_LENGTH, endOffset - start.headOffset());
        return readText(endOffset - length, length);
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
