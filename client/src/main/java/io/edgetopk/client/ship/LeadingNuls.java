package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Measures the NULs before the text of a file. After {@code copytruncate}, a writer without {@code O_APPEND} leaves as
 * many as it has ever written. The lengths are cached, so that a resolution that restarts need not read them again.
 */
final class LeadingNuls {
    private static final byte[] NULS = new byte[1 << 17];
    private static final int MAX_CACHE_SIZE = 10_000;
    private static final Map<FileVersion, Long> LENGTHS = new ConcurrentHashMap<>();

    private record FileVersion(long inode, long size, long createdNs, long modifiedNs) {}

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
        ByteBuffer buffer = ByteBuffer.allocate(1);
        if (channel.read(buffer, 0) <= 0 || buffer.get(0) != 0) {
            return 0;
        }
        var version = new FileVersion(status.inode(), status.size(), status.createdNs(), status.modifiedNs());
        // The file can have been truncated since status was read, which only adds NULs.
        long offset = LENGTHS.getOrDefault(version, 0L);
        buffer = ByteBuffer.allocate(NULS.length);
        for (int count = channel.read(buffer, offset); count > 0; count = channel.read(buffer.clear(), offset)) {
            int nulCount = countNuls(buffer.array(), 0, count);
            offset += nulCount;
            if (nulCount < count) {
                break;
            }
        }
        if (LENGTHS.size() >= MAX_CACHE_SIZE) {
            LENGTHS.clear();
        }
        if (offset < status.size()) {
            LENGTHS.put(version, offset);
        }
        return offset;
    }
}
