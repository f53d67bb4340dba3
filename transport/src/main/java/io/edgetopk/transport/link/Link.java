package io.edgetopk.transport.link;

import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.PeerCertificate;
import io.netty.buffer.Unpooled;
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

    static final String SILENT_DROP_REASON = "the connection was dropped silently, though its peer is reachable";

    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final Channel channel;
    private final WritePacer pacer;
    private final PeerCertificate peerCertificate;
    private final boolean isPeerOfOldRelease;
    private final InetSocketAddress remoteAddress;
    private final LinkCounters counters;
    private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();
    private volatile @Nullable DatagramPath datagramPath;
    private volatile @Nullable ConnectionTester tester;
    private volatile @Nullable Runnable replacer;
    private volatile boolean hasTimedOut;
    private volatile @Nullable String replacementReason;

    Link(
            Channel channel,
            WritePacer pacer,
            PeerCertificate peerCertificate,
            boolean isPeerOfOldRelease,
            LinkCounters counters) {
        this.channel = channel;
        this.pacer = pacer;
        this.peerCertificate = peerCertificate;
        this.isPeerOfOldRelease = isPeerOfOldRelease;
        remoteAddress = (InetSocketAddress) channel.remoteAddress();
        this.counters = counters;
    }

    /** Returns a positive id that this process never reuses. */
    public long getId() {
        return id;
    }

    /** Returns the role and id in the peer's verified certificate. */
    public NodeIdentity getPeer() {
        return peerCertificate.identity();
    }

    public PeerCertificate getPeerCertificate() {
        return peerCertificate;
    }

    /** Returns true if the peer is a site or a coordinator of an earlier release. */
    public boolean isPeerOfOldRelease() {
        return isPeerOfOldRelease;
    }

    /** Returns the other end of the socket, which for a relayed link is the relay. */
    public InetSocketAddress getRemoteAddress() {
        return remoteAddress;
    }

    /** Returns true if this end opened the link through a relay. */
    public boolean isRelayed() {
        return channel.hasAttr(RELAYED);
    }

    /** Returns true while small frames travel as datagrams. */
    public boolean usesDatagrams() {
        DatagramPath path = datagramPath;
        return path != null && path.usesDatagrams();
    }

    /** Queues {@code frame} for the TLS stream, without pacing. It is dropped if the link is closed. */
    public void send(byte[] frame) {
        send(frame, Delivery.STREAM, Integer.MAX_VALUE);
    }

    /** Sends {@code frame} no faster than a link of {@code linkBytesPerSecond} carries it. */
    public void send(byte[] frame, Delivery delivery, int linkBytesPerSecond) {
        if (frame.length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("frame length=" + frame.length + " exceeds " + MAX_FRAME_BYTES);
        }
        if (!channel.isActive() || closeReason.get() != null) {
            return;
        }
        pacer.setRate(linkBytesPerSecond);
        counters.messagesSent.increment();
        DatagramPath path = datagramPath;
        if (path == null) {
            writeFrame(frame);
        } else {
            path.sendFrame(frame, delivery, linkBytesPerSecond);
        }
        ConnectionTester currentTester = tester;
        if (delivery == Delivery.PROBE && currentTester != null) {
            currentTester.startTest();
        }
    }

    /** States that the site's next tick is in {@code delayMs}. A coordinator uses datagrams only while it calls this. */
    public void expectFrame(long delayMs) {
        DatagramPath path = datagramPath;
        if (path != null) {
            path.expectFrame(delayMs);
        }
    }

    /** Gives the site the keys of datagrams, so that the first frames of a session can use UDP beside TLS. */
    public void prepareDatagrams() {
        DatagramPath path = datagramPath;
        if (path != null) {
            path.prepareKeys();
        }
    }

    /** Asks the site by UDP to probe its links, in case a firewall has dropped them. It needs the site's UDP address. */
    public void requestTest() {
        DatagramPath path = datagramPath;
        if (path != null) {
            path.requestTest();
        }
    }

    void writeFrame(byte[] frame) {
        if (channel.isActive() && !channel.isWritable()) {
            close("the send queue exceeds " + MAX_QUEUED_BYTES + " bytes");
            return;
        }
        // The socket reports an error once, and to a pending write rather than to the next read.
        channel.writeAndFlush(Unpooled.wrappedBuffer(frame)).addListener(written -> {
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

    /** Returns true if the peer stopped responding, as in a partition. A process that ends resets its links instead. */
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

    void handleTimeout() {
        hasTimedOut = true;
        close("the connection timed out");
    }

    void handleSilentDrop() {
        requestReplacement(SILENT_DROP_REASON);
    }

    /** Call it on the I/O thread. A link that reports in datagrams stays open while its replacement is being connected. */
    void requestReplacement(String reason) {
        replacementReason = reason;
        Runnable currentReplacer = replacer;
        if (currentReplacer != null && usesDatagrams()) {
            currentReplacer.run();
        } else {
            close(reason);
        }
    }

    /** {@code newReplacer} runs on the I/O thread. It must open another link, and then close this one. */
    void setReplacer(Runnable newReplacer) {
        replacer = newReplacer;
    }

    /** Returns the reason of {@link #requestReplacement}, or null if it was not called. */
    @Nullable
    String getReplacementReason() {
        return replacementReason;
    }

    /** Records that the peer still answered datagrams when the connection ended. */
    void markPeerResponsive() {
        hasTimedOut = false;
    }

    void setDatagramPath(DatagramPath path) {
        datagramPath = path;
    }

    void setTester(ConnectionTester newTester) {
        tester = newTester;
    }

    Channel getChannel() {
        return channel;
    }

    LinkCounters getCounters() {
        return counters;
    }

    @Nullable
    String getCloseReason() {
        return closeReason.get();
    }

    @Override
    public String toString() {
        return "link " + id + " (" + getPeer() + ")";
    }
}
