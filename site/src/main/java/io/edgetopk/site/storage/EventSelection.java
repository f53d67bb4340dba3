package io.edgetopk.site.storage;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.count.RankingCounts;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Which records of one batch a ranking counts, and with which weights. Rankings with equal selections share each pass
 * over the records.
 *
 * @param startMs the time before which records are too old, or 0 if the batch has no such record
 */
record EventSelection(RecordProjection projection, long startMs) {
    /** @param records those that add to a count */
    record Events(ProjectedColumn column, BitSet records, EventCounts counts) {}

    static EventSelection of(EventBatch batch, RankingCounts ranking) {
        long startMs = ranking.getWindowStartMs();
        return new EventSelection(
                ranking.getDefinition().projection(), batch.getMinEventTimeMs() < startMs ? startMs : 0);
    }

    boolean isTooOld(EventBatch batch, int record) {
        return startMs > 0 && batch.getEventTimeMs(record) < startMs;
    }

    /** Returns what the selection does with {@code records}, which are ascending indexes into {@code batch}. */
    Events selectEvents(EventBatch batch, int[] records) {
        ProjectedColumn column = batch.getColumn(projection);
        BitSet events = retainRecords(column.getCounted(), batch, records);
        int countedCount = events.cardinality();
        int skippedCount = retainRecords(column.getSkipped(), batch, records).cardinality()
                + retainRecords(column.getInvalid(), batch, records).cardinality();
        int tooOldCount = 0;
        if (startMs > 0 || column.hasWeights()) {
            events = (BitSet) events.clone();
            for (int record = events.nextSetBit(0); record >= 0; record = events.nextSetBit(record + 1)) {
                if (isTooOld(batch, record)) {
                    events.clear(record);
                    countedCount--;
                    skippedCount += batch.hasUnreadableTime(record) ? 1 : 0;
                    tooOldCount += batch.hasUnreadableTime(record) ? 0 : 1;
                } else if (column.getWeight(record) == 0) {
                    events.clear(record);
                }
            }
        }
        return new Events(column, events, new EventCounts(countedCount, skippedCount, tooOldCount));
    }

    /** Returns the sum of the weights of {@code records}, or any value above the limit of a ranking's total. */
    long sumWeights(EventBatch batch, int[] records) {
        ProjectedColumn column = batch.getColumn(projection);

        if (!column.hasWeights()) {
            return records.length; // An upper bound is enough, because no log has that many records.
        }
        BitSet counted = retainRecords(column.getCounted(), batch, records);
        long sum = 0;
        for (int record = counted.nextSetBit(0);
                record >= 0 && sum <= Coverage.MAX_PROGRESS;
                record = counted.nextSetBit(record + 1)) {
            sum += isTooOld(batch, record) ? 0 : Math.min(column.getWeight(record), Coverage.MAX_PROGRESS + 1);
        }
        return sum;
    }

    /** The result can be {@code selected} itself. */
    private static BitSet retainRecords(BitSet selected, EventBatch batch, int[] records) {
        if (records.length == batch.getEventCount()) {
            return selected;
        }
        var retained = new BitSet();
        selected.stream()
                .filter(record -> Arrays.binarySearch(records, record) >= 0)
                .forEach(retained::set);
        return retained;
    }
}
