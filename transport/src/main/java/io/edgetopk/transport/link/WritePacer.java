package io.edgetopk.transport.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;

/**
 * Writes to the socket one packet at a time, at the rate of the link. TCP sends its whole window at once, a slow link
 * with a short queue drops most of that, and recovery then takes seconds. See journal/link-pacing.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The queue completes the promise of each write.
final class WritePacer extends ChannelOutboundHandlerAdapter {
    /** Fits one packet, also in a tunnel. */
    static final int PACKET_BYTES = 1360;

    /** The part of the link's rate that is left by packet headers and the ACKs of the other direction. */
    private static final double PAYLOAD_SHARE = 0.9;

    /** On a fast link, each write has enough packets to last this long. */
    private static final double MIN_INTERVAL_SECONDS = 0.005;

    private final CoalescingBufferQueue queue;
    private volatile int linkBytesPerSecond = Integer.MAX_VALUE;

    /** The bytes that the link had not sent at {@link #updatedAtNanos}. */
    private double backlogBytes;

    private long updatedAtNanos;
    private boolean isWriteScheduled;

    WritePacer(Channel channel) {
        queue = new CoalescingBufferQueue(channel, 1, /* updateWritability= */ true);
    }

    /** Thread-safe. */
    void setRate(int bytesPerSecond) {
        linkBytesPerSecond = bytesPerSecond;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        queue.add((ByteBuf) message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (!isWriteScheduled) {
            writeNextPacket(context);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        queue.releaseAndFailAll(new ClosedChannelException());
    }

    private void writeNextPacket(ChannelHandlerContext context) {
        double bytesPerSecond = PAYLOAD_SHARE * linkBytesPerSecond;
        long nowNanos = context.executor().ticker().nanoTime();
        backlogBytes = Math.max(0, backlogBytes - bytesPerSecond * Math.abs(nowNanos - updatedAtNanos) / 1e9);
        updatedAtNanos = nowNanos;
        int burstBytes = (int) Math.max(PACKET_BYTES, bytesPerSecond * MIN_INTERVAL_SECONDS);
        isWriteScheduled = false;
        while (!queue.isEmpty() && !isWriteScheduled) {
            int length = Math.min(queue.readableBytes(), burstBytes);
            double excessBytes = backlogBytes + length - burstBytes;
            if (excessBytes >= 1) {
                isWriteScheduled = true;
                long delayNanos = (long) (1e9 * excessBytes / bytesPerSecond);
                context.executor().schedule(() -> writeNextPacket(context), delayNanos, TimeUnit.NANOSECONDS);
            } else {
                backlogBytes += length;
                ChannelPromise promise = context.newPromise();
                context.writeAndFlush(queue.remove(length, promise), promise);
            }
        }
    }
}
