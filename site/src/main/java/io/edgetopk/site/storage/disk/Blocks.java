package io.edgetopk.site.storage.disk;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed block that every file consists of.
 *
 * <pre>
 * int32 CRC32C of the rest | int32 format version | int32 payload length | int64 tag | payload
 * </pre>
 *
 * <p>The tag is derived from the block's position, so an intact block in the wrong position is invalid too.
 */
public final class Blocks {
    public static final int HEADER_BYTES = 20;

    /** The format of release 0.1.0. Every version is read, and only {@link #FORMAT_VERSION} is written. */
    public static final int FIRST_FORMAT_VERSION = 1;

    public static final int FORMAT_VERSION = 5;

    /** The checksum covers the block from here on. */
    static final int VERSION_OFFSET = 4;

    private static final int LENGTH_OFFSET = 8;
    private static final int TAG_OFFSET = 12;
    /** A longer block's checksum is verified before memory is allocated for it, because the length may be damaged. */
    private static final int MAX_UNVERIFIED_BYTES = 4 << 20;

    private Blocks() {}

    /** Reserves a header and returns its offset. The payload is what is written until {@link #endBlock}. */
    public static int beginBlock(ByteWriter output) {
        return output.reserve(HEADER_BYTES);
    }

    public static void endBlock(ByteWriter output, int start, long tag) {
        byte[] bytes = output.getBytes();
        int blockLength = output.getSize() - start;
        ByteWriter.INT.set(bytes, start + VERSION_OFFSET, FORMAT_VERSION);
        ByteWriter.INT.set(bytes, start + LENGTH_OFFSET, blockLength - HEADER_BYTES);
        ByteWriter.LONG.set(bytes, start + TAG_OFFSET, tag);
        ByteWriter.INT.set(bytes, start, computeChecksum(bytes, start, blockLength));
    }

    public static long getTag(byte[] bytes, int start) {
        return (long) ByteWriter.LONG.get(bytes, start + TAG_OFFSET);
    }

    /** Returns the length, with the header, of the block at {@code start}, or -1 if it exceeds {@code maxLength}. */
    public static int getBlockLength(byte[] bytes, int start, long maxLength) {
        if (maxLength < HEADER_BYTES) {
            return -1;
        }
        long length = HEADER_BYTES + Integer.toUnsignedLong((int) ByteWriter.INT.get(bytes, start + LENGTH_OFFSET));
        return length > Math.min(maxLength, Integer.MAX_VALUE) ? -1 : (int) length;
    }

    /** Like {@link #getBlockLength} for the header at {@code offset}. It also returns -1 if that has another tag. */
    public static int readBlockLength(DiskFile file, long offset, long endOffset, long tag) throws IOException {
        if (endOffset - offset < HEADER_BYTES) {
            return -1;
        }
        byte[] header = new byte[HEADER_BYTES];
        file.read(offset, header, 0, HEADER_BYTES);
        return getTag(header, 0) == tag ? getBlockLength(header, 0, endOffset - offset) : -1;
    }

    /**
     * Returns the payload of the block at {@code start}, or null if it is incomplete, damaged or has another tag.
     *
     * @throws IOException if the block is intact and has an unknown format version
     */
    public static @Nullable ByteReader parseBlock(byte[] bytes, int start, int maxLength, long tag) throws IOException {
        int length = getBlockLength(bytes, start, maxLength);
        if (length < 0
                || getTag(bytes, start) != tag
                || (int) ByteWriter.INT.get(bytes, start) != computeChecksum(bytes, start, length)) {
            return null;
        }
        int version = getFormatVersion(bytes, start);
        if (version < FIRST_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new IOException("the data has format version " + version
                    + ", but this release reads only versions up to " + FORMAT_VERSION);
        }
        return new ByteReader(bytes, start + HEADER_BYTES, length - HEADER_BYTES);
    }

    public static int getFormatVersion(byte[] bytes, int start) {
        return (int) ByteWriter.INT.get(bytes, start + VERSION_OFFSET);
    }

    /** Like {@link #parseBlock}, after replacing the content of {@code buffer} with the block at {@code offset}. */
    public static @Nullable ByteReader readBlock(
            DiskFile file, long offset, long endOffset, long tag, ByteWriter buffer) throws IOException {
        buffer.clear();
        if (endOffset - offset < HEADER_BYTES) {
            return null;
        }
        buffer.reserve(HEADER_BYTES);
        file.read(offset, buffer.getBytes(), 0, HEADER_BYTES);
        int length = getBlockLength(buffer.getBytes(), 0, endOffset - offset);
        if (length < 0
                || (length > MAX_UNVERIFIED_BYTES
                        && (int) ByteWriter.INT.get(buffer.getBytes(), 0) != computeChecksum(file, offset, length))) {
            return null;
        }
        buffer.reserve(length - HEADER_BYTES);
        file.read(offset + HEADER_BYTES, buffer.getBytes(), HEADER_BYTES, length - HEADER_BYTES);
        return parseBlock(buffer.getBytes(), 0, length, tag);
    }

    private static int computeChecksum(byte[] bytes, int start, int blockLength) {
        var checksum = new CRC32C();
        checksum.update(bytes, start + VERSION_OFFSET, blockLength - VERSION_OFFSET);
        return (int) checksum.getValue();
    }

    private static int computeChecksum(DiskFile file, long offset, int blockLength) throws IOException {
        var checksum = new CRC32C();
        byte[] chunk = new byte[64 << 10];
        for (long done = VERSION_OFFSET; done < blockLength; done += chunk.length) {
            int length = (int) Math.min(chunk.length, blockLength - done);
            file.read(offset + done, chunk, 0, length);
            checksum.update(chunk, 0, length);
        }
        return (int) checksum.getValue();
    }
}
