package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.Cut.LargestKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which keys a site tracks at a cut: the watch list, the dormant keys that have grown, and then the largest keys above
 * the border, for as long as the capacity and the link's byte budget last. The backlog covers whatever is omitted.
 *
 * <p>A key above the border has an entry by name or by locator. A locator's count is fixed last, as that of the largest name under it
 * that has been left without an entry or an offset.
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

    /** The indexes of the draft's entries that stay, and of those that become dormant. */
    final BitSet retained = new BitSet();

    final BitSet deactivated = new BitSet();
    final List<KeyCount> addedKeys = new ArrayList<>();

    /** The added names that take over from a watched locator. */
    final Set<Key> watchedNames = new HashSet<>();

    /** True if the byte budget has left out a name that a rule requests. */
    boolean hasWaitingNames;
    long raisedBorder;

    @Nullable
    Key tieKey;

    long dormantExcess;
    final int grownDormantCount;

    /** True if the backlog has only keys that can wait for the next tick. */
    boolean hasDeferredKeys;

    private final Certificate draft;
    private final DormantOffsets offsets;
    private final LocatorPolicy policy;
    private final Locators function;
    private final LocatedNames located;
    private final Map<Key, Integer> indexes;
    private final Set<Key> addedKeySet = new HashSet<>();
    private final BitSet locatorIndexes = new BitSet();
    private final long minRankedCount;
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
            LocatorPolicy policy,
            KeyBudget budget,
            int reservedUnits) {
        long byteBudget = budget.reportBytes();
        minBytesForDeferrableKey = byteBudget - budget.deferrableBytes();
        this.draft = draft;
        this.offsets = offsets;
        minRetainedCount = Math.min(EVICTION_FRACTION * draft.getPlannedBorder(), (double)
                (draft.getPlannedBorder() - draft.getBorderNoise()));
        this.policy = policy;
        function = policy.createFunction(draft);
        List<Key> keys = draft.getKeys();
        indexes = new HashMap<>(2 * keys.size());
        for (Key key : keys) {
            locatorIndexes.set(indexes.size(), key.isLocator());
            indexes.put(key, indexes.size());
        }
        counts = readNamedCounts(cut);
        remainingCapacity = draft.limits().capacity();
        remainingBytes = byteBudget;
        retainRequiredEntries();
        selectDeactivatedEntries(reservedUnits);
        int maxNewKeys = (int) Math.max(0, Math.min(remainingCapacity, byteBudget / BYTES_PER_ADDED_COUNT + 1));
        LargeKeyFinder.Result found = finder.find(draft, offsets, cut, counts, maxNewKeys, Math.max(0, byteBudget));
        grownDormantCount = found.grownDormantCount();
        minRankedCount = draft.limits().allowsLocators() ? LocatorPolicy.estimateRankedCount(draft, counts, found.largest().keys()) : 0;
        located = new LocatedNames(
                function, locatorIndexes.stream().mapToObj(keys::get).toList(), cut, found.largest(), offsets);
        addRequestedNames();
        reactivateKeys(found.exceedingKeys());
        selectLargestKeys(found.largest(), budget.maxLargeKeys());
        retainKeysNearBorder();
        locatorIndexes.stream().forEach(this::addRisingName);
        addUnrequestedNames(Math.max(minBytesForDeferrableKey, byteBudget - policy.getUnrequestedBytes(draft)));
        locatorIndexes.stream().forEach(this::completeLocator);
    }

    private long[] readNamedCounts(Cut cut) {
        long[] namedCounts = cut.getCounts(
                draft.getKeys().stream().filter(key -> !key.isLocator()).toList());
        long[] allCounts = new long[indexes.size()];
        for (int position = 0, index = -1; position < namedCounts.length; position++) {
            index = locatorIndexes.nextClearBit(index + 1);
            allCounts[index] = namedCounts[position];
        }
        return allCounts;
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
            if (entry.isReported() && !locatorIndexes.get(index) && (isSurplus || entry.getRule().isDormant())) {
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

    /** Takes the largest names first, so that those that collide with them come last. */
    private void addRequestedNames() {
        List<KeyCount> names = locatorIndexes.stream()
                .filter(index -> draft.entries().get(index).getRule().requestsNames())
                .mapToObj(index -> located.getNames(draft.getKeys().get(index)))
                .flatMap(List::stream)
                .sorted(KeyCount.RANKING_ORDER)
                .toList();
        for (KeyCount name : names) {
            Integer index = indexes.get(name.key());
            if (index != null) {
                tryRetain(index);
            } else if (!tryAddWatched(name) && !(remainingCapacity == 0 && tryReplaceLocator(name))) {
                hasWaitingNames |= remainingBytes <= 0;
            }
        }
    }

    private void addRisingName(int index) {
        Entry entry = draft.entries().get(index);
        KeyCount name = retained.get(index) ? findLargestUnstated(entry.key()) : null;
        if (name != null && name.count() >= minRankedCount && entry.isReported() && policy.usesLocators(draft) && !indexes.containsKey(name.key())
                && (io.edgetopk.protocol.certificate.FixedPointRatio.toDouble(entry.slope()) * draft.coverage().total() > 1.5 * name.count() || name.count() > Double.parseDouble(System.getProperty("jr", "1.15")) * draft.getEstimate(entry) + 3 * draft.getDeviation(entry))) {
            var unused = entry.isWatched() ? tryAddWatched(name) : tryReplaceLocator(name) || tryAdd(name);
        }
    }

    /** Names the keys of the locators that {@link LocatorPolicy#prefersName}, while more than {@code minBytes} remain. */
    private void addUnrequestedNames(long minBytes) {
        for (int index = locatorIndexes.nextSetBit(0);
                index >= 0 && remainingBytes > minBytes;
                index = locatorIndexes.nextSetBit(index + 1)) {
            Entry entry = draft.entries().get(index);
            KeyCount name = retained.get(index) ? findLargestUnstated(entry.key()) : null;
            if (name != null && !indexes.containsKey(name.key()) && policy.prefersName(draft, entry)) {
                var unused = entry.isWatched() ? tryAddWatched(name) : tryReplaceLocator(name) || tryAdd(name);
            }
        }
    }

    private boolean tryAddWatched(KeyCount name) {
        return tryAdd(name) && watchedNames.add(name.key());
    }

    /** Gives {@code name} the capacity of its locator's entry, if the border covers the other names under that. */
    private boolean tryReplaceLocator(KeyCount name) {
        Key locator = function.computeLocator(name.key());
        int index = Objects.requireNonNull(indexes.get(locator));
        boolean isNeeded = located.getNames(locator).stream()
                .anyMatch(other -> other.count() > draft.getPlannedBorder() && !other.equals(name) && !isStated(other.key()));
        if (isNeeded || !retained.get(index)) {
            return false;
        }
        release(index);
        if (draft.entries().get(index).isWatched() ? tryAddWatched(name) : tryAdd(name)) {
            return true;
        }
        retain(index);
        return false;
    }

    /** Drops a bound that is no better than the border if the site cannot improve it, because a locator wins the ties that a border can lose. */
    private void completeLocator(int index) {
        KeyCount name = findLargestUnstated(draft.getKeys().get(index));
        long knownCount = name == null ? 0 : name.count();
        counts[index] = Math.max(knownCount, located.getMaxUnknownCount());
        long border = draft.getPlannedBorder();
        if (retained.get(index) && !draft.coverage().findsLocators() && knownCount <= border && counts[index] >= border) {
            release(index);
        }
    }

    private @Nullable KeyCount findLargestUnstated(Key locator) {
        for (KeyCount name : located.getNames(locator)) {
            if (!isStated(name.key())) {
                return name;
            }
        }
        return null;
    }

    /** Returns true if {@code key} has an entry in the next certificate, or becomes dormant. */
    private boolean isStated(Key key) {
        Integer index = indexes.get(key);
        return index == null ? addedKeySet.contains(key) : retained.get(index) || deactivated.get(index);
    }

    private void selectLargestKeys(LargestKeys largest, int maxLargeKeys) {
        List<KeyCount> keys = new ArrayList<>(largest.keys());
        if (!largest.tiesInKeyOrder()) {
            // The order of ties is arbitrary, and one that displaced a tracked key would be sent for nothing.
            keys.sort(Comparator.comparingLong(KeyCount::count)
                    .reversed()
                    .thenComparing(key -> findEntryIndex(key.key()) == null));
        }
        // The store's bound on the omitted counts can exceed the total.
        long omittedCount = Math.min(largest.maxOmittedCount(), draft.coverage().total());
        KeyCount last = null;
        Set<Key> usedLocators = new HashSet<>();
        int remainingKeys = maxLargeKeys;
        for (KeyCount key : keys) {
            boolean isDeferred = remainingKeys-- == 0
                    || (isDeferrable(key) && remainingBytes <= minBytesForDeferrableKey && findEntryIndex(key.key()) == null);
            if (key.count() <= draft.getPlannedBorder() || isDeferred || !tryTrack(key, usedLocators)) {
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

    /** Returns the index of the draft's entry for {@code name}, or else for its locator. */
    private @Nullable Integer findEntryIndex(Key name) {
        Integer index = indexes.get(name);
        return index != null || locatorIndexes.isEmpty() ? index : indexes.get(function.computeLocator(name));
    }

    /**
     * Gives an entry to a key above the border. The keys come by descending count, so a new locator's count bounds the later
     * names under it. Those are named, so that each entry stands for one large key. {@code usedLocators} have theirs already.
     */
    private boolean tryTrack(KeyCount key, Set<Key> usedLocators) {
        Integer index = findEntryIndex(key.key());
        if (addedKeySet.contains(key.key())) {
            return true;
        } else if (index != null) {
            return !locatorIndexes.get(index) || usedLocators.add(draft.getKeys().get(index)) ? tryRetain(index) : tryAdd(key);
        }
        Key locator = policy.usesLocators(draft) && key.count() < minRankedCount && function.shortensName(key.key()) ? function.computeLocator(key.key()) : null;
        return tryAdd(locator != null && usedLocators.add(locator) ? new KeyCount(locator, key.count()) : key);
    }

    /** The border covers the remaining entries, so each of them may stay or go. */
    private void retainKeysNearBorder() {
        for (int index = retained.nextClearBit(0); index < counts.length; index = retained.nextClearBit(index + 1)) {
            if (locatorIndexes.get(index) ? isLocatorNearBorder(index) : isNearBorder(index)) {
                tryRetain(index);
            }
        }
    }

    private boolean isLocatorNearBorder(int index) {
        KeyCount name = findLargestUnstated(draft.getKeys().get(index));
        return name != null && name.count() > minRetainedCount && policy.usesLocators(draft);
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
        addedKeySet.add(key.key());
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

    private void release(int index) {
        retained.clear(index);
        remainingCapacity += Limits.getCapacityUnits(draft.getKeys().get(index));
    }

    private void retain(int index) {
        retained.set(index);
        remainingCapacity -= Limits.getCapacityUnits(draft.entries().get(index).key());
    }
}
