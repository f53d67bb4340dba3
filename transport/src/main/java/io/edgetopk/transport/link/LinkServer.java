package io.edgetopk.transport.link;

import static java.util.Objects.requireNonNull;

import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Listener;
import io.edgetopk.transport.ThreadPools;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeRole;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts links from nodes of one role, and relays connections that start with the relay preamble. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
public final class LinkServer {
    /** A link and a relayed one for each of 16,000 sites, and a reserve for those that are being replaced. */
    public static final int MAX_CONNECTIONS = 40_000;

    private static final Logger LOG = LoggerFactory.getLogger(LinkServer.class);
    private static final int MAX_PORT_ATTEMPTS = 5;

    /** As many as the accept backlog, so that every site of a large cluster can connect at once. */
    private static final int MAX_HANDSHAKES = 4096;

    private static final int FIRST_BYTES_TIMEOUT_SECONDS = 10;

    private final EventLoops loops;
    private final LinkSecurity security;
    private final LinkCounters counters;
    private final LinkListener listener;
    private final Supplier<Optional<InetSocketAddress>> relayTarget;
    private final DatagramServer datagrams;
    private final boolean isCoordinator;
    private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTIONS);
    private final HandshakeLimiter handshakeLimiter = new HandshakeLimiter(MAX_HANDSHAKES);
    private final Map<EventExecutor, HandshakeScheduler> schedulers = new HashMap<>();

    /**
     * Verifies the clients' certificates, which is most of a handshake's CPU time. On the I/O threads, thousands of
     * connecting sites would delay the established links by seconds (journal/reconnect-storm.md). Each connection has
     * at most one queued task, which is skipped after the handshake's timeout.
     */
    private final Executor verifier = ThreadPools.createOnDemandPool(
            "handshake", Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

    /**
     * Creates a server that does not listen yet.
     *
     * @param relayTarget called on an I/O thread for each relay request: the leader's link address, or empty to refuse
     */
    public LinkServer(
            EventLoops loops,
            NodeCredentials credentials,
            NodeRole clientRole,
            LinkCounters counters,
            LinkListener listener,
            Supplier<Optional<InetSocketAddress>> relayTarget)
            throws IOException {
        this.loops = loops;
        security =
                new LinkSecurity(credentials, () -> credentials.createServerContext(clientRole, listener::isRevoked));
        this.counters = counters;
        this.listener = listener;
        this.relayTarget = relayTarget;
        loops.listLoops().forEach(loop -> schedulers.put(loop, new HandshakeScheduler(loop)));
        datagrams = new DatagramServer(counters, DatagramServer.RESTART_REPLY_PERIOD);
        isCoordinator = credentials.getIdentity().role() == NodeRole.COORDINATOR;
    }

    /** Listens on TCP and, at a coordinator, on the UDP port of the same number. Call it once. */
    public Listener listen(InetSocketAddress address) throws IOException {
        return listen(address, tcpAddress -> {});
    }

    /** @param tcpBindListener gets each bound TCP address before the UDP port of that number is bound */
    Listener listen(InetSocketAddress address, Consumer<InetSocketAddress> tcpBindListener) throws IOException {
        // For port 0 the kernel chooses a free TCP port, whose number may be in use for UDP.
        for (int attemptsLeft = address.getPort() == 0 ? MAX_PORT_ATTEMPTS : 1; ; attemptsLeft--) {
            Listener bound = loops.listen(address, this::acceptConnection);
            tcpBindListener.accept(bound.getAddress());
            if (!isCoordinator || datagrams.listen(loops, bound) || attemptsLeft == 1) {
                return bound;
            }
            bound.close();
        }
    }

    private void acceptConnection(Channel channel) {
        if (!connectionPermits.tryAcquire()) {
            LOG.warn("Refused a link from {}: {} connections are open", channel.remoteAddress(), MAX_CONNECTIONS);
            channel.close();
            return;
        }
        channel.closeFuture().addListener(closed -> connectionPermits.release());
        if (!(channel.remoteAddress() instanceof InetSocketAddress client)
                || !handshakeLimiter.tryAddChannel(client.getAddress(), channel)) {
            LOG.debug("Refused a link from {}: {} handshakes are in progress", channel.remoteAddress(), MAX_HANDSHAKES);
            channel.close();
            return;
        }
        InetAddress host = client.getAddress();
        channel.closeFuture().addListener(closed -> handshakeLimiter.removeChannel(host, channel));
        LinkHandler.configureSocket(channel);
        var input = new HandshakeInputQueue(requireNonNull(schedulers.get(channel.eventLoop())), host);
        channel.pipeline().addLast(input, new PreambleDetector(channel, () -> {
            handshakeLimiter.removeChannel(host, channel);
            input.finishHandshake(channel);
        }));
    }

    /** Reads the first bytes of a connection, then replaces itself with a link or a relay. */
    private final class PreambleDetector extends ByteToMessageDecoder {
        private final Future<?> timeout;
        private final Runnable handshakeEndHandler;

        /** {@code handshakeEndHandler} runs when the client is authenticated, or is left to the relay's target. */
        PreambleDetector(Channel channel, Runnable handshakeEndHandler) {
            this.handshakeEndHandler = handshakeEndHandler;
            timeout =
                    channel.eventLoop().schedule(() -> channel.close(), FIRST_BYTES_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            // A relay starts only with the first TLS byte, so that an idle client occupies no socket at the target.
            if (input.readableBytes() <= Integer.BYTES) {
                return;
            }
            Channel channel = context.channel();
            if (input.getInt(input.readerIndex()) == Relay.PREAMBLE) {
                input.skipBytes(Integer.BYTES);
                handshakeEndHandler.run();
                relayTarget
                        .get()
                        .ifPresentOrElse(
                                target -> Relay.openPipe(loops, channel, input.copy(), target), channel::close);
                input.skipBytes(input.readableBytes());
            } else {
                SocketAddress client = channel.remoteAddress();
                LinkSecurity.Context tlsContext = security.getContext();
                SslHandler tls = tlsContext.tls().newHandler(channel.alloc(), verifier);
                tls.handshakeFuture().addListener(handshake -> {
                    if (handshake.isSuccess()) {
                        handshakeEndHandler.run();
                    }
                });
                LinkHandler.install(channel, tls, counters, listener, datagrams).whenComplete((link, failure) -> {
                    if (failure != null) {
                        LOG.warn("TLS handshake with {} failed: {}", client, LinkHandler.describeFailure(failure));
                    } else {
                        security.addLink(link, tlsContext);
                    }
                });
            }
            context.pipeline().remove(this);
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) {
            timeout.cancel(false);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
