package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.site.storage.disk.ReferenceCount;
import io.edgetopk.site.storage.table.CountArray;
import io.edgetopk.site.storage.table.CountArray.Change;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.KeyDictionary;
import io.edgetopk.site.storage.table.PageMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
    private final NavigableMap<Long, List<Delta>> panes = new TreeMap<>();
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
        panes.computeIfAbsent(pane, unused -> new ArrayList<>()).add(delta);
        heapBytes += delta.getHeapBytes();
        if (scope != null && scope.includesDelta(pane, delta)) {
            addChange(delta, 1);
        }
    }

    /** Drops the panes from {@code firstPane} to before {@code endPane}. Returns their deltas. */
    List<Delta> removePanes(long firstPane, long endPane, @Nullable CutScope scope) {
        List<Delta> deltas = new ArrayList<>();
        SortedMap<Long, List<Delta>> removed = panes.subMap(firstPane, endPane);
        for (Map.Entry<Long, List<Delta>> pane : removed.entrySet()) {
            for (Delta delta : pane.getValue()) {
                heapBytes -= delta.getHeapBytes();
                deltas.add(delta);
                if (scope != null && scope.includesDelta(pane.getKey(), delta)) {
                    addChange(delta, -1);
                }
            }
        }
        removed.clear();
        return deltas;
    }

    /** Returns the deltas that {@code next} adds to the cut. */
    List<Delta> advanceScope(@Nullable CutScope previous, CutScope next) {
        List<Delta> added = new ArrayList<>();
        panes.forEach((pane, deltas) -> deltas.stream()
                .filter(delta -> next.includesDelta(pane, delta))
                .filter(delta -> previous == null || !previous.includesDelta(pane, delta))
                .forEach(added::add));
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
        List<Part> parts = new ArrayList<>();
        panes.forEach((pane, deltas) -> deltas.stream()
                .collect(Collectors.partitioningBy(delta -> delta.getWatermark() <= cutWatermark))
                .forEach((isSealed, group) -> {
                    if (!group.isEmpty()) {
                        parts.add(new Part(pane, isSealed, group));
                    }
                }));
        return parts;
    }

    /** Returns the groups of deltas to merge. A delta joins the smaller ones when they are together as large. */
    List<Part> listDueMerges(long cutWatermark) {
        List<Part> merges = new ArrayList<>();
        for (Part part : listParts(cutWatermark)) {
            List<Delta> deltas = part.deltas().stream()
                    .sorted(Comparator.comparingLong(Delta::getHeapBytes))
                    .toList();
            int count = 0;
            long smallerBytes = 0;
            for (int index = 0; index < deltas.size(); index++) {
                count = deltas.get(index).getHeapBytes() <= smallerBytes ? index + 1 : count;
                smallerBytes += deltas.get(index).getHeapBytes();
            }
            if (count >= (part.pane() == panes.lastKey() ? DELTAS_PER_MERGE : 2)) {
                merges.add(new Part(part.pane(), part.isSealed(), deltas.subList(0, count)));
            }
        }
        return merges;
    }

    /** Has no effect if the pane has been dropped. */
    void replaceDeltas(Part inputs, Delta sum) {
        List<Delta> deltas = panes.get(inputs.pane());
        if (deltas != null && deltas.removeAll(new HashSet<>(inputs.deltas()))) {
            deltas.add(sum);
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

    private void addChange(Delta delta, int sign) {
        if (pendingChanges != null && pendingChanges.size() < MAX_PENDING_CHANGES) {
            pendingChanges.add(new Change(delta, sign));
        } else {
            pendingChanges = null;
        }
    }
}
