package io.edgetopk.site.ingest;

import java.io.EOFException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/** Gives a JSON parser one line at a time, so that one parser serves many lines but no record can span two. */
final class LineFeeder extends Reader {
    private final CharsetDecoder decoder;
    private ByteBuffer line = ByteBuffer.allocate(0);

    /** The decoder must replace malformed input. */
    LineFeeder(CharsetDecoder decoder) {
        this.decoder = decoder;
    }

    void setLine(byte[] bytes, int start, int end) {
        line = ByteBuffer.wrap(bytes, start, end - start);
    }

    boolean hasRemaining() {
        return line.hasRemaining();
    }

    /** Throws at the end of the line, as returning -1 would close the parser. {@code length} must be at least 2. */
    @Override
    public int read(char[] target, int offset, int length) throws EOFException {
        if (!line.hasRemaining()) {
            throw new EOFException("the line ends inside the object");
        }
        CharBuffer output = CharBuffer.wrap(target, offset, length);
        decoder.reset().decode(line, output, true);
        return output.position() - offset;
    }

    @Override
    public void close() {}
}
