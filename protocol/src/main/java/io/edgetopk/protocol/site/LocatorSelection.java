package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of an {@link EntrySelection} that concerns locators: which keys have one, which get their names, and each locator's count.
 *
 * <p>A locator's count is fixed last, as that of the largest name under it that is left without an entry or an offset. So every
 * choice of names gives a true certificate, provided that the locator of an unnamed key above the border stays.
 */
final class LocatorSelection {
    /** The added names that take over from a watched locator. */
    final Set<Key> watchedNames = new HashSet<>();

    /** True if the byte budget has left out a name that a rule requests. */
    boolean hasWaitingNames;

    private final Certificate draft;
    private final SelectedEntries entries;
    private final LocatorPolicy policy;
    private final Locators function;
    private final int[] locatorIndexes;
    private final LocatedNames located;

    /** The locators that stand for a key above the border already. */
    private final Set<Key> usedLocators = new HashSet<>();

    /** {@code locatorIndexes} are those of the draft's locators, and {@code located} has their names. */
    LocatorSelection(
            Certificate draft,
            SelectedEntries entries,
            LocatorPolicy policy,
            int[] locatorIndexes,
            LocatedNames located) {
        this.draft = draft;
        this.entries = entries;
        this.policy = policy;
        this.locatorIndexes = locatorIndexes;
        this.located = located;
        function = policy.getFunction();
    }

    /** Returns the index of the draft's entry for {@code name}, or else for its locator. */
    @Nullable
    Integer findEntryIndex(Key name) {
        Integer index = entries.findIndex(name);
        return index != null || locatorIndexes.length == 0 ? index : entries.findIndex(function.computeLocator(name));
    }

    /** Takes the largest names first, so that those that merely collide come last. */
    void addRequestedNames() {
        List<KeyCount> names = Arrays.stream(locatorIndexes)
                .filter(index -> draft.entries().get(index).getRule().requestsNames())
                .mapToObj(index -> located.getNames(draft.getKeys().get(index)))
                .flatMap(List::stream)
                .sorted(KeyCount.RANKING_ORDER)
                .toList();
        for (KeyCount name : names) {
            Integer index = entries.findIndex(name.key());
            if (index != null) {
                entries.tryRetain(index);
            } else if (!tryAddName(name)) {
                hasWaitingNames |= entries.getRemainingBytes() <= 0;
            }
        }
    }

    /**
     * Gives an entry to a key above the border. The keys come by descending count, so a new locator's count bounds the later
     * names under it. Those are named, so that each entry stands for one large key.
     */
    boolean tryTrack(KeyCount name) {
        Integer index = findEntryIndex(name.key());
        if (entries.isStated(name.key())) {
            return true;
        } else if (index != null) {
            Key key = draft.getKeys().get(index);
            return (!key.isLocator() || usedLocators.add(key)) ? entries.tryRetain(index) : entries.tryAdd(name);
        }
        Key locator = policy.prefersLocator(name) ? function.computeLocator(name.key()) : null;
        return entries.tryAdd(
                locator != null && usedLocators.add(locator) ? new KeyCount(locator, name.count()) : name);
    }

    /** Keeps the locators of the unnamed keys above {@code minCount}, although the border covers those. */
    void retainLocatorsAbove(double minCount) {
        for (int index : locatorIndexes) {
            KeyCount name = findLargestUnstated(index);
            if (name != null && name.count() > minCount && policy.keepsLocators()) {
                entries.tryRetain(index);
            }
        }
    }

    /** Adds the names that the policy prefers. Those that can wait leave at least {@code minBytes} of the budget. */
    void addUnrequestedNames(long minBytes) {
        for (int index : locatorIndexes) {
            KeyCount name = entries.retained.get(index) ? findLargestUnstated(index) : null;
            if (name != null && entries.findIndex(name.key()) == null) {
                Entry entry = draft.entries().get(index);
                if (policy.needsNameNow(entry, name)
                        || (entries.getRemainingBytes() > minBytes && policy.prefersName(entry))) {
                    tryAddName(name);
                }
            }
        }
    }

    /**
     * Keeps, until the next cut, each name whose locator has an entry. The planner releases a name that the border would bound as well.
     * But the locator's bound applies instead and can be looser, so the rounds of one cut could release and request two names in turn for ever.
     */
    void retainNamesUnderLocators() {
        if (policy.isNewCut() || locatorIndexes.length == 0) {
            return;
        }
        List<Key> keys = draft.getKeys();
        for (int index = entries.retained.nextClearBit(0);
                index < keys.size();
                index = entries.retained.nextClearBit(index + 1)) {
            if (entries.isStated(function.computeLocator(keys.get(index)))) {
                entries.tryRetain(index);
            }
        }
    }

    /**
     * Sets each locator's element of {@code counts}, once all names are selected. Drops a bound that is no better than the border if
     * the site cannot improve it, because a locator wins the ties that the border can lose.
     */
    void completeCounts(long[] counts) {
        long border = draft.getPlannedBorder();
        for (int index : locatorIndexes) {
            KeyCount name = findLargestUnstated(index);
            long knownCount = name == null ? 0 : name.count();
            counts[index] = Math.max(knownCount, located.getMaxUnknownCount());
            if (entries.retained.get(index)
                    && !draft.coverage().findsLocators()
                    && knownCount <= border
                    && counts[index] >= border) {
                entries.release(index);
            }
        }
    }

    /** Returns the reported entry of the locator of an added {@code key}, which has its history. */
    @Nullable
    Entry findPreviousEntry(Key key) {
        Integer index = key.isLocator() ? null : findEntryIndex(key);
        return index == null || !draft.entries().get(index).isReported()
                ? null
                : draft.entries().get(index);
    }

    /** Adds a name whose locator has an entry. That entry ends if it is not needed, and is unwatched or takes the last capacity. */
    private boolean tryAddName(KeyCount name) {
        int index = Objects.requireNonNull(findEntryIndex(name.key()));
        boolean isWatched = draft.entries().get(index).isWatched();
        boolean isReplaced = entries.retained.get(index)
                && (!isWatched || entries.getRemainingCapacity() == 0)
                && located.getNames(draft.getKeys().get(index)).stream()
                        .allMatch(other -> other.count() <= draft.getPlannedBorder()
                                || other.equals(name)
                                || entries.isStated(other.key()));
        if (isReplaced) {
            entries.release(index);
        }
        boolean isAdded = entries.tryAdd(name);
        if (isAdded && isWatched) {
            watchedNames.add(name.key());
        } else if (!isAdded && isReplaced) {
            entries.retain(index);
        }
        return isAdded;
    }

    private @Nullable KeyCount findLargestUnstated(int index) {
        for (KeyCount name : located.getNames(draft.getKeys().get(index))) {
            if (!entries.isStated(name.key())) {
                return name;
            }
        }
        return null;
    }
}
