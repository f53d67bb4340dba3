package io.edgetopk.benchmarks.readload;

import io.netty.buffer.ByteBuf;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/** The first bytes of a body or line that arrives in parts. */
final class Prefix {
    private final byte[] bytes;
    private int keptLength;

    Prefix(int capacity) {
        bytes = new byte[capacity];
    }

    /** Consumes the next {@code length} bytes of {@code content}. */
    void append(ByteBuf content, int length) {
        int copyLength = Math.min(length, bytes.length - keptLength);
        content.getBytes(content.readerIndex(), bytes, keptLength, copyLength);
        content.skipBytes(length);
        keptLength += copyLength;
    }

    InputStream openStream() {
        return new ByteArrayInputStream(bytes, 0, keptLength);
    }

    String getText() {
        return new String(bytes, 0, keptLength, StandardCharsets.ISO_8859_1);
    }

    void clear() {
        keptLength = 0;
    }
}
