package io.edgetopk.site.storage;

/**
 * A count that has left the table. A cut can be held across a spill, so it keeps the part that followed the cut.
 *
 * @param unsealed how much of {@code total} is after the cut at {@code cutWatermark}. Later cuts include all of it.
 */
record ColdCount(long total, long unsealed, long cutWatermark) {
    static final ColdCount ZERO = new ColdCount(0, 0, 0);

    static ColdCount fromValues(long[] values) {
        return values.length == 1 ? new ColdCount(values[0], 0, 0) : new ColdCount(values[0], values[1], values[2]);
    }

    static long[] addValues(long[] left, long[] right) {
        return fromValues(left).add(fromValues(right)).toValues();
    }

    long[] toValues() {
        return unsealed == 0 ? new long[] {total} : new long[] {total, unsealed, cutWatermark};
    }

    /** Returns the count at the latest cut, whose watermark is {@code latestCutWatermark}. */
    long getSealed(long latestCutWatermark) {
        return total - getUnsealed(latestCutWatermark);
    }

    ColdCount add(ColdCount other) {
        long latest = Math.max(cutWatermark, other.cutWatermark);
        return new ColdCount(total + other.total, getUnsealed(latest) + other.getUnsealed(latest), latest);
    }

    private long getUnsealed(long latestCutWatermark) {
        return cutWatermark == latestCutWatermark ? unsealed : 0;
    }
}
