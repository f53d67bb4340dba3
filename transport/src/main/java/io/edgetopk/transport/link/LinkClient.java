package io.edgetopk.transport.link;

import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeRole;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** Opens links to nodes of one role. Host names are resolved at every attempt. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the returned future or the listener.
public final class LinkClient {
    private final EventLoops loops;
    private final LinkSecurity security;
    private final LinkCounters counters;
    private final AddressAnnouncer announcer;

    public LinkClient(EventLoops loops, NodeCredentials credentials, NodeRole serverRole, LinkCounters counters)
            throws IOException {
        this.loops = loops;
        security = new LinkSecurity(credentials, () -> credentials.createClientContext(serverRole));
        this.counters = counters;
        announcer = new AddressAnnouncer(credentials.getIdentity().id());
    }

    /** Makes one attempt. If the result fails, {@code listener} receives no call. */
    public CompletableFuture<Link> connect(InetSocketAddress address, LinkListener listener) {
        return openLink(loops.getNextLoop(), address, false, listener);
    }

    /** Makes one attempt to reach the current relay target of the server at {@code relayAddress}. */
    public CompletableFuture<Link> connectThroughRelay(InetSocketAddress relayAddress, LinkListener listener) {
        return openLink(loops.getNextLoop(), relayAddress, true, listener);
    }

    /** Keeps one link to {@code address} open, reconnecting until the result is closed. */
    public PersistentLink connectPersistently(InetSocketAddress address, LinkListener listener) {
        EventLoop loop = loops.getNextLoop();
        var link = new PersistentLink(loop, address, listener, next -> openLink(loop, address, false, next));
        link.start();
        return link;
    }

    private CompletableFuture<Link> openLink(
            EventLoop loop, InetSocketAddress address, boolean usesRelay, LinkListener listener) {
        CompletableFuture<Channel> connected = new CompletableFuture<>();
        CompletableFuture<Link> result = connected.thenCompose(channel -> {
            LinkHandler.configureSocket(channel);
            if (usesRelay) {
                channel.attr(Link.RELAYED).set(true);
                counters.bytesSent.add(Integer.BYTES);
                channel.write(channel.alloc().buffer().writeInt(Relay.PREAMBLE));
            }
            LinkSecurity.Context tlsContext = security.getContext();
            return LinkHandler.install(
                            channel,
                            tlsContext.tls().newHandler(channel.alloc()),
                            counters,
                            listener,
                            new DatagramClient(loops, announcer))
                    .thenApply(link -> {
                        security.addLink(link, tlsContext);
                        return link;
                    });
        });
        // Started on the loop, so that the pipeline is installed before the channel can deliver any event.
        loop.execute(() -> connectSocket(loop, address, connected));
        return result;
    }

    private void connectSocket(EventLoop loop, InetSocketAddress address, CompletableFuture<Channel> connected) {
        ChannelFuture connecting = loops.createBootstrap(loop)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address);
        connecting.addListener(attempt -> {
            if (attempt.isSuccess()) {
                connected.complete(connecting.channel());
            } else {
                connected.completeExceptionally(attempt.cause());
            }
        });
    }
}
