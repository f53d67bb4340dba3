package io.edgetopk.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.util.concurrent.Future;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An open stream of server-sent events, of which each supersedes the earlier ones. Thread-safe; its state belongs to
 * the connection's I/O thread.
 *
 * <p>One event is being written and at most one waits, so a slow reader skips events and its memory is bounded.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, which close listeners observe.
public final class ServerEventStream {
    private final Channel channel;
    private final PendingWrites pendingWrites;
    private final long writeTimeoutNanos;
    private final BooleanSupplier hasAccess;
    private final @Nullable GzipEventEncoder gzipEncoder;
    private @Nullable Supplier<Optional<ServerEvent>> waitingEvent;
    private boolean isWriting;
    private long writeStartNanos;
    private boolean isEnded;

    /**
     * @param writeTimeoutNanos a reader that takes longer to accept one event is disconnected
     * @param hasAccess tested before each event and each second. The stream ends once it is false.
     */
    ServerEventStream(
            Channel channel,
            PendingWrites pendingWrites,
            boolean usesGzip,
            long writeTimeoutNanos,
            BooleanSupplier hasAccess) {
        this.hasAccess = hasAccess;
        this.channel = channel;
        this.pendingWrites = pendingWrites;
        this.writeTimeoutNanos = writeTimeoutNanos;
        gzipEncoder = usesGzip ? new GzipEventEncoder() : null;
        if (usesGzip) {
            channel.writeAndFlush(new DefaultHttpContent(GzipEventEncoder.encodeHeader()));
        }
        Future<?> timer = channel.eventLoop().scheduleWithFixedDelay(this::handleTimer, 1, 1, TimeUnit.SECONDS);
        addCloseListener(() -> timer.cancel(false));
    }

    /**
     * Calls {@code event} on the I/O thread when its turn comes, unless a later event has superseded it.
     *
     * @return completes once the I/O thread has begun the write or queued the event, however slow the reader is
     */
    public CompletableFuture<Void> sendEvent(Supplier<Optional<ServerEvent>> event) {
        return CompletableFuture.runAsync(
                () -> {
                    if (!isEnded) {
                        waitingEvent = event;
                        continueWriting();
                    }
                },
                channel.eventLoop());
    }

    /** Runs {@code listener} on an I/O thread when the stream ends, also if it has ended already. */
    public void addCloseListener(Runnable listener) {
        channel.closeFuture().addListener(closed -> listener.run());
    }

    /** Ends the stream after the last event that was sent. */
    public void close() {
        channel.eventLoop().execute(() -> {
            isEnded = true;
            continueWriting();
        });
    }

    private void handleTimer() {
        if (!isWriting) {
            waitingEvent = () -> Optional.of(ServerEvent.HEARTBEAT);
            continueWriting();
        } else if (System.nanoTime() - writeStartNanos > writeTimeoutNanos) {
            channel.close();
        }
    }

    private void continueWriting() {
        if (isWriting) {
            return;
        }
        if (waitingEvent != null && !hasAccess.getAsBoolean()) {
            waitingEvent = null;
            isEnded = true;
        }
        ServerEvent event = waitingEvent == null ? null : waitingEvent.get().orElse(null);
        waitingEvent = null;
        if (event != null) {
            writeEvent(event);
        } else if (isEnded) {
            startWrite();
            ByteBuf trailer = gzipEncoder == null ? Unpooled.EMPTY_BUFFER : gzipEncoder.encodeTrailer();
            channel.writeAndFlush(new DefaultLastHttpContent(trailer)).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void writeEvent(ServerEvent event) {
        startWrite();
        ByteBuf bytes = gzipEncoder == null ? event.getPlainBytes() : gzipEncoder.encodeEvent(event);
        ChannelFuture written = channel.writeAndFlush(new DefaultHttpContent(bytes));
        pendingWrites.addWrite(event.getBody(gzipEncoder != null), written);
        written.addListener(result -> {
            if (result.isSuccess()) {
                isWriting = false;
                continueWriting();
            } else {
                channel.close();
            }
        });
    }

    private void startWrite() {
        isWriting = true;
        writeStartNanos = System.nanoTime();
    }
}
