package io.edgetopk.site.storage.retained;

import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Sections;
import io.edgetopk.site.storage.table.KeyHasher;
import java.util.stream.Stream;

/** Collects and encodes one {@link Column}. It is reused for all blocks. */
final class ColumnBuilder {
    /** Smaller dictionaries decompress quickly, and compress better in one part. */
    private static final int MIN_PARTITIONED_BYTES = 32 << 10;

    private final ValueDictionary dictionary;
    private final char[] storedCodes = new char[BlockBuilder.MAX_ROWS];
    /** By id. */
    private final byte[] partitions = new byte[BlockBuilder.MAX_ROWS];

    ColumnBuilder(KeyHasher hasher) {
        dictionary = new ValueDictionary(hasher);
    }

    /** {@code length} is -1 for an absent value. */
    void setValue(int row, byte[] value, int offset, int length) {
        if (length < 0) {
            storedCodes[row] = Column.ABSENT + 1;
            return;
        }
        int newId = dictionary.getSize();
        int hash = dictionary.computeHash(value, offset, length);
        int id = dictionary.addValue(hash, value, offset, length);
        partitions[id] = (byte) Column.findPartition(hash);
        storedCodes[row] = (char) (id == newId ? 0 : id + 2);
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
