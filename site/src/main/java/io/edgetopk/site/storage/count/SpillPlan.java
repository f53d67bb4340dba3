package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import io.edgetopk.site.storage.table.KeyDictionary;
import io.edgetopk.site.storage.table.LargestIds;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Which keys a spill would retain, chosen in the background from the deltas at one moment. Any choice is correct.
 *
 * @param retainedIds ascending: in each ranking, the largest keys and those that grew the most since the last spill.
 *     Without the latter, a newly hot key would move to disk at every spill, until it raised the bound on the runs.
 * @param deadKeyCount how many keys no ranking counts any more
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SpillPlan(int[] retainedIds, int deadKeyCount) {
    /** The size of each retained set. The counts on disk then stay below the border for every allowed k. */
    private static final int MAX_HOT_KEY_COUNT = 16_384;

    /** Each kind of retained set takes at most this fraction of the table, in all rankings together. */
    private static final int RETAINED_DIVISOR = 16;

    /**
     * Keys with more than this fraction of a top key's total are retained beyond {@link #MAX_HOT_KEY_COUNT}. Finished
     * video segments stay that large for ever, and one of them in a run would make every later spill need a scan.
     */
    private static final int NEAR_TOP_DIVISOR = 8;

    /** A ranking needs the keys down to its border, which lies below rank k, however many rankings share the table. */
    private static final int KEYS_PER_RANK = 4;

    /** Those keys take at most this fraction of the table, in all rankings together. */
    private static final int RANKED_DIVISOR = 4;

    /** One ranking's k, its deltas, and the totals that its first ids had when they were retained. */
    record Input(int k, List<Delta> deltas, Delta retainedTotals) {}

    /** Looks at the first {@code keyCount} keys, which have {@code keyBytes}. */
    static SpillPlan create(KeyDictionary keys, int keyCount, long keyBytes, List<Input> rankings) {
        int divisor = RETAINED_DIVISOR * Math.max(1, rankings.size());
        int capacity = Math.max(1, Math.min(MAX_HOT_KEY_COUNT, keyCount / divisor));
        var liveIds = new BitSet(keyCount);
        var retainedIds = new BitSet();
        var merger = new DeltaMerger();
        for (Input ranking : rankings) {
            // A single event shows nothing about a key.
            var byTotal = new LargestIds(capacity, 1);
            var byGrowth = new LargestIds(capacity, 1);
            var top = new LargestIds(RankingDefinition.DEFAULT_K, 0);
            Delta.Cursor retainedTotals = ranking.retainedTotals().openCursor();
            merger.visitSums(ranking.deltas(), (id, total) -> {
                liveIds.set(id);
                top.offerId(id, total);
                byTotal.offerId(id, total);
                byGrowth.offerId(id, total - retainedTotals.advanceTo(id));
            });
            retainIds(keys, byTotal.selectIds(), keyBytes / divisor, retainedIds);
            retainIds(keys, byGrowth.selectIds(), keyBytes / divisor, retainedIds);
            top.selectIds();
            long nearTopTotal = top.getFloor() / NEAR_TOP_DIVISOR;
            if (nearTopTotal > 1 && byTotal.getFloor() > nearTopTotal) {
                var nearTop = new LargestIds(Math.max(1, keyCount / divisor), nearTopTotal);
                merger.visitSums(ranking.deltas(), nearTop::offerId);
                retainIds(keys, nearTop.selectIds(), keyBytes / divisor, retainedIds);
            }
        }
        retainRankedIds(keys, keyCount, keyBytes, rankings, capacity, retainedIds);
        int liveCount = liveIds.cardinality();
        // A table that is mostly dead keeps its few live keys, and so writes no run.
        if (liveCount <= Math.min(MAX_HOT_KEY_COUNT, keyCount / 2)) {
            retainIds(keys, liveIds.stream().toArray(), keyBytes / 2, retainedIds);
        }
        return new SpillPlan(retainedIds.stream().toArray(), keyCount - liveCount);
    }

    /** Serves the rankings for which {@code capacity} is too small and whose top k can fit, by ascending k. A key that they share counts once. */
    private static void retainRankedIds(
            KeyDictionary keys, int keyCount, long keyBytes, List<Input> rankings, int capacity, BitSet retainedIds) {
        int remainingCount = keyCount / RANKED_DIVISOR;
        long remainingBytes = keyBytes / RANKED_DIVISOR;
        for (Input ranking : rankings.stream()
                .filter(input -> KEYS_PER_RANK * input.k() > capacity && input.k() <= keyCount / RANKED_DIVISOR)
                .sorted(Comparator.comparingInt(Input::k))
                .toList()) {
            var largest = new LargestIds(KEYS_PER_RANK * ranking.k(), 1);
            new DeltaMerger().visitSums(ranking.deltas(), largest::offerId);
            for (int id : largest.selectIds()) {
                if (!retainedIds.get(id)) {
                    if (--remainingCount < 0 || (remainingBytes -= keys.getKey(id).length) < 0) {
                        return;
                    }
                    retainedIds.set(id);
                }
            }
        }
    }

    /** Stops at {@code maxKeyBytes}, so that long keys cannot fill the next table. */
    private static void retainIds(KeyDictionary keys, int[] ids, long maxKeyBytes, BitSet retainedIds) {
        long remainingBytes = maxKeyBytes;
        for (int index = 0; index < ids.length && (remainingBytes -= keys.getKey(ids[index]).length) >= 0; index++) {
            retainedIds.set(ids[index]);
        }
    }
}
