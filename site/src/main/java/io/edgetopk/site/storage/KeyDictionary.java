package io.edgetopk.site.storage;

import java.util.Arrays;
import java.util.Iterator;

/**
 * Assigns the ids 0, 1, 2... to keys in the order of their first use.
 *
 * <p>The index uses extendible hashing (Fagin et al., 1979): the hash's high bits select a page through a directory,
 * and its low bits select a slot for linear probing within the page. A full page splits alone, so growth never pauses
 * for longer than one page takes. A slot is {@code hash << 32 | record reference}, or 0 if it is empty.
 */
final class KeyDictionary {
    static final int NO_ID = -1;

    private static final int SLOTS_PER_PAGE = PageMemory.PAGE_BYTES / Long.BYTES;
    private static final int MAX_KEYS_PER_PAGE = SLOTS_PER_PAGE / 5 * 4;
    private static final int GROUP_SIZE = 256;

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
    private final int[] groupHashes = new int[GROUP_SIZE];
    private final long[] groupSlots = new long[GROUP_SIZE];
    private final long[] slotAddresses = new long[GROUP_SIZE];
    private final long[] recordAddresses = new long[GROUP_SIZE];
    private final long[] recordEndAddresses = new long[GROUP_SIZE];
    private IndexPage[] directory;

    /** The address of each page of {@link #directory}. Reading it from the page's object is one more cache miss. */
    private long[] pageAddresses;

    KeyDictionary(PageMemory memory, KeyHasher hasher) {
        this.memory = memory;
        this.hasher = hasher;
        this.arena = new KeyArena(memory);
        this.directory = new IndexPage[] {new IndexPage(memory.allocatePage(), 0)};
        this.pageAddresses = new long[] {directory[0].address};
    }

    KeyArena getArena() {
        return arena;
    }

    /** Returns the id of {@code key}, or {@link #NO_ID}. */
    int findId(int hash, byte[] key) {
        long slot = memory.getLong(findSlotAddress(hash, key, 0, key.length));
        return slot == 0 ? NO_ID : arena.getId(getRecordAddress(slot));
    }

    /**
     * Stores the key ids of {@code eventCount} events at the start of {@code ids}, adding the keys that are new.
     *
     * <p>A lookup is two dependent cache misses: the slot, then the record. For a group of events it prefetches all
     * slots, then all records, so that the misses overlap.
     */
    void resolveIds(EventBatch batch, int firstEvent, int eventCount, int[] ids) {
        for (int done = 0; done < eventCount; done += GROUP_SIZE) {
            int start = firstEvent + done;
            int count = Math.min(GROUP_SIZE, eventCount - done);
            prefetchSlots(batch, start, count);
            prefetchRecords(batch, start, count);
            compareKeys(batch, start, count, ids, done);
        }
    }

    int resolveId(int hash, byte[] bytes, int offset, int length) {
        long slotAddress = findSlotAddress(hash, bytes, offset, length);
        long slot = memory.getLong(slotAddress);
        if (slot != 0) {
            return arena.getId(getRecordAddress(slot));
        }
        long reference = arena.addKey(bytes, offset, length) / KeyArena.ALIGNMENT + 1;
        memory.putLong(slotAddress, (long) hash << Integer.SIZE | reference);
        IndexPage page = directory[getDirectoryIndex(hash)];
        if (++page.keyCount >= MAX_KEYS_PER_PAGE) {
            splitPage(page, hash);
        }
        return arena.getKeyCount() - 1;
    }

    static int getHash(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    static long getRecordAddress(long slot) {
        return ((slot & 0xFFFF_FFFFL) - 1) * KeyArena.ALIGNMENT;
    }

    /** Returns the index pages in the order of their signed hashes. The dictionary must not change meanwhile. */
    Iterator<long[]> iterateSlotsByPage() {
        return Arrays.stream(directory).distinct().map(this::copySlots).iterator();
    }

    void free() {
        Arrays.stream(directory).distinct().forEach(page -> memory.freePage(page.address));
        arena.free();
    }

    private void prefetchSlots(EventBatch batch, int start, int count) {
        for (int i = 0; i < count; i++) {
            groupHashes[i] =
                    hasher.computeHash(batch.getBytes(), batch.getKeyOffset(start + i), batch.getKeyLength(start + i));
        }
        for (int i = 0; i < count; i++) {
            slotAddresses[i] = getFirstSlotAddress(groupHashes[i]);
        }
        memory.prefetch(slotAddresses, count);
    }

    /** Finds each event's first slot with an equal hash, and prefetches both ends of its record. */
    private void prefetchRecords(EventBatch batch, int start, int count) {
        for (int i = 0; i < count; i++) {
            long address = slotAddresses[i];
            long slot = memory.getLong(address);
            while (getHash(slot) != groupHashes[i] && slot != 0) {
                address = getNextSlotAddress(address);
                slot = memory.getLong(address);
            }
            groupSlots[i] = slot;
            long recordAddress = slot == 0 ? address : getRecordAddress(slot);
            recordAddresses[i] = recordAddress;
            recordEndAddresses[i] = KeyArena.getLastByteAddress(recordAddress, batch.getKeyLength(start + i));
        }
        memory.prefetchRanges(recordAddresses, recordEndAddresses, count);
    }

    private void compareKeys(EventBatch batch, int start, int count, int[] ids, int idOffset) {
        byte[] bytes = batch.getBytes();
        for (int i = 0; i < count; i++) {
            int offset = batch.getKeyOffset(start + i);
            int length = batch.getKeyLength(start + i);
            long address = getRecordAddress(groupSlots[i]);
            ids[idOffset + i] = groupSlots[i] != 0 && arena.hasKey(address, bytes, offset, length)
                    ? arena.getId(address)
                    : resolveId(groupHashes[i], bytes, offset, length);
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
        long[] slots = copySlots(page);
        page.depth++;
        page.keyCount = 0;
        memory.clearPage(page.address);
        var upperPage = new IndexPage(memory.allocatePage(), page.depth);
        Arrays.fill(directory, start + span / 2, start + span, upperPage);
        Arrays.fill(pageAddresses, start + span / 2, start + span, upperPage.address);
        for (long slot : slots) {
            long slotAddress = getFirstSlotAddress(getHash(slot));
            while (memory.getLong(slotAddress) != 0) {
                slotAddress = getNextSlotAddress(slotAddress);
            }
            memory.putLong(slotAddress, slot);
            directory[getDirectoryIndex(getHash(slot))].keyCount++;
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
