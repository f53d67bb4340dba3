package io.edgetopk.protocol.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds, for an encoder, the earlier name from which the next fields are cheapest to copy. It does not affect the format. */
final class FieldIndex {
    /** A source must start at one of a name's first fields. */
    static final int MAX_FIELD_COUNT = 32;

    /** The latest earlier name has {@code distance} 0. Its field {@code fieldIndex} is at {@code offset}. */
    record Source(int distance, int fieldIndex, int offset) {}

    private static final int SLOT_BITS = 11;
    private static final int HASH_MULTIPLIER = 0x9e3779b1;

    /** Words that differ nearly always do so in so many of their last bytes. */
    private static final int HASHED_BYTES = 8;

    /** Estimates: what a copy takes apart from its distance, what another field index adds, and what a new byte takes. */
    private static final int COPY_BITS = 5;

    private static final int FIELD_INDEX_BITS = 4;
    private static final int DIGIT_BITS = 3;
    private static final int LETTER_BITS = 5;
    private static final int SEPARATOR_BITS = 1;

    private final List<byte[]> names = new ArrayList<>();

    /** By the hash of a field, or of a name's start up to a field's end: the latest name with it, and that field. */
    private final int[] nameIndexes = new int[1 << SLOT_BITS];

    private final byte[] fieldIndexes = new byte[1 << SLOT_BITS];
    private final short[] offsets = new short[1 << SLOT_BITS];

    void addName(byte[] name) {
        int prefixHash = 0;
        for (int start = 0, fieldIndex = 0; start <= name.length && fieldIndex < MAX_FIELD_COUNT; fieldIndex++) {
            int end = NameField.findWordEnd(name, start);
            int hash = hashField(name, start, end);
            prefixHash = extendHash(prefixHash, hash);
            setSlot(hash, fieldIndex, start);
            setSlot(prefixHash, 0, 0);
            start = end + 1;
        }
        names.add(name);
    }

    /** Returns the source for {@code name} from {@code start} on, if it saves bits against {@code current} from {@code cursor} on. */
    @Nullable
    Source findSource(byte[] name, int start, int fieldIndex, byte[] current, int cursor) {
        if (names.isEmpty()) {
            return null;
        }
        int end = NameField.findWordEnd(name, start);
        int minSavedBits = estimateSavedBits(name, start, current, cursor);
        Source best = null;
        int hash = hashField(name, start, end);
        hash = start == 0 ? extendHash(0, hash) : hash;
        for (int fieldCount = 1; ; fieldCount++) {
            int slot = getSlot(hash);
            var source = new Source(names.size() - 1 - nameIndexes[slot], fieldIndexes[slot], offsets[slot]);
            int savedBits = estimateSavedBits(name, start, names.get(nameIndexes[slot]), source.offset())
                    - COPY_BITS
                    - (Integer.SIZE - Integer.numberOfLeadingZeros(source.distance()))
                    - (source.fieldIndex() == fieldIndex ? 0 : FIELD_INDEX_BITS);
            if (savedBits > minSavedBits) {
                minSavedBits = savedBits;
                best = source;
            }
            if (start > 0 || end == name.length || fieldCount == MAX_FIELD_COUNT) {
                return best;
            }
            int nextStart = end + 1;
            end = NameField.findWordEnd(name, nextStart);
            hash = extendHash(hash, hashField(name, nextStart, end));
        }
    }

    /** Returns about how many bits the common fields of both names would take as new ones, and 0 if the first ones differ. */
    private static int estimateSavedBits(byte[] name, int start, byte[] source, int cursor) {
        if (cursor > source.length) {
            return 0;
        }
        int mismatch = Arrays.mismatch(name, start, name.length, source, cursor, source.length);
        int matchEnd = mismatch < 0 ? name.length + 1 : start + mismatch;
        int fieldBits = 0;
        int bits = 0;
        for (int offset = start; offset < matchEnd; offset++) {
            int symbol = NameField.getSymbol(name, offset);
            boolean isInWord = NameField.isWordSymbol(symbol);
            bits += !isInWord ? SEPARATOR_BITS : symbol <= '9' ? DIGIT_BITS : LETTER_BITS;
            fieldBits = isInWord && offset - start < NameField.MAX_WORD_LENGTH ? fieldBits : bits;
        }
        return fieldBits == 0 ? 0 : bits;
    }

    private void setSlot(int hash, int fieldIndex, int offset) {
        int slot = getSlot(hash);
        nameIndexes[slot] = names.size();
        fieldIndexes[slot] = (byte) fieldIndex;
        offsets[slot] = (short) offset;
    }

    private static int getSlot(int hash) {
        return (hash * HASH_MULTIPLIER) >>> (Integer.SIZE - SLOT_BITS);
    }

    private static int hashField(byte[] name, int start, int end) {
        int hash = (end - start) * NameField.END + NameField.getSymbol(name, end);
        for (int offset = Math.max(start, end - HASHED_BYTES); offset < end; offset++) {
            hash = 31 * hash + name[offset];
        }
        return hash;
    }

    private static int extendHash(int prefixHash, int fieldHash) {
        return (prefixHash + 1) * HASH_MULTIPLIER + fieldHash;
    }
}
