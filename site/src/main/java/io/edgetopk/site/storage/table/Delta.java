package io.edgetopk.site.storage.table;

import io.edgetopk.site.storage.disk.ByteWriter;
import java.util.List;

/**
 * An immutable, sparse list of amounts by key id: what some events have added to the counts of one pane.
 *
 * <p>Each entry is two varints: the distance from the previous id, and the amount, which is positive. Ids ascend.
 */
public final class Delta {
    /** An estimate of the heap that a delta and the collections that hold it take besides the entries, during a spill. */
    public static final long OVERHEAD_BYTES = 256;

    public static final Delta EMPTY = new Delta(new byte[0], 0, 0);

    private final byte[] bytes;
    private final int entryCount;
    private final long watermark;

    public Delta(byte[] bytes, int entryCount, long watermark) {
        this.bytes = bytes;
        this.entryCount = entryCount;
        this.watermark = watermark;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** Returns the watermark, plus the steps of backfills, from which on a cut includes the delta. No cut includes only a part of it. */
    public long getWatermark() {
        return watermark;
    }

    public long getHeapBytes() {
        return bytes.length + OVERHEAD_BYTES;
    }

    /** Returns the size of the entries of {@code deltas}, which that of their sum does not exceed. */
    public static long sumBytes(List<Delta> deltas) {
        return deltas.stream().mapToLong(delta -> delta.bytes.length).sum();
    }

    public Cursor openCursor() {
        return new Cursor(bytes);
    }

    /** Reads the entries. It starts at the first one. */
    public static final class Cursor {
        /** The id after the last entry. */
        public static final int END = Integer.MAX_VALUE;

        private final byte[] bytes;
        private int offset;
        private int id;
        private long amount;

        private Cursor(byte[] bytes) {
            this.bytes = bytes;
            advance();
        }

        public int getId() {
            return id;
        }

        public long getAmount() {
            return amount;
        }

        public void advance() {
            if (offset == bytes.length) {
                id = END;
            } else if ((bytes[offset] | bytes[offset + 1]) >= 0) {
                id += bytes[offset];
                amount = bytes[offset + 1];
                offset += 2;
            } else {
                id += (int) readVarint();
                amount = readVarint();
            }
        }

        /** Skips the entries before {@code targetId}, and returns its amount, or 0 if it has none. */
        public long advanceTo(int targetId) {
            while (id < targetId) {
                advance();
            }
            return id == targetId ? amount : 0;
        }

        /** Adds the entries before {@code startId + sums.length} to {@code sums}, and marks them in {@code usedBits}. */
        void addBlock(int startId, long[] sums, long[] usedBits) {
            while (id - startId < sums.length) {
                // Entries of two bytes, which most are, are read without touching a field.
                int index = id - startId;
                long added = amount;
                int position = offset;
                while (true) {
                    sums[index] += added;
                    usedBits[index >>> 6] |= 1L << index;
                    if (position == bytes.length
                            || (bytes[position] | bytes[position + 1]) < 0
                            || index + bytes[position] >= sums.length) {
                        break;
                    }
                    index += bytes[position];
                    added = bytes[position + 1];
                    position += 2;
                }
                id = startId + index;
                offset = position;
                advance();
            }
        }

        private long readVarint() {
            byte next = bytes[offset++];
            long value = next & 0x7F;
            for (int shift = 7; next < 0; shift += 7) {
                next = bytes[offset++];
                value |= (next & 0x7FL) << shift;
            }
            return value;
        }
    }

    /** Reusable after {@link #build}. */
    public static final class Builder {
        private final ByteWriter output = new ByteWriter();
        private int entryCount;
        private int previousId;

        void ensureCapacity(long byteCount) {
            output.ensureCapacity(Math.toIntExact(byteCount + ByteWriter.MAX_VARINT_BYTES));
        }

        public boolean isEmpty() {
            return entryCount == 0;
        }

        public void addEntry(int id, long amount) {
            output.writeVarintPair(id - previousId, amount);
            previousId = id;
            entryCount++;
        }

        public Delta build(long watermark) {
            var delta = new Delta(output.toByteArray(), entryCount, watermark);
            output.clear();
            entryCount = 0;
            previousId = 0;
            return delta;
        }
    }
}
