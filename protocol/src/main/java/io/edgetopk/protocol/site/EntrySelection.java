package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which keys a site tracks at a cut: the watch list, and then the largest keys above the border for as long as the
 * capacity and the link's byte budget last. The border is raised to cover whatever is omitted.
 *
 * @param counts the exact count of each of the draft's entries
 * @param retained the indexes of the draft's entries that stay
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record EntrySelection(long[] counts, BitSet retained, List<KeyCount> addedKeys, long raisedBorder) {
    /** A key stays tracked until it falls to this fraction of the border, so that it is not sent repeatedly. */
    private static final double EVICTION_FRACTION = 0.8;

    private static final int BYTES_PER_ADDED_COUNT = 4;

    /**
     * Selects the entries of the next certificate.
     *
     * @param draft the previous certificate, advanced to the cut's watermark
     *
     * @param byteBudget keys are added while this is positive
     */
    static EntrySelection select(Certificate draft, Cut cut, long byteBudget) {
        List<Entry> entries = draft.entries();
        BitSet retained = new BitSet(entries.size());
        long[] counts = new long[entries.size()];
        int capacity = draft.limits().capacity();
        Map<Key, Integer> indexes = new HashMap<>(2 * entries.size());
        for (int index = 0; index < entries.size(); index++) {
            indexes.put(entries.get(index).key(), index);
            if (entries.get(index).isWatched()) {
                retained.set(index);
                capacity -= Limits.getCapacityUnits(entries.get(index).key());
            }
        }

        // The limit leaves at least one result that cannot be added, so a truncated list always raises the border.
        long maxAddedCount = Math.max(0, Math.min(capacity, byteBudget / BYTES_PER_ADDED_COUNT + 1));
        long border = draft.getPlannedBorder();
        List<KeyCount> added = new ArrayList<>();
        long raisedBorder = 0;
        long remainingBytes = byteBudget;
        int limit = (int) (entries.size() + maxAddedCount + 1);
        for (KeyCount candidate : findCandidates(draft, indexes.keySet(), cut, limit, byteBudget)) {
            Integer index = indexes.get(candidate.key());
            if (index != null) {
                counts[index] = candidate.count();
                if (retained.get(index)) {
                    continue;
                }
            }
            int weight = Limits.getCapacityUnits(candidate.key());
            if (weight > capacity || (index == null && remainingBytes <= 0)) {
                raisedBorder = candidate.count();
                break;
            }
            capacity -= weight;
            if (index == null) {
                added.add(candidate);
                remainingBytes -= candidate.key().getLength() + BYTES_PER_ADDED_COUNT;
            } else {
                retained.set(index);
            }
        }

        for (int index = 0; index < counts.length; index++) {
            if (counts[index] == 0) {
                counts[index] = cut.getCount(entries.get(index).key());
            }
        }

        // The border covers the remaining entries, so each of them may stay or go.
        for (int index = retained.nextClearBit(0); index < entries.size(); index = retained.nextClearBit(index + 1)) {
            int weight = Limits.getCapacityUnits(entries.get(index).key());
            if (counts[index] > EVICTION_FRACTION * border && weight <= capacity) {
                capacity -= weight;
                retained.set(index);
            }
        }
        return new EntrySelection(counts, retained, added, raisedBorder);
    }

    /**
     * Returns the {@code limit} largest keys above the border, or fewer if they include a new key that is beyond {@code
     * byteBudget}. The cut copies each result, and a budget for 260,000 short keys is one for 260 of 4,000 bytes.
     */
    private static List<KeyCount> findCandidates(
            Certificate draft, Set<Key> trackedKeys, Cut cut, int limit, long byteBudget) {
        long sufficientBytes = Math.max(0, byteBudget) + Key.MAX_LENGTH + BYTES_PER_ADDED_COUNT;
        int meanWeight = trackedKeys.isEmpty() ? 1 : draft.getCapacityUnits() / trackedKeys.size();
        long bytesPerKey = (meanWeight - 1L) * Limits.BYTES_PER_UNIT + BYTES_PER_ADDED_COUNT;
        long estimatedLimit = trackedKeys.size() + 2 * sufficientBytes / bytesPerKey;
        if (meanWeight > 1
                && estimatedLimit < limit
                && estimatedLimit * meanWeight < draft.limits().capacity()) {
            List<KeyCount> candidates = cut.findLargest(draft.getPlannedBorder(), (int) estimatedLimit);
            long newBytes = candidates.stream()
                    .filter(candidate -> !trackedKeys.contains(candidate.key()))
                    .mapToLong(candidate -> candidate.key().getLength() + BYTES_PER_ADDED_COUNT)
                    .sum();
            if (candidates.size() < estimatedLimit || newBytes >= sufficientBytes) {
                return candidates;
            }
        }
        List<KeyCount> candidates = cut.findLargest(draft.getPlannedBorder(), limit);
        return meanWeight > 1 ? sortTrackedTiesFirst(candidates, trackedKeys) : candidates;
    }

    /** The cut's order of ties depends on the limit, and a tie that displaced a tracked key would be sent for nothing. */
    private static List<KeyCount> sortTrackedTiesFirst(List<KeyCount> candidates, Set<Key> trackedKeys) {
        List<KeyCount> sorted = new ArrayList<>();
        List<KeyCount> untracked = new ArrayList<>();
        candidates.forEach(candidate -> (trackedKeys.contains(candidate.key()) ? sorted : untracked).add(candidate));
        sorted.addAll(untracked);
        sorted.sort(Comparator.comparingLong(KeyCount::count).reversed());
        return sorted;
    }
}
