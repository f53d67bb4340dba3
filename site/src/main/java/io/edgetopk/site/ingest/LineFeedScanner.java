package io.edgetopk.site.ingest;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Finds consecutive line feeds through a bit mask of each 64 bytes, as simdjson does (Langdale and Lemire, 2019). A
 * search for each line would end in a mispredicted branch.
 */
final class LineFeedScanner {
    static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final long HIGH_BITS = 0x8080808080808080L;

    private static final long LINE_FEEDS = '\n' * 0x0101010101010101L;

    /** Multiplying by this moves the high bit of each byte to the top byte. */
    private static final long GATHER_MULTIPLIER = 0x0002040810204081L;

    private static final int BLOCK_BYTES = Long.SIZE;

    private final byte[] bytes;
    private final int end;
    private int blockStart;
    private long remainingMask;

    LineFeedScanner(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.end = end;
        blockStart = start - BLOCK_BYTES;
    }

    /** Returns the index of the next line feed, or {@code end} if there is none. */
    int findNext() {
        while (remainingMask == 0) {
            if (end - blockStart <= BLOCK_BYTES) {
                return end;
            }
            blockStart += BLOCK_BYTES;
            remainingMask = end - blockStart >= BLOCK_BYTES ? scanBlock() : scanLastBytes();
        }
        int index = blockStart + Long.numberOfTrailingZeros(remainingMask);
        remainingMask &= remainingMask - 1;
        return index;
    }

    private long scanBlock() {
        long mask = 0;
        for (int offset = 0; offset < BLOCK_BYTES; offset += Long.BYTES) {
            long difference = (long) WORDS.get(bytes, blockStart + offset) ^ LINE_FEEDS;
            long zeroFlags = ~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
            mask |= ((zeroFlags * GATHER_MULTIPLIER) >>> (Long.SIZE - Byte.SIZE)) << offset;
        }
        return mask;
    }

    private long scanLastBytes() {
        long mask = 0;
        for (int index = blockStart; index < end; index++) {
            mask |= bytes[index] == '\n' ? 1L << (index - blockStart) : 0;
        }
        return mask;
    }
}
