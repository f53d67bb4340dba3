package io.edgetopk.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.zip.Checksum;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/** One server-sent event. Any number of streams share it, and it is compressed at most once. Thread-safe. */
public final class ServerEvent {
    private static final byte[] TERMINATOR = {'\n', '\n'};

    /** A comment line, so that either end can tell an idle stream from a dead peer. */
    static final ServerEvent HEARTBEAT = new ServerEvent(new byte[] {':'}, new byte[0]);

    private static final int DEFLATER_BUFFER_BYTES = 8192;

    private final byte[] data;
    private final byte[][] parts;
    private byte @Nullable [] deflateBlocks;

    private ServerEvent(byte[] prefix, byte[] data) {
        this.data = data;
        parts = new byte[][] {prefix, data, TERMINATOR};
    }

    /** {@code data} is one line without a terminator. It is not copied. */
    public static ServerEvent of(long id, byte[] data) {
        return new ServerEvent(("id: " + id + "\ndata: ").getBytes(StandardCharsets.US_ASCII), data);
    }

    /** Returns the array that a pending write of this event keeps in memory. */
    byte[] getBody(boolean isCompressed) {
        return isCompressed ? getDeflateBlocks() : data;
    }

    ByteBuf getPlainBytes() {
        return Unpooled.wrappedBuffer(parts);
    }

    /**
     * Returns non-final deflate blocks that end on a byte boundary and refer to no earlier data. The blocks of any
     * events can therefore follow each other in one deflate stream.
     */
    synchronized byte[] getDeflateBlocks() {
        if (deflateBlocks == null) {
            deflateBlocks = deflateParts();
        }
        return deflateBlocks;
    }

    /** Adds the plain bytes to {@code checksum}, and returns their number. */
    int updateChecksum(Checksum checksum) {
        int byteCount = 0;
        for (byte[] part : parts) {
            checksum.update(part);
            byteCount += part.length;
        }
        return byteCount;
    }

    private byte[] deflateParts() {
        var blocks = new ByteArrayOutputStream();
        var deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
        try {
            // Closing the stream would write the final block.
            var output = new DeflaterOutputStream(blocks, deflater, DEFLATER_BUFFER_BYTES, true);
            for (byte[] part : parts) {
                output.write(part);
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            deflater.end();
        }
        return blocks.toByteArray();
    }
}
