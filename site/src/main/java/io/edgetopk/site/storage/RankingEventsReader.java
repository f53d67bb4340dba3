package io.edgetopk.site.storage;

import io.edgetopk.site.storage.count.ProjectionBuffer;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what {@link RankingEvents} wrote, and counts it. Reusable. */
final class RankingEventsReader {
    private final long[] weights = new long[LogRecords.MAX_ID_COUNT];
    private final int[] selectedIds = new int[LogRecords.MAX_ID_COUNT];
    private final List<long[]> targets = new ArrayList<>();

    // For each sequence of events with one target.
    private final IntArrayList targetIndexes = new IntArrayList();
    private final IntArrayList sequenceEnds = new IntArrayList();

    private int[] eventIds = {};
    private int eventCount;
    private boolean hasWeights;

    void readEvents(ByteReader input, int[] ids, int idCount) {
        eventCount = input.readVarintAsInt();
        eventIds = eventCount == idCount ? ids : selectedIds;
        if (eventCount != idCount) {
            var bitmap = BitSet.valueOf(input.readByteArray());
            for (int index = 0, idIndex = -1; index < eventCount; index++) {
                idIndex = bitmap.nextSetBit(idIndex + 1);
                selectedIds[index] = ids[idIndex];
            }
        }
        hasWeights = input.readVarint() != 0;
        input.readVarints(weights, hasWeights ? eventCount : 0);
        targets.clear();
        targetIndexes.clear();
        sequenceEnds.clear();
    }

    void readTargets(ByteReader input, int rankingCount) {
        long pane = 0;
        for (int count = input.readVarintAsInt(); count > 0; count--) {
            long[] panes = new long[rankingCount];
            for (int index = 0; index < rankingCount; index++) {
                pane += input.readSignedVarint();
                panes[index] = pane;
            }
            targets.add(panes);
        }
        for (int end = 0; end < eventCount; sequenceEnds.add(end)) {
            targetIndexes.add(input.readVarintAsInt());
            end += input.readVarintAsInt();
        }
    }

    /** Format version 2 has one ranking, and for each sequence its pane, less the previous one, and its length. */
    void readVersion2Panes(ByteReader input) {
        long pane = 0;
        for (int end = 0; end < eventCount; sequenceEnds.add(end)) {
            pane += input.readSignedVarint();
            targetIndexes.add(targets.size());
            targets.add(new long[] {pane});
            end += input.readVarintAsInt();
        }
    }

    /** {@code rankings} are those of the record, with null for each that has been deleted. */
    void addEventsTo(ProjectionBuffer buffer, List<@Nullable RankingCounts> rankings, long revision) {
        long[] targetWeights = new long[targets.size()];
        for (int sequence = 0, start = 0, end; sequence < sequenceEnds.size(); sequence++, start = end) {
            end = sequenceEnds.getInt(sequence);
            targetWeights[targetIndexes.getInt(sequence)] +=
                    hasWeights ? Arrays.stream(weights, start, end).sum() : end - start;
        }
        buffer.startRecord();
        int[] bufferIndexes = new int[targets.size()];
        Arrays.setAll(bufferIndexes, index -> buffer.addTarget(rankings, targets.get(index), targetWeights[index]));
        for (int sequence = 0, start = 0, end; sequence < sequenceEnds.size(); sequence++, start = end) {
            end = sequenceEnds.getInt(sequence);
            buffer.addEvents(
                    revision,
                    bufferIndexes[targetIndexes.getInt(sequence)],
                    eventIds,
                    hasWeights ? weights : null,
                    start,
                    end);
        }
    }
}
