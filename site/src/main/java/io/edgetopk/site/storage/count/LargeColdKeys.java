package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.site.storage.run.LargeCounts;
import io.edgetopk.site.storage.run.Run;
import io.edgetopk.site.storage.run.RunCursor;
import io.edgetopk.site.storage.run.RunEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the {@link LargeCounts} of a ranking's runs, and finds the keys with the largest sums. Not thread-safe. */
final class LargeColdKeys {
    /** A selection reads at most one block for each hash and run, and those of the two previous selections not again. */
    private static final int MAX_HASH_COUNT = 8192;

    /** In the runs that make up {@code spilledMaxSum}, no other key has more than {@code bound}. */
    record Selection(List<Key> keys, long bound, long spilledMaxSum) {
        /** Also covers the runs that spills have added since. */
        long getBound(CountView view) {
            return bound + view.spilledMaxSum() - spilledMaxSum;
        }
    }

    private record RunHash(Run run, int hash) {}

    private List<Run> summedRuns = List.of();
    private LargeCounts sum = LargeCounts.EMPTY;
    private Map<RunHash, List<Key>> selectedKeys = Map.of();

    /** The selections of a ranking's reports alternate with those of its local readers, which have another threshold. */
    private Map<RunHash, List<Key>> previousKeys = Map.of();

    /** How many hashes a selection can have within its bytes, as the lengths of earlier keys suggest. */
    private int fittingHashCount = MAX_HASH_COUNT;

    /** Returns the bounds on each key's count in all runs of {@code view}. */
    LargeCounts getBounds(CountView view) {
        if (!view.runs().equals(summedRuns)) {
            summedRuns = view.runs();
            sum = LargeCounts.EMPTY;
            for (int index = summedRuns.size() - 1; index >= 0; index--) { // The newest runs are the smallest.
                sum = sum.add(summedRuns.get(index).getLargeCounts());
            }
        }
        return sum;
    }

    /** Divides what the unlisted keys leave of {@code threshold} evenly between the runs and the tables. Needs no table. */
    Selection selectKeys(CountView view, long threshold, KeyLimit limit) throws IOException {
        LargeCounts bounds = getBounds(view);
        int maxCount = Math.min(Math.min(MAX_HASH_COUNT, limit.keyCount()), fittingHashCount);
        LargeCounts largest = bounds.retainLargest((bounds.getUnlistedBound() + threshold) / 2, maxCount);
        Map<RunHash, List<Key>> olderKeys = previousKeys;
        previousKeys = selectedKeys;
        selectedKeys = new HashMap<>();
        List<Key> keys = new ArrayList<>();
        long keyBytes = 0;
        int[] hashes = largest.getHashes();
        for (int index = 0; index < hashes.length; index++) {
            int hash = hashes[index];
            for (Run run : view.runs()) {
                if (run.getLargeCounts().getBound(hash) > run.getLargeCounts().getUnlistedBound()) {
                    var source = new RunHash(run, hash);
                    List<Key> found = previousKeys.getOrDefault(source, olderKeys.get(source));
                    found = found == null ? readLargeKeys(run, hash) : found;
                    // A key that is large in many runs is kept once.
                    int start = keys.size() - found.size();
                    if (start >= 0 && keys.subList(start, keys.size()).equals(found)) {
                        found = List.copyOf(keys.subList(start, keys.size()));
                    } else {
                        keys.addAll(found);
                        keyBytes += KeyLimit.measureKeys(found).keyBytes();
                    }
                    selectedKeys.put(source, found);
                }
            }
            if (keyBytes > limit.keyBytes()) {
                fittingHashCount = 3 * index / 4;
                return selectKeys(view, threshold, limit);
            }
        }
        if (keyBytes < limit.keyBytes() / 4) {
            fittingHashCount = Math.min(MAX_HASH_COUNT, 2 * fittingHashCount + 1);
        }
        return new Selection(keys, largest.getUnlistedBound(), view.spilledMaxSum());
    }

    private static List<Key> readLargeKeys(Run run, int hash) throws IOException {
        List<Key> keys = new ArrayList<>(1);
        RunCursor entries = run.openCursor(hash, hash);
        for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
            if (entry.values()[0] > run.getLargeCounts().getUnlistedBound()) {
                keys.add(Key.copyOf(entry.key(), 0, entry.key().length));
            }
        }
        return keys;
    }
}
