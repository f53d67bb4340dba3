package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Dense ids for the keys that one ranking's certificates track, so that sums over the sites are arrays. An id is reused
 * once its key has no entry. Ids differ between replicas, so no result may depend on their order.
 */
public final class KeyTable {
    public static final int NO_ID = -1;

    static final int[] NO_JOINS = {};

    private final Object2IntOpenHashMap<Key> ids = new Object2IntOpenHashMap<>();
    private final List<@Nullable Key> keys = new ArrayList<>();
    private final IntArrayList entryCounts = new IntArrayList();
    private final IntArrayList freeIds = new IntArrayList();

    /** By id: the value of the key's locator. */
    private final IntArrayList locatorValues = new IntArrayList();

    private final Int2IntOpenHashMap locatorIds = new Int2IntOpenHashMap();
    private final Locators locators;
    private long capacityUnits;

    /** By id: an index in the argument of {@link #findJoins}, or an outdated value. */
    private int[] entryIndexes = IntArrays.EMPTY_ARRAY;

    KeyTable(Locators locators) {
        this.locators = locators;
        ids.defaultReturnValue(NO_ID);
        locatorIds.defaultReturnValue(NO_ID);
    }

    /** Returns the id of the locator of the name with {@code id}, or {@link #NO_ID} if that has no entry or this is no name. */
    public int findLocatorId(int id) {
        int locatorId = hasLocators() && isUsed(id) ? locatorIds.get(getLocatorValue(id)) : NO_ID;
        return locatorId == id ? NO_ID : locatorId;
    }

    /** Returns the id of the locator of {@code name}, which need not be tracked, or {@link #NO_ID}. */
    int findLocatorId(Key name) {
        return hasLocators() ? locatorIds.get(locators.computeValue(name)) : NO_ID;
    }

    /** Returns the index of each name in {@code entryIds} whose locator is there too, each followed by that locator's index. */
    int[] findJoins(int[] entryIds) {
        if (!hasLocators()) {
            return NO_JOINS;
        }
        entryIndexes = IntArrays.grow(entryIndexes, getIdLimit(), 0);
        for (int index = 0; index < entryIds.length; index++) {
            entryIndexes[entryIds[index]] = index;
        }
        IntArrayList joins = new IntArrayList();
        for (int index = 0; index < entryIds.length; index++) {
            int locatorId = findLocatorId(entryIds[index]);
            int locatorIndex = locatorId == NO_ID ? entryIds.length : entryIndexes[locatorId];
            if (locatorIndex < entryIds.length && entryIds[locatorIndex] == locatorId) {
                joins.add(index);
                joins.add(locatorIndex);
            }
        }
        return joins.toIntArray();
    }

    public Locators getLocators() {
        return locators;
    }

    private boolean hasLocators() {
        return !locatorIds.isEmpty();
    }

    private int getLocatorValue(int id) {
        return locatorValues.getInt(id);
    }

    public int findId(Key key) {
        return ids.getInt(key);
    }

    /** Returns a number above every id. */
    public int getIdLimit() {
        return keys.size();
    }

    /** Returns the tracked instance of {@code key}, if there is one, so that all certificates share it. */
    public Key intern(Key key) {
        int id = findId(key);
        return id == NO_ID ? key : getKey(id);
    }

    /** Returns the keys that have entries, in no defined order. */
    public Stream<Key> streamKeys() {
        return ids.keySet().stream();
    }

    /** Returns the number of keys. It is the same on all replicas. */
    public int size() {
        return ids.size();
    }

    /** Returns the sum of the keys' {@link Limits#getCapacityUnits}. */
    public long getCapacityUnits() {
        return capacityUnits;
    }

    private boolean isUsed(int id) {
        return entryCounts.getInt(id) > 0;
    }

    Key getKey(int id) {
        return Objects.requireNonNull(keys.get(id));
    }

    /** Counts one more entry of {@code key}, and returns its id. */
    int acquireId(Key key) {
        int id = findId(key);
        if (id == NO_ID) {
            if (freeIds.isEmpty()) {
                freeIds.add(keys.size());
                keys.add(null);
                entryCounts.add(0);
                locatorValues.add(0);
            }
            id = freeIds.popInt();
            keys.set(id, key);
            ids.put(key, id);
            capacityUnits += Limits.getCapacityUnits(key);
            locatorValues.set(id, locators.computeValue(key));
            if (key.isLocator()) {
                locatorIds.put(key.getLocatorValue(), id);
            }
        }
        entryCounts.elements()[id]++;
        return id;
    }

    void releaseId(int id) {
        if (--entryCounts.elements()[id] == 0) {
            capacityUnits -= Limits.getCapacityUnits(getKey(id));
            locatorIds.remove(getLocatorValue(id), id);
            ids.removeInt(keys.set(id, null));
            freeIds.add(id);
        }
    }
}
