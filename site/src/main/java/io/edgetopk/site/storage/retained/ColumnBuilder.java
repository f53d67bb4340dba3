package io.edgetopk.site.storage.retained;

import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Sections;
import io.edgetopk.site.storage.table.KeyHasher;
import java.util.stream.Stream;

/** Collects and encodes one {@link Column}. It is reused for all blocks. */
final class ColumnBuilder {
    /** Values are looked up in groups of this many, so that their cache misses overlap. */
    static final int MAX_STAGED_COUNT = 256;

    /** Smaller dictionaries decompress quickly, and compress better in one part. */
    private static final int MIN_PARTITIONED_BYTES = 32 << 10;

    private final ValueDictionary dictionary;
    private final char[] storedCodes = new char[BlockBuilder.MAX_ROWS];
    /** By id. */
    private final byte[] partitions = new byte[BlockBuilder.MAX_ROWS];

    private final int[] stagedOffsets = new int[MAX_STAGED_COUNT];
    private final int[] stagedLengths = new int[MAX_STAGED_COUNT];
    private final int[] hashes = new int[MAX_STAGED_COUNT];
    private final int[] prefetchBuffer = new int[MAX_STAGED_COUNT];

    ColumnBuilder(KeyHasher hasher) {
        dictionary = new ValueDictionary(hasher);
    }

    /** {@code length} is -1 for an absent value. */
    void stageValue(int index, int offset, int length) {
        stagedOffsets[index] = offset;
        stagedLengths[index] = length;
    }

    /** Makes the first {@code count} staged slices of {@code bytes} the rows from {@code firstRow} on. */
    void addStagedValues(int firstRow, byte[] bytes, int count) {
        for (int index = 0; index < count; index++) {
            hashes[index] = dictionary.computeHash(bytes, stagedOffsets[index], Math.max(0, stagedLengths[index]));
        }
        dictionary.prefetchValues(hashes, count, prefetchBuffer);
        for (int index = 0; index < count; index++) {
            if (stagedLengths[index] < 0) {
                storedCodes[firstRow + index] = Column.ABSENT + 1;
                continue;
            }
            int newId = dictionary.getSize();
            int id = dictionary.addValue(hashes[index], bytes, stagedOffsets[index], stagedLengths[index]);
            partitions[id] = (byte) Column.findPartition(hashes[index]);
            storedCodes[firstRow + index] = (char) (id == newId ? 0 : id + 2);
        }
    }

    int getValueBytes() {
        return dictionary.getOffset(dictionary.getSize());
    }

    /** Writes the first {@code rowCount} rows, and empties the column. {@code buffers} has one for each partition. */
    void writeTo(ByteWriter output, int rowCount, ByteWriter[] buffers) {
        int valueCount = dictionary.getSize();
        int partitionCount = getValueBytes() < MIN_PARTITIONED_BYTES ? 1 : Column.PARTITION_COUNT;
        output.writeVarint(valueCount);
        output.writeVarint(partitionCount);
        ByteWriter buffer = buffers[0];
        for (int plane = 0; plane < Column.countPlanes(valueCount); plane++) {
            buffer.clear();
            buffer.reserve(rowCount);
            byte[] bytes = buffer.getBytes();
            for (int row = 0; row < rowCount; row++) {
                bytes[row] = (byte) (storedCodes[row] >>> (Byte.SIZE * plane));
            }
            Sections.writeSection(output, buffer);
        }
        buffer.clear();
        for (int id = 0; id < valueCount; id++) {
            buffer.writeVarint(dictionary.getLength(id));
        }
        Sections.writeSection(output, buffer);
        buffer.clear();
        buffer.writeBytes(partitions, 0, partitionCount == 1 ? 0 : valueCount);
        Sections.writeSection(output, buffer);
        Stream.of(buffers).forEach(ByteWriter::clear);
        for (int id = 0; id < valueCount; id++) {
            buffers[partitions[id] & (partitionCount - 1)].writeBytes(
                    dictionary.getBytes(), dictionary.getOffset(id), dictionary.getLength(id));
        }
        for (int partition = 0; partition < partitionCount; partition++) {
            Sections.writeSection(output, buffers[partition]);
        }
        dictionary.clear();
    }
}
