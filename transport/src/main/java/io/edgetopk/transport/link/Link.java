package io.edgetopk.transport.link;

import io.edgetopk.transport.tls.NodeIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Errors;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** An ordered, reliable, mutually authenticated connection that carries frames. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, which the listener observes.
public final class Link {
    public static final int MAX_FRAME_BYTES = 4 << 20;

    /** A link whose unsent bytes exceed this limit is closed by the next {@link #send}. */
    public static final int MAX_QUEUED_BYTES = 4 * MAX_FRAME_BYTES;

    /** Present on a client's channel that goes through a relay. */
    static final AttributeKey<Boolean> RELAYED = AttributeKey.valueOf(Link.class, "relayed");

    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final Channel channel;
    private final WritePacer pacer;
    private final NodeIdentity peer;
    private final InetSocketAddress remoteAddress;
    private final LinkCounters counters;
    private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();
    private volatile boolean hasTimedOut;

    Link(Channel channel, WritePacer pacer, NodeIdentity peer, LinkCounters counters) {
        this.channel = channel;
        this.pacer = pacer;
        this.peer = peer;
        remoteAddress = (InetSocketAddress) channel.remoteAddress();
        this.counters = counters;
    }

    /** Returns a positive id that this process never reuses. */
    public long getId() {
        return id;
    }

    /** Returns the role and id in the peer's verified certificate. */
    public NodeIdentity getPeer() {
        return peer;
    }

    /** Returns the other end of the socket, which for a relayed link is the relay. */
    public InetSocketAddress getRemoteAddress() {
        return remoteAddress;
    }

    /** Returns true if this end opened the link through a relay. */
    public boolean isRelayed() {
        return channel.hasAttr(RELAYED);
    }

    /** Sends {@code frame}, and all later ones, no faster than a link of {@code linkBytesPerSecond} carries them. */
    public void sendPaced(byte[] frame, int linkBytesPerSecond) {
        pacer.setRate(linkBytesPerSecond);
        send(frame);
    }

    /** Queues {@code frame} and flushes it as one write. It is dropped if the link is closed. */
    public void send(byte[] frame) {
        if (frame.length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("frame length=" + frame.length + " exceeds " + MAX_FRAME_BYTES);
        }
        if (!channel.isActive() || closeReason.get() != null) {
            return;
        }
        if (!channel.isWritable()) {
            close("the send queue exceeds " + MAX_QUEUED_BYTES + " bytes");
            return;
        }
        ByteBuf buffer = FrameCodec.encodeFrame(channel.alloc(), frame);
        counters.messagesSent.increment();
        // The socket reports an error once, and to a pending write rather than to the next read.
        channel.writeAndFlush(buffer).addListener(written -> {
            if (!written.isSuccess()) {
                handleFailure(written.cause());
            }
        });
    }

    /** Stops or resumes reading from the socket. Frames that were already read are still delivered. */
    public void setReading(boolean isReading) {
        channel.config().setAutoRead(isReading);
    }

    /** Closes the link after the frames queued so far, or after 3 s if the peer does not read them. */
    public void close(String reason) {
        if (closeReason.compareAndSet(null, reason)) {
            channel.close();
        }
    }

    /** Returns true if TCP has given up on the peer, as in a partition. A process that ends resets its links instead. */
    public boolean hasTimedOut() {
        return hasTimedOut;
    }

    void handleFailure(Throwable cause) {
        // After an ICMP error the timeout has that error's code, so the test is for the codes of a reset.
        if (cause instanceof Errors.NativeIoException failure
                && failure.expectedErr() != Errors.ERRNO_ECONNRESET_NEGATIVE
                && failure.expectedErr() != Errors.ERRNO_EPIPE_NEGATIVE) {
            hasTimedOut = true;
        }
        close(LinkHandler.describeFailure(cause));
    }

    @Nullable
    String getCloseReason() {
        return closeReason.get();
    }

    @Override
    public String toString() {
        return "link " + id + " (" + peer + ")";
    }
}
