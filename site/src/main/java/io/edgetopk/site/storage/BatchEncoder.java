package io.edgetopk.site.storage;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.table.KeyColumn;
import io.edgetopk.site.storage.table.KeyDictionary;
import java.util.ArrayList;
import java.util.Arrays;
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
    private final StoreState state;
    private final ByteWriter output;
    private final KeyColumn keys = new KeyColumn();
    private final int[] ids = new int[LogRecords.MAX_ID_COUNT];
    private final boolean[] hasId = new boolean[LogRecords.MAX_ID_COUNT];
    private final RankingEvents events = new RankingEvents();

    BatchEncoder(StoreState state, ByteWriter output) {
        this.state = state;
        this.output = output;
    }

    /** Returns the sum of the weights that {@code ranking} counts, or any value above the limit of its progress. */
    static long sumWeights(EventBatch batch, int[] records, RankingCounts ranking) {
        EventBatch.Column column = batch.getColumn(ranking.getDefinition().projection());
        if (column.weights() == null) {
            return records.length; // An upper bound is enough, because no log has that many records.
        }
        long sum = 0;
        for (int index = 0; index < records.length && sum <= Coverage.MAX_PROGRESS; index++) {
            if (hasCount(batch, column, ranking, records[index])) {
                sum += Math.min(column.getWeight(records[index]), Coverage.MAX_PROGRESS + 1);
            }
        }
        return sum;
    }

    /** Writes the {@code records}, which are indexes into {@code batch}, for each of {@code rankings}. */
    void writeRecords(EventBatch batch, int[] records, List<RankingCounts> rankings) {
        for (RankingCounts ranking : rankings) {
            if (ranking.getDefinition().window() instanceof Window.Closing closing) {
                closeLatePanes(batch, records, ranking, closing);
            }
        }
        LogRecords.writeWatermarkIncrement(output, records.length);
        Map<KeyColumn, List<RankingCounts>> rankingsByKeys = new LinkedHashMap<>();
        for (RankingCounts ranking : rankings) {
            KeyColumn column =
                    batch.getColumn(ranking.getDefinition().projection()).keys();
            rankingsByKeys.computeIfAbsent(column, unused -> new ArrayList<>()).add(ranking);
        }
        if (records.length == batch.getEventCount()
                && records.length <= ids.length
                && rankings.stream().allMatch(ranking -> countsEachRecordOnce(batch, ranking))) {
            rankingsByKeys.forEach(this::writeWholeColumn);
            return;
        }
        for (int start = 0; start < records.length; start += ids.length) {
            int[] chunk = Arrays.copyOfRange(records, start, Math.min(records.length, start + ids.length));
            rankingsByKeys.forEach((column, users) -> {
                writeKeyIds(batch, chunk, column, users);
                users.forEach(ranking -> writeEvents(batch, chunk, ranking));
            });
        }
    }

    /**
     * The first event that is saved after its period's grace closes that period for good, so that the period has exactly
     * its events up to one watermark, even if the clock goes back.
     */
    private void closeLatePanes(EventBatch batch, int[] records, RankingCounts ranking, Window.Closing closing) {
        long lateBeforeMs =
                closing.getPaneStartMs(batch.getTimeMs() - closing.calendar().graceMs());
        Set<Long> panes = new TreeSet<>();
        for (int record : records) {
            long timeMs = batch.getEventTimeMs(record);
            if (timeMs < lateBeforeMs && !isTooOld(batch, ranking, record)) {
                panes.add(closing.getPaneStartMs(timeMs));
            }
        }
        panes.stream()
                .filter(pane -> pane > 0 && !ranking.isPaneClosed(pane))
                .forEach(pane -> LogRecords.writePaneClose(output, ranking.getNumber(), pane));
    }

    private static boolean countsEachRecordOnce(EventBatch batch, RankingCounts ranking) {
        EventBatch.Column column = batch.getColumn(ranking.getDefinition().projection());
        return column.weights() == null
                && !column.keys().hasAbsentKey()
                && ranking.getDefinition().window().isAllTime();
    }

    /** The common case, which needs no pass over the records but the lookup. */
    private void writeWholeColumn(KeyColumn column, List<RankingCounts> users) {
        writeIds(column);
        events.selectAll(column.getSize());
        var eventCounts = new EventCounts(column.getSize(), 0, 0);
        users.forEach(ranking ->
                LogRecords.writeRankingEvents(output, ranking.getNumber(), eventCounts, events, column.getSize()));
    }

    private void writeIds(KeyColumn column) {
        KeyDictionary dictionary = state.getCounts().getDictionary();
        dictionary.resolveIds(column, ids);
        LogRecords.writeKeyIds(output, ids, column.getSize(), dictionary.getKeyCount());
    }

    /** Leaves out the keys that no ranking counts, so that they take no memory. */
    private void writeKeyIds(EventBatch batch, int[] records, KeyColumn source, List<RankingCounts> users) {
        Arrays.fill(hasId, 0, records.length, false);
        for (RankingCounts ranking : users) {
            EventBatch.Column column = batch.getColumn(ranking.getDefinition().projection());
            for (int index = 0; index < records.length; index++) {
                hasId[index] |= hasCount(batch, column, ranking, records[index]);
            }
        }
        keys.reset(source.getBytes());
        for (int index = 0; index < records.length; index++) {
            if (hasId[index]) {
                keys.addKey(source.getOffset(records[index]), source.getLength(records[index]));
            }
        }
        writeIds(keys);
        keys.reset(new byte[0]);
    }

    private void writeEvents(EventBatch batch, int[] records, RankingCounts ranking) {
        EventBatch.Column column = batch.getColumn(ranking.getDefinition().projection());
        Window window = ranking.getDefinition().window();
        events.clear();
        long pane = 0;
        long paneEndMs = 0;
        int idIndex = 0;
        int filteredCount = 0;
        int skippedCount = 0;
        int tooOldCount = 0;
        for (int index = 0; index < records.length; index++) {
            long weight = column.getWeight(records[index]);
            if (weight < 0) {
                filteredCount += weight == EventBatch.FILTERED ? 1 : 0;
                skippedCount += weight == EventBatch.FILTERED ? 0 : 1;
            } else if (isTooOld(batch, ranking, records[index])) {
                skippedCount += batch.hasUnreadableTime(records[index]) ? 1 : 0;
                tooOldCount += batch.hasUnreadableTime(records[index]) ? 0 : 1;
            } else if (weight > 0) {
                long timeMs = batch.getEventTimeMs(records[index]);
                if (!window.isAllTime() && (timeMs < pane || timeMs >= paneEndMs)) {
                    pane = Math.max(0, window.getPaneStartMs(timeMs));
                    paneEndMs = window.getPaneEndMs(timeMs);
                }
                events.addEvent(idIndex, weight, pane);
            }
            idIndex += hasId[index] ? 1 : 0;
        }
        int countedCount = records.length - filteredCount - skippedCount - tooOldCount;
        var eventCounts = new EventCounts(countedCount, skippedCount, tooOldCount);
        LogRecords.writeRankingEvents(output, ranking.getNumber(), eventCounts, events, idIndex);
    }

    private static boolean hasCount(EventBatch batch, EventBatch.Column column, RankingCounts ranking, int record) {
        return column.getWeight(record) > 0 && !isTooOld(batch, ranking, record);
    }

    static boolean isTooOld(EventBatch batch, RankingCounts ranking, int record) {
        return batch.getEventTimeMs(record) < ranking.getWindowStartMs();
    }
}
