package io.edgetopk.site.storage.table;

import io.edgetopk.site.storage.disk.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Append-only key records, in the order of their ids: {@code int32 id | int16 length | bytes}, aligned to 4 bytes.
 *
 * <p>A record does not cross a page. A length of 0, or too few bytes for a header, ends a page. A position is a
 * byte offset in the sequence of the arena's pages.
 */
public final class KeyArena {
    static final int ALIGNMENT = 4;

    private static final int LENGTH_OFFSET = 4;
    private static final int HEADER_BYTES = 6;
    private static final int SAMPLE_INTERVAL = 8;

    private final PageMemory memory;
    private final LongArrayList pages = new LongArrayList();
    /** The position, in units of {@link #ALIGNMENT}, of every id that is a multiple of {@link #SAMPLE_INTERVAL}. */
    private final IntArrayList sampledPositions = new IntArrayList();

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
            sampledPositions.add((int) (((pages.size() - 1L) << PageMemory.PAGE_SHIFT | endOffset) / ALIGNMENT));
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

    /** Writes the key as a varint length and its bytes. */
    void writeKey(long address, ByteWriter output) {
        output.writeVarint(getLength(address));
        int targetOffset = output.reserve(getLength(address));
        copyKey(address, output.getBytes(), targetOffset);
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
        return getAddress(findPosition(id));
    }

    /** Like {@link #findAddress} for each of {@code ids}. It follows all their records in step, so that the cache misses overlap. */
    long[] findAddresses(int[] ids) {
        long[] positions = new long[ids.length];
        long[] addresses = new long[ids.length];
        int[] pending = new int[ids.length];
        int pendingCount = 0;
        for (int index = 0; index < ids.length; index++) {
            positions[index] = getSampledPosition(ids[index]);
            pending[pendingCount] = index;
            pendingCount += Integer.signum(ids[index] % SAMPLE_INTERVAL);
        }
        for (int step = 1; pendingCount > 0; step++) {
            int count = pendingCount;
            for (int i = 0; i < count; i++) {
                addresses[i] = getAddress(positions[pending[i]]);
            }
            prefetchRecords(Arrays.copyOf(addresses, count));
            pendingCount = 0;
            for (int i = 0; i < count; i++) {
                int index = pending[i];
                positions[index] = findNextPosition(positions[index], addresses[i]);
                pending[pendingCount] = index;
                pendingCount += Integer.signum(ids[index] % SAMPLE_INTERVAL - step);
            }
        }
        Arrays.setAll(addresses, index -> getAddress(positions[index]));
        prefetchRecords(addresses);
        return addresses;
    }

    /** Returns a cursor over the ids {@code [startId, endId)}. Another thread may use it while keys are added. */
    Cursor openCursor(int startId, int endId) {
        if (startId == endId) {
            return new Cursor(new long[0], 0, 0);
        }
        long position = findPosition(startId);
        long[] cursorPages = pages.subList((int) (position >>> PageMemory.PAGE_SHIFT), pages.size())
                .toLongArray();
        return new Cursor(cursorPages, position & (PageMemory.PAGE_BYTES - 1), endId - startId);
    }

    void free() {
        pages.forEach(memory::freePage);
    }

    private long getSampledPosition(int id) {
        return Integer.toUnsignedLong(sampledPositions.getInt(id / SAMPLE_INTERVAL)) * ALIGNMENT;
    }

    private long findPosition(int id) {
        long position = getSampledPosition(id);
        for (int i = id % SAMPLE_INTERVAL; i > 0; i--) {
            position = findNextPosition(position, getAddress(position));
        }
        return position;
    }

    /** Returns the position of the record after the one at {@code position} and {@code address}. It must exist. */
    private long findNextPosition(long position, long address) {
        int size = getRecordSize(getLength(address));
        boolean endsPage = (position & (PageMemory.PAGE_BYTES - 1)) + size + HEADER_BYTES > PageMemory.PAGE_BYTES
                || getLength(address + size) == 0;
        return endsPage ? (position | (PageMemory.PAGE_BYTES - 1)) + 1 : position + size;
    }

    private long getAddress(long position) {
        return pages.getLong((int) (position >>> PageMemory.PAGE_SHIFT)) + (position & (PageMemory.PAGE_BYTES - 1));
    }

    private static int getRecordSize(int keyLength) {
        return (HEADER_BYTES + keyLength + ALIGNMENT - 1) & -ALIGNMENT;
    }

    /** Reads keys in the order of their ids. */
    public final class Cursor {
        private final long[] cursorPages;
        private int remainingCount;
        private long position;

        private Cursor(long[] cursorPages, long position, int remainingCount) {
            this.cursorPages = cursorPages;
            this.position = position;
            this.remainingCount = remainingCount;
        }

        public Cursor copy() {
            return new Cursor(cursorPages, position, remainingCount);
        }

        public int getRemainingCount() {
            return remainingCount;
        }

        /** Writes the next key as a varint length and its bytes. */
        public void writeNextKey(ByteWriter output) {
            writeKey(advance(), output);
        }

        /** Copies the next key to the start of {@code target}, and returns its length. */
        int copyNextKey(byte[] target) {
            long address = advance();
            copyKey(address, target, 0);
            return getLength(address);
        }

        /** Returns the key after which {@code laterKeyCount} keys remain, and skips those before it. */
        public byte[] readKeyBefore(int laterKeyCount) {
            long address = advance();
            while (remainingCount > laterKeyCount) {
                address = advance();
            }
            return copyKey(address);
        }

        private long advance() {
            long address =
                    cursorPages[(int) (position >>> PageMemory.PAGE_SHIFT)] + (position & (PageMemory.PAGE_BYTES - 1));
            if (--remainingCount > 0) {
                position = findNextPosition(position, address);
            }
            return address;
        }
    }
}
