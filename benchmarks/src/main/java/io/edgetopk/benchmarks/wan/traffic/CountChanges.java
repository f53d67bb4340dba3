package io.edgetopk.benchmarks.wan.traffic;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** Changes to the counts of one site, by key index. A key may occur more than once. */
public final class CountChanges {
    private final IntArrayList keys = new IntArrayList();
    private final LongArrayList changes = new LongArrayList();
    private long eventCount;
    private long weight;

    /** Takes one change. */
    public interface Visitor {
        void visit(int key, long change);
    }

    /** Returns the changes of {@code parts} with each key once. */
    public static CountChanges sum(List<CountChanges> parts) {
        Int2LongOpenHashMap sums = new Int2LongOpenHashMap();
        parts.forEach(part -> part.forEach(sums::addTo));
        CountChanges sum = new CountChanges();
        sums.int2LongEntrySet().fastForEach(entry -> sum.add(entry.getIntKey(), 0, entry.getLongValue()));
        sum.weight = parts.stream().mapToLong(CountChanges::getWeight).sum();
        return sum;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Returns the change of the site's total, which includes the keys that are not modelled. */
    public long getWeight() {
        return weight;
    }

    public void forEach(Visitor visitor) {
        for (int index = 0; index < keys.size(); index++) {
            visitor.visit(keys.getInt(index), changes.getLong(index));
        }
    }

    /** Adds each change of {@code other}, multiplied by {@code sign}. */
    public void addAll(CountChanges other, int sign) {
        other.forEach((key, change) -> add(key, 0, sign * change));
        weight += sign * (other.weight - other.changes.longStream().sum());
    }

    /** Adds events with a total of {@code addedWeight} to {@code key}, or to the tail if that is negative. */
    public void add(int key, long addedEventCount, long addedWeight) {
        if (key >= 0 && addedWeight != 0) {
            keys.add(key);
            changes.add(addedWeight);
        }
        eventCount += addedEventCount;
        weight += addedWeight;
    }
}
