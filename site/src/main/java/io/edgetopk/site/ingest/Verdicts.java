package io.edgetopk.site.ingest;

import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.ProjectedColumn;
import java.util.Arrays;

/**
 * What each projection does with the current record. It filters the record if a condition is false. Otherwise the record is
 * invalid if a number is unreadable, skipped if a field is missing, and else counted. Reusable.
 */
final class Verdicts {
    private final long[] all;
    private final long[] filtered;
    private final long[] invalid;

    /** Invalid or skipped. */
    private final long[] unusable;

    /** Filtered or unusable. */
    private final long[] uncounted;

    Verdicts(int projectionCount) {
        all = Masks.createEmpty(projectionCount);
        filtered = all.clone();
        invalid = all.clone();
        unusable = all.clone();
        uncounted = all.clone();
        for (int index = 0; index < projectionCount; index++) {
            Masks.setBit(all, index);
        }
    }

    /** Makes every projection count the record. */
    void clear() {
        for (int word = 0; word < all.length; word++) {
            filtered[word] = 0;
            invalid[word] = 0;
            unusable[word] = 0;
            uncounted[word] = 0;
        }
    }

    void addFiltered(int word, long projections) {
        filtered[word] |= projections;
        uncounted[word] |= projections;
    }

    /** {@code isUnset} is true if the field is missing, and false if it is unreadable. */
    void addUnusable(long[] projections, boolean isUnset) {
        Masks.addAll(unusable, projections);
        Masks.addAll(uncounted, projections);
        if (!isUnset) {
            Masks.addAll(invalid, projections);
        }
    }

    boolean isCountedByAny(long[] projections) {
        return Masks.hasBitOutside(projections, uncounted);
    }

    boolean isUnfilteredByAny(long[] projections) {
        return Masks.hasBitOutside(projections, filtered);
    }

    /** Returns true if no projection counts or filters the record. */
    boolean isUnusableByAll() {
        return !Masks.hasBitOutside(all, unusable) && Arrays.stream(filtered).allMatch(word -> word == 0);
    }

    /** Returns 1 if the projection at {@code index} counts the record, or {@link EventBatch#FILTERED}, SKIPPED or INVALID. */
    long getOutcome(int index) {
        if (Masks.hasBit(filtered, index)) {
            return EventBatch.FILTERED;
        } else if (Masks.hasBit(invalid, index)) {
            return EventBatch.INVALID;
        }
        return Masks.hasBit(unusable, index) ? EventBatch.SKIPPED : 1;
    }

    /** Marks {@code record} in the column of each projection that does not filter it. */
    void markRecord(int record, ProjectedColumn[] columns) {
        for (int word = 0; word < all.length; word++) {
            for (long bits = all[word] & ~filtered[word]; bits != 0; bits &= bits - 1) {
                long bit = Long.lowestOneBit(bits);
                ProjectedColumn column = columns[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
                if ((unusable[word] & bit) == 0) {
                    column.getCounted().set(record);
                } else {
                    ((invalid[word] & bit) == 0 ? column.getSkipped() : column.getInvalid()).set(record);
                }
            }
        }
    }
}
