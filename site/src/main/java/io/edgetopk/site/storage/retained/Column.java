package io.edgetopk.site.storage.retained;

import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.Sections;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One field of a block: a dictionary of its values in the order of their first rows, and a code for each row, which is the index of its
 * value plus 1. Each part is decompressed when it is first needed. Not thread-safe.
 *
 * <p>After the numbers of values and partitions, it is stored as these sections:
 *
 * <ol>
 *   <li>The low byte of each row and, beyond 254 values, the high bytes. A value's first row stores 0, and any other row its code plus 1.
 *   <li>The length of each value.
 *   <li>The partition of each value, by its hash, unless there is only one. So finding a value decompresses a 16th of a large dictionary.
 *   <li>For each partition, the bytes of its values.
 * </ol>
 */
final class Column {
    static final int ABSENT = 0;
    static final int PARTITION_COUNT = 16;

    private static final int MAX_NARROW_VALUE_COUNT = 254;

    private final int rowCount;
    private final ByteReader[] storedPlanes;
    private final ByteReader[] storedPartitions;
    /** The decompressed bytes of each partition. */
    private final byte[][] partitionBytes;

    // By code.
    private final byte[] partitions;
    private final int[] starts;
    private final int[] lengths;

    private char @Nullable [] codes;

    Column(ByteReader input, int rowCount) {
        this.rowCount = rowCount;
        int valueCount = input.readVarintAsInt();
        partitionBytes = new byte[input.readVarintAsInt()][];
        storedPlanes = skipSections(input, countPlanes(valueCount));
        ByteReader storedLengths = Sections.readSection(input);
        partitions = new byte[valueCount + 1];
        byte[] partitionIndexes = readSectionBytes(input);
        System.arraycopy(partitionIndexes, 0, partitions, 1, partitionIndexes.length);
        storedPartitions = skipSections(input, partitionBytes.length);
        starts = new int[valueCount + 1];
        lengths = new int[valueCount + 1];
        var ends = new int[partitionBytes.length];
        for (int code = 1; code <= valueCount; code++) {
            lengths[code] = (int) storedLengths.readVarint();
            starts[code] = ends[partitions[code]];
            ends[partitions[code]] += lengths[code];
        }
    }

    /** Uses the upper bits, because the dictionary of the builder uses the lower ones. */
    static int findPartition(int hash) {
        return hash >>> (Integer.SIZE - Integer.numberOfTrailingZeros(PARTITION_COUNT));
    }

    static int countPlanes(int valueCount) {
        return valueCount <= MAX_NARROW_VALUE_COUNT ? 1 : 2;
    }

    /** Returns the exclusive limit on the codes. */
    int getCodeCount() {
        return lengths.length;
    }

    /** Returns the code of {@code value}, which has {@code hash}, or {@link #ABSENT} if no row has it. */
    int findCode(byte[] value, int hash) {
        int partition = findPartition(hash) & (partitionBytes.length - 1);
        byte[] bytes = getPartition(partition);
        for (int code = 1; code < lengths.length; code++) {
            // One test, because each of the two alone is unpredictable.
            if (((partitions[code] ^ partition) | (lengths[code] ^ value.length)) == 0
                    && Arrays.equals(bytes, starts[code], starts[code] + value.length, value, 0, value.length)) {
                return code;
            }
        }
        return ABSENT;
    }

    /** Makes the value of {@code code} the field {@code index} of {@code record}. */
    void copyValue(int code, ParsedRecord record, int index) {
        if (code == ABSENT) {
            record.removeField(index);
        } else {
            record.setField(index, getPartition(partitions[code]), starts[code], starts[code] + lengths[code]);
        }
    }

    /** Returns the code of each row. The caller must not modify the result. */
    char[] getCodes() {
        if (codes == null) {
            codes = decodeCodes();
        }
        return codes;
    }

    private char[] decodeCodes() {
        byte[] lowBytes = readSectionBytes(storedPlanes[0]);
        byte[] highBytes = storedPlanes.length == 1 ? new byte[rowCount] : readSectionBytes(storedPlanes[1]);
        var decoded = new char[rowCount];
        int valueCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int stored = (lowBytes[row] & 0xFF) | (highBytes[row] & 0xFF) << Byte.SIZE;
            // Without a branch, because new values come at random.
            int isNew = (stored - 1) >>> (Integer.SIZE - 1);
            valueCount += isNew;
            decoded[row] = (char) (stored - 1 + (-isNew & (valueCount + 1)));
        }
        return decoded;
    }

    private byte[] getPartition(int partition) {
        if (partitionBytes[partition] == null) {
            partitionBytes[partition] = readSectionBytes(storedPartitions[partition]);
        }
        return partitionBytes[partition];
    }

    private static byte[] readSectionBytes(ByteReader input) {
        ByteReader section = Sections.readSection(input);
        int length = section.getRemainingBytes();
        int start = section.skip(length);
        return length == section.getBytes().length
                ? section.getBytes()
                : Arrays.copyOfRange(section.getBytes(), start, start + length);
    }

    /** Returns a reader at the start of each of the next {@code count} sections. */
    private static ByteReader[] skipSections(ByteReader input, int count) {
        var sections = new ByteReader[count];
        for (int index = 0; index < count; index++) {
            sections[index] = new ByteReader(input.getBytes(), input.skip(0), input.getRemainingBytes());
            Sections.skipSection(input);
        }
        return sections;
    }
}
