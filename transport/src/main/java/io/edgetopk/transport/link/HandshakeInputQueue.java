package io.edgetopk.transport.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Queue;

/** Holds each read of an accepted connection until its {@link HandshakeScheduler} runs it, up to the handshake's end. */
final class HandshakeInputQueue extends ChannelInboundHandlerAdapter {
    private final HandshakeScheduler scheduler;
    private final InetAddress host;

    /** Reading is suspended while it is not empty, until the handshake is finished. */
    private final Queue<Object> buffers = new ArrayDeque<>(1);

    private boolean isFinished;

    HandshakeInputQueue(HandshakeScheduler scheduler, InetAddress host) {
        this.scheduler = scheduler;
        this.host = host;
    }

    /** Call it before a link or a relay controls whether {@code channel} reads. */
    void finishHandshake(Channel channel) {
        isFinished = true;
        channel.config().setAutoRead(true);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object buffer) {
        if (isFinished) {
            forwardBuffers(context);
            context.fireChannelRead(buffer);
            return;
        }
        if (buffers.isEmpty()) {
            context.channel().config().setAutoRead(false);
            scheduler.addStep(host, () -> runStep(context));
        }
        buffers.add(buffer);
    }

    /** The decoders would answer it by reading on. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (buffers.isEmpty()) {
            context.fireChannelReadComplete();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (isFinished) {
            forwardBuffers(context);
        }
        buffers.forEach(ReferenceCountUtil::release);
        buffers.clear();
        context.fireChannelInactive();
    }

    private void runStep(ChannelHandlerContext context) {
        if (!buffers.isEmpty()) {
            if (!isFinished) {
                context.channel().config().setAutoRead(true);
            }
            forwardBuffers(context);
            context.fireChannelReadComplete();
        }
    }

    private void forwardBuffers(ChannelHandlerContext context) {
        while (!buffers.isEmpty()) {
            context.fireChannelRead(buffers.remove());
        }
    }
}
