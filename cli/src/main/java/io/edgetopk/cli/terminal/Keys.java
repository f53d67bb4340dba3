package io.edgetopk.cli.terminal;

import java.io.IOException;
import org.jline.utils.NonBlockingReader;

/** Decodes key presses. A key is a character, or one of the negative constants. */
final class Keys {
    static final int CTRL_C = 3;
    static final int ESCAPE = 27;
    static final int DELETE = 127;
    static final int END_OF_INPUT = NonBlockingReader.EOF;
    static final int NONE = NonBlockingReader.READ_EXPIRED;
    static final int UP = -10;
    static final int DOWN = -11;
    static final int PAGE_UP = -12;
    static final int PAGE_DOWN = -13;
    static final int HOME = -14;
    static final int END = -15;

    /** The characters of an escape sequence arrive together, unlike a press of Esc and then of another key. */
    private static final long SEQUENCE_TIMEOUT_MS = 30;

    private Keys() {}

    /** Returns the next key, or {@link #NONE} after {@code timeoutMs} or for an unknown escape sequence. */
    static int readKey(NonBlockingReader reader, long timeoutMs) throws IOException {
        int first = reader.read(timeoutMs);
        if (first != ESCAPE || reader.read(SEQUENCE_TIMEOUT_MS) < 0) {
            return first;
        }
        var sequence = new StringBuilder();
        int next;
        do {
            next = reader.read(SEQUENCE_TIMEOUT_MS);
            sequence.append((char) next);
        } while (next >= '0' && next <= ';');
        return switch (sequence.toString()) {
            case "A" -> UP;
            case "B" -> DOWN;
            case "5~" -> PAGE_UP;
            case "6~" -> PAGE_DOWN;
            case "H", "1~" -> HOME;
            case "F", "4~" -> END;
            default -> NONE;
        };
    }
}
