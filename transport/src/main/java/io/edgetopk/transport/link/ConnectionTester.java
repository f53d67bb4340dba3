package io.edgetopk.transport.link;

import io.edgetopk.transport.EventLoops;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.ConnectException;

/**
 * Finds out whether a NAT or firewall has dropped a link's connection, in a fraction of TCP's user timeout. When TCP has
 * retransmitted a probe, this opens a second connection. If the peer's kernel answers that one, and has still not
 * acknowledged the probe, the link is replaced. A peer that is only slow acknowledges, and a partition delays both.
 *
 * <p>All state is confined to the link's I/O thread. See journal/dead-links.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The test connection carries no data.
final class ConnectionTester {
    private final EventLoops loops;
    private final Link link;
    private final EpollSocketChannel socket;
    private final AcknowledgementMonitor monitor;
    private boolean isConnecting;

    ConnectionTester(EventLoops loops, Link link, EpollSocketChannel socket) {
        this.loops = loops;
        this.link = link;
        this.socket = socket;
        monitor = new AcknowledgementMonitor(socket, info -> info.retrans() > 0, this::openTestConnection);
    }

    /** Call it after a probe was sent. Thread-safe. */
    void startTest() {
        socket.eventLoop().execute(() -> {
            if (!isConnecting) {
                monitor.startPolling();
            }
        });
    }

    private void openTestConnection() {
        isConnecting = true;
        ChannelFuture connecting = loops.createBootstrap(socket.eventLoop())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(link.getRemoteAddress());
        connecting.addListener(attempt -> {
            boolean isRefused = attempt.cause() instanceof ConnectException
                    && !(attempt.cause() instanceof ConnectTimeoutException);
            connecting.channel().close();
            isConnecting = false;
            if ((attempt.isSuccess() || isRefused) && monitor.isUnacknowledged()) {
                link.handleSilentDrop();
            }
        });
    }
}
