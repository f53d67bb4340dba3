package io.edgetopk.transport.link;

import io.edgetopk.transport.EventLoops;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.net.ConnectException;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether a NAT or firewall has dropped a link's connection, in a fraction of TCP's user timeout. When TCP has
 * retransmitted a probe, this opens a second connection. If the peer's kernel answers that one, and has still not
 * acknowledged the probe, the link is closed. A peer that is only slow acknowledges, and a partition delays both.
 *
 * <p>All state is confined to the link's I/O thread. See journal/dead-links.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The test connection carries no data.
final class ConnectionTester {
    /** TCP retransmits after 200 ms at the earliest, and has no notification of it. */
    private static final long POLL_INTERVAL_MS = 50;

    private final EventLoops loops;
    private final Link link;
    private final EpollSocketChannel socket;
    private boolean isTesting;
    private long startNanos;

    ConnectionTester(EventLoops loops, Link link, EpollSocketChannel socket) {
        this.loops = loops;
        this.link = link;
        this.socket = socket;
    }

    /** Call it after a probe was sent. Thread-safe. */
    void startTest() {
        socket.eventLoop().execute(() -> {
            if (!isTesting) {
                isTesting = true;
                startNanos = System.nanoTime();
                schedulePoll();
            }
        });
    }

    private void schedulePoll() {
        socket.eventLoop().schedule(this::pollSocket, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void pollSocket() {
        if (!isUnacknowledged()) {
            isTesting = false;
        } else if (socket.tcpInfo().retrans() == 0) {
            schedulePoll();
        } else {
            openTestConnection();
        }
    }

    private void openTestConnection() {
        ChannelFuture connecting = loops.createBootstrap(socket.eventLoop())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(link.getRemoteAddress());
        connecting.addListener(attempt -> {
            boolean isRefused = attempt.cause() instanceof ConnectException
                    && !(attempt.cause() instanceof ConnectTimeoutException);
            connecting.channel().close();
            isTesting = false;
            if ((attempt.isSuccess() || isRefused) && isUnacknowledged()) {
                link.close("the connection was dropped silently, though its peer is reachable");
            }
        });
    }

    /** Returns true if data is outstanding, and nothing was acknowledged since the start, give or take one poll. */
    private boolean isUnacknowledged() {
        if (!socket.isActive()) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        return info.unacked() > 0 && info.lastAckRecv() > elapsedMs - POLL_INTERVAL_MS;
    }
}
