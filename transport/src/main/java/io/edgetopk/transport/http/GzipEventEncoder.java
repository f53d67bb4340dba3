package io.edgetopk.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * Frames the shared deflate blocks of events as one gzip member (RFC 1952). Netty's compressor would compress each
 * event again for each reader, and browsers do not read past the first member. Not thread-safe.
 */
final class GzipEventEncoder {
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xff};
    private static final byte[] EMPTY_FINAL_BLOCK = {3, 0};

    private final CRC32 checksum = new CRC32();

    /** Modulo 2^32, as in the trailer. */
    private int plainByteCount;

    static ByteBuf encodeHeader() {
        return Unpooled.wrappedBuffer(HEADER);
    }

    ByteBuf encodeEvent(ServerEvent event) {
        plainByteCount += event.updateChecksum(checksum);
        return Unpooled.wrappedBuffer(event.getDeflateBlocks());
    }

    ByteBuf encodeTrailer() {
        return Unpooled.buffer()
                .writeBytes(EMPTY_FINAL_BLOCK)
                .writeIntLE((int) checksum.getValue())
                .writeIntLE(plainByteCount);
    }
}
