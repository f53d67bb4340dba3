package io.edgetopk.transport.link;

import io.edgetopk.protocol.datagram.CoordinatorEnd;
import io.edgetopk.protocol.datagram.DatagramCodec;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Listener;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's UDP port, which passes each datagram to the link that its connection id names. Thread-safe. */
final class DatagramServer implements DatagramPath.Factory {
    /** An announcement counts only if it comes from the host of the site's link. */
    private record Announcer(InetAddress host, int siteIdChecksum) {}

    private static final Logger LOG = LoggerFactory.getLogger(DatagramServer.class);

    /** A site ends a link of an earlier process by itself after 12.5 s without a heartbeat. */
    static final Duration RESTART_REPLY_PERIOD = Duration.ofSeconds(20);

    private final LinkCounters counters;
    private final Duration restartReplyPeriod;
    private final SecureRandom random = new SecureRandom();
    private final Map<Integer, DatagramPath> paths = new ConcurrentHashMap<>();
    private final Map<Announcer, DatagramPath> pathsByAnnouncer = new ConcurrentHashMap<>();
    private final Set<InetAddress> authenticatedHosts = ConcurrentHashMap.newKeySet();
    private volatile long listenStartNanos;

    /** Each thread has its own, so that a burst of reports has several buffers, and one of plans waits for no other thread. */
    private volatile List<DatagramSocket> sockets = List.of();

    /** For {@code restartReplyPeriod} after {@link #listen}, any host gets the reply to an unknown connection id. */
    DatagramServer(LinkCounters counters, Duration restartReplyPeriod) {
        this.counters = counters;
        this.restartReplyPeriod = restartReplyPeriod;
    }

    /** Binds the UDP port with the number of {@code listener}'s TCP port, and closes it with that one. Returns false if it cannot. */
    boolean listen(EventLoops loops, Listener listener) {
        listenStartNanos = System.nanoTime();
        List<DatagramSocket> boundSockets = new ArrayList<>();
        for (Bootstrap bootstrap : loops.createSharedDatagramBootstraps()) {
            var socket = new DatagramSocket(bootstrap, listener.getAddress(), this::dispatchDatagram);
            ChannelFuture bound = socket.getBound().awaitUninterruptibly();
            if (!bound.isSuccess()) {
                LOG.warn(
                        "Cannot listen on UDP {}, so sites report over TLS, at twice the traffic: {}",
                        Addresses.format(listener.getAddress()),
                        bound.cause().getMessage());
                boundSockets.forEach(DatagramSocket::close);
                return false;
            }
            listener.addChannel(bound.channel());
            boundSockets.add(socket);
        }
        sockets = List.copyOf(boundSockets);
        return true;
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
        var announcer = new Announcer(
                link.getRemoteAddress().getAddress(),
                AddressAnnouncer.computeChecksum(link.getPeer().id()));
        pathsByAnnouncer.put(announcer, path);
        authenticatedHosts.add(announcer.host());
        var unused = link.getChannel().closeFuture().addListener(closed -> pathsByAnnouncer.remove(announcer, path));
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
        DatagramPath announced = datagram.length == AddressAnnouncer.ANNOUNCEMENT_BYTES
                ? pathsByAnnouncer.get(new Announcer(
                        source.getAddress(), ByteBuffer.wrap(datagram).getInt()))
                : null;
        counters.countReceivedDatagram(datagram.length, announced != null);
        if (announced != null) {
            announced.setAnnouncedAddress(source);
        } else if (connectionId >= 0 && mayHaveEndedLink(source.getAddress())) {
            sendDatagram(new byte[DatagramPath.TEST_REQUEST_BYTES], source);
        }
    }

    /** This process has no key of a link that has ended, so it cannot authenticate that link's datagrams. */
    private boolean mayHaveEndedLink(InetAddress host) {
        return authenticatedHosts.contains(host) || System.nanoTime() - listenStartNanos < restartReplyPeriod.toNanos();
    }

    private void sendDatagram(byte[] datagram, InetSocketAddress destination) {
        DatagramSocket selected = null;
        for (DatagramSocket socket : sockets) {
            selected =
                    selected == null || socket.getBound().channel().eventLoop().inEventLoop() ? socket : selected;
        }
        if (selected != null) {
            selected.send(datagram, destination);
        }
    }
}
