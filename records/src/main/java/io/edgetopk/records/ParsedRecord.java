package io.edgetopk.records;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requested fields of the current record, by index. A value is a slice of the input or, if it had to be unescaped or
 * joined, of a scratch buffer. One instance is reused for all records, so parsing allocates nothing.
 */
public final class ParsedRecord {
    public static final int KEY_INDEX = 0;
    public static final long NO_TIME = Long.MIN_VALUE;

    /** The event time of a record whose time stamp cannot be parsed. */
    public static final long UNREADABLE_TIME = Long.MIN_VALUE + 1;

    private static final byte[] EMPTY = {};
    private static final int ABSENT = -1;
    private static final int MAX_NUMBER_LENGTH = 32;

    private final List<String> fieldNames;
    private final byte[][] buffers;
    private final int[] starts;
    private final int[] ends;
    private final KeyValidator validator = new KeyValidator();
    private final Timestamps timestamps;
    private byte[] scratch = EMPTY;
    private int scratchLength;
    private long timeMs;
    private int durationMs;
    private boolean isAscii;
    private boolean hasAmbiguousHost;

    public ParsedRecord(List<String> fieldNames) {
        this(fieldNames, null);
    }

    ParsedRecord(List<String> fieldNames, @Nullable ZoneId timeZone) {
        timestamps = new Timestamps(timeZone);
        this.fieldNames = fieldNames.stream().distinct().toList();
        buffers = new byte[this.fieldNames.size()][];
        starts = new int[buffers.length];
        ends = new int[buffers.length];
        Arrays.fill(buffers, EMPTY);
    }

    /** Returns the index of a field, or -1 if it was not requested. */
    public int findIndex(String fieldName) {
        return fieldNames.indexOf(fieldName);
    }

    public boolean has(int index) {
        return ends[index] != ABSENT;
    }

    public byte[] getBytes(int index) {
        return buffers[index];
    }

    public int getStart(int index) {
        return starts[index];
    }

    public int getEnd(int index) {
        return ends[index];
    }

    public String getText(int index) {
        return new String(buffers[index], starts[index], ends[index] - starts[index], StandardCharsets.UTF_8);
    }

    /** Returns the field's value if it is 1 to 18 decimal digits, and otherwise -1. */
    public long getUnsignedInteger(int index) {
        return ByteArrays.parseDigits(buffers[index], starts[index], ends[index]);
    }

    /** Returns true if the field is absent, empty or {@code -}, as servers write a value that they lack. */
    public boolean isUnset(int index) {
        return !has(index) || RequestFields.isUnset(buffers[index], findLastValue(index), ends[index]);
    }

    /**
     * Returns the field's value if it is a decimal number, and otherwise NaN. Of a list such as {@code 502, 504}, in
     * which nginx logs several upstream attempts, it is the last value.
     */
    public double getNumber(int index) {
        long integer = getUnsignedInteger(index);
        return integer >= 0 ? (double) integer : parseNumber(buffers[index], findLastValue(index), ends[index]);
    }

    /** Returns {@link #getNumber} if it is whole and not negative, and otherwise -1. It is exact up to 2^53. */
    public long getWholeNumber(int index) {
        double number = getNumber(index);
        return number >= 0 && number == Math.rint(number) ? (long) number : -1;
    }

    private int findLastValue(int index) {
        byte[] bytes = buffers[index];
        int space = ByteArrays.findLast(bytes, starts[index] + 1, ends[index], ' ');
        boolean isList = space >= 0 && (bytes[space - 1] == ',' || bytes[space - 1] == ':');
        return isList ? space + 1 : starts[index];
    }

    /** Returns true if the line has two addresses, and does not show which of them is the host. */
    public boolean hasAmbiguousHost() {
        return hasAmbiguousHost;
    }

    /** Returns the event time in milliseconds since the epoch, {@link #NO_TIME} or {@link #UNREADABLE_TIME}. */
    public long getTimeMs() {
        return timeMs;
    }

    /** Returns null if {@code bytes[start..end)}, made of this record's fields and valid text, is a valid key. */
    public @Nullable Rejection validateKey(byte[] bytes, int start, int end) {
        return isAscii ? KeyValidator.validateLength(end - start) : validator.validateKey(bytes, start, end);
    }

    /** Returns the length of the fields joined by {@code separatorLength} bytes, or -1 if one of them is absent. */
    public int getJoinedLength(int[] indexes, int separatorLength) {
        int length = -separatorLength;
        for (int index : indexes) {
            if (!has(index)) {
                return -1;
            }
            length += separatorLength + ends[index] - starts[index];
        }
        return length;
    }

    /** Writes {@link #getJoinedLength} bytes to {@code target}. */
    public void copyJoined(int[] indexes, byte[] separator, byte[] target, int targetStart) {
        int position = targetStart;
        for (int count = 0; count < indexes.length; count++) {
            if (count > 0 && separator.length > 0) {
                System.arraycopy(separator, 0, target, position, separator.length);
                position += separator.length;
            }
            int index = indexes[count];
            System.arraycopy(buffers[index], starts[index], target, position, ends[index] - starts[index]);
            position += ends[index] - starts[index];
        }
    }

    List<String> getFieldNames() {
        return fieldNames;
    }

    /** {@code isAsciiLine} is true if the next record's text has neither a line feed nor a non-ASCII byte. */
    public void clear(boolean isAsciiLine) {
        for (int index = 0; index < ends.length; index++) {
            ends[index] = ABSENT;
        }
        scratchLength = 0;
        hasAmbiguousHost = false;
        timeMs = NO_TIME;
        durationMs = 0;
        isAscii = isAsciiLine;
    }

    /** Does nothing if {@code index} is -1. */
    public void setField(int index, byte[] bytes, int start, int end) {
        if (index >= 0) {
            if (buffers[index] != bytes) { // Avoids the collector's write barrier.
                buffers[index] = bytes;
            }
            starts[index] = start;
            ends[index] = end;
        }
    }

    public void removeField(int index) {
        ends[index] = ABSENT;
    }

    Timestamps getTimestamps() {
        return timestamps;
    }

    void parseTime(byte[] bytes, int start, int end) {
        setTimeMs(timestamps.parseTime(bytes, start, end));
    }

    void setTimeMs(long newTimeMs) {
        timeMs = newTimeMs == UNREADABLE_TIME ? newTimeMs : newTimeMs + durationMs;
    }

    /** A duration says that the time that is set next is the request's start. The event time is its end. */
    void setDurationMs(int newDurationMs) {
        durationMs = newDurationMs;
    }

    boolean isAscii() {
        return isAscii;
    }

    void markAmbiguousHost() {
        hasAmbiguousHost = true;
    }

    /** Notes that a field has a decoded escape, which can be any byte. */
    void markNonAscii() {
        isAscii = false;
    }

    /** Returns the start of {@code length} bytes in {@link #getScratch}. Earlier slices stay valid in the old buffer. */
    int allocateScratch(int length) {
        if (scratchLength + length > scratch.length) {
            scratch = new byte[2 * (scratchLength + length)];
        }
        scratchLength += length;
        return scratchLength - length;
    }

    byte[] getScratch() {
        return scratch;
    }

    /** Parses JSON's number syntax, with leading zeros, or a plus as HAProxy writes. Returns NaN for any other text. */
    static double parseNumber(byte[] bytes, int start, int end) {
        int digitsStart = start < end && (bytes[start] == '-' || bytes[start] == '+') ? start + 1 : start;
        int index = ByteArrays.skipDigits(bytes, digitsStart, end);
        if (index == digitsStart || end - start > MAX_NUMBER_LENGTH) {
            return Double.NaN;
        }
        if (ByteArrays.isAt(bytes, index, end, '.')) {
            index = ByteArrays.skipDigits(bytes, index + 1, end);
        }
        if (index + 1 < end && (bytes[index] | ' ') == 'e') {
            int exponentStart = bytes[index + 1] == '+' || bytes[index + 1] == '-' ? index + 2 : index + 1;
            index = exponentStart < end ? ByteArrays.skipDigits(bytes, exponentStart, end) : index;
        }
        return index == end
                ? Double.parseDouble(new String(bytes, start, end - start, StandardCharsets.ISO_8859_1))
                : Double.NaN;
    }
}
