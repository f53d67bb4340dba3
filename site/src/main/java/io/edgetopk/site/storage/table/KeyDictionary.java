package io.edgetopk.site.storage.table;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.ReferenceCount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Assigns the ids 0, 1, 2... to keys in the order of their first use.
 *
 * <p>The index uses extendible hashing (Fagin et al., 1979): the hash's high bits select a page through a directory,
 * and its low bits select a slot for linear probing within the page. A full page splits alone, so growth never pauses
 * for longer than one page takes. A slot is {@code hash << 32 | record reference}, or 0 if it is empty.
 *
 * <p>One thread adds keys, and any thread may read them. The monitor guards changes, so that thread reads without it.
 */
public final class KeyDictionary {
    public static final int NO_ID = -1;

    private static final int SLOTS_PER_PAGE = PageMemory.PAGE_BYTES / Long.BYTES;
    private static final int MAX_KEYS_PER_PAGE = SLOTS_PER_PAGE / 5 * 4;
    private static final int GROUP_SIZE = 256;
    private static final int MIN_PARALLEL_PAGE_COUNT = 64;

    /** The slots of the keys whose hashes share {@code depth} high bits. */
    private static final class IndexPage {
        final long address;
        int depth;
        int keyCount;

        IndexPage(long address, int depth) {
            this.address = address;
            this.depth = depth;
        }
    }

    private final PageMemory memory;
    private final KeyHasher hasher;
    private final KeyArena arena;
    private final LocatorIndex locatorIndex;
    private final int[] groupHashes = new int[GROUP_SIZE];
    private final long[] groupSlots = new long[GROUP_SIZE];
    private final long[] slotAddresses = new long[GROUP_SIZE];
    private final long[] recordAddresses = new long[GROUP_SIZE];
    private final long[] recordEndAddresses = new long[GROUP_SIZE];
    private final ReferenceCount references = new ReferenceCount();
    private volatile boolean isFreed;
    private boolean isLoading;
    private IndexPage[] directory;

    /** The address of each page of {@link #directory}. Reading it from the page's object is one more cache miss. */
    private long[] pageAddresses;

    public KeyDictionary(PageMemory memory, KeyHasher hasher) {
        this.memory = memory;
        this.hasher = hasher;
        this.arena = new KeyArena(memory);
        this.locatorIndex = new LocatorIndex(this, memory);
        this.directory = new IndexPage[] {new IndexPage(memory.allocatePage(), 0)};
        this.pageAddresses = new long[] {directory[0].address};
    }

    public int getKeyCount() {
        return arena.getKeyCount();
    }

    /** Returns the sum of the key lengths. */
    public long getKeyBytes() {
        return arena.getKeyBytes();
    }

    public KeyHasher getHasher() {
        return hasher;
    }

    public LocatorIndex getLocatorIndex() {
        return locatorIndex;
    }

    /** Returns the id of {@code key}, or {@link #NO_ID}. */
    public synchronized int findId(int hash, byte[] key) {
        checkLoaded();
        long slot = memory.getLong(findSlotAddress(hash, key, 0, key.length));
        return slot == 0 ? NO_ID : arena.getId(getRecordAddress(slot));
    }

    public synchronized byte[] getKey(int id) {
        return arena.copyKey(arena.findAddress(id));
    }

    /** Like {@link #getKey} for each of {@code ids}, with overlapping cache misses. */
    public List<byte[]> getKeys(int[] ids) {
        List<byte[]> keys = new ArrayList<>(ids.length);
        for (int start = 0; start < ids.length; start += GROUP_SIZE) {
            for (long address : findAddresses(ids, start)) {
                keys.add(arena.copyKey(address));
            }
        }
        return keys;
    }

    /** Brings what {@link #findId} reads for each of {@code hashes} into the cache, with overlapping misses. */
    public synchronized void prefetchKeys(int[] hashes) {
        long[] addresses = new long[hashes.length];
        Arrays.setAll(addresses, index -> getFirstSlotAddress(hashes[index]));
        memory.prefetch(addresses, addresses.length);
        int count = 0;
        for (int index = 0; index < hashes.length; index++) {
            long slot = findFirstSlot(addresses[index], hashes[index]);
            if (slot != 0) {
                addresses[count++] = getRecordAddress(slot);
            }
        }
        arena.prefetchRecords(Arrays.copyOf(addresses, count));
    }

    /** Returns a cursor over the ids from {@code startId} on. Another thread may use it while keys are added. */
    public synchronized KeyArena.Cursor openCursor(int startId) {
        return arena.openCursor(startId, getKeyCount());
    }

    /** Adds {@code keyCount} new keys that {@link KeyArena.Cursor#writeNextKey} wrote, or fewer if the input ends. */
    public void readKeys(ByteReader input, int keyCount) {
        if (isLoading) {
            loadKeys(input, keyCount);
            return;
        }
        var keys = new KeyColumn();
        keys.reset(input.getBytes());
        while (keys.getSize() < keyCount && input.hasRemaining()) {
            int length = input.readVarintAsInt();
            keys.addKey(input.skip(length), length);
        }
        int expectedKeyCount = getKeyCount() + keys.getSize();
        resolveIds(keys, new int[keys.getSize()]);
        if (getKeyCount() != expectedKeyCount) {
            throw new IllegalStateException("keyCount=" + getKeyCount() + " after reading keys, expected "
                    + expectedKeyCount + ": a key is defined twice");
        }
    }

    /**
     * Makes {@link #readKeys} append each slot to its page, which needs no cache miss. No key can be looked up until
     * {@link #finishLoading}.
     */
    public synchronized void startLoading() {
        if (!isLoading) {
            isLoading = true;
            rebuildPages();
        }
    }

    /** Moves the slots to where lookups find them, one page at a time. */
    public synchronized void finishLoading() {
        isLoading = false;
        rebuildPages();
    }

    /** Returns a new dictionary in which the key of {@code ids[i]} has the id {@code i}. */
    public KeyDictionary copyKeys(int[] ids) {
        var copy = new KeyDictionary(memory, hasher);
        var keys = new ByteWriter();
        for (int start = 0; start < ids.length; start += GROUP_SIZE) {
            keys.clear();
            long[] addresses = findAddresses(ids, start);
            for (long address : addresses) {
                arena.writeKey(address, keys);
            }
            copy.readKeys(keys.toReader(), addresses.length);
        }
        return copy;
    }

    /**
     * Stores the id of each of {@code keys}, none of which may be absent, in {@code ids}. New keys get the next ids.
     *
     * <p>A lookup is two dependent cache misses: the slot, then the record. For a group of keys it prefetches all
     * slots, then all records, so that the misses overlap.
     */
    public void resolveIds(KeyColumn keys, int[] ids) {
        lookUpKeys(keys, ids, /* addsKeys= */ true);
    }

    /** Like {@link #resolveIds}, but a new key gets {@link #NO_ID}. Only the thread that adds keys may call it. */
    void findIds(KeyColumn keys, int[] ids) {
        lookUpKeys(keys, ids, /* addsKeys= */ false);
    }

    private void lookUpKeys(KeyColumn keys, int[] ids, boolean addsKeys) {
        checkLoaded();
        for (int start = 0; start < keys.getSize(); start += GROUP_SIZE) {
            int count = Math.min(GROUP_SIZE, keys.getSize() - start);
            prefetchSlots(keys, start, count);
            prefetchRecords(keys, start, count);
            compareKeys(keys, start, count, ids, addsKeys);
        }
    }

    private synchronized void loadKeys(ByteReader input, int keyCount) {
        for (int count = 0; count < keyCount && input.hasRemaining(); count++) {
            int length = input.readVarintAsInt();
            int offset = input.skip(length);
            int hash = hasher.computeHash(input.getBytes(), offset, length);
            IndexPage page = insertSlot(createSlot(hash, arena.addKey(input.getBytes(), offset, length)));
            if (page.keyCount >= MAX_KEYS_PER_PAGE) {
                splitPage(page, hash);
            }
        }
    }

    private void checkLoaded() {
        if (isLoading) {
            throw new IllegalStateException("the dictionary is still being loaded");
        }
    }

    /** Each page takes only its own slots, so several threads can work on a large index. */
    private void rebuildPages() {
        Stream<IndexPage> pages = Arrays.stream(directory).distinct().toList().stream();
        (directory.length < MIN_PARALLEL_PAGE_COUNT ? pages : pages.parallel()).forEach(page -> {
            for (long slot : takeSlots(page)) {
                insertSlot(slot);
            }
        });
    }

    /** Returns the page that has taken {@code slot}. */
    private IndexPage insertSlot(long slot) {
        IndexPage page = directory[getDirectoryIndex(getHash(slot))];
        long address = isLoading ? page.address + (long) page.keyCount * Long.BYTES : findFreeSlotAddress(slot);
        memory.putLong(address, slot);
        page.keyCount++;
        return page;
    }

    private long findFreeSlotAddress(long slot) {
        long address = getFirstSlotAddress(getHash(slot));
        for (long other; (other = memory.getLong(address)) != 0; address = getNextSlotAddress(address)) {
            if (getHash(other) == getHash(slot)
                    && Arrays.equals(arena.copyKey(getRecordAddress(other)), arena.copyKey(getRecordAddress(slot)))) {
                throw new IllegalStateException(
                        "the key with id=" + arena.getId(getRecordAddress(slot)) + " is defined twice");
            }
        }
        return address;
    }

    /** Empties {@code page}. */
    private long[] takeSlots(IndexPage page) {
        long[] slots = copySlots(page);
        page.keyCount = 0;
        memory.clearPage(page.address);
        return slots;
    }

    private int resolveId(int hash, byte[] bytes, int offset, int length, boolean addsKey) {
        long slotAddress = findSlotAddress(hash, bytes, offset, length);
        long slot = memory.getLong(slotAddress);
        if (slot != 0) {
            return arena.getId(getRecordAddress(slot));
        } else if (!addsKey) {
            return NO_ID;
        }
        memory.putLong(slotAddress, createSlot(hash, arena.addKey(bytes, offset, length)));
        IndexPage page = directory[getDirectoryIndex(hash)];
        if (++page.keyCount >= MAX_KEYS_PER_PAGE) {
            splitPage(page, hash);
        }
        return arena.getKeyCount() - 1;
    }

    /** Returns what the index holds for each of {@code ids}. */
    long[] computeSlots(int[] ids) {
        long[] slots = new long[ids.length];
        for (int start = 0, index = 0; start < ids.length; start += GROUP_SIZE) {
            for (long address : findAddresses(ids, start)) {
                slots[index++] = createSlot(hasher.computeHash(arena.copyKey(address)), address);
            }
        }
        return slots;
    }

    /** Returns the addresses of the group of {@code ids} from {@code start}. */
    private synchronized long[] findAddresses(int[] ids, int start) {
        return arena.findAddresses(Arrays.copyOfRange(ids, start, Math.min(ids.length, start + GROUP_SIZE)));
    }

    private static long createSlot(int hash, long recordAddress) {
        return ((long) hash << Integer.SIZE) | (recordAddress / KeyArena.ALIGNMENT + 1);
    }

    static int getHash(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    static long getRecordAddress(long slot) {
        return ((slot & 0xFFFF_FFFFL) - 1) * KeyArena.ALIGNMENT;
    }

    /** Keeps the memory from being freed until a matching {@link #release()}. */
    public void retain() {
        references.retain();
    }

    /** Frees the memory when the creator and everyone who called {@link #retain()} have called this. */
    public void release() {
        if (references.release()) {
            Arrays.stream(directory).distinct().forEach(page -> memory.freePage(page.address));
            locatorIndex.close();
            arena.free();
            isFreed = true;
        }
    }

    /** Returns true once the memory has been freed. Thread-safe. */
    public boolean isFreed() {
        return isFreed;
    }

    KeyArena getArena() {
        return arena;
    }

    /** The used slots of one index page, which holds the hashes up to {@code lastHash}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record PageSlots(long[] slots, int lastHash) {}

    /** Copies the index page that holds {@code hash}. */
    synchronized PageSlots copyPage(int hash) {
        IndexPage page = directory[getDirectoryIndex(hash)];
        int lowBits = (int) (0xFFFF_FFFFL >>> page.depth);
        return new PageSlots(copySlots(page), ((hash ^ Integer.MIN_VALUE) | lowBits) ^ Integer.MIN_VALUE);
    }

    private void prefetchSlots(KeyColumn keys, int start, int count) {
        for (int i = 0; i < count; i++) {
            groupHashes[i] = hasher.computeHash(keys.getBytes(), keys.getOffset(start + i), keys.getLength(start + i));
        }
        for (int i = 0; i < count; i++) {
            slotAddresses[i] = getFirstSlotAddress(groupHashes[i]);
        }
        memory.prefetch(slotAddresses, count);
    }

    /** Finds each key's first slot with an equal hash, and prefetches both ends of its record. */
    private void prefetchRecords(KeyColumn keys, int start, int count) {
        for (int i = 0; i < count; i++) {
            long slot = findFirstSlot(slotAddresses[i], groupHashes[i]);
            groupSlots[i] = slot;
            long recordAddress = slot == 0 ? slotAddresses[i] : getRecordAddress(slot);
            recordAddresses[i] = recordAddress;
            recordEndAddresses[i] = KeyArena.getLastByteAddress(recordAddress, keys.getLength(start + i));
        }
        memory.prefetchRanges(recordAddresses, recordEndAddresses, count);
    }

    /** Returns the first slot with {@code hash} from {@code firstAddress} on, or 0. */
    private long findFirstSlot(long firstAddress, int hash) {
        long address = firstAddress;
        long slot = memory.getLong(address);
        while (getHash(slot) != hash && slot != 0) {
            address = getNextSlotAddress(address);
            slot = memory.getLong(address);
        }
        return slot;
    }

    private synchronized void compareKeys(KeyColumn keys, int start, int count, int[] ids, boolean addsKeys) {
        byte[] bytes = keys.getBytes();
        for (int i = 0; i < count; i++) {
            int offset = keys.getOffset(start + i);
            int length = keys.getLength(start + i);
            long address = getRecordAddress(groupSlots[i]);
            ids[start + i] = groupSlots[i] != 0 && arena.hasKey(address, bytes, offset, length)
                    ? arena.getId(address)
                    : resolveId(groupHashes[i], bytes, offset, length, addsKeys);
        }
    }

    /** Returns the address of the slot that holds the key, or of the empty slot that would hold it. */
    private long findSlotAddress(int hash, byte[] bytes, int offset, int length) {
        for (long slotAddress = getFirstSlotAddress(hash); ; slotAddress = getNextSlotAddress(slotAddress)) {
            long slot = memory.getLong(slotAddress);
            if (slot == 0 || (getHash(slot) == hash && arena.hasKey(getRecordAddress(slot), bytes, offset, length))) {
                return slotAddress;
            }
        }
    }

    private long getFirstSlotAddress(int hash) {
        return pageAddresses[getDirectoryIndex(hash)] + (long) (hash & (SLOTS_PER_PAGE - 1)) * Long.BYTES;
    }

    /** Wraps around at the end of the page. */
    private static long getNextSlotAddress(long address) {
        return (address & -PageMemory.PAGE_BYTES) | ((address + Long.BYTES) & (PageMemory.PAGE_BYTES - 1));
    }

    /** Flipping the sign bit makes the directory's order the signed order of hashes. */
    private int getDirectoryIndex(int hash) {
        return (int) ((Integer.toUnsignedLong(hash ^ Integer.MIN_VALUE) * directory.length) >>> Integer.SIZE);
    }

    private void splitPage(IndexPage page, int hashInPage) {
        if (1 << page.depth == directory.length) {
            IndexPage[] previous = directory;
            directory = new IndexPage[2 * previous.length];
            Arrays.setAll(directory, index -> previous[index / 2]);
            pageAddresses =
                    Arrays.stream(directory).mapToLong(entry -> entry.address).toArray();
        }
        int span = directory.length >> page.depth;
        int start = getDirectoryIndex(hashInPage) & -span;
        long[] slots = takeSlots(page);
        page.depth++;
        var upperPage = new IndexPage(memory.allocatePage(), page.depth);
        Arrays.fill(directory, start + span / 2, start + span, upperPage);
        Arrays.fill(pageAddresses, start + span / 2, start + span, upperPage.address);
        for (long slot : slots) {
            insertSlot(slot);
        }
    }

    private long[] copySlots(IndexPage page) {
        long[] slots = new long[page.keyCount];
        for (int slotIndex = 0, count = 0; count < slots.length; slotIndex++) {
            slots[count] = memory.getLong(page.address + (long) slotIndex * Long.BYTES);
            count += slots[count] == 0 ? 0 : 1;
        }
        return slots;
    }
}
