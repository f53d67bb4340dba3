package io.edgetopk.records;

import org.jspecify.annotations.Nullable;

/** Iterates over the lines of a text that are not empty. A line ends with LF or CRLF, or with the text. */
final class LineScanner {
    static final int MAX_LINE_LENGTH = 1 << 20;

    private static final int BYTE_ORDER_MARK_LENGTH = 3;

    /** How much of a line is content. */
    enum Mode {
        /** Any byte but LF. */
        EXACT_KEYS,
        /**
         * A line loses its leading byte-order marks, which concatenation leaves, and NULs, which a truncation under a
         * writer leaves. A CR or a NUL inside it is a rejection.
         */
        FILE_KEYS,
        /** As for {@link #FILE_KEYS}, and a line of only spaces is empty. */
        RECORDS
    }

    private final byte[] text;
    private final int textEnd;
    private final boolean isExact;
    private final boolean skipsBlankLines;
    private int nextStart;

    // The current line.
    int number;
    int start;
    int end;
    boolean isAscii;

    @Nullable
    Rejection rejection;

    LineScanner(byte[] text, int textStart, int textEnd, Mode mode) {
        this.text = text;
        this.textEnd = textEnd;
        isExact = mode == Mode.EXACT_KEYS;
        skipsBlankLines = mode == Mode.RECORDS;
        nextStart = skipByteOrderMark(text, textStart, textEnd);
    }

    /** Moves to the next line. Returns false at the end of the text. */
    boolean findNextLine() {
        while (nextStart < textEnd) {
            number++;
            start = nextStart;
            isAscii = true;
            rejection = null;
            end = ByteArrays.findControl(text, start, textEnd, true);
            nextStart = end + 1;
            if (end < textEnd && text[end] != '\n') {
                scanUnusualLine();
            }
            if (end - start > MAX_LINE_LENGTH && rejection == null) {
                rejection = Rejection.LINE_TOO_LONG;
            }
            if (end > start && !(skipsBlankLines && isBlank())) {
                return true;
            }
        }
        return false;
    }

    static int skipByteOrderMark(byte[] bytes, int start, int end) {
        boolean hasMark = end - start >= BYTE_ORDER_MARK_LENGTH
                && bytes[start] == (byte) 0xEF
                && bytes[start + 1] == (byte) 0xBB
                && bytes[start + 2] == (byte) 0xBF;
        return hasMark ? start + BYTE_ORDER_MARK_LENGTH : start;
    }

    /** Returns the end of {@code bytes[start..end)} without a final LF or CRLF. */
    static int trimTerminator(byte[] bytes, int start, int end) {
        if (end == start || bytes[end - 1] != '\n') {
            return end;
        }
        return end - 1 > start && bytes[end - 2] == '\r' ? end - 2 : end - 1;
    }

    /** Returns true if {@code bytes[start..end)} has text after a CR or an LF. */
    static boolean hasSeveralLines(byte[] bytes, int start, int end) {
        int textEnd = end;
        while (textEnd > start && (bytes[textEnd - 1] == '\n' || bytes[textEnd - 1] == '\r')) {
            textEnd--;
        }
        return ByteArrays.find(bytes, start, textEnd, '\n') < textEnd
                || ByteArrays.find(bytes, start, textEnd, '\r') < textEnd;
    }

    private boolean isBlank() {
        int index = start;
        while (index < end && text[index] == ' ') {
            index++;
        }
        return index == end;
    }

    /** Continues at {@code end}, which is a control byte other than LF, or a non-ASCII byte. */
    private void scanUnusualLine() {
        int index = end;
        while (!isExact && index == start && index < textEnd) {
            start = text[index] == 0 ? index + 1 : skipByteOrderMark(text, index, textEnd);
            if (start == index) {
                break;
            }
            index = start;
        }
        while (index < textEnd && text[index] != '\n') {
            if (text[index] < 0) {
                isAscii = false;
            } else if (text[index] == 0 && !isExact) {
                rejection = Rejection.LINE_HAS_NUL;
            } else if (text[index] == '\r' && !isExact && index + 1 < textEnd && text[index + 1] != '\n') {
                rejection = Rejection.LINE_HAS_CARRIAGE_RETURN;
            }
            index = ByteArrays.findControl(text, index + 1, textEnd, isAscii);
        }
        boolean endsWithCr = index > start && text[index - 1] == '\r' && (index < textEnd || !isExact);
        end = endsWithCr ? index - 1 : index;
        nextStart = index + 1;
    }
}
