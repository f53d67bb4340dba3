package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.Key;
import io.edgetopk.workload.stream.KeyFormat;
import io.edgetopk.workload.stream.RecordFields;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The names of the keys of all sites. A recurring key's id is an index into a {@link CountSnapshot}. A single-use key
 * has a negative id, from which its name is computed. Thread-safe.
 */
public final class KeyTable {
    private static final int SOURCE_SHIFT = Integer.SIZE;
    private static final long CLIENT_FLAG = 1L << 62;
    private static final int INVERTIBLE_MULTIPLIER = 0x9e3779b1;

    /** Fills chunks of its own, so that keys that go cold together share chunks, which snapshots then do not copy. */
    final class Allocator {
        private int nextIndex;

        int addKey(String name) {
            return addKey(name, 0);
        }

        int addKey(String name, long size) {
            synchronized (KeyTable.this) {
                if (nextIndex % CountSnapshot.CHUNK_SIZE == 0) {
                    nextIndex = chunks.size() * CountSnapshot.CHUNK_SIZE;
                    chunks.add(new Key[CountSnapshot.CHUNK_SIZE]);
                }
                Key key = Key.of(name);
                chunks.get(nextIndex / CountSnapshot.CHUNK_SIZE)[nextIndex % CountSnapshot.CHUNK_SIZE] = key;
                sizes.size(getIndexLimit());
                sizes.set(nextIndex, size);
                indexes.put(key, nextIndex);
                locators.addName(key);
                return nextIndex++;
            }
        }
    }

    /** Has the recurring keys. */
    final LocatorTable locators = new LocatorTable();

    private final KeyFormat format;
    private final List<Key[]> chunks = new ArrayList<>();
    private final Map<Key, Integer> indexes = new ConcurrentHashMap<>();
    private final LongArrayList sizes = new LongArrayList();
    private long sourceCount;

    KeyTable(KeyFormat format) {
        this.format = format;
    }

    /** Returns the first of 2^32 consecutive ids of single-use keys. */
    synchronized long reserveSingleUseIds(boolean areClients) {
        return Long.MIN_VALUE | (areClients ? CLIENT_FLAG : 0) | (sourceCount++ << SOURCE_SHIFT);
    }

    /** Returns the exclusive upper bound of the ids of recurring keys. */
    public synchronized int getIndexLimit() {
        return chunks.size() * CountSnapshot.CHUNK_SIZE;
    }

    /** Returns false for an index below the limit that no key has. */
    public synchronized boolean hasKey(int keyIndex) {
        return chunks.get(keyIndex / CountSnapshot.CHUNK_SIZE)[keyIndex % CountSnapshot.CHUNK_SIZE] != null;
    }

    /** Returns the size of the object with {@code keyIndex}, or 0 for a client. */
    public synchronized long getSize(int keyIndex) {
        return sizes.getLong(keyIndex);
    }

    /** Returns the index of a recurring key, or null for any other. */
    @Nullable
    Integer findIndex(Key key) {
        return indexes.get(key);
    }

    public Key getKey(long id) {
        if (id >= 0) {
            synchronized (this) {
                return chunks.get((int) id / CountSnapshot.CHUNK_SIZE)[(int) id % CountSnapshot.CHUNK_SIZE];
            }
        } else if ((id & CLIENT_FLAG) == 0) {
            return Key.of(format.getSingleUseKey(id));
        }
        // The source takes the place of the first octet, which is 10 for the recurring clients.
        long source = (id & (CLIENT_FLAG - 1)) >>> SOURCE_SHIFT;
        String address = RecordFields.formatClient(((int) id * INVERTIBLE_MULTIPLIER) & 0xffffff);
        return Key.of((11 + source) + address.substring(address.indexOf('.')));
    }
}
