package io.edgetopk.site.storage.table;

import org.jspecify.annotations.Nullable;

/** The sums of {@link #SIZE} consecutive ids, which fit the CPU's first cache. Listing them needs no comparison. Reusable. */
final class BlockSums {
    static final int SHIFT = 12;
    static final int SIZE = 1 << SHIFT;

    private final long[] sums = new long[SIZE];
    private final long[] usedBits = new long[SIZE / Long.SIZE];

    /** One bit for each word of {@link #usedBits}. */
    private long usedWords;

    /** Adds to the ids at {@code offsets} from {@code start} to before {@code end}. Without {@code amounts} each is 1. */
    void addAmounts(char[] offsets, long @Nullable [] amounts, int start, int end) {
        long words = usedWords;
        for (int index = start; index < end; index++) {
            int offset = offsets[index];
            sums[offset] += amounts == null ? 1 : amounts[index];
            usedBits[offset >>> 6] |= 1L << offset;
            words |= 1L << (offset >>> 6);
        }
        usedWords = words;
    }

    /** Moves the sums to {@code builder}, as those of the ids from {@code startId}. */
    void drainTo(int startId, Delta.Builder builder) {
        // One loop, because the end of an inner one would be mispredicted for most words.
        for (long words = usedWords; words != 0; ) {
            int word = Long.numberOfTrailingZeros(words);
            long bits = usedBits[word];
            int offset = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            bits &= bits - 1;
            usedBits[word] = bits;
            words &= words - (~(bits | -bits) >>> (Long.SIZE - 1));
            builder.addEntry(startId + offset, sums[offset]);
            sums[offset] = 0;
        }
        usedWords = 0;
    }
}
