package io.edgetopk.transport.link;

import io.edgetopk.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;

/**
 * One direction of a TCP-level pipe between a client and another link server. TLS stays end to end, so the relaying
 * node can neither read nor forge frames.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Any failure closes both channels.
final class Relay extends ChannelInboundHandlerAdapter {
    /** Sent before TLS to request a relay. The last byte is the version; a TLS handshake starts with 0x16. */
    static final int PREAMBLE = ('E' << 24) | ('T' << 16) | ('R' << 8) | 1;

    private final Channel destination;

    private Relay(Channel destination) {
        this.destination = destination;
    }

    /** Pipes {@code client} to {@code target}, starting with {@code receivedBytes}, which this method releases. */
    static void openPipe(EventLoops loops, Channel client, ByteBuf receivedBytes, InetSocketAddress target) {
        client.config().setAutoRead(false);
        ChannelFuture connecting = loops.createBootstrap(client.eventLoop())
                .handler(new Relay(client))
                .connect(target);
        Channel server = connecting.channel();
        client.pipeline().addLast(new Relay(server));
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                LinkHandler.configureSocket(server);
                server.writeAndFlush(receivedBytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                client.config().setAutoRead(true);
            } else {
                receivedBytes.release();
                client.close();
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        destination.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        destination.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        destination.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
