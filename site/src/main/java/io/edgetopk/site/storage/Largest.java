package io.edgetopk.site.storage;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Selects the items with the largest counts from a stream. */
final class Largest<T> {
    private record Counted<T>(T item, long count) implements Comparable<Counted<T>> {
        @Override
        public int compareTo(Counted<T> other) {
            return Long.compare(count, other.count);
        }
    }

    private final int capacity;
    private final PriorityQueue<Counted<T>> heap = new PriorityQueue<>();
    private long floor;

    /** Selects at most {@code capacity} items, among those whose count is greater than {@code threshold}. */
    Largest(int capacity, long threshold) {
        this.capacity = capacity;
        this.floor = threshold;
    }

    /** Returns an upper bound on the counts that are not selected. Callers compare with it before they add an item. */
    long getFloor() {
        return floor;
    }

    /** Adds an item whose count is greater than {@link #getFloor()}. */
    void add(T item, long count) {
        heap.add(new Counted<>(item, count));
        if (heap.size() > capacity) {
            heap.remove();
        }
        if (heap.size() == capacity) {
            floor = heap.element().count();
        }
    }

    /** Returns the selected items by descending count. */
    List<T> getItems() {
        return heap.stream()
                .sorted(Comparator.reverseOrder())
                .map(Counted::item)
                .toList();
    }
}
