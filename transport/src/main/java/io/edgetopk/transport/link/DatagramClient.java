package io.edgetopk.transport.link;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.datagram.SiteEnd;
import io.edgetopk.transport.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The UDP socket of one link of a site. It opens with the first datagram. */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that is not bound loses its datagrams.
final class DatagramClient implements DatagramPath.Factory {
    private final EventLoops loops;
    private final AddressAnnouncer announcer;
    private @Nullable DatagramPath path;
    private @Nullable DatagramSocket socket;

    DatagramClient(EventLoops loops, AddressAnnouncer announcer) {
        this.announcer = announcer;
        this.loops = loops;
    }

    @Override
    public DatagramPath createPath(Link link, Consumer<byte[]> frameHandler, Runnable suspicionHandler) {
        path = new DatagramPath(
                link,
                new SiteEnd(!link.isRelayed(), () -> isRetransmitting(link.getChannel())),
                (datagram, destination) -> sendDatagram(link.getChannel(), datagram, destination),
                frameHandler,
                suspicionHandler,
                this::closeSocket);
        if (link.getChannel() instanceof EpollSocketChannel stream) {
            link.setTester(new ConnectionTester(loops, link, stream));
        }
        if (!link.isRelayed()) {
            announcer.addPath(link, path);
        }
        return path;
    }

    /** Only epoll can tell. Elsewhere a silent link falls back to TLS and is left to TCP. */
    private static boolean isRetransmitting(Channel stream) {
        return stream instanceof EpollSocketChannel socket
                && socket.isActive()
                && socket.tcpInfo().retransmits() > 0;
    }

    /** The socket is not connected, because a coordinator with several addresses may answer from another one. */
    private void sendDatagram(Channel stream, byte[] datagram, InetSocketAddress destination) {
        if (socket == null) {
            var localAddress = new InetSocketAddress(((InetSocketAddress) stream.localAddress()).getAddress(), 0);
            socket = new DatagramSocket(loops, stream.eventLoop(), localAddress, requireNonNull(path)::handleDatagram);
        }
        DatagramSocket current = socket;
        current.getBound().addListener(bound -> current.send(datagram, destination));
    }

    private void closeSocket() {
        if (socket != null) {
            socket.close();
        }
    }
}
