package io.edgetopk.client.ship;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.io.IOException;

/**
 * Identifies the whole content of a file without reading all of it. A file of at most {@link #CHECKSUM_LENGTH} bytes
 * has the same identity as its archive.
 *
 * @param size of the content; for gzip, the value in the trailer, which is modulo 2^32
 * @param headChecksum the CRC-32 of the first KiB
 * @param endChecksum the CRC-32 of the last {@link #CHECKSUM_LENGTH} bytes, or of all if {@code hasFullChecksum}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record ContentIdentity(long size, int headChecksum, int endChecksum, boolean hasFullChecksum) {
    private static final int CHECKSUM_LENGTH = 1 << 20;

    /** {@code fileSize} is the listed size of {@code file}, which can have grown since. */
    static ContentIdentity read(LogFile file, long fileSize) throws IOException {
        long size = file.isGzip() ? Integer.toUnsignedLong(file.readTrailerSize()) : fileSize;
        int headChecksum = file.computeChecksum(0, Math.min(size, ReadPosition.FINGERPRINT_LENGTH));
        return file.isGzip()
                ? new ContentIdentity(size, headChecksum, file.readTrailerChecksum(), true)
                : new ContentIdentity(size, headChecksum, computeEndChecksum(file, size), size <= CHECKSUM_LENGTH);
    }

    boolean hasSameHeadAndSize(ContentIdentity other) {
        return headChecksum == other.headChecksum && (int) size == (int) other.size;
    }

    /** Reads all of {@code file}, whose identity is {@code other}, if only one of the two is a large archive. */
    boolean matchesFile(FileStatus file, ContentIdentity other) throws IOException {
        if (!hasSameHeadAndSize(other) || hasFullChecksum == other.hasFullChecksum) {
            return equals(other);
        }
        try (LogFile content = LogFile.open(file)) {
            return endChecksum
                    == (hasFullChecksum ? content.computeChecksum(0, other.size) : computeEndChecksum(content, size));
        }
    }

    private static int computeEndChecksum(LogFile file, long size) throws IOException {
        return file.computeChecksum(Math.max(0, size - CHECKSUM_LENGTH), size);
    }
}
