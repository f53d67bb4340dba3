package io.edgetopk.site.storage.retained;

import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Sections;
import io.edgetopk.site.storage.table.KeyHasher;

/**
 * One field of a block: a dictionary of its values, and a code for each row. The code of a value is its id plus 1.
 *
 * <p>It is stored as three sections: the codes, the lengths of the values, and their bytes. The codes are one plane of low bytes and, beyond
 * 254 values, one of high bytes. A value's first row stores 0, and any other row its code plus 1.
 */
final class Column {
    static final int ABSENT = 0;

    private static final int MAX_NARROW_VALUE_COUNT = 254;

    private final char[] codes;
    private final byte[] bytes;
    /** The value of {@code code} is at {@code [offsets[code - 1], offsets[code])}. */
    private final int[] offsets;

    /** Collects a column. It is reused for all blocks. */
    static final class Builder {
        private final ValueDictionary dictionary;
        private final char[] storedCodes = new char[BlockBuilder.MAX_ROWS];

        Builder(KeyHasher hasher) {
            dictionary = new ValueDictionary(hasher);
        }

        /** {@code length} is -1 for an absent value. */
        void setValue(int row, byte[] value, int offset, int length) {
            int newId = dictionary.getSize();
            int id = length < 0
                    ? ABSENT - 1
                    : dictionary.addValue(dictionary.computeHash(value, offset, length), value, offset, length);
            storedCodes[row] = (char) (id == newId ? 0 : id + 2);
        }

        int getValueBytes() {
            return dictionary.getOffset(dictionary.getSize());
        }

        /** Writes the first {@code rowCount} rows, and empties the column. */
        void writeTo(ByteWriter output, int rowCount, ByteWriter buffer) {
            output.writeVarint(dictionary.getSize());
            buffer.clear();
            for (int shift = 0;
                    shift < (isNarrow(dictionary.getSize()) ? Byte.SIZE : Character.SIZE);
                    shift += Byte.SIZE) {
                int start = buffer.reserve(rowCount);
                byte[] plane = buffer.getBytes();
                for (int row = 0; row < rowCount; row++) {
                    plane[start + row] = (byte) (storedCodes[row] >>> shift);
                }
            }
            Sections.writeSection(output, buffer);
            buffer.clear();
            for (int id = 0; id < dictionary.getSize(); id++) {
                buffer.writeVarint(dictionary.getLength(id));
            }
            Sections.writeSection(output, buffer);
            buffer.clear();
            buffer.writeBytes(dictionary.getBytes(), 0, getValueBytes());
            Sections.writeSection(output, buffer);
            dictionary.clear();
        }
    }

    /** The result can share the array of {@code input}. */
    Column(ByteReader input, int rowCount) {
        offsets = new int[input.readVarintAsInt() + 1];
        codes = readCodes(Sections.readSection(input), rowCount, isNarrow(offsets.length - 1));
        ByteReader lengths = Sections.readSection(input);
        ByteReader values = Sections.readSection(input);
        bytes = values.getBytes();
        offsets[0] = values.skip(0);
        for (int code = 1; code < offsets.length; code++) {
            offsets[code] = offsets[code - 1] + (int) lengths.readVarint();
        }
    }

    int getCode(int row) {
        return codes[row];
    }

    /** Returns the exclusive limit on the codes. */
    int getCodeCount() {
        return offsets.length;
    }

    /** Makes the value of {@code code} the field {@code index} of {@code record}. */
    void copyValue(int code, ParsedRecord record, int index) {
        if (code == ABSENT) {
            record.removeField(index);
        } else {
            record.setField(index, bytes, offsets[code - 1], offsets[code]);
        }
    }

    private static boolean isNarrow(int valueCount) {
        return valueCount <= MAX_NARROW_VALUE_COUNT;
    }

    private static char[] readCodes(ByteReader planes, int rowCount, boolean isNarrow) {
        byte[] bytes = planes.getBytes();
        int lowStart = planes.skip(rowCount);
        int highStart = isNarrow ? lowStart : planes.skip(rowCount);
        int mask = isNarrow ? 0xFF : 0xFFFF;
        var codes = new char[rowCount];
        int valueCount = 0;
        for (int row = 0; row < rowCount; row++) {
            int stored = ((bytes[lowStart + row] & 0xFF) | bytes[highStart + row] << Byte.SIZE) & mask;
            // Without a branch, because new values come at random.
            int isNew = (stored - 1) >>> (Integer.SIZE - 1);
            valueCount += isNew;
            codes[row] = (char) (stored - 1 + (-isNew & (valueCount + 1)));
        }
        return codes;
    }
}
