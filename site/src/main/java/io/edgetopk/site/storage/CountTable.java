package io.edgetopk.site.storage;

import io.edgetopk.protocol.Key;

/** The keys in memory, and what they have counted since they were last moved to disk. */
final class CountTable {
    private final PageMemory memory;
    private final KeyHasher hasher;
    private final KeyDictionary dictionary;
    private final CountArray counts;

    CountTable(PageMemory memory, KeyHasher hasher) {
        this.memory = memory;
        this.hasher = hasher;
        this.dictionary = new KeyDictionary(memory, hasher);
        this.counts = new CountArray(memory);
    }

    KeyDictionary getDictionary() {
        return dictionary;
    }

    KeyArena getArena() {
        return dictionary.getArena();
    }

    CountArray getCounts() {
        return counts;
    }

    int getKeyCount() {
        return counts.getSize();
    }

    /** Like {@link KeyDictionary#resolveIds}. New keys get the next ids, and a count of 0. */
    void resolveIds(EventBatch batch, int firstEvent, int eventCount, int[] ids) {
        dictionary.resolveIds(batch, firstEvent, eventCount, ids);
        counts.growTo(getArena().getKeyCount());
    }

    /** Adds {@code keyCount} new keys that {@link KeyArena.Cursor#writeNextKey} wrote, or fewer if the input ends. */
    void readKeys(ByteReader input, int keyCount) {
        var keys = new EventBatch();
        keys.reset(input.getBytes());
        while (keys.getEventCount() < keyCount && input.hasRemaining()) {
            int length = input.readVarintAsInt();
            keys.addKey(input.skip(length), length);
        }
        int expectedKeyCount = getKeyCount() + keys.getEventCount();
        resolveIds(keys, 0, keys.getEventCount(), new int[keys.getEventCount()]);
        if (getKeyCount() != expectedKeyCount) {
            throw new IllegalStateException("keyCount=" + getKeyCount() + " after reading keys, expected "
                    + expectedKeyCount + ": a key is defined twice");
        }
    }

    /** Returns the id of {@code key}, or {@link KeyDictionary#NO_ID}. */
    int findId(Key key) {
        byte[] bytes = key.toByteArray();
        return dictionary.findId(hasher.computeHash(bytes), bytes);
    }

    Key getKey(int id) {
        byte[] bytes = getArena().copyKey(getArena().findAddress(id));
        return Key.copyOf(bytes, 0, bytes.length);
    }

    /** Returns a new table with the keys and counts of {@code ascendingIds}. */
    CountTable copyEntries(int[] ascendingIds) {
        var copy = new CountTable(memory, hasher);
        copy.counts.growTo(ascendingIds.length);
        for (int id : ascendingIds) {
            byte[] key = getArena().copyKey(getArena().findAddress(id));
            int copyId = copy.dictionary.resolveId(hasher.computeHash(key), key, 0, key.length);
            copy.counts.addSealed(copyId, counts.getSealed(id));
            copy.counts.addUnsealed(copyId, counts.getUnsealed(id));
        }
        return copy;
    }

    void free() {
        dictionary.free();
        counts.free();
    }
}
