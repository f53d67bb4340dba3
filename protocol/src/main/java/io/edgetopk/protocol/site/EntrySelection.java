package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.Cut.LargestKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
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

    /** The exact count of each of the draft's entries. That of a locator is the least bound that the site knows. */
    final long[] counts;

    final SelectedEntries entries;
    final LocatorSelection locators;
    long raisedBorder;

    @Nullable
    Key tieKey;

    long dormantExcess;
    final int grownDormantCount;

    /** True if there is a backlog, and the site's heap allows no further entry. */
    final boolean isMemoryFull;

    /** True if the backlog has only keys that can wait for the next tick. */
    boolean hasDeferredKeys;

    private final Certificate draft;
    private final DormantOffsets offsets;
    private final double minRetainedCount;
    private final long minBytesForDeferrableKey;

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
            LocatorPolicy policy,
            KeyBudget budget,
            int reservedUnits) {
        long byteBudget = budget.reportBytes();
        minBytesForDeferrableKey = byteBudget - budget.deferrableBytes();
        this.draft = draft;
        this.offsets = offsets;
        minRetainedCount = Math.min(EVICTION_FRACTION * draft.getPlannedBorder(), (double)
                (draft.getPlannedBorder() - draft.getBorderNoise()));
        int capacity = Math.min(
                draft.limits().capacity(),
                Math.min(budget.maxUnits(), draft.getCapacityUnits() + budget.maxAddedUnits()));
        entries = new SelectedEntries(draft, capacity, byteBudget);
        List<Key> keys = draft.getKeys();
        counts = readNamedCounts(keys, cut);
        retainRequiredEntries();
        selectDeactivatedEntries(reservedUnits);
        int maxNewKeys =
                (int) Math.max(0, Math.min(entries.getRemainingCapacity(), byteBudget / BYTES_PER_ADDED_COUNT + 1));
        LargeKeyFinder.Result found = finder.find(draft, offsets, cut, counts, maxNewKeys, Math.max(0, byteBudget));
        grownDormantCount = found.grownDormantCount();
        policy.observeLargestKeys(found.largest());
        int[] locatorIndexes = IntStream.range(0, keys.size())
                .filter(index -> keys.get(index).isLocator())
                .toArray();
        var located = new LocatedNames(
                policy.getFunction(),
                IntStream.of(locatorIndexes).mapToObj(keys::get).toList(),
                cut,
                found.largest(),
                offsets);
        locators = new LocatorSelection(draft, entries, policy, locatorIndexes, located);
        locators.addRequestedNames();
        reactivateKeys(found.exceedingKeys());
        selectLargestKeys(found.largest(), budget.maxLargeKeys());
        retainKeysNearBorder();
        locators.addUnrequestedNames(Math.max(minBytesForDeferrableKey, byteBudget - policy.getUnrequestedBytes()));
        locators.retainNamesUnderLocators();
        locators.completeCounts(counts);
        isMemoryFull = (raisedBorder > 0 || dormantExcess > 0)
                && capacity == budget.maxUnits()
                && entries.getRemainingCapacity() < Limits.MAX_KEY_UNITS;
    }

    /** Returns the count of each name in {@code keys}, and 0 for each locator. */
    private static long[] readNamedCounts(List<Key> keys, Cut cut) {
        long[] namedCounts =
                cut.getCounts(keys.stream().filter(key -> !key.isLocator()).toList());
        long[] allCounts = new long[keys.size()];
        for (int index = 0, position = 0; index < allCounts.length; index++) {
            allCounts[index] = keys.get(index).isLocator() ? 0 : namedCounts[position++];
        }
        return allCounts;
    }

    /** A dormant key that a plan has named gets its entry even if a later plan has released it. */
    private void retainRequiredEntries() {
        for (int index = 0; index < counts.length; index++) {
            Entry entry = draft.entries().get(index);
            if (entry.isWatched() || (!entry.isReported() && offsets.find(entry.key()) != DormantOffsets.NONE)) {
                entries.retain(index);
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
        for (int index = entries.retained.nextClearBit(0);
                threshold > 0 && index < counts.length;
                index = entries.retained.nextClearBit(index + 1)) {
            Entry entry = draft.entries().get(index);
            boolean isSurplus = excessUnits > 0 && isNearBorder(index) && isInactive(entry, counts[index]);
            if (entry.isReported()
                    && !entry.key().isLocator()
                    && (isSurplus || entry.getRule().isDormant())) {
                entries.deactivated.set(index);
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
            if (!entries.tryAdd(key)) {
                dormantExcess = Math.max(dormantExcess, key.count() - offsets.find(key.key()));
            }
        }
    }

    private void selectLargestKeys(LargestKeys largest, int maxLargeKeys) {
        List<KeyCount> keys = new ArrayList<>(largest.keys());
        if (!largest.tiesInKeyOrder()) {
            // The order of ties is arbitrary, and one that displaced a tracked key would be sent for nothing.
            keys.sort(Comparator.comparingLong(KeyCount::count)
                    .reversed()
                    .thenComparing(key -> locators.findEntryIndex(key.key()) == null));
        }
        // The store's bound on the omitted counts can exceed the total.
        long omittedCount = Math.min(largest.maxOmittedCount(), draft.coverage().total());
        KeyCount last = null;
        int remainingKeys = maxLargeKeys;
        for (KeyCount key : keys) {
            boolean isDeferred = remainingKeys-- == 0
                    || (isDeferrable(key)
                            && entries.getRemainingBytes() <= minBytesForDeferrableKey
                            && locators.findEntryIndex(key.key()) == null);
            if (key.count() <= draft.getPlannedBorder() || isDeferred || !locators.tryTrack(key)) {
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
        for (int index = entries.retained.nextClearBit(0);
                index < counts.length;
                index = entries.retained.nextClearBit(index + 1)) {
            if (isNearBorder(index)) {
                entries.tryRetain(index);
            }
        }
        locators.retainLocatorsAbove(minRetainedCount);
    }

    private boolean isDeferrable(KeyCount key) {
        return minBytesForDeferrableKey > 0 && key.count() <= MAX_DEFERRED_BORDER_RATIO * draft.getPlannedBorder();
    }

    private boolean isNearBorder(int index) {
        return counts[index] > minRetainedCount;
    }
}
