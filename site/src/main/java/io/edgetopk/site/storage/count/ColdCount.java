package io.edgetopk.site.storage.count;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A key's counts in runs, by pane. A cut can be held across a spill, so each keeps the part that followed that cut.
 *
 * <p>The values of a run's entry are {@code total}, or {@code total, unsealed, cutWatermark}, if all is in pane 0.
 * Otherwise they are {@code total, cutWatermark}, and then {@code pane - previous pane, count, unsealed} for each pane.
 */
final class ColdCount {
    private static final int VALUES_PER_PANE = 3;
    private static final int HEADER_LENGTH = 2;

    /** The pane, the count and its unsealed part, by ascending pane. */
    private final LongArrayList parts = new LongArrayList(VALUES_PER_PANE);

    /** The {@link CutScope#revision} of the cut that lacks the unsealed parts. Later cuts include them. */
    private final long cutWatermark;

    ColdCount(long cutWatermark) {
        this.cutWatermark = cutWatermark;
    }

    static ColdCount fromValues(long[] values) {
        if (values.length <= VALUES_PER_PANE) {
            var count = new ColdCount(values.length == 1 ? 0 : values[2]);
            count.addCount(0, values[0], values.length == 1 ? 0 : values[1]);
            return count;
        }
        var count = new ColdCount(values[1]);
        long pane = 0;
        for (int index = HEADER_LENGTH; index < values.length; index += VALUES_PER_PANE) {
            pane += values[index];
            count.addCount(pane, values[index + 1], values[index + 2]);
        }
        return count;
    }

    static long[] addValues(long[] left, long[] right) {
        return left.length == 1 && right.length == 1
                ? new long[] {left[0] + right[0]}
                : fromValues(left).add(fromValues(right)).toValues();
    }

    /** Returns {@code values} without the panes that fail {@code isNeeded}, or null if none is left. */
    static long @Nullable [] filterValues(long[] values, LongPredicate isNeeded) {
        if (values.length <= VALUES_PER_PANE) {
            return isNeeded.test(0) ? values : null;
        }
        ColdCount needed = fromValues(values).retainPanes(isNeeded);
        return needed.parts.isEmpty() ? null : needed.toValues();
    }

    /** No earlier call may have had a later {@code pane}. */
    void addCount(long pane, long count, long unsealed) {
        if (parts.isEmpty() || parts.getLong(parts.size() - VALUES_PER_PANE) != pane) {
            parts.add(pane);
            parts.add(count);
            parts.add(unsealed);
        } else {
            parts.elements()[parts.size() - 2] += count;
            parts.elements()[parts.size() - 1] += unsealed;
        }
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }

    long[] toValues() {
        if (parts.size() == VALUES_PER_PANE && parts.getLong(0) == 0) {
            long count = parts.getLong(1);
            return parts.getLong(2) == 0 ? new long[] {count} : new long[] {count, parts.getLong(2), cutWatermark};
        }
        long[] values = new long[HEADER_LENGTH + parts.size()];
        parts.getElements(0, values, HEADER_LENGTH, parts.size());
        long unsealed = 0;
        for (int index = 0; index < parts.size(); index += VALUES_PER_PANE) {
            values[HEADER_LENGTH + index] -= index == 0 ? 0 : parts.getLong(index - VALUES_PER_PANE);
            values[0] += parts.getLong(index + 1);
            unsealed += parts.getLong(index + 2);
        }
        values[1] = unsealed == 0 ? 0 : cutWatermark;
        return values;
    }

    /** Returns the count in the ranking's latest cut, whose scope is {@code scope}. */
    long getSealed(CutScope scope) {
        long sum = 0;
        for (int index = 0; index < parts.size(); index += VALUES_PER_PANE) {
            if (scope.includesPane(parts.getLong(index))) {
                sum += parts.getLong(index + 1) - getUnsealed(index, scope.revision());
            }
        }
        return sum;
    }

    /** Returns the most that any cut can include whose window starts at {@code firstPane} or later. */
    long getTotal(long firstPane) {
        long sum = 0;
        for (int index = 0; index < parts.size(); index += VALUES_PER_PANE) {
            sum += parts.getLong(index) >= firstPane ? parts.getLong(index + 1) : 0;
        }
        return sum;
    }

    void visitPanes(byte[] key, RankingCounts.CountVisitor visitor) throws IOException {
        for (int index = 0; index < parts.size(); index += VALUES_PER_PANE) {
            visitor.visitCount(key, parts.getLong(index), parts.getLong(index + 1));
        }
    }

    int getHeapBytes() {
        return Long.BYTES * parts.elements().length;
    }

    ColdCount add(ColdCount other) {
        var sum = new ColdCount(Math.max(cutWatermark, other.cutWatermark));
        for (int index = 0, otherIndex = 0; index < parts.size() || otherIndex < other.parts.size(); ) {
            if (otherIndex == other.parts.size()
                    || (index < parts.size() && parts.getLong(index) < other.parts.getLong(otherIndex))) {
                sum.addPart(this, index);
                index += VALUES_PER_PANE;
            } else {
                sum.addPart(other, otherIndex);
                otherIndex += VALUES_PER_PANE;
            }
        }
        return sum;
    }

    ColdCount retainPanes(LongPredicate isNeeded) {
        var retained = new ColdCount(cutWatermark);
        for (int index = 0; index < parts.size(); index += VALUES_PER_PANE) {
            if (isNeeded.test(parts.getLong(index))) {
                retained.addPart(this, index);
            }
        }
        return retained;
    }

    /** Returns the first pane that is not from a merge and follows at least {@code paneCount} others, or {@link Long#MAX_VALUE}. */
    long findPaneAfter(int paneCount) {
        for (int index = VALUES_PER_PANE * paneCount; index < parts.size(); index += VALUES_PER_PANE) {
            if (!CutScope.isFromMerge(parts.getLong(index))) {
                return parts.getLong(index);
            }
        }
        return Long.MAX_VALUE;
    }

    /** Moves the counts of all later panes to {@code pane}, except those from merges. That changes no cut which starts by {@code pane} and has no end. */
    ColdCount joinPanesFrom(long pane) {
        LongPredicate isJoined = other -> other >= pane && !CutScope.isFromMerge(other);
        var joined = new ColdCount(cutWatermark);
        for (int index = 0; index < parts.size(); index += VALUES_PER_PANE) {
            if (isJoined.test(parts.getLong(index))) {
                joined.addCount(pane, parts.getLong(index + 1), parts.getLong(index + 2));
            }
        }
        return retainPanes(isJoined.negate()).add(joined);
    }

    private void addPart(ColdCount source, int index) {
        addCount(source.parts.getLong(index), source.parts.getLong(index + 1), source.getUnsealed(index, cutWatermark));
    }

    private long getUnsealed(int index, long latestCutWatermark) {
        return cutWatermark == latestCutWatermark ? parts.getLong(index + 2) : 0;
    }
}
