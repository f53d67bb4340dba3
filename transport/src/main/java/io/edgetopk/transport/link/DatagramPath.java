package io.edgetopk.transport.link;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.CoordinatorEnd;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.datagram.LinkEnd;
import io.edgetopk.protocol.datagram.SiteEnd;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link LinkEnd} on its link's I/O thread, so that a busy protocol thread delays no repair. */
final class DatagramPath {
    private static final Logger LOG = LoggerFactory.getLogger(DatagramPath.class);
    private static final long NEVER = Long.MAX_VALUE;

    /** Bounds the unauthenticated datagrams that wait for the I/O thread. */
    private static final int MAX_QUEUED_DATAGRAMS = 64;

    /** What a socket's buffer is to TLS while the receiver has suspended reading. Further ones are repaired later. */
    static final int MAX_DATAGRAMS_WHILE_SUSPENDED = 16;

    /** The probes that follow a suspicion have ended by then, and their own datagrams must not cause the next one. */
    private static final long MIN_SUSPICION_INTERVAL_MS = 5000;

    /**
     * The length of a coordinator's request that the site test its links. It cannot be authenticated, and is too short to
     * be answered in turn, or to amplify a flood.
     */
    static final int TEST_REQUEST_BYTES = 1;

    /** One retransmission timeout follows any lost packet, and a test costs the site a probe on each link. */
    private static final int STALL_TIMEOUT_COUNT = 2;

    /** Creates the path of a link that has negotiated one. */
    interface Factory {
        /** Returns null if the link cannot have one. */
        @Nullable
        DatagramPath createPath(Link link, Consumer<byte[]> frameHandler, Runnable suspicionHandler);
    }

    private final Link link;
    private final Channel channel;
    private final LinkEnd end;
    private final BiConsumer<byte[], InetSocketAddress> sender;
    private final Consumer<byte[]> frameHandler;
    private final Runnable suspicionHandler;
    private final Runnable releaser;
    private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_DATAGRAMS);

    /** Null without epoll. */
    private final @Nullable AcknowledgementMonitor streamMonitor;

    private @Nullable InetSocketAddress peerAddress;
    private volatile @Nullable InetSocketAddress announcedAddress;
    private @Nullable Future<?> timer;
    private long timerDeadlineMs = NEVER;
    private int acceptedWhileSuspendedCount;
    private long nextSuspicionMs = Long.MIN_VALUE;
    private boolean isClosed;
    private volatile boolean usesDatagrams;

    /** {@code releaser} runs once, when the path sends and receives nothing more. */
    DatagramPath(
            Link link,
            LinkEnd end,
            BiConsumer<byte[], InetSocketAddress> sender,
            Consumer<byte[]> frameHandler,
            Runnable suspicionHandler,
            Runnable releaser) {
        this.link = link;
        this.end = end;
        this.sender = sender;
        this.frameHandler = frameHandler;
        this.suspicionHandler = suspicionHandler;
        this.releaser = releaser;
        channel = link.getChannel();
        peerAddress = end instanceof SiteEnd ? link.getRemoteAddress() : null;
        streamMonitor = channel instanceof EpollSocketChannel socket
                ? new AcknowledgementMonitor(
                        socket, info -> info.retransmits() >= STALL_TIMEOUT_COUNT, this::handleStreamStalled)
                : null;
    }

    boolean usesDatagrams() {
        return usesDatagrams;
    }

    /** Thread-safe. */
    void sendFrame(byte[] frame, Delivery delivery, int linkBytesPerSecond) {
        execute(nowMs -> end.sendFrame(frame, delivery, linkBytesPerSecond, nowMs));
    }

    /** Thread-safe. */
    void setAnnouncedAddress(InetSocketAddress address) {
        announcedAddress = address;
    }

    /** Thread-safe. */
    void requestTest() {
        execute(nowMs -> sendDatagram(new byte[TEST_REQUEST_BYTES], usesDatagrams ? peerAddress : announcedAddress));
    }

    /** Call it on the I/O thread. */
    void sendDatagram(byte[] datagram) {
        sendDatagram(datagram, peerAddress);
    }

    /** Thread-safe. */
    void expectFrame(long delayMs) {
        long dueMs = getNowMs() + delayMs;
        if (end instanceof CoordinatorEnd coordinator) {
            execute(nowMs -> coordinator.expectFrame(dueMs - nowMs, nowMs));
        }
    }

    /** Thread-safe. */
    void prepareKeys() {
        if (end instanceof CoordinatorEnd coordinator) {
            execute(coordinator::prepareKeys);
        }
    }

    /** Thread-safe. */
    void handleDatagram(byte[] datagram, InetSocketAddress source) {
        if (queuePermits.tryAcquire()) {
            execute(nowMs -> {
                queuePermits.release();
                if (channel.config().isAutoRead()) {
                    acceptedWhileSuspendedCount = 0;
                }
                if (acceptedWhileSuspendedCount < MAX_DATAGRAMS_WHILE_SUSPENDED) {
                    acceptDatagram(datagram, source, nowMs);
                }
            });
        }
    }

    void handleStreamPacket(byte[] packet) {
        callEnd(nowMs -> end.handleStreamPacket(packet, nowMs));
    }

    void handleStreamClosed() {
        isClosed = true;
        if (end instanceof SiteEnd site && site.isAnsweredByDatagram()) {
            link.markPeerResponsive();
        }
        callEnd(end::handleStreamClosed);
    }

    private void acceptDatagram(byte[] datagram, InetSocketAddress source, long nowMs) {
        boolean isSuspended = !channel.config().isAutoRead();
        LinkEnd.Receipt receipt = end.handleDatagram(datagram, nowMs);
        link.getCounters().countReceivedDatagram(datagram.length, receipt != LinkEnd.Receipt.REJECTED);
        if (end instanceof SiteEnd && datagram.length == TEST_REQUEST_BYTES) {
            reportSuspicion();
        }
        if (receipt != LinkEnd.Receipt.REJECTED && isSuspended) {
            acceptedWhileSuspendedCount++;
        }
        if (receipt == LinkEnd.Receipt.NEWEST && end instanceof CoordinatorEnd coordinator) {
            if (peerAddress != null && !peerAddress.equals(source)) {
                coordinator.handleAddressChanged(nowMs);
                reportSuspicion();
            }
            peerAddress = source;
        }
    }

    private void execute(LongConsumer call) {
        if (channel.eventLoop().inEventLoop()) {
            if (!isClosed) {
                callEnd(call);
            }
        } else if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(() -> execute(call));
        }
    }

    private void callEnd(LongConsumer call) {
        try {
            call.accept(getNowMs());
        } catch (MalformedDataException e) {
            link.close("malformed packet: " + e.getMessage());
        }
        performOutput(end.takeOutput());
        if (end instanceof SiteEnd site && site.hasTimedOut()) {
            link.handleTimeout();
        } else if (end instanceof SiteEnd site && site.isPeerSilent()) {
            reportSuspicion();
        }
        updateStatus();
        armTimer(end.getNextDeadlineMs());
    }

    private void performOutput(LinkEnd.Output output) {
        output.datagrams().forEach(this::sendDatagram);
        output.streamWrites().forEach(link::writeFrame);
        // A dropped connection must be replaced before TCP's user timeout ends the link, and its datagrams with it.
        if (!output.streamWrites().isEmpty() && usesDatagrams && streamMonitor != null) {
            streamMonitor.startPolling();
        }
        output.receivedFrames().forEach(frameHandler);
    }

    private void sendDatagram(byte[] datagram, @Nullable InetSocketAddress destination) {
        if (destination != null) {
            link.getCounters().countSentDatagram(datagram.length);
            sender.accept(datagram, destination);
        }
    }

    private void handleStreamStalled() {
        if (end instanceof SiteEnd) {
            reportSuspicion();
        } else {
            requestTest();
        }
    }

    private void reportSuspicion() {
        if (getNowMs() >= nextSuspicionMs) {
            nextSuspicionMs = getNowMs() + MIN_SUSPICION_INTERVAL_MS;
            suspicionHandler.run();
        }
    }

    private void updateStatus() {
        if (usesDatagrams != end.usesDatagrams()) {
            usesDatagrams = end.usesDatagrams();
            link.getCounters().datagramLinks.add(usesDatagrams ? 1 : -1);
            if (!isClosed && end instanceof SiteEnd) {
                LOG.info("Reports to {} now use {}", link.getPeer(), usesDatagrams ? "UDP" : "TLS");
            }
        }
    }

    /** A later deadline keeps the pending timer, which then finds nothing due. */
    private void armTimer(long deadlineMs) {
        boolean isFinished = isClosed && deadlineMs == NEVER;
        if (timer != null && (deadlineMs < timerDeadlineMs || isFinished)) {
            timer.cancel(false);
            timer = null;
        }
        if (isFinished) {
            releaser.run();
        } else if (timer == null && deadlineMs != NEVER && !channel.eventLoop().isShuttingDown()) {
            timerDeadlineMs = deadlineMs;
            timer = channel.eventLoop().schedule(this::handleTimer, deadlineMs - getNowMs(), TimeUnit.MILLISECONDS);
        }
    }

    private void handleTimer() {
        timer = null;
        callEnd(end::handleTimer);
    }

    private static long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
