package io.edgetopk.site.storage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Append-only key records, in the order of their ids: {@code int32 id | int16 length | bytes}, aligned to 4 bytes.
 *
 * <p>A record does not cross a page. A length of 0, or no room for a header, ends a page.
 */
final class KeyArena {
    static final int ALIGNMENT = 4;

    private static final int LENGTH_OFFSET = 4;
    private static final int HEADER_BYTES = 6;
    private static final int SAMPLE_INTERVAL = 32;

    private final PageMemory memory;
    private final LongArrayList pages = new LongArrayList();
    /** The page index and the offset of every id that is a multiple of {@link #SAMPLE_INTERVAL}. */
    private final LongArrayList sampledPositions = new LongArrayList();

    private int endOffset = PageMemory.PAGE_BYTES;
    private int keyCount;
    private long keyBytes;

    KeyArena(PageMemory memory) {
        this.memory = memory;
    }

    int getKeyCount() {
        return keyCount;
    }

    /** Returns the sum of the key lengths. */
    long getKeyBytes() {
        return keyBytes;
    }

    /** Adds a key under the next id, and returns the record's address. */
    long addKey(byte[] bytes, int offset, int length) {
        if (endOffset + getRecordSize(length) > PageMemory.PAGE_BYTES) {
            pages.add(memory.allocatePage());
            endOffset = 0;
        }
        if (keyCount % SAMPLE_INTERVAL == 0) {
            sampledPositions.add((pages.size() - 1L) << PageMemory.PAGE_SHIFT | endOffset);
        }
        long address = pages.topLong() + endOffset;
        int recordOffset = PageMemory.getOffset(address);
        memory.getSlab(address)
                .putInt(recordOffset, keyCount++)
                .putShort(recordOffset + LENGTH_OFFSET, (short) length)
                .put(recordOffset + HEADER_BYTES, bytes, offset, length);
        endOffset += getRecordSize(length);
        keyBytes += length;
        return address;
    }

    int getId(long address) {
        return memory.getInt(address);
    }

    int getLength(long address) {
        return memory.getSlab(address).getShort(PageMemory.getOffset(address) + LENGTH_OFFSET);
    }

    void copyKey(long address, byte[] target, int targetOffset) {
        memory.getSlab(address)
                .get(PageMemory.getOffset(address) + HEADER_BYTES, target, targetOffset, getLength(address));
    }

    byte[] copyKey(long address) {
        byte[] key = new byte[getLength(address)];
        copyKey(address, key, 0);
        return key;
    }

    /** Returns where the record ends if its key has {@code length}. The result is in the record's page in any case. */
    static long getLastByteAddress(long address, int length) {
        return Math.min(address + HEADER_BYTES + length - 1, address | (PageMemory.PAGE_BYTES - 1));
    }

    void prefetchRecords(long[] addresses) {
        memory.prefetch(addresses, addresses.length);
        long[] lastAddresses = new long[addresses.length];
        Arrays.setAll(lastAddresses, i -> getLastByteAddress(addresses[i], getLength(addresses[i])));
        memory.prefetch(lastAddresses, lastAddresses.length);
    }

    boolean hasKey(long address, byte[] bytes, int offset, int length) {
        ByteBuffer slab = memory.getSlab(address);
        int keyOffset = PageMemory.getOffset(address) + HEADER_BYTES;
        if (getLength(address) != length) {
            return false;
        }
        long difference = 0;
        if (length < Long.BYTES) {
            for (int i = 0; i < length; i++) {
                difference |= slab.get(keyOffset + i) ^ bytes[offset + i];
            }
            return difference == 0;
        }
        int last = length - Long.BYTES;
        for (int i = 0; i < last; i += Long.BYTES) {
            difference |= slab.getLong(keyOffset + i) ^ (long) ByteWriter.LONG.get(bytes, offset + i);
        }
        return difference == 0 && slab.getLong(keyOffset + last) == (long) ByteWriter.LONG.get(bytes, offset + last);
    }

    long findAddress(int id) {
        return openCursor(id, id + 1).nextAddress();
    }

    /** Returns a cursor over the ids {@code [startId, endId)}. Another thread may use it while keys are added. */
    Cursor openCursor(int startId, int endId) {
        if (startId == endId) {
            return new Cursor(new long[0], 0, 0, 0);
        }
        long position = sampledPositions.getLong(startId / SAMPLE_INTERVAL);
        int endSample = endId / SAMPLE_INTERVAL + 1;
        int endPage = endSample < sampledPositions.size()
                ? (int) (sampledPositions.getLong(endSample) >>> PageMemory.PAGE_SHIFT) + 1
                : pages.size();
        int skippedCount = startId % SAMPLE_INTERVAL;
        var cursor = new Cursor(
                pages.subList((int) (position >>> PageMemory.PAGE_SHIFT), endPage)
                        .toLongArray(),
                0,
                (int) position & (PageMemory.PAGE_BYTES - 1),
                endId - startId + skippedCount);
        for (int i = 0; i < skippedCount; i++) {
            cursor.nextAddress();
        }
        return cursor;
    }

    void free() {
        pages.forEach(memory::freePage);
    }

    private static int getRecordSize(int keyLength) {
        return (HEADER_BYTES + keyLength + ALIGNMENT - 1) & -ALIGNMENT;
    }

    final class Cursor {
        private final long[] cursorPages;
        private int remainingCount;
        private int pageIndex;
        private int offset;

        private Cursor(long[] cursorPages, int pageIndex, int offset, int remainingCount) {
            this.cursorPages = cursorPages;
            this.pageIndex = pageIndex;
            this.offset = offset;
            this.remainingCount = remainingCount;
        }

        Cursor copy() {
            return new Cursor(cursorPages, pageIndex, offset, remainingCount);
        }

        int getRemainingCount() {
            return remainingCount;
        }

        long nextAddress() {
            if (offset + HEADER_BYTES > PageMemory.PAGE_BYTES || getLength(cursorPages[pageIndex] + offset) == 0) {
                pageIndex++;
                offset = 0;
            }
            long address = cursorPages[pageIndex] + offset;
            offset += getRecordSize(getLength(address));
            remainingCount--;
            return address;
        }

        /** Writes the next key as a varint length and its bytes. */
        void writeNextKey(ByteWriter output) {
            long address = nextAddress();
            output.writeVarint(getLength(address));
            int targetOffset = output.reserve(getLength(address));
            copyKey(address, output.getBytes(), targetOffset);
        }
    }
}
