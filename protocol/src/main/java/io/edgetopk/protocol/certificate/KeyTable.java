package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

    /** By a locator's value: the first id in the chain of the keys with that value. */
    private final Int2IntOpenHashMap firstIds = new Int2IntOpenHashMap();

    /** By id: the next id in its chain, or {@link #NO_ID}. */
    private final IntArrayList nextIds = new IntArrayList();

    /** By id: the id of the locator in its chain, which is itself for a locator, or {@link #NO_ID}. */
    private final IntArrayList locatorIds = new IntArrayList();

    private int locatorCount;

    private final Locators locators;
    private long capacityUnits;

    KeyTable(Locators locators) {
        this.locators = locators;
        ids.defaultReturnValue(NO_ID);
        firstIds.defaultReturnValue(NO_ID);
    }

    /** Returns the id of the locator of the name with {@code id}, or {@link #NO_ID} if that has no entry or this is no name. */
    public int findLocatorId(int id) {
        int locatorId = id == NO_ID ? NO_ID : locatorIds.elements()[id];
        return locatorId == id ? NO_ID : locatorId;
    }

    /** Returns the id of the locator of {@code name}, which need not be tracked, or {@link #NO_ID}. */
    int findLocatorId(Key name) {
        int firstId = hasLocators() ? firstIds.get(locators.computeValue(name)) : NO_ID;
        return firstId == NO_ID ? NO_ID : locatorIds.getInt(firstId);
    }

    boolean isLocator(int id) {
        return locatorIds.elements()[id] == id;
    }

    /**
     * Returns the index of each name in {@code entryIds} whose locator is there too, each followed by that locator's index.
     *
     * @param entryIndexes has room for every id, and any content but negative values
     */
    int[] findJoins(int[] entryIds, int[] entryIndexes) {
        if (!hasLocators()) {
            return NO_JOINS;
        }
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
        return locatorCount > 0;
    }

    public int findId(Key key) {
        return ids.getInt(key);
    }

    /** Returns a number above every id. */
    public int getIdLimit() {
        return keys.size();
    }

    /** Returns the keys that have entries, in no defined order. */
    public Stream<Key> streamKeys() {
        return ids.keySet().stream();
    }

    /** Returns the sum of the keys' {@link Limits#getCapacityUnits}. */
    public long getCapacityUnits() {
        return capacityUnits;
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
                nextIds.add(NO_ID);
                locatorIds.add(NO_ID);
            }
            id = freeIds.popInt();
            keys.set(id, key);
            ids.put(key, id);
            capacityUnits += Limits.getCapacityUnits(key);
            locatorValues.set(id, locators.computeValue(key));
            linkId(id, key.isLocator());
        }
        entryCounts.elements()[id]++;
        return id;
    }

    void releaseId(int id) {
        if (--entryCounts.elements()[id] == 0) {
            capacityUnits -= Limits.getCapacityUnits(getKey(id));
            unlinkId(id);
            ids.removeInt(keys.set(id, null));
            freeIds.add(id);
        }
    }

    private void linkId(int id, boolean isLocator) {
        int firstId = firstIds.put(locatorValues.getInt(id), id);
        nextIds.set(id, firstId);
        if (isLocator) {
            locatorCount++;
            setLocatorId(id, id);
        } else {
            locatorIds.set(id, firstId == NO_ID ? NO_ID : locatorIds.getInt(firstId));
        }
    }

    private void unlinkId(int id) {
        int value = locatorValues.getInt(id);
        int firstId = firstIds.get(value);
        if (isLocator(id)) {
            locatorCount--;
            setLocatorId(firstId, NO_ID);
        }
        locatorIds.set(id, NO_ID);
        if (firstId != id) {
            int previousId = firstId;
            while (nextIds.getInt(previousId) != id) {
                previousId = nextIds.getInt(previousId);
            }
            nextIds.set(previousId, nextIds.getInt(id));
        } else if (nextIds.getInt(id) == NO_ID) {
            firstIds.remove(value);
        } else {
            firstIds.put(value, nextIds.getInt(id));
        }
    }

    private void setLocatorId(int firstId, int locatorId) {
        for (int id = firstId; id != NO_ID; id = nextIds.getInt(id)) {
            locatorIds.set(id, locatorId);
        }
    }
}
