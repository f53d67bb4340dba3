package io.edgetopk.protocol.codec;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * The adaptive probabilities of a {@link KeyListCodec}, in 4 kB. An encoder and its decoder each need one, and must code the same lists
 * in the same order.
 */
public final class NameModel {
    /** A binary tree of probabilities for each context. */
    enum Variable {
        /** By the previous step, the field's index and the terminator of the source's field. */
        REPEATS_FIELD(128, 1),
        CHANGES_SOURCE(32, 1),
        /** By whether the field is the first. */
        DISTANCE_WIDTH(2, 4),
        KEEPS_FIELD_INDEX(2, 1),
        SOURCE_FIELD_INDEX(1, 5),
        /** The others are by the field's index. */
        SHARES_PREFIX(4, 1),
        PREFIX_WIDTH(1, 4),
        ALPHABET(4, 3),
        KEEPS_LENGTH(4, 1),
        LENGTH(1, 8),
        /** By the number's length. */
        FIRST_DIGIT(4, 4),
        KEEPS_TERMINATOR(4, 1),
        /** By {@link #classifySymbol} of the previous symbol. */
        ENDS_NAME(TEXT_CONTEXT_COUNT, 1),
        TEXT(TEXT_CONTEXT_COUNT, 8);

        final int contextCount;
        final int width;

        Variable(int contextCount, int width) {
            this.contextCount = contextCount;
            this.width = width;
        }
    }

    private static final int SEPARATOR = 0;
    private static final int VOWEL = 1;
    private static final int CONSONANT = 2;
    private static final int UPPER_CASE = 3;
    private static final int DIGIT = 4;
    private static final int TEXT_CONTEXT_COUNT = 5;

    /** A cell has the probability of a zero in its high bits, and in its low bits how often it was used. */
    private static final int USE_BITS = 4;

    private static final int USE_MASK = (1 << USE_BITS) - 1;
    private static final int ONE = 1 << Character.SIZE;
    private static final int MIN_PROBABILITY = 4 << USE_BITS;

    /** The weight of a new bit by the uses of its cell: at first that of a mean, and at last that of a moving average. */
    private static final int[] RATES = Arrays.stream(
                    new int[] {2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 19, 22, 26, 32, 40})
            .map(divisor -> ONE / divisor)
            .toArray();

    /** The uses that the initial probabilities of text are worth. */
    private static final int TEXT_PRIOR_USES = 10;

    private static final String LETTERS_BY_FREQUENCY = "esaitornlcmpdgufhbvwykxjzq";
    private static final String VOWELS = "aeiou";
    private static final String SEPARATORS_BY_FREQUENCY = "/.-_=&?%:,+ ";

    private static final int[] OFFSETS = computeOffsets();
    private static final char[] INITIAL_CELLS = createInitialCells();

    /** It is shared until the first use, because many links carry no name in some direction or lane. */
    private char[] cells = INITIAL_CELLS;

    boolean codeFlag(RangeCoder coder, Variable variable, int context, boolean value) {
        return codeValue(coder, variable, context, value ? 1 : 0) == 1;
    }

    /** A {@code context} above the variable's last one counts as the last. */
    int codeValue(RangeCoder coder, Variable variable, int context, int value) {
        cells = cells == INITIAL_CELLS ? cells.clone() : cells;
        int offset = getOffset(variable, Math.min(context, variable.contextCount - 1));
        int node = 1;
        for (int shift = variable.width - 1; shift >= 0; shift--) {
            int cell = cells[offset + node];
            int probability = cell & ~USE_MASK;
            int useCount = cell & USE_MASK;
            int bit = coder.codeBit(probability, (value >>> shift) & 1);
            int target = bit == 0 ? ONE - MIN_PROBABILITY : MIN_PROBABILITY;
            probability += (int) (((long) (target - probability) * RATES[useCount]) >> Character.SIZE);
            cells[offset + node] = (char) ((probability & ~USE_MASK) | Math.min(USE_MASK, useCount + 1));
            node = 2 * node + bit;
        }
        return node - (1 << variable.width);
    }

    /** Codes a byte or {@link NameField#END}. */
    int codeSymbol(RangeCoder coder, int previousSymbol, int symbol) {
        int context = classifySymbol(previousSymbol);
        return codeFlag(coder, Variable.ENDS_NAME, context, symbol == NameField.END)
                ? NameField.END
                : codeValue(coder, Variable.TEXT, context, symbol);
    }

    private static int classifySymbol(int symbol) {
        if (symbol >= 'a' && symbol <= 'z') {
            return VOWELS.indexOf(symbol) >= 0 ? VOWEL : CONSONANT;
        } else if (symbol >= '0' && symbol <= '9') {
            return DIGIT;
        }
        return NameField.isWordSymbol(symbol) ? UPPER_CASE : SEPARATOR;
    }

    /** Returns the index before that of the tree's root. */
    @SuppressWarnings("EnumOrdinal") // An index into an array of the same class.
    private static int getOffset(Variable variable, int context) {
        return OFFSETS[variable.ordinal()] + context * ((1 << variable.width) - 1) - 1;
    }

    private static int[] computeOffsets() {
        int[] offsets = new int[Variable.values().length + 1];
        int index = 0;
        for (Variable variable : Variable.values()) {
            offsets[index + 1] = offsets[index] + variable.contextCount * ((1 << variable.width) - 1);
            index++;
        }
        return offsets;
    }

    private static char[] createInitialCells() {
        char[] cells = new char[OFFSETS[OFFSETS.length - 1]];
        Arrays.fill(cells, (char) (ONE / 2));
        for (int index = 0; index < TEXT_CONTEXT_COUNT; index++) {
            int context = index;
            setTree(cells, getOffset(Variable.TEXT, context), 1, symbol -> getPriorWeight(context, symbol));
            cells[getOffset(Variable.ENDS_NAME, context) + 1] = (char) (ONE - ONE / 16 + TEXT_PRIOR_USES);
        }
        return cells;
    }

    /** Sets the subtree of {@code node} in a tree of bytes, and returns its weight. */
    private static double setTree(char[] cells, int offset, int node, IntToDoubleFunction weights) {
        if (node >= NameField.END) {
            return weights.applyAsDouble(node - NameField.END);
        }
        double zeroWeight = setTree(cells, offset, 2 * node, weights);
        double weight = zeroWeight + setTree(cells, offset, 2 * node + 1, weights);
        int probability = MIN_PROBABILITY + (int) ((ONE - 2 * MIN_PROBABILITY) * zeroWeight / weight);
        cells[offset + node] = (char) ((probability & ~USE_MASK) | TEXT_PRIOR_USES);
        return weight;
    }

    /** A URL has English words, in which vowels and consonants tend to alternate, and runs of capitals and of digits. */
    private static double getPriorWeight(int context, int symbol) {
        int symbolClass = classifySymbol(symbol);
        int letterRank = symbol > Byte.MAX_VALUE ? -1 : LETTERS_BY_FREQUENCY.indexOf(Character.toLowerCase(symbol));
        int separatorRank = SEPARATORS_BY_FREQUENCY.indexOf(symbol);
        if (letterRank >= 0) {
            double weight = LETTERS_BY_FREQUENCY.length() + 1.0 - letterRank;
            weight = weight * weight / 80;
            if (symbolClass == UPPER_CASE) {
                return weight / (context == UPPER_CASE ? 2 : 12);
            }
            return symbolClass == context || context == DIGIT ? weight / 2 : weight;
        } else if (symbolClass == DIGIT) {
            return context == DIGIT ? 8 : 0.4;
        }
        return separatorRank >= 0 ? 5.0 / (1 + separatorRank) / (1 + separatorRank / 4.0) : 0.01;
    }
}
