package io.edgetopk.protocol.codec;

/** The unit in which names are compared: a word, which may be empty, and the symbol after it. */
final class NameField {
    /** The symbol after a name's last word. */
    static final int END = 1 << Byte.SIZE;

    /** The next byte ends a word of this length, whatever it is. That bounds each scan. */
    static final int MAX_WORD_LENGTH = 255;

    private static final boolean[] WORD_SYMBOLS = new boolean[END + 1];

    static {
        for (int symbol = 0; symbol < END; symbol++) {
            WORD_SYMBOLS[symbol] = symbol > Byte.MAX_VALUE || Character.isLetterOrDigit(symbol);
        }
    }

    private NameField() {}

    /** Returns true for ASCII letters and digits, and for all bytes outside ASCII. */
    static boolean isWordSymbol(int symbol) {
        return WORD_SYMBOLS[symbol];
    }

    /** Returns the offset of the terminator of the field at {@code start}. The next field starts after it. */
    static int findWordEnd(byte[] name, int start) {
        int limit = Math.min(name.length, start + MAX_WORD_LENGTH);
        int end = start;
        while (end < limit && WORD_SYMBOLS[Byte.toUnsignedInt(name[end])]) {
            end++;
        }
        return end;
    }

    static int getSymbol(byte[] name, int offset) {
        return offset < name.length ? Byte.toUnsignedInt(name[offset]) : END;
    }
}
