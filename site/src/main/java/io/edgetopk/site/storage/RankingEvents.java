package io.edgetopk.site.storage;

import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The events that some rankings with one projection count among the ids of a {@code KEY_IDS} record, and their form in the log. An
 * event's <i>target</i> is its pane in each of the rankings. Reusable.
 *
 * <p>The form is: the event count; a bitmap over the ids, unless each is an event; 1 and the weights, or 0 if each is 1;
 * the number of targets, and their panes, each less the previous one; and for each sequence of events with one target,
 * the target's index and the sequence's length.
 */
final class RankingEvents {
    /** Every pane starts at a whole second. */
    private static final long PANE_ALIGNMENT_MS = 1000;

    private final int[] idIndexes = new int[LogRecords.MAX_ID_COUNT];
    private final long[] weights = new long[LogRecords.MAX_ID_COUNT];
    private final int[] targetIndexes = new int[LogRecords.MAX_ID_COUNT];
    private final Map<LongList, Integer> indexesByTarget = new LinkedHashMap<>();
    private final Long2IntOpenHashMap targetIndexesBySecond = new Long2IntOpenHashMap();
    private List<RankingCounts> rankings = List.of();
    private long lastSecond;
    private int lastTargetIndex;
    private int eventCount;
    private boolean hasWeights;

    void reset(List<RankingCounts> countingRankings) {
        rankings = countingRankings;
        indexesByTarget.clear();
        targetIndexesBySecond.clear();
        lastSecond = -1;
        eventCount = 0;
        hasWeights = false;
    }

    List<RankingCounts> getRankings() {
        return rankings;
    }

    /** Returns the index of the target of an event at {@code timeMs}. */
    int resolveTarget(long timeMs) {
        long second = timeMs / PANE_ALIGNMENT_MS;
        if (second != lastSecond) {
            lastSecond = second;
            lastTargetIndex = targetIndexesBySecond.computeIfAbsent(second, unused -> resolveTarget(listPanes(timeMs)));
        }
        return lastTargetIndex;
    }

    /** Returns the index of the target with {@code panes}. */
    int resolveTarget(LongList panes) {
        return indexesByTarget.computeIfAbsent(panes, unused -> indexesByTarget.size());
    }

    /** Makes each of {@code idCount} ids an event of weight 1 in rankings over all time. */
    void selectAll(int idCount) {
        eventCount = idCount;
        Arrays.fill(targetIndexes, 0, idCount, resolveTarget(0));
    }

    void addEvent(int idIndex, long weight, int targetIndex) {
        idIndexes[eventCount] = idIndex;
        weights[eventCount] = weight;
        targetIndexes[eventCount++] = targetIndex;
        hasWeights |= weight != 1;
    }

    void writeTo(ByteWriter output, int idCount) {
        output.writeVarint(eventCount);
        if (eventCount < idCount) {
            var bitmap = new BitSet(idCount);
            Arrays.stream(idIndexes, 0, eventCount).forEach(bitmap::set);
            output.writeByteArray(bitmap.toByteArray());
        }
        output.writeVarint(hasWeights ? 1 : 0);
        for (int index = 0; hasWeights && index < eventCount; index++) {
            output.writeVarint(weights[index]);
        }
        output.writeVarint(indexesByTarget.size());
        long previousPane = 0;
        for (LongList panes : indexesByTarget.keySet()) {
            for (long pane : panes.toLongArray()) {
                output.writeSignedVarint(pane - previousPane);
                previousPane = pane;
            }
        }
        for (int start = 0, end; start < eventCount; start = end) {
            // The first index that differs from its successor ends the sequence.
            int lastOffset =
                    Arrays.mismatch(targetIndexes, start, eventCount - 1, targetIndexes, start + 1, eventCount);
            end = lastOffset < 0 ? eventCount : start + lastOffset + 1;
            output.writeVarintPair(targetIndexes[start], end - start);
        }
    }

    private LongList listPanes(long timeMs) {
        var panes = new LongArrayList(rankings.size());
        rankings.forEach(ranking ->
                panes.add(Math.max(0, ranking.getDefinition().window().getPaneStartMs(timeMs))));
        return panes;
    }
}
