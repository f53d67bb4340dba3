package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The entries of the next certificate so far, and what they leave of the capacity and of the report's bytes. */
final class SelectedEntries {
    /** The indexes of the draft's entries that stay, and of those that become dormant. */
    final BitSet retained = new BitSet();

    final BitSet deactivated = new BitSet();
    final List<KeyCount> addedKeys = new ArrayList<>();

    private final List<Key> keys;
    private final Map<Key, Integer> indexes;
    private final Set<Key> addedKeySet = new HashSet<>();
    private int remainingCapacity;
    private long remainingBytes;

    SelectedEntries(Certificate draft, int capacity, long byteBudget) {
        keys = draft.getKeys();
        indexes = new HashMap<>(2 * keys.size());
        keys.forEach(key -> indexes.put(key, indexes.size()));
        remainingCapacity = capacity;
        remainingBytes = byteBudget;
    }

    int getRemainingCapacity() {
        return remainingCapacity;
    }

    long getRemainingBytes() {
        return remainingBytes;
    }

    /** Returns the index of the draft's entry for {@code key}. */
    @Nullable
    Integer findIndex(Key key) {
        return indexes.get(key);
    }

    /** Returns true if {@code key} has an entry in the next certificate, or becomes dormant. */
    boolean isStated(Key key) {
        Integer index = indexes.get(key);
        return index == null ? addedKeySet.contains(key) : retained.get(index) || deactivated.get(index);
    }

    /** {@code key} has no entry in the draft. */
    boolean tryAdd(KeyCount key) {
        if (Limits.getCapacityUnits(key.key()) > remainingCapacity || remainingBytes <= 0) {
            return false;
        }
        remainingCapacity -= Limits.getCapacityUnits(key.key());
        remainingBytes -= key.key().getLength() + EntrySelection.BYTES_PER_ADDED_COUNT;
        addedKeySet.add(key.key());
        return addedKeys.add(key);
    }

    /** Returns true if the entry stays or becomes dormant. */
    boolean tryRetain(int index) {
        if (!retained.get(index)
                && !deactivated.get(index)
                && Limits.getCapacityUnits(keys.get(index)) <= remainingCapacity) {
            retain(index);
        }
        return retained.get(index) || deactivated.get(index);
    }

    void retain(int index) {
        retained.set(index);
        remainingCapacity -= Limits.getCapacityUnits(keys.get(index));
    }

    /** Undoes {@link #retain}. */
    void release(int index) {
        retained.clear(index);
        remainingCapacity += Limits.getCapacityUnits(keys.get(index));
    }
}
