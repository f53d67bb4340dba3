package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.Cut.LargestKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which keys a site tracks at a cut: the watch list, the dormant keys that have grown, and then the largest keys above
 * the border, for as long as the capacity and the link's byte budget last. The backlog covers whatever is omitted.
 */
final class EntrySelection {
    /** What an added key takes in a report apart from its bytes. */
    static final int BYTES_PER_ADDED_COUNT = 4;

    /** A key stays tracked until it falls to this fraction of the border, so that it is not sent repeatedly. */
    private static final double EVICTION_FRACTION = 0.8;

    /**
     * Many keys can pass the border in one tick, and would put the report in the bulk lane. The borders sum to at most
     * 0.625 of the k-th count, so the proof holds while they are raised by this factor.
     */
    private static final double MAX_DEFERRED_BORDER_RATIO = 1.3;

    /** A key may become dormant if it has had less than one event in this many ticks. */
    private static final double MIN_INACTIVE_TICKS = 3;

    /** Keys become dormant down to this fraction of the threshold, so that all sites take the same keys together. */
    private static final double DORMANCY_TARGET_FRACTION = 0.875;

    /** The exact count of each of the draft's entries. */
    final long[] counts;

    /** The indexes of the draft's entries that stay, and of those that become dormant. */
    final BitSet retained = new BitSet();

    final BitSet deactivated = new BitSet();
    final List<KeyCount> addedKeys = new ArrayList<>();
    long raisedBorder;

    @Nullable
    Key tieKey;

    long dormantExcess;
    final int grownDormantCount;

    /** True if the backlog has only keys that can wait for the next tick. */
    boolean hasDeferredKeys;

    private final Certificate draft;
    private final DormantOffsets offsets;
    private final double minRetainedCount;
    private final long minBytesForDeferrableKey;
    private int remainingCapacity;
    private long remainingBytes;

    /**
     * Selects the entries of the next certificate.
     *
     * @param draft the previous certificate, advanced to the cut
     *
     * @param reservedUnits how far the entries may exceed the dormancy threshold
     */
    EntrySelection(
            Certificate draft,
            DormantOffsets offsets,
            Cut cut,
            LargeKeyFinder finder,
            KeyBudget budget,
            int reservedUnits) {
        long byteBudget = budget.reportBytes();
        minBytesForDeferrableKey = byteBudget - budget.deferrableBytes();
        this.draft = draft;
        this.offsets = offsets;
        minRetainedCount = Math.min(EVICTION_FRACTION * draft.getPlannedBorder(), (double)
                (draft.getPlannedBorder() - draft.getBorderNoise()));
        counts = cut.getCounts(draft.getKeys());
        remainingCapacity = draft.limits().capacity();
        remainingBytes = byteBudget;
        retainRequiredEntries();
        selectDeactivatedEntries(reservedUnits);
        int maxNewKeys = (int) Math.max(0, Math.min(remainingCapacity, byteBudget / BYTES_PER_ADDED_COUNT + 1));
        LargeKeyFinder.Result found = finder.find(draft, offsets, cut, counts, maxNewKeys, Math.max(0, byteBudget));
        grownDormantCount = found.grownDormantCount();
        reactivateKeys(found.exceedingKeys());
        selectLargestKeys(found.largest(), budget.maxLargeKeys());
        retainKeysNearBorder();
    }

    /** A dormant key that a plan has named gets its entry even if a later plan has released it. */
    private void retainRequiredEntries() {
        for (int index = 0; index < counts.length; index++) {
            Entry entry = draft.entries().get(index);
            if (entry.isWatched() || (!entry.isReported() && offsets.find(entry.key()) != DormantOffsets.NONE)) {
                retain(index);
            }
        }
    }

    /** Takes the oldest entries first, because those are the same at all sites. */
    private void selectDeactivatedEntries(int reservedUnits) {
        int threshold = draft.limits().dormancyThreshold();
        int maxUnits = Math.max(
                threshold, Math.min(threshold + reservedUnits, draft.limits().capacity() / 2));
        int excessUnits = draft.getCapacityUnits() > maxUnits
                ? draft.getCapacityUnits() - (int) (DORMANCY_TARGET_FRACTION * maxUnits)
                : 0;
        for (int index = retained.nextClearBit(0);
                threshold > 0 && index < counts.length;
                index = retained.nextClearBit(index + 1)) {
            Entry entry = draft.entries().get(index);
            boolean isSurplus = excessUnits > 0 && isNearBorder(index) && isInactive(entry, counts[index]);
            if (entry.isReported() && (isSurplus || entry.getRule().isDormant())) {
                deactivated.set(index);
                excessUnits -= Limits.getCapacityUnits(entry.key());
            }
        }
    }

    private boolean isInactive(Entry entry, long count) {
        return (count - entry.anchorCount() + 1.0) * MIN_INACTIVE_TICKS * draft.progressPerTick()
                <= draft.coverage().progress() - entry.anchorProgress();
    }

    private void reactivateKeys(List<KeyCount> exceedingKeys) {
        for (KeyCount key : exceedingKeys) {
            if (!tryAdd(key)) {
                dormantExcess = Math.max(dormantExcess, key.count() - offsets.find(key.key()));
            }
        }
    }

    private void selectLargestKeys(LargestKeys largest, int maxLargeKeys) {
        Map<Key, Integer> indexes = new HashMap<>(2 * counts.length);
        draft.getKeys().forEach(key -> indexes.put(key, indexes.size()));
        List<KeyCount> keys = new ArrayList<>(largest.keys());
        if (!largest.tiesInKeyOrder()) {
            // The order of ties is arbitrary, and one that displaced a tracked key would be sent for nothing.
            keys.sort(Comparator.comparingLong(KeyCount::count)
                    .reversed()
                    .thenComparing(key -> !indexes.containsKey(key.key())));
        }
        // The store's bound on the omitted counts can exceed the total.
        long omittedCount = Math.min(largest.maxOmittedCount(), draft.coverage().total());
        KeyCount last = null;
        int remainingKeys = maxLargeKeys;
        for (KeyCount key : keys) {
            Integer index = indexes.get(key.key());
            boolean isDeferred = remainingKeys-- == 0
                    || (index == null && isDeferrable(key) && remainingBytes <= minBytesForDeferrableKey);
            if (key.count() <= draft.getPlannedBorder()
                    || isDeferred
                    || !(index == null ? tryAdd(key) : tryRetain(index))) {
                omittedCount = key.count();
                hasDeferredKeys = isDeferred && dormantExcess == 0;
                break;
            }
            last = key;
        }
        raisedBorder = omittedCount > draft.getPlannedBorder() ? omittedCount : 0;
        if (largest.tiesInKeyOrder() && last != null && last.count() == raisedBorder) {
            tieKey = last.key();
        }
    }

    /** The border covers the remaining entries, so each of them may stay or go. */
    private void retainKeysNearBorder() {
        for (int index = retained.nextClearBit(0); index < counts.length; index = retained.nextClearBit(index + 1)) {
            if (isNearBorder(index)) {
                tryRetain(index);
            }
        }
    }

    private boolean isDeferrable(KeyCount key) {
        return minBytesForDeferrableKey > 0 && key.count() <= MAX_DEFERRED_BORDER_RATIO * draft.getPlannedBorder();
    }

    private boolean isNearBorder(int index) {
        return counts[index] > minRetainedCount;
    }

    private boolean tryAdd(KeyCount key) {
        if (Limits.getCapacityUnits(key.key()) > remainingCapacity || remainingBytes <= 0) {
            return false;
        }
        remainingCapacity -= Limits.getCapacityUnits(key.key());
        remainingBytes -= key.key().getLength() + BYTES_PER_ADDED_COUNT;
        return addedKeys.add(key);
    }

    /** Returns true if the entry stays or becomes dormant. */
    private boolean tryRetain(int index) {
        if (!retained.get(index)
                && !deactivated.get(index)
                && Limits.getCapacityUnits(draft.getKeys().get(index)) <= remainingCapacity) {
            retain(index);
        }
        return retained.get(index) || deactivated.get(index);
    }

    private void retain(int index) {
        retained.set(index);
        remainingCapacity -= Limits.getCapacityUnits(draft.entries().get(index).key());
    }
}
