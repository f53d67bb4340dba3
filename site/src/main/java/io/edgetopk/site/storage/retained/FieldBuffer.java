package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.HeapShare;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.transport.ByteArrayPool;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The retained fields of one batch's records, copied while it is parsed. Each value is its length plus 1 as a varint, or 0 if it is
 * absent, and then its bytes. They are in chunks of whole records, so growing copies at most one record.
 *
 * <p>A batch whose values exceed a multiple of its body, or {@link HeapShare#RETAINED_FIELDS}, is not retained.
 */
public final class FieldBuffer {
    static final long MAX_CAPACITY =
            HeapShare.RETAINED_FIELDS.computeBytes(Runtime.getRuntime().maxMemory());

    /** Fields can overlap, as {@code key}, {@code target} and {@code path} do. */
    private static final int MAX_BYTES_PER_BODY_BYTE = 4;

    private static final int MAX_LENGTH_BYTES = 5;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Chunk(byte[] bytes, int length) {}

    private final List<String> fieldNames;
    private final ParsedRecord record;
    private final int[] indexes;
    private final int initialLength;
    private final long maxLength;
    private final LongConsumer memoryReserver;
    private final List<Chunk> fullChunks = new ArrayList<>();
    private long fullLength;
    private int capacity;

    // The current chunk.
    private byte[] bytes = {};
    private int length;
    private boolean isOversized;

    public FieldBuffer(List<String> fieldNames, ParsedRecord record, int bodyLength) {
        this(fieldNames, record, bodyLength, byteCount -> {});
    }

    /**
     * {@code record} must have been created with all of {@code fieldNames}.
     *
     * @param memoryReserver is told the length of each new chunk, and may throw to refuse it
     */
    public FieldBuffer(List<String> fieldNames, ParsedRecord record, int bodyLength, LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
        this.fieldNames = fieldNames;
        this.record = record;
        indexes = fieldNames.stream().mapToInt(record::findIndex).toArray();
        initialLength = Math.max(2, Math.min(bodyLength, ByteArrayPool.MAX_LENGTH));
        maxLength = (long) MAX_BYTES_PER_BODY_BYTE * bodyLength + ByteArrayPool.MAX_LENGTH;
    }

    /** Adds the current content of the record. */
    public void addRecord() {
        int recordStart = length;
        for (int index : indexes) {
            int valueLength = record.has(index) ? record.getEnd(index) - record.getStart(index) : -1;
            if (bytes.length - length < valueLength + MAX_LENGTH_BYTES) {
                if (!tryStartChunk(recordStart, valueLength + MAX_LENGTH_BYTES)) {
                    return;
                }
                recordStart = 0;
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
        return capacity;
    }

    /** Returns a reader of each chunk. None is empty. */
    Iterator<ByteReader> openChunks() {
        return Stream.concat(fullChunks.stream(), Stream.of(new Chunk(bytes, length)))
                .map(chunk -> new ByteReader(chunk.bytes(), 0, chunk.length()))
                .iterator();
    }

    /** Nothing may read the buffer afterwards. */
    void release() {
        fullChunks.forEach(chunk -> ByteArrayPool.releaseArray(chunk.bytes()));
        fullChunks.clear();
        ByteArrayPool.releaseArray(bytes);
        bytes = new byte[0];
        length = 0;
        capacity = 0;
        fullLength = 0;
    }

    /** Moves the record from {@code recordStart} on to a new chunk, which has room for {@code byteCount} more. */
    private boolean tryStartChunk(int recordStart, int byteCount) {
        if (isOversized || fullLength + length + byteCount > maxLength || capacity >= MAX_CAPACITY) {
            isOversized = true;
            release();
            return false;
        }
        byte[] previous = bytes;
        int movedLength = length - recordStart;
        int usualLength = Math.max(initialLength, Math.min(capacity, ByteArrayPool.MAX_LENGTH));
        int newLength = ByteArrayPool.roundLength(Math.max(movedLength + byteCount, usualLength));
        int addedCapacity = newLength - (recordStart == 0 ? previous.length : 0);
        memoryReserver.accept(addedCapacity);
        capacity += addedCapacity;
        bytes = ByteArrayPool.acquireArray(newLength);
        System.arraycopy(previous, recordStart, bytes, 0, movedLength);
        length = movedLength;
        if (recordStart == 0) {
            ByteArrayPool.releaseArray(previous);
        } else {
            fullChunks.add(new Chunk(previous, recordStart));
            fullLength += recordStart;
        }
        return true;
    }
}
