package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.table.KeyColumn;
import io.edgetopk.site.storage.table.PaneCounts;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Turns the records of a batch into log records: key ids, and for each ranking which of them it counts, with which
 * weight and in which pane. New keys get ids, which is its only effect on the state.
 */
final class BatchEncoder {
    /** A selection with less than this fraction of the ids repeats its ids, which is shorter than a bitmap of them. */
    private static final int SPARSE_DIVISOR = 32;

    private static final EventCounts NO_EVENTS = new EventCounts(0, 0, 0);

    /** The rankings with one selection, and its events. */
    private record Group(List<RankingCounts> rankings, EventSelection.Events events) {}

    private final StoreState state;
    private final ByteWriter output;
    private final KeyColumn keys = new KeyColumn();
    private final int[] ids = new int[LogRecords.MAX_ID_COUNT];

    /** For each record of a chunk that has an id, the index of that in {@link #ids}. */
    private final int[] idIndexes = new int[LogRecords.MAX_ID_COUNT];

    private final int[] sparseIds = new int[LogRecords.MAX_ID_COUNT / SPARSE_DIVISOR];
    private final RankingEvents events = new RankingEvents();

    BatchEncoder(StoreState state, ByteWriter output) {
        this.state = state;
        this.output = output;
    }

    /** Writes the {@code records}, which are indexes into {@code batch}, for each of {@code rankings}. */
    void writeRecords(EventBatch batch, int[] records, List<RankingCounts> rankings) {
        for (RankingCounts ranking : rankings) {
            if (ranking.getDefinition().window() instanceof Window.Closing closing && !ranking.needsBackfill()) {
                closeLatePanes(batch, records, ranking, closing);
            }
        }
        LogRecords.writeWatermarkIncrement(output, records.length);
        Map<KeyColumn, Map<EventSelection, List<RankingCounts>>> rankingsByKeys = new LinkedHashMap<>();
        for (RankingCounts ranking : rankings) {
            KeyColumn column =
                    batch.getColumn(ranking.getDefinition().projection()).getKeys();
            rankingsByKeys
                    .computeIfAbsent(column, unused -> new LinkedHashMap<>())
                    .computeIfAbsent(EventSelection.of(batch, ranking), unused -> new ArrayList<>())
                    .add(ranking);
        }
        if (records.length == batch.getEventCount()
                && records.length <= ids.length
                && rankings.stream().allMatch(ranking -> countsEachRecordOnce(batch, ranking))) {
            rankingsByKeys.forEach(this::writeWholeColumn);
            return;
        }
        rankingsByKeys.forEach((column, users) -> {
            List<Group> groups = new ArrayList<>();
            var keyedRecords = new BitSet();
            users.forEach((selection, group) -> groups.add(new Group(group, selection.selectEvents(batch, records))));
            groups.forEach(group -> keyedRecords.or(group.events().records()));
            for (int start = 0; start < batch.getEventCount(); start += ids.length) {
                resolveIds(column, keyedRecords, start);
                writeChunk(batch, groups, start, keys.getSize());
                keys.reset(new byte[0]);
            }
        });
    }

    /** Writes counts that take no position, as those of a merge or a backfill. */
    void writeCounts(RankingCounts ranking, PaneCounts counts, EventCounts eventCounts) {
        for (int start = 0; start == 0 || start < counts.getSize(); start += ids.length) {
            int count = Math.min(counts.getSize() - start, ids.length);
            counts.resolveIds(state.getCounts().getDictionary(), start, count, ids);
            events.reset(List.of(ranking));
            for (int index = 0, target = 0; index < count; index++) {
                long pane = counts.getPane(start + index);
                if (index == 0 || pane != counts.getPane(start + index - 1)) {
                    target = events.resolveTarget(LongList.of(pane));
                }
                events.addEvent(index, counts.getCount(start + index), target);
            }
            writeIds(ids, count);
            LogRecords.writeRankingEvents(output, start == 0 ? eventCounts : NO_EVENTS, events, count);
        }
    }

    /**
     * The first event that is saved after its period's grace and the closing delay closes that period permanently, so that it has exactly
     * its events up to one watermark, even if the clock goes back. A closed pane takes no backfill either, so none closes during one.
     */
    private void closeLatePanes(EventBatch batch, int[] records, RankingCounts ranking, Window.Closing closing) {
        long lateBeforeMs = closing.getPaneStartMs(
                batch.findClosedUntilMs(closing.calendar().graceMs()));
        if (batch.getMinEventTimeMs() >= lateBeforeMs) {
            return;
        }
        Set<Long> panes = new TreeSet<>();
        for (int record : records) {
            long timeMs = batch.getEventTimeMs(record);
            if (timeMs < lateBeforeMs && timeMs >= closing.startMs()) {
                panes.add(closing.getPaneStartMs(timeMs));
            }
        }
        panes.stream()
                .filter(pane -> !ranking.isPaneClosed(pane))
                .forEach(pane -> LogRecords.writePaneClose(output, ranking.getNumber(), pane));
    }

    private static boolean countsEachRecordOnce(EventBatch batch, RankingCounts ranking) {
        ProjectedColumn column = batch.getColumn(ranking.getDefinition().projection());
        return !column.hasWeights()
                && column.getCounted().cardinality() == batch.getEventCount()
                && ranking.getDefinition().window().isAllTime();
    }

    /** The common case, which needs no pass over the records but the lookup. */
    private void writeWholeColumn(KeyColumn column, Map<EventSelection, List<RankingCounts>> users) {
        state.getCounts().getDictionary().resolveIds(column, ids);
        writeIds(ids, column.getSize());
        for (List<RankingCounts> group : users.values()) {
            events.reset(group);
            events.selectAll(column.getSize());
            LogRecords.writeRankingEvents(output, new EventCounts(column.getSize(), 0, 0), events, column.getSize());
        }
    }

    private void writeIds(int[] keyIds, int count) {
        LogRecords.writeKeyIds(
                output, keyIds, count, state.getCounts().getDictionary().getKeyCount());
    }

    /** Looks up the chunk from {@code start}. It leaves out the keys that no ranking counts, so that they take no memory. */
    private void resolveIds(KeyColumn source, BitSet keyedRecords, int start) {
        keys.reset(source.getBytes());
        for (int record = findInChunk(keyedRecords, start, start);
                record >= 0;
                record = findInChunk(keyedRecords, record + 1, start)) {
            idIndexes[record - start] = keys.getSize();
            keys.addKey(source.getOffset(record), source.getLength(record));
        }
        state.getCounts().getDictionary().resolveIds(keys, ids);
    }

    /** The first chunk has the event counts of the whole batch. */
    private void writeChunk(EventBatch batch, List<Group> groups, int start, int idCount) {
        List<Group> sparseGroups = new ArrayList<>();
        boolean areIdsWritten = false;
        for (Group group : groups) {
            BitSet records = group.events().records();
            int eventCount = (batch.getEventCount() <= ids.length ? records : records.get(start, start + ids.length))
                    .cardinality();
            if (eventCount == 0 && getEventCounts(group, start).equals(NO_EVENTS)) {
                continue;
            } else if (eventCount < idCount / SPARSE_DIVISOR) {
                sparseGroups.add(group);
                continue;
            } else if (!areIdsWritten) {
                writeIds(ids, idCount);
                areIdsWritten = true;
            }
            collectEvents(batch, group, start, /* isSparse= */ false);
            LogRecords.writeRankingEvents(output, getEventCounts(group, start), events, idCount);
        }
        for (Group group : sparseGroups) {
            int eventCount = collectEvents(batch, group, start, /* isSparse= */ true);
            writeIds(sparseIds, eventCount);
            LogRecords.writeRankingEvents(output, getEventCounts(group, start), events, eventCount);
        }
    }

    /** Fills {@link #events}, with indexes into {@link #ids} or {@link #sparseIds}, and returns their number. */
    private int collectEvents(EventBatch batch, Group group, int start, boolean isSparse) {
        BitSet records = group.events().records();
        ProjectedColumn column = group.events().column();
        events.reset(group.rankings());
        int count = 0;
        for (int record = findInChunk(records, start, start);
                record >= 0;
                record = findInChunk(records, record + 1, start)) {
            int idIndex = idIndexes[record - start];
            if (isSparse) {
                sparseIds[count] = ids[idIndex];
                idIndex = count;
            }
            events.addEvent(idIndex, column.getWeight(record), events.resolveTarget(batch.getEventTimeMs(record)));
            count++;
        }
        return count;
    }

    /** Returns the first of {@code records} from {@code first} on, or -1 if the chunk from {@code start} has none. */
    private static int findInChunk(BitSet records, int first, int start) {
        int record = records.nextSetBit(first);
        return record - start < LogRecords.MAX_ID_COUNT ? record : -1;
    }

    private static EventCounts getEventCounts(Group group, int start) {
        return start == 0 ? group.events().counts() : NO_EVENTS;
    }
}
