package io.edgetopk.transport.link;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Polls a TCP socket after a write, until the peer acknowledges something or it is stalled. Confined to its I/O thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A poll ends with the socket.
final class AcknowledgementMonitor {
    /** TCP retransmits after 200 ms at the earliest, and has no notification of it. */
    private static final long POLL_INTERVAL_MS = 25;

    /** Linux delays an acknowledgement by 40 ms, so one within this time may be for earlier data. */
    private static final long DELAYED_ACK_MS = 50;

    private final EpollSocketChannel socket;
    private final Predicate<EpollTcpInfo> isStalled;
    private final Runnable stallHandler;
    private boolean isPolling;
    private long startNanos;

    AcknowledgementMonitor(EpollSocketChannel socket, Predicate<EpollTcpInfo> isStalled, Runnable stallHandler) {
        this.socket = socket;
        this.isStalled = isStalled;
        this.stallHandler = stallHandler;
    }

    void startPolling() {
        if (!isPolling) {
            isPolling = true;
            startNanos = System.nanoTime();
            schedulePoll();
        }
    }

    /** Returns true if data is outstanding, and nothing was acknowledged since the start, except for earlier data. */
    boolean isUnacknowledged() {
        if (!socket.isActive()) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        return info.unacked() > 0 && info.lastAckRecv() > elapsedMs - DELAYED_ACK_MS;
    }

    private void schedulePoll() {
        socket.eventLoop().schedule(this::pollSocket, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void pollSocket() {
        if (!isUnacknowledged()) {
            isPolling = false;
        } else if (isStalled.test(socket.tcpInfo())) {
            isPolling = false;
            stallHandler.run();
        } else {
            schedulePoll();
        }
    }
}
