package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Measures the NULs before the text of a file. After {@code copytruncate}, a writer without {@code O_APPEND} leaves as
 * many as it has ever written. The lengths are cached, so that a resolution takes less time than a rotation.
 */
final class LeadingNuls {
    private static final byte[] NULS = new byte[1 << 17];
    private static final int MAX_CACHE_SIZE = 10_000;
    private static final Map<FileId, Long> LENGTHS = new ConcurrentHashMap<>();

    private record FileId(long inode, long createdNs) {}

    private LeadingNuls() {}

    /** Returns the number of NULs with which {@code bytes[start..end)} begins. */
    static int countNuls(byte[] bytes, int start, int end) {
        for (int index = start; index < end; index += NULS.length) {
            int length = Math.min(NULS.length, end - index);
            int mismatch = Arrays.mismatch(bytes, index, index + length, NULS, 0, length);
            if (mismatch >= 0) {
                return index - start + mismatch;
            }
        }
        return end - start;
    }

    /** Returns the offset of the first byte that is not NUL, or the file's size. */
    static long findTextOffset(FileStatus status, FileChannel channel) throws IOException {
        if (!isNul(channel, 0)) {
            return 0;
        }
        var id = new FileId(status.inode(), status.createdNs());
        // A truncation only adds NULs, unless the writer has restarted. Its text then covers the offset, or ends before
        // it.
        long knownOffset = LENGTHS.getOrDefault(id, 1L);
        long offset = isNul(channel, knownOffset - 1) ? knownOffset : 0;
        ByteBuffer buffer = ByteBuffer.allocate(NULS.length);
        for (int count = channel.read(buffer, offset); count > 0; count = channel.read(buffer.clear(), offset)) {
            int nulCount = countNuls(buffer.array(), 0, count);
            offset += nulCount;
            if (nulCount < count) {
                if (LENGTHS.size() >= MAX_CACHE_SIZE) {
                    LENGTHS.clear();
                }
                LENGTHS.put(id, Math.max(1, offset));
                break;
            }
        }
        return offset;
    }

    private static boolean isNul(FileChannel channel, long offset) throws IOException {
        ByteBuffer value = ByteBuffer.allocate(1);
        return channel.read(value, offset) == 1 && value.get(0) == 0;
    }
}
