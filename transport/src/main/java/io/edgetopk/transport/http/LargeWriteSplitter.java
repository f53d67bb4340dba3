package io.edgetopk.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;

/**
 * Hands a large buffer to a {@link ChunkedWriteHandler}, which writes it only as fast as the reader accepts it. TLS and
 * the socket copy all that they are given to direct memory, so each slow reader would hold a copy of a shared body.
 */
final class LargeWriteSplitter extends ChannelOutboundHandlerAdapter {
    static final int CHUNK_BYTES = 64 << 10;

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The result is the caller's promise.
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        context.write(
                message instanceof ByteBuf bytes && bytes.readableBytes() > CHUNK_BYTES
                        ? new ChunkedStream(new ByteBufInputStream(bytes, true), CHUNK_BYTES)
                        : message,
                promise);
    }
}
