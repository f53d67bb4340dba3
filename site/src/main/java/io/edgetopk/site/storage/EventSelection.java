package io.edgetopk.site.storage;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.count.RankingCounts;

/**
 * Which records of one batch a ranking counts, and with which weights. Rankings with equal selections share each pass
 * over the records.
 *
 * @param startMs the time before which records are too old, or 0 if the batch has no such record
 */
record EventSelection(RecordProjection projection, long startMs) {
    static EventSelection of(EventBatch batch, RankingCounts ranking) {
        long startMs = ranking.getWindowStartMs();
        return new EventSelection(
                ranking.getDefinition().projection(), batch.getMinEventTimeMs() < startMs ? startMs : 0);
    }

    boolean isTooOld(EventBatch batch, int record) {
        return startMs > 0 && batch.getEventTimeMs(record) < startMs;
    }

    /** Returns the sum of the weights of {@code records}, or any value above the limit of a ranking's total. */
    long sumWeights(EventBatch batch, int[] records) {
        EventBatch.Column column = batch.getColumn(projection);
        if (column.weights() == null) {
            return records.length; // An upper bound is enough, because no log has that many records.
        }
        long sum = 0;
        for (int index = 0; index < records.length && sum <= Coverage.MAX_PROGRESS; index++) {
            long weight = column.getWeight(records[index]);
            if (weight > 0 && !isTooOld(batch, records[index])) {
                sum += Math.min(weight, Coverage.MAX_PROGRESS + 1);
            }
        }
        return sum;
    }
}
