package io.edgetopk.site.storage.retained;

import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.transport.ByteArrayPool;
import java.util.List;

/**
 * The retained fields of one batch's records, copied while it is parsed. Each value is its length plus 1 as a varint, or 0 if it is
 * absent, and then its bytes.
 *
 * <p>It never refuses a batch. One whose values exceed a multiple of its body is not retained.
 */
public final class FieldBuffer {
    /** Fields can overlap, as {@code key}, {@code target} and {@code path} do. */
    private static final int MAX_BYTES_PER_BODY_BYTE = 4;

    private static final int MAX_LENGTH_BYTES = 5;

    private final List<String> fieldNames;
    private final ParsedRecord record;
    private final int[] indexes;
    private final int initialLength;
    private final long maxLength;
    private byte[] bytes = {};
    private int length;
    private boolean isOversized;

    /** {@code record} must have been created with all of {@code fieldNames}. */
    public FieldBuffer(List<String> fieldNames, ParsedRecord record, int bodyLength) {
        this.fieldNames = fieldNames;
        this.record = record;
        indexes = fieldNames.stream().mapToInt(record::findIndex).toArray();
        initialLength = Math.max(2, Math.min(bodyLength, ByteArrayPool.MAX_LENGTH));
        maxLength = (long) MAX_BYTES_PER_BODY_BYTE * bodyLength + ByteArrayPool.MAX_LENGTH;
    }

    /** Adds the current content of the record. */
    public void addRecord() {
        for (int index : indexes) {
            int valueLength = record.has(index) ? record.getEnd(index) - record.getStart(index) : -1;
            if (bytes.length - length < valueLength + MAX_LENGTH_BYTES && !tryGrow(valueLength + MAX_LENGTH_BYTES)) {
                return;
            }
            int prefix = valueLength + 1;
            for (; prefix >= 0x80; prefix >>>= 7) {
                bytes[length++] = (byte) (prefix | 0x80);
            }
            bytes[length++] = (byte) prefix;
            if (valueLength > 0) {
                System.arraycopy(record.getBytes(index), record.getStart(index), bytes, length, valueLength);
                length += valueLength;
            }
        }
    }

    List<String> getFieldNames() {
        return fieldNames;
    }

    boolean isOversized() {
        return isOversized;
    }

    int getCapacity() {
        return bytes.length;
    }

    ByteReader openReader() {
        return new ByteReader(bytes, 0, length);
    }

    /** Nothing may read the buffer afterwards. */
    void release() {
        ByteArrayPool.releaseArray(bytes);
        bytes = new byte[0];
        length = 0;
    }

    private boolean tryGrow(int byteCount) {
        isOversized |= (long) length + byteCount > maxLength;
        if (!isOversized) {
            byte[] previous = bytes;
            bytes = ByteArrayPool.acquireArray(ByteArrayPool.roundLength(Math.max(length + byteCount, initialLength)));
            System.arraycopy(previous, 0, bytes, 0, length);
            ByteArrayPool.releaseArray(previous);
        }
        return !isOversized;
    }
}
