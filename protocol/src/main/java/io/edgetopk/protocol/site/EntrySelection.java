package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
                capacity -= Limits.getWeight(entries.get(index).key());
            }
        }

        // The limit leaves at least one result that cannot be added, so a truncated list always raises the border.
        long maxAddedCount = Math.max(0, Math.min(capacity, byteBudget / BYTES_PER_ADDED_COUNT + 1));
        long border = draft.getPlannedBorder();
        List<KeyCount> added = new ArrayList<>();
        long raisedBorder = 0;
        long remainingBytes = byteBudget;
        for (KeyCount candidate : cut.findLargest(border, (int) (entries.size() + maxAddedCount + 1))) {
            Integer index = indexes.get(candidate.key());
            if (index != null) {
                counts[index] = candidate.count();
                if (retained.get(index)) {
                    continue;
                }
            }
            int weight = Limits.getWeight(candidate.key());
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
            int weight = Limits.getWeight(entries.get(index).key());
            if (counts[index] > EVICTION_FRACTION * border && weight <= capacity) {
                capacity -= weight;
                retained.set(index);
            }
        }
        return new EntrySelection(counts, retained, added, raisedBorder);
    }
}
