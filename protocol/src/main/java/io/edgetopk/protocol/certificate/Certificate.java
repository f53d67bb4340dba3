package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * A site's complete statement about its counts at one watermark. Immutable. It states that:
 *
 * <ol>
 *   <li>a key without an entry has a count of at most {@link #getBorder()};
 *   <li>an entry's count is within {@link #getGuardWidth} of {@link #getEstimate};
 *   <li>an entry has gained at most {@link #getSlack} on its predecessor, relative to their estimates.
 * </ol>
 *
 * <p>The third is the local rule of Babcock and Olston: with the offsets {@code d[a] - d[b] = estimate[b] -
 * estimate[a] + slack}, it says that the adjusted count of {@code a} is at least that of {@code b}.
 *
 * <p>Both ends derive the next certificate with {@link #adopt} and {@link #apply}, so they stay identical.
 *
 * @param eventsPerTick the usual growth of the watermark in a tick, or 0 while the site is idle
 * @param planEpoch the number of plans adopted in this stream
 * @param entries in ascending order of handle
 */
public record Certificate(
        long watermark,
        long eventsPerTick,
        long planEpoch,
        Limits limits,
        long raisedBorder,
        int nextHandle,
        List<Entry> entries) {

    /** With at most 8,000 sites, no sum of counts overflows. At 200,000 events/s this lasts 178 years. */
    public static final long MAX_WATERMARK = 1L << 50;

    public static final Certificate EMPTY = new Certificate(0, 0, 0, Limits.NONE, 0, 1, List.of());

    /** The guard of an unwatched key is the planned border divided by this. */
    public static final int LOCAL_GUARD_DIVISOR = 8;

    public Certificate {
        entries = EntryList.copyOf(entries);
    }

    public long getPlannedBorder() {
        return FixedPointRatio.multiply(limits.borderShare(), watermark);
    }

    public long getBorder() {
        return Math.max(getPlannedBorder(), raisedBorder);
    }

    public long getEstimate(Entry entry) {
        return entry.estimateAt(watermark);
    }

    /** Returns the Poisson standard deviation of the key's count over one tick: the unit of {@link SlackLevel}. */
    public double getDeviation(Entry entry) {
        return Math.sqrt(FixedPointRatio.toDouble(entry.slope()) * eventsPerTick);
    }

    /** An idle site has no guards, so its counts are exact. */
    public long getGuardWidth(Entry entry) {
        if (entry.anchorWatermark() == watermark || eventsPerTick == 0) {
            return 0;
        }
        return entry.isWatched()
                ? (long) (SlackLevel.getMultiple(entry.guard()) * getDeviation(entry))
                : getPlannedBorder() / LOCAL_GUARD_DIVISOR;
    }

    public long getSlack(Entry predecessor, Entry entry) {
        return (long) (SlackLevel.getMultiple(entry.slack()) * (getDeviation(predecessor) + getDeviation(entry)) / 2);
    }

    /** Returns true if a report at this watermark must give the entry's count, whatever it is. */
    public boolean isCountDue(Entry entry) {
        return !entry.isReported()
                || (entry.anchorWatermark() != watermark && getGuardWidth(entry) == 0 && getDeviation(entry) >= 1);
    }

    public long getLowerBound(Entry entry) {
        return Math.max(0, getEstimate(entry) - getGuardWidth(entry));
    }

    public long getUpperBound(Entry entry) {
        return Math.min(watermark, getEstimate(entry) + getGuardWidth(entry));
    }

    /** Returns the index of the entry with {@code handle}, or -1. */
    public int findIndex(int handle) {
        return getEntryList().findIndex(handle);
    }

    /** Returns the entries' keys, in their order. */
    public List<Key> getKeys() {
        return getEntryList().getKeys();
    }

    /** Returns the capacity that the entries take. */
    public int getCapacityUnits() {
        return getEntryList().getCapacityUnits();
    }

    /** Returns true if {@code capacity} may be what keeps the site from tracking another key. */
    public boolean isAtCapacity(int capacity) {
        return getCapacityUnits() + Limits.MAX_KEY_UNITS > capacity;
    }

    /** Returns a draft with the plans' rules. A draft states nothing until {@link #apply} completes it. */
    public Certificate adopt(Iterable<Plan> plans) {
        Certificate draft = this;
        for (Plan plan : plans) {
            draft = draft.adopt(plan);
        }
        return draft;
    }

    private Certificate adopt(Plan plan) {
        Map<Key, Integer> handles = findHandles(plan.newKeys());
        List<Entry> appended = new ArrayList<>();
        int[] newKeyHandles = new int[plan.newKeys().size()];
        for (int index = 0; index < newKeyHandles.length; index++) {
            newKeyHandles[index] = handles.computeIfAbsent(plan.newKeys().get(index), key -> {
                int handle = nextHandle + appended.size();
                appended.add(Entry.createUnreported(handle, key));
                return handle;
            });
        }
        EntryList extended = getEntryList().splice(new BitSet(), appended);
        IntUnaryOperator resolveHandle = reference -> reference < 0 ? newKeyHandles[-1 - reference] : reference;
        List<EntryList.RuleChange> changes = new ArrayList<>();
        for (Plan.Assignment assignment : plan.assignments()) {
            Rule rule = assignment.rule();
            int index = extended.findIndex(resolveHandle.applyAsInt(assignment.reference()));
            int predecessor = resolveHandle.applyAsInt(rule.predecessor());
            if (extended.findIndex(predecessor) < 0) {
                predecessor = Rule.NO_PREDECESSOR;
            }
            if (index >= 0) {
                changes.add(new EntryList.RuleChange(index, new Rule(rule.guard(), predecessor, rule.slack())));
            }
        }
        return new Certificate(
                watermark,
                eventsPerTick,
                planEpoch + 1,
                plan.limits() == null ? limits : plan.limits(),
                raisedBorder,
                nextHandle + appended.size(),
                extended.withRules(changes));
    }

    /**
     * Returns a draft with the same entries at {@code newWatermark}.
     *
     * @throws MalformedDataException if the watermark goes back or is too large
     */
    public Certificate advanceTo(long newWatermark, long newEventsPerTick) {
        checkRange("watermark", newWatermark, watermark, MAX_WATERMARK);
        return new Certificate(newWatermark, newEventsPerTick, planEpoch, limits, 0, nextHandle, entries);
    }

    /**
     * Returns the certificate that a report describes. The diff has every count that {@link #isCountDue}.
     *
     * @throws MalformedDataException if the diff does not fit this certificate
     */
    public Certificate apply(CertificateDiff diff) {
        long newWatermark = diff.watermark();
        checkRange("raisedBorder", diff.raisedBorder(), 0, newWatermark);
        diff.exactCounts().forEach(exact -> checkRange("count", exact.count(), 0, newWatermark));
        BitSet evicted = new BitSet();
        diff.evictedIndexes().forEach(evicted::set);
        Map<Key, Integer> handles =
                findHandles(diff.addedKeys().stream().map(KeyCount::key).toList());
        List<Entry> appended = new ArrayList<>();
        for (KeyCount added : diff.addedKeys()) {
            int handle = nextHandle + appended.size();
            if (handles.put(added.key(), handle) != null) {
                throw new MalformedDataException("the report adds a key that is tracked already");
            }
            long count = checkRange("count", added.count(), 0, newWatermark);
            appended.add(Entry.createUnreported(handle, added.key()).withAnchor(newWatermark, count));
        }
        EntryList updated =
                getEntryList().withAnchors(newWatermark, diff.exactCounts()).splice(evicted, appended);
        checkRange("entry count", updated.size(), 0, 2L * Limits.MAX_CAPACITY);
        return new Certificate(
                newWatermark,
                diff.eventsPerTick(),
                planEpoch,
                limits,
                diff.raisedBorder(),
                nextHandle + appended.size(),
                updated);
    }

    /** Returns a mutable map with the handle of each of {@code keys} that has an entry. */
    private Map<Key, Integer> findHandles(List<Key> keys) {
        Map<Key, Integer> handles = new HashMap<>();
        if (!keys.isEmpty()) {
            Set<Key> keySet = new HashSet<>(keys);
            for (Entry entry : entries) {
                if (keySet.contains(entry.key())) {
                    handles.put(entry.key(), entry.handle());
                }
            }
        }
        return handles;
    }

    private EntryList getEntryList() {
        return (EntryList) entries;
    }
}
