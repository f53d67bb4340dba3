package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.site.storage.disk.ReferenceCount;
import io.edgetopk.site.storage.table.CountArray;
import io.edgetopk.site.storage.table.CountArray.Change;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.KeyDictionary;
import io.edgetopk.site.storage.table.PageMemory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The counts of one ranking for the keys of one dictionary.
 *
 * <p>The deltas of each pane are the state, and the ranking's monitor guards them. The sum of those in the latest cut
 * is a cache, which only the ranking's {@link CountReader} uses and brings up to date.
 */
final class TableCounts {
    /** Beyond this, nobody seems to read the cuts, and the sum will be computed again instead. */
    private static final int MAX_PENDING_CHANGES = 4096;

    /** The newest pane is merged after this many deltas, which are about four million events and 8 MB. */
    private static final int DELTAS_PER_MERGE = 128;

    /** Deltas of one pane that are either all in the latest cut or all after it. */
    record Part(long pane, boolean isSealed, List<Delta> deltas) {}

    /** What brings the sum of {@code table} to the latest cut. */
    record Update(TableCounts table, boolean startsFromZero, List<Change> changes) {
        void applyChanges() {
            if (startsFromZero) {
                table.sealedCounts.clear();
            }
            table.sealedCounts.applyChanges(changes);
        }
    }

    private final KeyDictionary dictionary;
    private final CountArray sealedCounts;

    // Each delta and its pane, by ascending pane. A collection for each pane would take more memory than most have in
    // deltas.
    private final ObjectArrayList<Delta> deltas = new ObjectArrayList<>();
    private final LongArrayList panes = new LongArrayList();

    private final ReferenceCount references = new ReferenceCount();

    /** Null if the sum must be computed from all deltas. */
    private @Nullable List<Change> pendingChanges;

    private long heapBytes;

    TableCounts(KeyDictionary dictionary, PageMemory memory) {
        this.dictionary = dictionary;
        sealedCounts = new CountArray(memory);
        dictionary.retain();
    }

    KeyDictionary getDictionary() {
        return dictionary;
    }

    Key getKey(int id) {
        byte[] bytes = dictionary.getKey(id);
        return Key.copyOf(bytes, 0, bytes.length);
    }

    List<Key> getKeys(int[] ids) {
        return dictionary.getKeys(ids).stream()
                .map(bytes -> Key.copyOf(bytes, 0, bytes.length))
                .toList();
    }

    CountArray getSealedCounts() {
        return sealedCounts;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    /** {@code scope} is that of the latest cut, if there is one. */
    void addDelta(long pane, Delta delta, @Nullable CutScope scope) {
        int index = findFirstIndex(pane + 1);
        deltas.add(index, delta);
        panes.add(index, pane);
        heapBytes += delta.getHeapBytes();
        if (scope != null && scope.includesDelta(pane, delta)) {
            addChange(delta, 1);
        }
    }

    /** Drops the panes from {@code firstPane} to before {@code endPane}. Returns their deltas. */
    List<Delta> removePanes(long firstPane, long endPane, @Nullable CutScope scope) {
        int start = findFirstIndex(firstPane);
        int end = findFirstIndex(endPane);
        List<Delta> removed = List.copyOf(deltas.subList(start, end));
        for (int index = start; index < end; index++) {
            Delta delta = deltas.get(index);
            heapBytes -= delta.getHeapBytes();
            if (scope != null && scope.includesDelta(panes.getLong(index), delta)) {
                addChange(delta, -1);
            }
        }
        deltas.removeElements(start, end);
        panes.removeElements(start, end);
        return removed;
    }

    /** Returns the deltas that {@code next} adds to the cut. */
    List<Delta> advanceScope(@Nullable CutScope previous, CutScope next) {
        List<Delta> added = new ArrayList<>();
        for (int index = 0; index < deltas.size(); index++) {
            Delta delta = deltas.get(index);
            long pane = panes.getLong(index);
            if ((previous == null || !previous.includesDelta(pane, delta)) && next.includesDelta(pane, delta)) {
                added.add(delta);
            }
        }
        added.forEach(delta -> addChange(delta, 1));
        return added;
    }

    /** Returns the changes since the previous call. The caller must apply them. */
    Update takeUpdate(CutScope scope) {
        List<Change> changes = pendingChanges;
        var update = new Update(
                this,
                changes == null,
                changes != null
                        ? changes
                        : advanceScope(null, scope).stream()
                                .map(delta -> new Change(delta, 1))
                                .toList());
        pendingChanges = new ArrayList<>();
        return update;
    }

    /** Returns all deltas, by ascending pane. */
    List<Part> listParts(long cutWatermark) {
        return listParts(cutWatermark, 1);
    }

    /** Returns the groups of deltas to merge. A delta joins the smaller ones when they are together as large. */
    List<Part> listDueMerges(long cutWatermark) {
        List<Part> merges = new ArrayList<>();
        for (Part part : listParts(cutWatermark, 2)) {
            List<Delta> sorted = part.deltas().stream()
                    .sorted(Comparator.comparingLong(Delta::getHeapBytes))
                    .toList();
            int count = 0;
            long smallerBytes = 0;
            for (int index = 0; index < sorted.size(); index++) {
                count = sorted.get(index).getHeapBytes() <= smallerBytes ? index + 1 : count;
                smallerBytes += sorted.get(index).getHeapBytes();
            }
            if (count >= (part.pane() == panes.topLong() ? DELTAS_PER_MERGE : 2)) {
                merges.add(new Part(part.pane(), part.isSealed(), sorted.subList(0, count)));
            }
        }
        return merges;
    }

    /** Has no effect if the pane has been dropped. */
    void replaceDeltas(Part inputs, Delta sum) {
        int start = findFirstIndex(inputs.pane());
        int end = findFirstIndex(inputs.pane() + 1);
        List<Delta> remaining = new ArrayList<>(deltas.subList(start, end));
        if (remaining.removeAll(new HashSet<>(inputs.deltas()))) {
            remaining.add(sum);
            deltas.setElements(start, remaining.toArray(Delta[]::new));
            deltas.removeElements(start + remaining.size(), end);
            panes.removeElements(start + remaining.size(), end);
            heapBytes += sum.getHeapBytes()
                    - inputs.deltas().stream().mapToLong(Delta::getHeapBytes).sum();
        }
    }

    /** Makes the next update compute the sum from all deltas. */
    void discardPendingChanges() {
        pendingChanges = null;
    }

    void retain() {
        references.retain();
    }

    void release() {
        if (references.release()) {
            sealedCounts.clear();
            dictionary.release();
        }
    }

    /** Returns the parts of the panes that have at least {@code minDeltaCount} deltas. */
    private List<Part> listParts(long cutWatermark, int minDeltaCount) {
        List<Part> parts = new ArrayList<>();
        List<Delta> group = new ArrayList<>();
        for (int start = 0, end = 0; start < deltas.size(); start = end) {
            long pane = panes.getLong(start);
            while (end < deltas.size() && panes.getLong(end) == pane) {
                end++;
            }
            for (int pass = 0; pass < 2 && end - start >= minDeltaCount; pass++) {
                boolean isSealed = pass == 1;
                group.clear();
                for (int index = start; index < end; index++) {
                    if ((deltas.get(index).getWatermark() <= cutWatermark) == isSealed) {
                        group.add(deltas.get(index));
                    }
                }
                if (!group.isEmpty()) {
                    parts.add(new Part(pane, isSealed, List.copyOf(group)));
                }
            }
        }
        return parts;
    }

    /** Returns the index of the first delta whose pane is {@code firstPane} or later. */
    private int findFirstIndex(long firstPane) {
        int low = 0;
        for (int high = panes.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (panes.getLong(middle) < firstPane) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void addChange(Delta delta, int sign) {
        if (pendingChanges != null && pendingChanges.size() < MAX_PENDING_CHANGES) {
            pendingChanges.add(new Change(delta, sign));
        } else {
            pendingChanges = null;
        }
    }
}
