package io.edgetopk.site.storage.run;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * An upper bound on the count of every key in one or several runs: one for each hash with a large count, and one for all
 * other hashes. A count is an entry's first value. Immutable.
 */
public final class LargeCounts {
    public static final LargeCounts EMPTY = createUniform(0);

    /** A run lists at most this many hashes, in 6 MB. */
    private static final int MAX_HASH_COUNT = 1 << 19;

    /** A run lists one hash for this many entries, so that a merged run lists about as many as its inputs. */
    private static final int ENTRIES_PER_HASH = 1024;

    /** A small run lists up to {@link #SMALL_RUN_HASH_COUNT} hashes, one for this many entries. */
    private static final int SMALL_RUN_ENTRIES_PER_HASH = 16;

    private static final int SMALL_RUN_HASH_COUNT = 4096;

    /** Ascending. */
    private final int[] hashes;

    /** By index in {@link #hashes}. Each exceeds {@link #unlistedBound}. */
    private final long[] bounds;

    private final long unlistedBound;
    private final long maxBound;

    private LargeCounts(int[] hashes, long[] bounds, long unlistedBound) {
        this.hashes = hashes;
        this.bounds = bounds;
        this.unlistedBound = unlistedBound;
        maxBound = Arrays.stream(bounds).max().orElse(unlistedBound);
    }

    /** Returns one {@code bound} for all keys. */
    static LargeCounts createUniform(long bound) {
        return new LargeCounts(new int[0], new long[0], bound);
    }

    static LargeCounts readFrom(ByteReader input) {
        long unlistedBound = input.readVarint();
        long[] bounds = input.readVarintArray();
        int[] hashes = new int[bounds.length];
        Arrays.setAll(hashes, index -> input.readInt());
        return new LargeCounts(hashes, bounds, unlistedBound);
    }

    void writeTo(ByteWriter output) {
        output.writeVarint(unlistedBound);
        output.writeVarintArray(bounds);
        Arrays.stream(hashes).forEach(output::writeInt);
    }

    /** Returns the bound on any key with {@code hash}. */
    public long getBound(int hash) {
        int index = Arrays.binarySearch(hashes, hash);
        return index < 0 ? unlistedBound : bounds[index];
    }

    public long getUnlistedBound() {
        return unlistedBound;
    }

    public long getMaxBound() {
        return maxBound;
    }

    /** Returns the listed hashes, in ascending order. */
    public int[] getHashes() {
        return hashes.clone();
    }

    /** Returns the bounds on the sum of each key's counts in both. */
    public LargeCounts add(LargeCounts other) {
        var sum = new Builder(2 * MAX_HASH_COUNT, unlistedBound + other.unlistedBound);
        for (int index = 0, otherIndex = 0; index < hashes.length || otherIndex < other.hashes.length; ) {
            long hash = index < hashes.length ? hashes[index] : Long.MAX_VALUE;
            long otherHash = otherIndex < other.hashes.length ? other.hashes[otherIndex] : Long.MAX_VALUE;
            sum.addCount(
                    (int) Math.min(hash, otherHash),
                    (hash <= otherHash ? bounds[index++] : unlistedBound)
                            + (otherHash <= hash ? other.bounds[otherIndex++] : other.unlistedBound));
        }
        return sum.build();
    }

    /** Returns bounds that list at most {@code maxHashCount} hashes, and only those above {@code minBound}. */
    public LargeCounts retainLargest(long minBound, int maxHashCount) {
        var retained = new Builder(maxHashCount, Math.min(maxBound, Math.max(minBound, unlistedBound)));
        for (int index = 0; maxBound > minBound && index < hashes.length; index++) {
            retained.addCount(hashes[index], bounds[index]);
        }
        return retained.build();
    }

    /** Returns these bounds of a run with at most {@code maxHashCount} hashes, or with as many as a large run lists for {@code entryCount}. */
    LargeCounts limitForRun(long entryCount, int maxHashCount) {
        long hashCount = Math.max(maxHashCount, entryCount / ENTRIES_PER_HASH);
        return hashes.length <= hashCount ? this : retainLargest(0, (int) hashCount);
    }

    /** Selects the largest of counts that come by ascending hash. */
    public static final class Builder {
        private final int capacity;
        private final IntArrayList hashes = new IntArrayList();
        private final LongArrayList bounds = new LongArrayList();
        private long unlistedBound;

        private Builder(int capacity, long unlistedBound) {
            this.capacity = capacity;
            this.unlistedBound = unlistedBound;
        }

        public static Builder createForRun(long expectedEntryCount) {
            long hashCount = Math.max(
                    Math.min(SMALL_RUN_HASH_COUNT, expectedEntryCount / SMALL_RUN_ENTRIES_PER_HASH),
                    Math.min(MAX_HASH_COUNT, expectedEntryCount / ENTRIES_PER_HASH));
            return new Builder((int) hashCount, 0);
        }

        public void addCount(int hash, long count) {
            int lastIndex = hashes.size() - 1;
            if (count <= unlistedBound) {
                return;
            } else if (lastIndex >= 0 && hashes.getInt(lastIndex) == hash) {
                bounds.set(lastIndex, Math.max(count, bounds.getLong(lastIndex)));
                return;
            }
            hashes.add(hash);
            bounds.add(count);
            if (hashes.size() > 2 * capacity) {
                truncateToCapacity();
            }
        }

        public LargeCounts build() {
            truncateToCapacity();
            return new LargeCounts(hashes.toIntArray(), bounds.toLongArray(), unlistedBound);
        }

        private void truncateToCapacity() {
            if (hashes.size() <= capacity) {
                return;
            }
            long[] sortedBounds = bounds.toLongArray();
            Arrays.sort(sortedBounds);
            unlistedBound = sortedBounds[sortedBounds.length - 1 - capacity];
            int size = 0;
            for (int index = 0; index < sortedBounds.length; index++) {
                if (bounds.getLong(index) > unlistedBound) {
                    hashes.set(size, hashes.getInt(index));
                    bounds.set(size++, bounds.getLong(index));
                }
            }
            hashes.size(size);
            bounds.size(size);
        }
    }
}
