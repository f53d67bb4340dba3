package io.edgetopk.site.storage;

import io.edgetopk.site.storage.table.KeyColumn;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What one projection takes from the records of a batch. A record is in at most one of its three sets, and has failed a
 * condition if it is in none. Not thread-safe.
 */
public final class ProjectedColumn {
    private final KeyColumn keys;
    private final BitSet counted = new BitSet();
    private final BitSet skipped = new BitSet(0);
    private final BitSet invalid = new BitSet(0);
    private long @Nullable [] weights;

    /** {@code keys} has one entry for each record. Projections that pass the same instance share one lookup a key. */
    public ProjectedColumn(KeyColumn keys) {
        this.keys = keys;
    }

    /** See {@link EventBatch#addProjection(io.edgetopk.protocol.ranking.RecordProjection, KeyColumn, long[])}. */
    static ProjectedColumn createFromWeights(KeyColumn keys, long @Nullable [] weights) {
        var column = new ProjectedColumn(keys);
        column.weights = weights;
        if (weights == null && !keys.hasAbsentKey()) {
            column.counted.set(0, keys.getSize());
            return column;
        }
        for (int record = 0; record < keys.getSize(); record++) {
            long weight = weights != null ? weights[record] : keys.getLength(record) == 0 ? EventBatch.SKIPPED : 1;
            if (weight >= 0) {
                column.counted.set(record);
            } else if (weight != EventBatch.FILTERED) {
                (weight == EventBatch.SKIPPED ? column.skipped : column.invalid).set(record);
            }
        }
        return column;
    }

    /** Returns the records that meet the conditions, and have a key and a weight. */
    public BitSet getCounted() {
        return counted;
    }

    /** Returns the records in which a field is missing. */
    public BitSet getSkipped() {
        return skipped;
    }

    /** Returns the records in which a number is unreadable or out of range. */
    public BitSet getInvalid() {
        return invalid;
    }

    /** Sets the weight of each counted record, by its index in the batch. Without them each has the weight 1. */
    public void setWeights(long[] recordWeights) {
        weights = recordWeights;
    }

    public KeyColumn getKeys() {
        return keys;
    }

    public long getWeight(int countedRecord) {
        return weights == null ? 1 : weights[countedRecord];
    }

    boolean hasWeights() {
        return weights != null;
    }
}
