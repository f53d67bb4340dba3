package io.edgetopk.transport.link;

import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.PeerCertificate;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The last handler of a link's pipeline, on either end: turns channel events into {@link LinkListener} calls. */
@SuppressWarnings("FutureReturnValueIgnored") // channelInactive observes the result of a close.
final class LinkHandler extends ChannelInboundHandlerAdapter {
    private static final int KEEPALIVE_IDLE_SECONDS = 120;
    private static final int PASSIVE_KEEPALIVE_IDLE_SECONDS = 900;
    private static final int KEEPALIVE_INTERVAL_SECONDS = 2;

    /** At 5% loss each way, this many in a row are lost once in 100,000 times. */
    private static final int KEEPALIVE_COUNT = 5;

    private final WritePacer pacer;
    private final SslHandler tls;
    private final LinkCounters counters;
    private final LinkListener listener;
    private final DatagramPath.Factory pathFactory;
    private final CompletableFuture<Link> connected = new CompletableFuture<>();
    private @Nullable Link link;
    private @Nullable DatagramPath datagramPath;

    private LinkHandler(
            WritePacer pacer,
            SslHandler tls,
            LinkCounters counters,
            LinkListener listener,
            DatagramPath.Factory pathFactory) {
        this.pathFactory = pathFactory;
        this.pacer = pacer;
        this.tls = tls;
        this.counters = counters;
        this.listener = listener;
    }

    /** Sets the TCP options of a link or relay socket. Only epoll has the timeouts; NIO ignores them. */
    static void configureSocket(Channel channel) {
        configureSocket(channel, KEEPALIVE_IDLE_SECONDS);
    }

    static void configureSocket(Channel channel, int idleSeconds) {
        channel.setOption(ChannelOption.TCP_NODELAY, true);
        channel.setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.setOption(EpollChannelOption.TCP_KEEPIDLE, idleSeconds);
        channel.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
        channel.setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_COUNT);
        channel.pipeline().addFirst(new UserTimeoutSwitch(TimeUnit.SECONDS.toMillis(idleSeconds) / 2));
    }

    /** A received keepalive does not reset the timer, so both ends of an idle connection would pay for their own. */
    static void leaveKeepalivesToPeer(Channel channel) {
        channel.setOption(EpollChannelOption.TCP_KEEPIDLE, PASSIVE_KEEPALIVE_IDLE_SECONDS);
    }

    /** Appends TLS, framing and the listener to the pipeline. The result completes when the handshake ends. */
    static CompletableFuture<Link> install(
            Channel channel,
            SslHandler tls,
            LinkCounters counters,
            LinkListener listener,
            DatagramPath.Factory pathFactory) {
        channel.config()
                .setWriteBufferWaterMark(new WriteBufferWaterMark(Link.MAX_QUEUED_BYTES, Link.MAX_QUEUED_BYTES));
        var handler = new LinkHandler(new WritePacer(channel), tls, counters, listener, pathFactory);
        channel.pipeline().addLast(new ByteCounter(counters), handler.pacer, tls);
        Framing.install(channel.pipeline());
        channel.pipeline().addLast(handler);
        return handler.connected;
    }

    /** Returns the message of the innermost cause, which is the specific one for TLS failures. */
    static String describeFailure(Throwable failure) {
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        if (cause instanceof ClosedChannelException) {
            return "closed by the peer";
        } else if (cause instanceof NotSslRecordException) {
            return "the peer does not speak TLS, so it may be an HTTP client or port";
        }
        return cause.getMessage() != null ? cause.getMessage() : cause.toString();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
            throws SSLPeerUnverifiedException, CertificateException {
        if (event instanceof SslHandshakeCompletionEvent handshake && link == null) {
            if (!handshake.isSuccess()) {
                exceptionCaught(context, handshake.cause());
                return;
            }
            var certificate =
                    PeerCertificate.fromChain(tls.engine().getSession().getPeerCertificates());
            NodeIdentity peer = certificate.identity();
            boolean isOldRelease = NodeCredentials.OLD_DATAGRAM_LINK_PROTOCOLS.stream()
                    .anyMatch(name -> name.equals(tls.applicationProtocol()));
            boolean hasDatagrams =
                    isOldRelease || NodeCredentials.DATAGRAM_LINK_PROTOCOL.equals(tls.applicationProtocol());
            if (!hasDatagrams && !NodeCredentials.MIRROR_LINK_PROTOCOL.equals(tls.applicationProtocol())) {
                exceptionCaught(
                        context,
                        new SSLHandshakeException(
                                peer
                                        + " does not speak the link protocol there, so it may be its Raft or HTTPS port, or run release 0.1"));
                return;
            }
            var opened = new Link(context.channel(), pacer, certificate, isOldRelease, counters);
            if (hasDatagrams) {
                datagramPath = pathFactory.createPath(
                        opened, frame -> deliverFrame(opened, frame), () -> listener.handleSuspected(opened));
                if (datagramPath == null) {
                    exceptionCaught(context, new IllegalStateException("every connection id is in use"));
                    return;
                }
                opened.setDatagramPath(datagramPath);
            }
            link = opened;
            listener.handleConnected(link);
            connected.complete(link);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        if (link == null) {
            throw new IllegalStateException("received a frame before the TLS handshake completed");
        }
        if (datagramPath == null) {
            deliverFrame(link, (byte[]) frame);
        } else if (link.getCloseReason() == null) {
            datagramPath.handleStreamPacket((byte[]) frame);
        }
    }

    private void deliverFrame(Link source, byte[] frame) {
        counters.messagesReceived.increment();
        if (source.getCloseReason() == null) {
            listener.handleMessage(source, frame);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (link != null) {
            link.handleFailure(cause);
        } else {
            connected.completeExceptionally(cause);
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (link == null) {
            connected.completeExceptionally(new ClosedChannelException());
        } else {
            if (datagramPath != null) {
                datagramPath.handleStreamClosed();
            }
            String reason = link.getCloseReason();
            listener.handleDisconnected(link, reason != null ? reason : "closed by the peer");
        }
    }
}
