package io.edgetopk.protocol.codec;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.NameModel.Variable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Codes names that the other end does not know yet, against those that it does know. See journal/name-model.md.
 *
 * <p>A name is a series of {@link NameField}s. A cursor runs through a <i>source</i>, which at first is the previous name. Each field
 * repeats the source's, or one of another name, which becomes the source, or is new. A new field can share the start of the source's
 * word, its length and its terminator. Its other bytes are text, or from a {@link WordAlphabet}.
 *
 * <p>A decoder reads only the known names that are copied from, so its time does not depend on their number.
 */
public final class KeyListCodec {
    /** How many of the latest known names an encoder indexes, in each call. */
    public static final int MAX_KNOWN_KEY_COUNT = 128;

    private static final int MAX_TOTAL_BYTES = 4 << 20;

    /** A shorter common start is more often a coincidence than a saving. */
    private static final int MIN_PREFIX_LENGTH = 2;

    /** After a new field, the cursor moves past the first of so many fields that has the same terminator. */
    private static final int MAX_SKIPPED_FIELDS = 4;

    /** {@link Variable#DISTANCE_WIDTH} can express the distances below this. */
    private static final int MAX_DISTANCE = 1 << 15;

    /** Contexts tell apart so many of a name's first fields. */
    private static final int FIELD_CONTEXT_COUNT = 8;

    private static final int REPEATED = 0;
    private static final int COPIED = 1;
    private static final int NEW_WORD = 2;
    private static final int NEW_TEXT = 3;
    private static final int STEP_COUNT = 4;

    private static final String COMMON_TERMINATORS = "/.";
    private static final int TERMINATOR_CONTEXT_COUNT = 4;
    private static final byte[] NO_BYTES = {};

    private final RangeCoder coder;
    private final NameModel model;
    private final List<Key> knownKeys;
    private final List<byte[]> codedNames = new ArrayList<>();

    /** Null in a decoder. */
    private final @Nullable FieldIndex index;

    /** An encoder's input, or a decoder's buffer. */
    private byte[] name = NO_BYTES;

    /** Where the next field starts. It is one more than the length after the last field, and so is {@link #cursor}. */
    private int offset;

    private byte[] source = NO_BYTES;
    private int cursor;
    private boolean isNameComplete;

    private KeyListCodec(RangeCoder coder, NameModel model, List<Key> knownKeys, @Nullable FieldIndex index) {
        this.coder = coder;
        this.model = model;
        this.knownKeys = knownKeys;
        this.index = index;
    }

    /** Returns the code of {@code keys}, without their number. {@code knownKeys} has the names most likely to resemble them last. */
    public static byte[] encodeKeys(List<Key> keys, List<Key> knownKeys, NameModel model) {
        var encoder = new RangeCoder.Encoder();
        var index = new FieldIndex();
        knownKeys
                .subList(Math.max(0, knownKeys.size() - MAX_KNOWN_KEY_COUNT), knownKeys.size())
                .forEach(key -> index.addName(key.toByteArray()));
        var codec = new KeyListCodec(encoder, model, knownKeys, index);
        for (Key key : keys) {
            codec.name = key.toByteArray();
            codec.codeName();
            codec.codedNames.add(codec.name);
            index.addName(codec.name);
        }
        return encoder.finish();
    }

    /** Throws {@link MalformedDataException} if {@code bytes} has an invalid reference, or keys that are too long. */
    public static List<Key> decodeKeys(byte[] bytes, int keyCount, List<Key> knownKeys, NameModel model) {
        var codec = new KeyListCodec(new RangeCoder.Decoder(bytes), model, knownKeys, null);
        List<Key> keys = new ArrayList<>();
        for (long totalLength = 0; keys.size() < keyCount; ) {
            codec.codeName();
            int length = (int) checkRange("key length", codec.offset - 1L, 1, Key.MAX_LENGTH);
            totalLength = checkRange("total key length", totalLength + length, 1, MAX_TOTAL_BYTES);
            codec.codedNames.add(Arrays.copyOf(codec.name, length));
            keys.add(Key.copyOf(codec.name, 0, length));
        }
        return keys;
    }

    private void codeName() {
        source = knownKeys.isEmpty() && codedNames.isEmpty() ? NO_BYTES : getEarlierName(0);
        cursor = 0;
        offset = 0;
        isNameComplete = false;
        for (int fieldIndex = 0, step = REPEATED; !isNameComplete; fieldIndex++) {
            if (index == null && name.length <= offset + NameField.MAX_WORD_LENGTH) {
                checkRange("key length", offset, 0, Key.MAX_LENGTH);
                name = Arrays.copyOf(name, 2 * (offset + NameField.MAX_WORD_LENGTH));
            }
            step = codeField(fieldIndex, step);
        }
    }

    /** Returns the step that has coded the field. */
    private int codeField(int fieldIndex, int previousStep) {
        int sourceEnd = NameField.findWordEnd(source, cursor);
        boolean canRepeat = index != null && cursor <= source.length && isFieldRepeated(sourceEnd);
        // A search compares whole matches, so one in each repeated field would take quadratic time.
        FieldIndex.Source other = index == null || (canRepeat && fieldIndex > 0)
                ? null
                : index.findSource(name, offset, fieldIndex, source, cursor);
        other = other != null && other.distance() < MAX_DISTANCE - 1 ? other : null;
        int context = STEP_COUNT * Math.min(fieldIndex, FIELD_CONTEXT_COUNT - 1) + previousStep;
        if (cursor <= source.length) {
            int terminator = NameField.getSymbol(source, sourceEnd);
            int terminatorContext = terminator == NameField.END
                    ? TERMINATOR_CONTEXT_COUNT - 1
                    : COMMON_TERMINATORS.indexOf(terminator) + 1;
            boolean repeats = canRepeat && other == null;
            if (model.codeFlag(
                    coder, Variable.REPEATS_FIELD, TERMINATOR_CONTEXT_COUNT * context + terminatorContext, repeats)) {
                copyField(sourceEnd);
                return REPEATED;
            }
        }
        if (model.codeFlag(coder, Variable.CHANGES_SOURCE, context, other != null)) {
            codeSource(fieldIndex, other == null ? 0 : other.distance(), other == null ? 0 : other.fieldIndex());
            copyField(NameField.findWordEnd(source, cursor));
            return COPIED;
        }
        return codeNewField(fieldIndex);
    }

    private boolean isFieldRepeated(int sourceEnd) {
        int end = offset + sourceEnd - cursor;
        return end <= name.length
                && NameField.getSymbol(name, end) == NameField.getSymbol(source, sourceEnd)
                && Arrays.equals(name, offset, end, source, cursor, sourceEnd);
    }

    private void codeSource(int fieldIndex, int distance, int sourceFieldIndex) {
        source = getEarlierName(codeMagnitude(Variable.DISTANCE_WIDTH, fieldIndex, distance + 1) - 1);
        boolean keepsIndex = fieldIndex < FieldIndex.MAX_FIELD_COUNT
                && model.codeFlag(coder, Variable.KEEPS_FIELD_INDEX, fieldIndex, sourceFieldIndex == fieldIndex);
        int skippedCount =
                keepsIndex ? fieldIndex : model.codeValue(coder, Variable.SOURCE_FIELD_INDEX, 0, sourceFieldIndex);
        for (cursor = 0; skippedCount > 0; skippedCount--) {
            cursor = (int) checkRange("source offset", NameField.findWordEnd(source, cursor) + 1L, 0, source.length);
        }
    }

    private void copyField(int sourceEnd) {
        System.arraycopy(source, cursor, name, offset, sourceEnd - cursor);
        offset += sourceEnd - cursor;
        cursor = sourceEnd + 1;
        endField(NameField.getSymbol(source, sourceEnd));
    }

    private int codeNewField(int fieldIndex) {
        int sourceStart = Math.min(cursor, source.length);
        int sourceEnd = NameField.findWordEnd(source, sourceStart);
        int start = offset;
        int end = index == null ? start : NameField.findWordEnd(name, start);
        if (sourceEnd - sourceStart >= MIN_PREFIX_LENGTH) {
            codePrefix(fieldIndex, end, sourceEnd);
        }
        int alphabetIndex = model.codeValue(
                coder, Variable.ALPHABET, fieldIndex, WordAlphabet.findIndex(name, offset, Math.max(offset, end)));
        int terminator;
        if (checkRange("alphabet", alphabetIndex, 0, WordAlphabet.NONE) == WordAlphabet.NONE) {
            terminator = codeText(start);
        } else {
            int length =
                    model.codeFlag(coder, Variable.KEEPS_LENGTH, fieldIndex, end - start == sourceEnd - sourceStart)
                            ? sourceEnd - sourceStart
                            : model.codeValue(coder, Variable.LENGTH, 0, end - start);
            codeWord(
                    WordAlphabet.getAlphabet(alphabetIndex),
                    start,
                    start + (int) checkRange("word length", length, offset - start + 1, NameField.MAX_WORD_LENGTH));
            terminator = NameField.getSymbol(source, sourceEnd);
            if (!model.codeFlag(
                    coder, Variable.KEEPS_TERMINATOR, fieldIndex, NameField.getSymbol(name, offset) == terminator)) {
                terminator = model.codeSymbol(coder, '0', NameField.getSymbol(name, offset));
            }
        }
        endField(terminator);
        skipSourceField(terminator);
        return alphabetIndex == WordAlphabet.NONE ? NEW_TEXT : NEW_WORD;
    }

    private void codePrefix(int fieldIndex, int end, int sourceEnd) {
        int mismatch = Arrays.mismatch(name, offset, end, source, cursor, sourceEnd);
        int length = mismatch < 0 ? end - offset : mismatch;
        if (model.codeFlag(coder, Variable.SHARES_PREFIX, fieldIndex, length >= MIN_PREFIX_LENGTH)) {
            // Counters and versions differ near the end of the word.
            int droppedCount = codeMagnitude(Variable.PREFIX_WIDTH, 0, sourceEnd - cursor - length + 1) - 1;
            length = (int)
                    checkRange("prefix length", (long) sourceEnd - cursor - droppedCount, 0, NameField.MAX_WORD_LENGTH);
            System.arraycopy(source, cursor, name, offset, length);
            offset += length;
        }
    }

    /** Codes the rest of the word at {@code start}, and returns its terminator. */
    private int codeText(int start) {
        while (true) {
            int previous = offset == start ? NameField.END : NameField.getSymbol(name, offset - 1);
            int symbol = model.codeSymbol(coder, previous, NameField.getSymbol(name, offset));
            if (!NameField.isWordSymbol(symbol) || offset - start == NameField.MAX_WORD_LENGTH) {
                return symbol;
            }
            name[offset++] = (byte) symbol;
        }
    }

    private void codeWord(WordAlphabet alphabet, int start, int end) {
        if (alphabet == WordAlphabet.DECIMAL && offset == start) { // The first digit of a number is far from uniform.
            name[offset] =
                    (byte) ('0' + model.codeValue(coder, Variable.FIRST_DIGIT, end - start - 1, name[offset] - '0'));
            offset++;
        }
        alphabet.codeWord(coder, name, offset, end);
        offset = end;
    }

    private void endField(int terminator) {
        isNameComplete = terminator == NameField.END;
        if (!isNameComplete) {
            name[offset] = (byte) terminator;
        }
        offset++;
    }

    private void skipSourceField(int terminator) {
        int start = cursor;
        for (int fieldCount = 0; fieldCount < MAX_SKIPPED_FIELDS && start <= source.length; fieldCount++) {
            int end = NameField.findWordEnd(source, start);
            start = end + 1;
            if (NameField.getSymbol(source, end) == terminator) {
                cursor = start;
                return;
            }
        }
    }

    /** Codes a positive value as its width, which is modelled, and its lower bits. */
    private int codeMagnitude(Variable widths, int context, int value) {
        int width = model.codeValue(coder, widths, context, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value));
        return (1 << width) | (int) coder.codeBits(value, width);
    }

    private byte[] getEarlierName(int distance) {
        int nameCount = knownKeys.size() + codedNames.size();
        int nameIndex = nameCount - 1 - (int) checkRange("name distance", distance, 0, nameCount - 1L);
        return nameIndex < knownKeys.size()
                ? knownKeys.get(nameIndex).toByteArray()
                : codedNames.get(nameIndex - knownKeys.size());
    }
}
