package io.edgetopk.site.storage;

import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The events that one ranking counts among the ids of a {@code KEY_IDS} record, and their form in the log. Reusable.
 *
 * <p>The form is: the event count; a bitmap over the ids, unless each is an event; 1 and the weights, or 0 if each is 1;
 * and for each sequence of events in one pane, the pane's difference to the previous one, and the sequence's length.
 */
final class RankingEvents {
    private final int[] idIndexes = new int[LogRecords.MAX_ID_COUNT];
    private final long[] weights = new long[LogRecords.MAX_ID_COUNT];
    private final long[] panes = new long[LogRecords.MAX_ID_COUNT];
    private int eventCount;
    private boolean hasWeights;

    void clear() {
        eventCount = 0;
        hasWeights = false;
    }

    /** Makes each of {@code idCount} ids an event of weight 1 in pane 0. */
    void selectAll(int idCount) {
        eventCount = idCount;
        hasWeights = false;
        Arrays.fill(panes, 0, idCount, 0);
    }

    void addEvent(int idIndex, long weight, long pane) {
        idIndexes[eventCount] = idIndex;
        weights[eventCount] = weight;
        panes[eventCount++] = pane;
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
        for (int start = 0, end = 0; start < eventCount; start = end) {
            while (end < eventCount && panes[end] == panes[start]) {
                end++;
            }
            output.writeSignedVarint(panes[start] - (start == 0 ? 0 : panes[start - 1]));
            output.writeVarint(end - start);
        }
    }

    /** Reads what {@link #writeTo} wrote, and counts it in {@code ranking} unless that has been deleted. */
    void applyFrom(ByteReader input, int[] ids, int idCount, @Nullable RankingCounts ranking, long watermark) {
        int count = input.readVarintAsInt();
        int[] eventIds = count == idCount
                ? ids
                : BitSet.valueOf(input.readByteArray()).stream()
                        .map(index -> ids[index])
                        .toArray();
        boolean isWeighted = input.readVarint() != 0;
        for (int index = 0; isWeighted && index < count; index++) {
            weights[index] = input.readVarint();
        }
        long pane = 0;
        for (int start = 0, end; start < count; start = end) {
            pane += input.readSignedVarint();
            end = start + input.readVarintAsInt();
            if (ranking != null) {
                ranking.addEvents(watermark, pane, eventIds, isWeighted ? weights : null, start, end);
            }
        }
    }
}
