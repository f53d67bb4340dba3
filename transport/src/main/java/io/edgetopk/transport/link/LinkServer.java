package io.edgetopk.transport.link;

import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Listener;
import io.edgetopk.transport.ThreadPools;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeRole;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts links from nodes of one role, and relays connections that start with the relay preamble. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
public final class LinkServer {
    public static final int MAX_CONNECTIONS = 20_000;

    private static final Logger LOG = LoggerFactory.getLogger(LinkServer.class);
    private static final int FIRST_BYTES_TIMEOUT_SECONDS = 10;

    private final EventLoops loops;
    private final SslContext tlsContext;
    private final LinkCounters counters;
    private final LinkListener listener;
    private final Supplier<Optional<InetSocketAddress>> relayTarget;
    private final DatagramServer datagrams;
    private final boolean isCoordinator;
    private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTIONS);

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
        this.tlsContext = credentials.createServerContext(clientRole);
        this.counters = counters;
        this.listener = listener;
        this.relayTarget = relayTarget;
        datagrams = new DatagramServer(counters);
        isCoordinator = credentials.getIdentity().role() == NodeRole.COORDINATOR;
    }

    /** Listens on TCP and, at a coordinator, on the UDP port of the same number. Call it once. */
    public Listener listen(InetSocketAddress address) throws IOException {
        Listener bound = loops.listen(address, this::acceptConnection);
        if (isCoordinator) {
            datagrams.listen(loops, bound);
        }
        return bound;
    }

    private void acceptConnection(Channel channel) {
        if (!connectionPermits.tryAcquire()) {
            LOG.warn("Refused a link from {}: {} connections are open", channel.remoteAddress(), MAX_CONNECTIONS);
            channel.close();
            return;
        }
        channel.closeFuture().addListener(closed -> connectionPermits.release());
        LinkHandler.configureSocket(channel);
        channel.pipeline().addLast(new PreambleDetector(channel));
    }

    /** Reads the first bytes of a connection, then replaces itself with a link or a relay. */
    private final class PreambleDetector extends ByteToMessageDecoder {
        private final Future<?> timeout;

        PreambleDetector(Channel channel) {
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
                relayTarget
                        .get()
                        .ifPresentOrElse(
                                target -> Relay.openPipe(loops, channel, input.copy(), target), channel::close);
                input.skipBytes(input.readableBytes());
            } else {
                SocketAddress client = channel.remoteAddress();
                LinkHandler.install(
                                channel,
                                tlsContext.newHandler(channel.alloc(), verifier),
                                counters,
                                listener,
                                datagrams)
                        .whenComplete((link, failure) -> {
                            if (failure != null) {
                                LOG.warn(
                                        "TLS handshake with {} failed: {}",
                                        client,
                                        LinkHandler.describeFailure(failure));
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
