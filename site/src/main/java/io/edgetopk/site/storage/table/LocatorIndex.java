package io.edgetopk.site.storage.table;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ids of a dictionary by locator, for all its rankings. Queries and a background task add the keys that are new, so the writer does
 * no work for it, and it takes no memory until it is used. Then a key takes about 6 bytes. Thread-safe.
 *
 * <p>Each range of ids has a chained hash table of its own, so growth hashes no key again. A bucket has the last of its ids, and
 * an id's link has the one before it, with further bits of its locator as a tag. Both count from 1 within the range.
 */
public final class LocatorIndex {
    private static final int FIRST_RANGE_SIZE = 1 << 16;
    private static final int MAX_RANGE_SIZE = 1 << 22;
    private static final int RANGE_GROWTH = 8;
    private static final int IDS_PER_BUCKET = 4;
    private static final int ID_MASK = 2 * MAX_RANGE_SIZE - 1;

    /** A background task adds this many keys at a time, in about 4 ms, once that many are new. */
    private static final int KEYS_PER_STEP = 1 << 15;

    /** A query adds at most this many. */
    private static final int MAX_KEYS_PER_QUERY = 1 << 19;

    private record IdRange(int firstId, int size) {
        static final IdRange FIRST = new IdRange(0, FIRST_RANGE_SIZE);

        IdRange getNext() {
            return new IdRange(firstId + size, Math.min(MAX_RANGE_SIZE, RANGE_GROWTH * size));
        }

        int getBucket(int locatorValue) {
            return firstId / IDS_PER_BUCKET + (locatorValue & (size / IDS_PER_BUCKET - 1));
        }
    }

    /** An array of zeros that grows by pages. */
    private final class PagedInts {
        private static final int INTS_PER_PAGE = PageMemory.PAGE_BYTES / Integer.BYTES;

        private final LongArrayList pages = new LongArrayList();

        int getValue(int index) {
            return index / INTS_PER_PAGE < pages.size() ? memory.getInt(getAddress(index)) : 0;
        }

        void setValue(int index, int value) {
            while (index / INTS_PER_PAGE >= pages.size()) {
                pages.add(memory.allocatePage());
            }
            long address = getAddress(index);
            memory.getSlab(address).putInt(PageMemory.getOffset(address), value);
        }

        void freePages() {
            pages.forEach(memory::freePage);
            pages.clear();
        }

        private long getAddress(int index) {
            return pages.getLong(index / INTS_PER_PAGE) + (long) (index % INTS_PER_PAGE) * Integer.BYTES;
        }
    }

    private final KeyDictionary dictionary;
    private final PageMemory memory;
    private final PagedInts buckets = new PagedInts();
    private final PagedInts links = new PagedInts();
    private final AtomicBoolean hasTask = new AtomicBoolean();
    private volatile @Nullable Locators function;
    private int idCount;

    /** {@link #idCount}, for threads without the monitor. */
    private volatile int publishedIdCount;

    private IdRange lastRange = IdRange.FIRST;
    private boolean isClosed;

    LocatorIndex(KeyDictionary dictionary, PageMemory memory) {
        this.dictionary = dictionary;
        this.memory = memory;
    }

    /** Gives {@code executor} a task if many keys are new. Returns true if so few are that {@link #findIds} is quick. Never waits. */
    public boolean prepareQueries(Locators newFunction, Executor executor) {
        int newKeyCount = dictionary.getKeyCount() - (newFunction.equals(function) ? publishedIdCount : 0);
        if (newKeyCount >= KEYS_PER_STEP && hasTask.compareAndSet(false, true)) {
            executor.execute(() -> {
                try {
                    while (addNewKeys(newFunction, KEYS_PER_STEP)) {}
                } finally {
                    hasTask.set(false);
                }
            });
        }
        return newKeyCount <= MAX_KEYS_PER_QUERY;
    }

    /** Returns the id of every key that has one of {@code locators} under {@code newFunction}, and rarely that of another key. */
    public synchronized IntArrayList findIds(Locators newFunction, List<Key> locators) {
        addNewKeys(newFunction, Integer.MAX_VALUE);
        var ids = new IntArrayList();
        for (IdRange range = IdRange.FIRST; range.firstId() < idCount; range = range.getNext()) {
            for (Key locator : locators) {
                addMatchingIds(range, locator.getLocatorValue(), ids);
            }
        }
        return ids;
    }

    /** Frees the memory, and ends the task. Call before the dictionary frees its keys. */
    synchronized void close() {
        isClosed = true;
        clear();
    }

    private void clear() {
        buckets.freePages();
        links.freePages();
        lastRange = IdRange.FIRST;
        idCount = 0;
        publishedIdCount = 0;
    }

    private void addMatchingIds(IdRange range, int locatorValue, IntArrayList ids) {
        for (int number = buckets.getValue(range.getBucket(locatorValue)); number != 0; ) {
            int id = range.firstId() + number - 1;
            int link = links.getValue(id);
            if (((link ^ locatorValue) & ~ID_MASK) == 0) {
                ids.add(id);
            }
            number = link & ID_MASK;
        }
    }

    /** Returns true if more than {@code limit} keys were new. */
    private synchronized boolean addNewKeys(Locators newFunction, int limit) {
        if (isClosed) {
            return false;
        } else if (!newFunction.equals(function)) {
            clear();
            function = newFunction;
        }
        byte[] name = new byte[Key.MAX_LENGTH];
        KeyArena.Cursor keys = dictionary.openCursor(idCount);
        int endId = idCount + Math.min(limit, keys.getRemainingCount());
        for (; idCount < endId; idCount++) {
            if (idCount == lastRange.firstId() + lastRange.size()) {
                lastRange = lastRange.getNext();
            }
            int value = newFunction.computeValue(name, 0, keys.copyNextKey(name));
            int bucket = lastRange.getBucket(value);
            links.setValue(idCount, (value & ~ID_MASK) | buckets.getValue(bucket));
            buckets.setValue(bucket, idCount - lastRange.firstId() + 1);
        }
        publishedIdCount = idCount;
        return keys.getRemainingCount() > 0;
    }
}
