package io.edgetopk.benchmarks.wan.traffic;

/**
 * The counts that one projection has accumulated at one site until some time. A window's counts are the difference of
 * two snapshots. Successive snapshots share the chunks that have not changed. Immutable.
 *
 * @param singleUseWeights the weights of the single-use keys in order of arrival, valid below {@code singleUseCount}
 * @param weight the sum over all keys and the tail
 * @param eventCount the events that have met the conditions
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
record CountSnapshot(
        long[][] chunks,
        int[] singleUseWeights,
        int singleUseCount,
        int maxSingleUseWeight,
        long weight,
        long eventCount) {
    static final int CHUNK_SIZE = 128;
    static final long[] ZERO_CHUNK = new long[CHUNK_SIZE];

    long[] getChunk(int chunkIndex) {
        return chunkIndex < chunks.length ? chunks[chunkIndex] : ZERO_CHUNK;
    }

    long getCount(int keyIndex) {
        return getChunk(keyIndex / CHUNK_SIZE)[keyIndex % CHUNK_SIZE];
    }

    /** Adds {@code sign} times the growth of each recurring key since {@code earlier} to {@code sums}. */
    @SuppressWarnings("ReferenceEquality") // Shared chunks are equal.
    void addGrowth(CountSnapshot earlier, int sign, long[] sums) {
        for (int chunkIndex = 0; chunkIndex < Math.max(chunks.length, earlier.chunks.length); chunkIndex++) {
            long[] added = (sign > 0 ? this : earlier).getChunk(chunkIndex);
            long[] subtracted = (sign > 0 ? earlier : this).getChunk(chunkIndex);
            if (added != subtracted) {
                for (int offset = 0; offset < CHUNK_SIZE; offset++) {
                    sums[chunkIndex * CHUNK_SIZE + offset] += added[offset] - subtracted[offset];
                }
            }
        }
    }
}
