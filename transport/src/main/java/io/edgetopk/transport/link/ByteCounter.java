package io.edgetopk.transport.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/** Counts the bytes that pass between the socket and the rest of the pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // The caller's promise reports the result of a write.
final class ByteCounter extends ChannelDuplexHandler {
    private final LinkCounters counters;

    ByteCounter(LinkCounters counters) {
        this.counters = counters;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        counters.bytesReceived.add(((ByteBuf) message).readableBytes());
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        counters.bytesSent.add(((ByteBuf) message).readableBytes());
        context.write(message, promise);
    }
}
