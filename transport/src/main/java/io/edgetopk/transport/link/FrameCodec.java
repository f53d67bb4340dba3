package io.edgetopk.transport.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Frames on the wire: the length as an unsigned LEB128 varint, then that many bytes. */
final class FrameCodec extends ByteToMessageDecoder {
    private static final int MAX_PREFIX_BYTES = 4;

    private boolean hasFailed;

    static ByteBuf encodeFrame(ByteBufAllocator allocator, byte[] frame) {
        ByteBuf buffer = allocator.directBuffer(MAX_PREFIX_BYTES + frame.length);
        int remaining = frame.length;
        for (; remaining >= 0x80; remaining >>>= 7) {
            buffer.writeByte(remaining | 0x80);
        }
        return buffer.writeByte(remaining).writeBytes(frame);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (hasFailed) {
            input.skipBytes(input.readableBytes());
            return;
        }
        int length = 0;
        int prefixBytes = 0;
        byte next;
        do {
            if (prefixBytes == input.readableBytes()) {
                return;
            }
            next = input.getByte(input.readerIndex() + prefixBytes);
            length |= (next & 0x7f) << (7 * prefixBytes++);
        } while (next < 0 && prefixBytes < MAX_PREFIX_BYTES);
        if (next < 0 || length > Link.MAX_FRAME_BYTES) {
            hasFailed = true;
            throw new TooLongFrameException("frame length exceeds " + Link.MAX_FRAME_BYTES + " bytes");
        }
        if (input.readableBytes() >= prefixBytes + length) {
            byte[] frame = new byte[length];
            input.skipBytes(prefixBytes).readBytes(frame);
            output.add(frame);
        }
    }
}
