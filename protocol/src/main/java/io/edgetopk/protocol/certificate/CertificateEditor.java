package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.CertificateDiff.AddedKey;
import io.edgetopk.protocol.certificate.CertificateDiff.IndexedCount;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next certificate of a stream, at the site and at the coordinator alike. It copies the rows of the base
 * once, before their first change, and makes all further changes in place. So the base stays as it is, whatever fails.
 */
final class CertificateEditor {
    private static final int NO_HANDLE = 0;

    private final RowPool pool;

    /** The result of the last step. The next step may overwrite its entries. */
    private Certificate draft;

    private EntryList entries;
    private boolean ownsEntries;

    CertificateEditor(Certificate base, RowPool pool) {
        this.pool = pool;
        draft = base;
        entries = base.getEntryList();
    }

    /** Returns the result so far. Its entries are valid until the next step. */
    Certificate getDraft() {
        return draft;
    }

    /** Returns the result, with one reference to its entries. No step may follow. */
    Certificate finish() {
        if (!ownsEntries) {
            entries.retain();
        }
        return draft;
    }

    /** See {@link Certificate#adopt}. */
    CertificateEditor adopt(Plan plan) {
        Map<Key, Integer> handles = findHandles(plan.newKeys());
        List<Key> appendedKeys = new ArrayList<>();
        int[] newKeyHandles = new int[plan.newKeys().size()];
        for (int index = 0; index < newKeyHandles.length; index++) {
            Key key = plan.newKeys().get(index);
            if (handles.replace(key, NO_HANDLE, draft.nextHandle() + appendedKeys.size())) {
                appendedKeys.add(key);
            }
            newKeyHandles[index] = handles.getOrDefault(key, NO_HANDLE);
        }
        int firstAppended = splice(new BitSet(), appendedKeys);
        for (int position = 0; position < appendedKeys.size(); position++) {
            entries.get(firstAppended + position).setUnreported(draft.nextHandle() + position, SlackLevel.LOCAL);
        }
        IntUnaryOperator resolveHandle = reference -> reference < 0 ? newKeyHandles[-1 - reference] : reference;
        long digest = Estimator.extendDigest(draft.digest(), plan.newKeys().hashCode());
        for (Plan.Assignment assignment : plan.assignments()) {
            digest = assignRule(assignment, resolveHandle, digest);
        }
        draft = new Certificate(
                draft.coverage(),
                draft.progressPerTick(),
                draft.expiredShare(),
                draft.planEpoch() + 1,
                plan.limits() == null ? draft.limits() : plan.limits(),
                draft.backlog(),
                draft.nextHandle() + appendedKeys.size(),
                entries,
                digest);
        return this;
    }

    /** See {@link Certificate#advanceTo}. */
    CertificateEditor advanceTo(Coverage next, long progressPerTick) {
        next.checkFollows(draft.coverage());
        long expired = draft.coverage().getExpiredUntil(next);
        long share = FixedPointRatio.divide((double) expired, (double) (next.total() + expired));
        if (share != 0) {
            Entry entry = editEntries().createView();
            for (int index = 0; index < entries.size(); index++) {
                Estimator.subtractExpired(entry.moveTo(index), next.progress(), expired, share);
            }
        }
        draft = new Certificate(
                next,
                progressPerTick,
                share,
                draft.planEpoch(),
                draft.limits(),
                draft.backlog(),
                draft.nextHandle(),
                entries,
                draft.digest());
        return this;
    }

    /** See {@link Certificate#apply}. {@code counts} takes the place of the diff's exact counts. */
    CertificateEditor apply(CertificateDiff diff, ExactCounts counts) {
        Coverage coverage = draft.coverage();
        checkRange("raisedBorder", diff.backlog().raisedBorder(), 0, coverage.total());
        checkRange("dormantExcess", diff.backlog().dormantExcess(), 0, coverage.total());
        long digest = draft.digest();
        BitSet removed = new BitSet(0);
        diff.evictedIndexes().forEach(removed::set);
        for (IndexedCount deactivation : diff.deactivations()) {
            removed.set(deactivation.index());
            digest = Estimator.extendDigest(digest, checkRange("offset", deactivation.count(), 0, coverage.total()));
        }
        digest = anchorEntries(counts, digest);
        if (!removed.isEmpty() || !diff.addedKeys().isEmpty()) {
            digest = replaceEntries(removed, diff, digest);
        }
        checkRange("entry count", entries.size(), 0, 2L * Limits.MAX_CAPACITY);
        for (long value : new long[] {
            coverage.watermark(),
            coverage.progress(),
            coverage.total(),
            draft.progressPerTick(),
            draft.getPlannedBorder(),
            removed.hashCode()
        }) {
            digest = Estimator.extendDigest(digest, value);
        }
        draft = new Certificate(
                coverage,
                draft.progressPerTick(),
                draft.expiredShare(),
                draft.planEpoch(),
                draft.limits(),
                diff.backlog(),
                draft.nextHandle() + diff.addedKeys().size(),
                entries,
                digest);
        return this;
    }

    /** Returns {@code digest} extended by the rule, unless the site has evicted the entry. */
    private long assignRule(Plan.Assignment assignment, IntUnaryOperator resolveHandle, long digest) {
        int index = entries.findIndex(resolveHandle.applyAsInt(assignment.reference()));
        if (index < 0) {
            return digest;
        }
        Rule rule = assignment.rule();
        int predecessor = resolveHandle.applyAsInt(rule.predecessor());
        int slack = rule.slack();
        if (predecessor != Rule.NO_PREDECESSOR && entries.findIndex(predecessor) < 0) {
            predecessor = Rule.NO_PREDECESSOR;
            slack = 0;
        }
        editEntries().get(index).setRule(rule.guard(), predecessor, slack);
        long extended = Estimator.extendDigest(Estimator.extendDigest(digest, index), rule.guard());
        return Estimator.extendDigest(Estimator.extendDigest(extended, predecessor), slack);
    }

    /** Returns {@code digest} extended by the new anchors. */
    private long anchorEntries(ExactCounts counts, long digest) {
        if (counts.size() == 0) {
            return digest;
        }
        Entry entry = editEntries().createView();
        long extended = digest;
        for (int position = 0; position < counts.size(); position++) {
            long count = checkRange(
                    "count", counts.getCount(position), 0, draft.coverage().total());
            Estimator.anchorEntry(entry.moveTo(counts.getIndex(position)), draft, count);
            extended = entry.addToDigest(extended);
        }
        return extended;
    }

    /** Removes entries, appends those of the diff's added keys, and returns {@code digest} extended by them. */
    private long replaceEntries(BitSet removed, CertificateDiff diff, long digest) {
        List<Key> addedKeys = new ArrayList<>();
        diff.addedKeys().forEach(added -> addedKeys.add(added.key()));
        Map<Key, Integer> handles = findHandles(addedKeys);
        Map<Integer, Long> offsets = new HashMap<>();
        diff.reactivations()
                .forEach(reactivation -> offsets.put(reactivation.index() - entries.size(), reactivation.count()));
        int firstAppended = splice(removed, addedKeys);
        long extended = digest;
        for (int position = 0; position < addedKeys.size(); position++) {
            AddedKey added = diff.addedKeys().get(position);
            int handle = draft.nextHandle() + position;
            if (!handles.replace(added.key(), NO_HANDLE, handle)) {
                throw new MalformedDataException("the report adds a key that is tracked already");
            }
            Entry entry = entries.get(firstAppended + position);
            entry.setUnreported(handle, added.requested() ? SlackLevel.EXACT : SlackLevel.LOCAL);
            Estimator.startEntry(
                    entry,
                    draft.coverage(),
                    checkRange("count", added.count(), 0, draft.coverage().total()),
                    added.rising() ? estimateRisingSlope(added.count(), offsets.get(position)) : 0);
            extended = entry.addToDigest(extended + added.key().hashCode());
        }
        return extended;
    }

    /** One tick ago the key was somewhere below the border, and more probably near it, or at its {@code offset}. */
    private long estimateRisingSlope(long count, @Nullable Long offset) {
        // The first event beyond an offset says nothing about the rate.
        double growth = offset != null
                ? count - offset - 1.0
                : count - Estimator.RISING_START_SHARE * Math.min(count, draft.getPlannedBorder());
        return Math.max(1, FixedPointRatio.divide(growth, (double) draft.progressPerTick()));
    }

    /** Returns a mutable map with the handle of each of {@code keys}, which is {@link #NO_HANDLE} without an entry. */
    private Map<Key, Integer> findHandles(List<Key> keys) {
        Map<Key, Integer> handles = new HashMap<>();
        // A bit for each hash code spares most entries the lookup.
        long[] filter = new long[Integer.highestOneBit(keys.size() | 1)];
        for (Key key : keys) {
            handles.put(key, NO_HANDLE);
            filter[key.hashCode() >>> 6 & (filter.length - 1)] |= 1L << key.hashCode();
        }
        for (int index = 0; !keys.isEmpty() && index < entries.size(); index++) {
            int hash = entries.getKey(index).hashCode();
            if ((filter[hash >>> 6 & (filter.length - 1)] & 1L << hash) != 0
                    && handles.containsKey(entries.getKey(index))) {
                handles.put(entries.getKey(index), entries.get(index).handle());
            }
        }
        return handles;
    }

    /** Returns the index of the first appended key. */
    private int splice(BitSet removedIndexes, List<Key> appendedKeys) {
        if (!removedIndexes.isEmpty() || !appendedKeys.isEmpty()) {
            entries = editEntries().splice(removedIndexes, appendedKeys);
        }
        return entries.size() - appendedKeys.size();
    }

    private EntryList editEntries() {
        if (!ownsEntries) {
            entries = entries.copy(pool);
            ownsEntries = true;
        }
        return entries;
    }
}
