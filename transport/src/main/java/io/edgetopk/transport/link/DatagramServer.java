package io.edgetopk.transport.link;

import io.edgetopk.protocol.datagram.CoordinatorEnd;
import io.edgetopk.protocol.datagram.DatagramCodec;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Listener;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's UDP port, which passes each datagram to the link that its connection id names. Thread-safe. */
final class DatagramServer implements DatagramPath.Factory {
    /**
     * The reply to a datagram of an unknown link, as after a restart. It cannot be authenticated, so the site only tests
     * its links. It is too short to be answered in turn, or to amplify a flood.
     */
    static final int UNKNOWN_LINK_REPLY_BYTES = 1;

    private static final Logger LOG = LoggerFactory.getLogger(DatagramServer.class);

    private final LinkCounters counters;
    private final SecureRandom random = new SecureRandom();
    private final Map<Integer, DatagramPath> paths = new ConcurrentHashMap<>();
    private volatile @Nullable DatagramSocket socket;

    DatagramServer(LinkCounters counters) {
        this.counters = counters;
    }

    /** Binds the UDP port with the number of {@code listener}'s TCP port, and closes it with that one. */
    void listen(EventLoops loops, Listener listener) {
        socket = new DatagramSocket(loops, loops.getNextLoop(), listener.getAddress(), this::dispatchDatagram);
        ChannelFuture bound = socket.getBound().awaitUninterruptibly();
        if (bound.isSuccess()) {
            listener.addChannel(bound.channel());
        } else {
            LOG.warn(
                    "Cannot listen on UDP {}, so sites report over TLS, at twice the traffic: {}",
                    Addresses.format(listener.getAddress()),
                    bound.cause().getMessage());
        }
    }

    @Override
    public synchronized @Nullable DatagramPath createPath(
            Link link, Consumer<byte[]> frameHandler, Runnable suspicionHandler) {
        if (paths.size() == DatagramCodec.CONNECTION_ID_COUNT) {
            return null;
        }
        int connectionId = random.ints(0, DatagramCodec.CONNECTION_ID_COUNT)
                .filter(id -> !paths.containsKey(id))
                .findFirst()
                .orElseThrow();
        var end = new CoordinatorEnd(connectionId, random);
        var path = new DatagramPath(
                link, end, this::sendDatagram, frameHandler, suspicionHandler, () -> paths.remove(connectionId));
        paths.put(connectionId, path);
        LinkHandler.leaveKeepalivesToPeer(link.getChannel());
        return path;
    }

    private void dispatchDatagram(byte[] datagram, InetSocketAddress source) {
        int connectionId = DatagramCodec.readConnectionId(datagram);
        DatagramPath path = paths.get(connectionId);
        if (path != null) {
            path.handleDatagram(datagram, source);
            return;
        }
        counters.countReceivedDatagram(datagram.length, false);
        if (connectionId >= 0) {
            sendDatagram(new byte[UNKNOWN_LINK_REPLY_BYTES], source);
        }
    }

    private void sendDatagram(byte[] datagram, InetSocketAddress destination) {
        DatagramSocket current = socket;
        if (current != null) {
            current.send(datagram, destination);
        }
    }
}
