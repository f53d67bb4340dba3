package io.edgetopk.site.storage.dedup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Offsets of one source that are about to be saved. */
public final class OffsetRanges {
    /** Start to exclusive end. The ranges are disjoint and not adjacent. */
    private final NavigableMap<Long, Long> ends = new TreeMap<>();

    public boolean contains(long offset) {
        Map.Entry<Long, Long> previous = ends.floorEntry(offset);
        return previous != null && offset < previous.getValue();
    }

    /** Adds a range and returns true, unless its {@code start} is covered. */
    public boolean addIfNew(long start, long end) {
        Map.Entry<Long, Long> previous = ends.floorEntry(start);
        if (previous != null && start < previous.getValue()) {
            return false;
        }
        addRange(previous, start, end);
        return true;
    }

    public void addAll(OffsetRanges other) {
        other.ends.forEach((start, end) -> addRange(ends.floorEntry(start), start, end));
    }

    /** Returns the start and the end of each range, ascending. */
    public long[] toArray() {
        var ranges = new LongArrayList(2 * ends.size());
        ends.forEach((start, end) -> {
            ranges.add(start.longValue());
            ranges.add(end.longValue());
        });
        return ranges.toLongArray();
    }

    private void addRange(Map.@Nullable Entry<Long, Long> previous, long start, long end) {
        long mergedEnd = previous == null ? end : Math.max(end, previous.getValue());
        for (Map.Entry<Long, Long> next = ends.higherEntry(start);
                next != null && next.getKey() <= mergedEnd;
                next = ends.higherEntry(start)) {
            mergedEnd = Math.max(mergedEnd, next.getValue());
            ends.remove(next.getKey());
        }
        ends.put(previous != null && previous.getValue() >= start ? previous.getKey() : start, mergedEnd);
    }
}
