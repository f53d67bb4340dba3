package io.edgetopk.records;

import java.io.EOFException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;

/** Gives a JSON parser one range of bytes at a time, one character a byte, so that it can be reused for many lines. */
final class Latin1Reader extends Reader {
    private final CharsetDecoder decoder = StandardCharsets.ISO_8859_1.newDecoder();
    private ByteBuffer input = ByteBuffer.allocate(0);
    private CharBuffer output = CharBuffer.allocate(0);
    private boolean isLastRange;
    private long charCount;

    /** Returns the number to add to the offset of a character in this range to get its index in {@code bytes}. */
    long setRange(byte[] bytes, int start, int end, boolean isLast) {
        if (input.array() != bytes) {
            input = ByteBuffer.wrap(bytes);
        }
        input.limit(end).position(start);
        isLastRange = isLast;
        return start - charCount;
    }

    boolean hasRemaining() {
        return input.hasRemaining();
    }

    /** Throws at the end of a range that is not the last, as returning -1 would close the parser. */
    @Override
    public int read(char[] target, int offset, int length) throws EOFException {
        if (!input.hasRemaining()) {
            if (isLastRange) {
                return -1;
            }
            throw new EOFException("the line ends inside the object");
        }
        if (output.array() != target) {
            output = CharBuffer.wrap(target);
        }
        decoder.decode(input, output.limit(offset + length).position(offset), false);
        charCount += output.position() - offset;
        return output.position() - offset;
    }

    /** Restarts the offsets for the next parser. */
    @Override
    public void close() {
        charCount = 0;
    }
}
