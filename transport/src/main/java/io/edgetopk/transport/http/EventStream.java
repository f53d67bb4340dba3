package io.edgetopk.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** An open stream of server-sent events. Thread-safe. A reader that falls 2 MiB behind is disconnected. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, which close listeners observe.
public final class EventStream {
    private static final int MAX_QUEUED_BYTES = 2 << 20;
    private static final byte[] EVENT_END = {'\n', '\n'};
    private static final byte[] HEARTBEAT = {':', '\n', '\n'};

    private final Channel channel;

    EventStream(Channel channel) {
        this.channel = channel;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
        Future<?> heartbeat = channel.eventLoop().scheduleWithFixedDelay(this::sendHeartbeat, 1, 1, TimeUnit.SECONDS);
        addCloseListener(() -> heartbeat.cancel(false));
    }

    /** Sends one event. {@code data} is one line without a terminator; it is not copied, so streams can share it. */
    public void send(long id, byte[] data) {
        byte[] prefix = ("id: " + id + "\ndata: ").getBytes(StandardCharsets.US_ASCII);
        writeOrDisconnect(Unpooled.wrappedBuffer(prefix, data, EVENT_END));
    }

    public boolean isOpen() {
        return channel.isActive();
    }

    /** Runs {@code listener} on an I/O thread when the stream ends, also if it has ended already. */
    public void addCloseListener(Runnable listener) {
        channel.closeFuture().addListener(closed -> listener.run());
    }

    /** Ends the stream after the events sent so far. */
    public void close() {
        channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(ChannelFutureListener.CLOSE);
    }

    /** Sends a comment line, so that either end can tell a quiet stream from a dead peer. */
    private void sendHeartbeat() {
        writeOrDisconnect(Unpooled.wrappedBuffer(HEARTBEAT));
    }

    private void writeOrDisconnect(ByteBuf bytes) {
        if (channel.isWritable()) {
            channel.writeAndFlush(new DefaultHttpContent(bytes)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        } else {
            bytes.release();
            channel.close();
        }
    }
}
