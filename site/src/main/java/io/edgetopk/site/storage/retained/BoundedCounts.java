package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.table.KeyHasher;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The counts of one pass, in bounded memory. A key gets an exact count if it finds room at its first record. The weights of all
 * other keys go to buckets by hash, each of which is an upper bound on its keys. Not thread-safe.
 */
final class BoundedCounts implements KeySink {
    /** The result of {@link #findCount} for a key that has only an upper bound. */
    static final long UNKNOWN = -1;

    /** The buckets take half as much memory as the exact counts. */
    private static final int TABLE_BYTES_PER_BUCKET = 2 * Long.BYTES;

    private final KeyHasher hasher;
    private final long maxBytes;
    private final IntPredicate isHashAdmitted;
    private final ValueDictionary keys;
    private long[] counts = LongArrays.EMPTY_ARRAY;
    /** Empty while every key has an exact count. */
    private long[] buckets = LongArrays.EMPTY_ARRAY;

    private long maxBucket;
    private long bucketAdditionCount;

    BoundedCounts(KeyHasher hasher, long maxBytes) {
        this(hasher, maxBytes, hash -> true);
    }

    private BoundedCounts(KeyHasher hasher, long maxBytes, IntPredicate isHashAdmitted) {
        this.hasher = hasher;
        this.maxBytes = maxBytes;
        this.isHashAdmitted = isHashAdmitted;
        keys = new ValueDictionary(hasher);
    }

    @Override
    public void addWeight(byte[] key, int offset, int length, long weight) {
        int hash = keys.computeHash(key, offset, length);
        int id = keys.estimateMemoryBytes() < maxBytes && isHashAdmitted.test(hash)
                ? keys.addValue(hash, key, offset, length)
                : keys.findId(hash, key, offset, length);
        if (id != ValueDictionary.NO_ID) {
            counts = LongArrays.grow(counts, id + 1);
            counts[id] += weight;
            return;
        }
        if (buckets.length == 0) {
            buckets = new long[Math.toIntExact(maxBytes / TABLE_BYTES_PER_BUCKET + 1)];
        }
        int bucket = findBucket(hash, buckets.length);
        buckets[bucket] += weight;
        maxBucket = Math.max(maxBucket, buckets[bucket]);
        bucketAdditionCount++;
    }

    boolean isComplete() {
        return maxBucket == 0;
    }

    /** Returns an upper bound on each key without an exact count. */
    long getBound() {
        return maxBucket;
    }

    /** Returns the count of {@code key}, or {@link #UNKNOWN}. */
    long findCount(byte[] key) {
        int hash = keys.computeHash(key, 0, key.length);
        int id = keys.findId(hash, key, 0, key.length);
        if (id != ValueDictionary.NO_ID) {
            return counts[id];
        }
        return isComplete() || buckets[findBucket(hash, buckets.length)] == 0 ? 0 : UNKNOWN;
    }

    /** See {@link Cut#findLargest}. */
    Cut.LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
        long bound = Math.max(threshold, maxBucket);
        IntComparator order = (first, second) -> counts[first] == counts[second]
                ? keys.compareValues(first, second)
                : Long.compare(counts[second], counts[first]);
        // One more than the limit, because the first omitted key gives the bound.
        var largest = new IntHeapPriorityQueue(order.reversed());
        for (int id = 0; id < keys.getSize(); id++) {
            if (counts[id] > bound && (largest.size() <= limit || order.compare(id, largest.firstInt()) < 0)) {
                largest.enqueue(id);
                if (largest.size() - 1 > limit) {
                    largest.dequeueInt();
                }
            }
        }
        int[] ids = new int[largest.size()];
        for (int index = ids.length - 1; index >= 0; index--) {
            ids[index] = largest.dequeueInt();
        }
        List<KeyCount> found = new ArrayList<>();
        long keyBytes = 0;
        for (int id : ids) {
            if (found.size() == limit || keyBytes >= maxKeyBytes) {
                return new Cut.LargestKeys(found, counts[id], true);
            }
            found.add(new KeyCount(Key.copyOf(keys.getBytes(), keys.getOffset(id), keys.getLength(id)), counts[id]));
            keyBytes += keys.getLength(id);
        }
        return new Cut.LargestKeys(found, bound, true);
    }

    /**
     * Returns empty counts for another pass, which give their room to the keys that this one has bounded highest. Returns nothing if that
     * would not halve the bound on the keys without an exact count.
     */
    Optional<BoundedCounts> planNextPass() {
        if (isComplete()) {
            return Optional.empty();
        }
        long[] sums = buckets.clone();
        for (int id = 0; id < keys.getSize(); id++) {
            int hash = keys.computeHash(keys.getBytes(), keys.getOffset(id), keys.getLength(id));
            sums[findBucket(hash, sums.length)] += counts[id];
        }
        // The buckets with the highest sums tend to be those with the most keys, so each is given four deviations more
        // than the mean.
        double meanKeyCount = 1 + (double) (bucketAdditionCount + keys.getSize()) / sums.length;
        int admittedCount =
                (int) Math.min(sums.length - 1, keys.getSize() / (meanKeyCount + 4 * Math.sqrt(meanKeyCount)));
        long[] sorted = sums.clone();
        Arrays.sort(sorted);
        long nextBound = sorted[sorted.length - 1 - admittedCount];
        if (nextBound > maxBucket / 2) {
            return Optional.empty();
        }
        int bucketCount = sums.length;
        var admitted = new BitSet(bucketCount);
        IntStream.range(0, bucketCount)
                .filter(bucket -> sums[bucket] > nextBound)
                .forEach(admitted::set);
        return Optional.of(new BoundedCounts(hasher, maxBytes, hash -> admitted.get(findBucket(hash, bucketCount))));
    }

    /** Uses the upper bits, because the dictionary uses the lower ones. */
    private static int findBucket(int hash, int bucketCount) {
        return (int) ((Integer.toUnsignedLong(hash) * bucketCount) >>> Integer.SIZE);
    }
}
