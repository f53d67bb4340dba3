package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.table.KeyColumn;
import io.edgetopk.site.storage.table.KeyDictionary;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Turns the counts of another directory into log records. New keys get ids, which is its only effect on the state. */
final class ChunkEncoder {
    private final StoreState state;
    private final ByteWriter output;
    private final RankingEvents events = new RankingEvents();

    ChunkEncoder(StoreState state, ByteWriter output) {
        this.state = state;
        this.output = output;
    }

    /** {@code paneMapping} gives the pane of {@code ranking} for each pane of {@code chunk}. */
    void writeChunk(
            RankingCounts ranking, MergeStep.Chunk chunk, LongUnaryOperator paneMapping, EventCounts eventCounts) {
        var bytes = new ByteWriter();
        chunk.keys().forEach(key -> bytes.writeBytes(key, 0, key.length));
        var keys = new KeyColumn();
        keys.reset(bytes.getBytes());
        events.reset(List.of(ranking));
        for (int index = 0, offset = 0; index < chunk.keys().size(); index++) {
            keys.addKey(offset, chunk.keys().get(index).length);
            offset += keys.getLength(index);
            long pane = paneMapping.applyAsLong(chunk.panes()[index]);
            events.addEvent(index, chunk.counts()[index], events.resolveTarget(LongList.of(pane)));
        }
        int[] ids = new int[keys.getSize()];
        KeyDictionary dictionary = state.getCounts().getDictionary();
        dictionary.resolveIds(keys, ids);
        LogRecords.writeKeyIds(output, ids, ids.length, dictionary.getKeyCount());
        LogRecords.writeRankingEvents(output, eventCounts, events, ids.length);
    }
}
