package io.edgetopk.workload.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.OptionalLong;

/** The time at which readers received each watermark of one log that exceeded all earlier ones. */
final class WatermarkArrivals {
    private final LongArrayList watermarks = new LongArrayList();
    private final LongArrayList timesMs = new LongArrayList();
    private long highestWatermark = Long.MIN_VALUE;

    /** Returns false, and adds nothing, unless {@code watermark} is the highest so far. */
    boolean add(long watermark, long timeMs) {
        if (watermark <= highestWatermark) {
            return false;
        }
        highestWatermark = watermark;
        watermarks.add(watermark);
        timesMs.add(timeMs);
        return true;
    }

    /** Returns the time of the first watermark that is at least {@code watermark}. */
    OptionalLong findArrivalMs(long watermark) {
        int found = Arrays.binarySearch(watermarks.elements(), 0, watermarks.size(), watermark);
        int index = found >= 0 ? found : -found - 1;
        return index < timesMs.size() ? OptionalLong.of(timesMs.getLong(index)) : OptionalLong.empty();
    }
}
