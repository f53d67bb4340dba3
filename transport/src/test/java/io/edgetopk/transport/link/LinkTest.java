package io.edgetopk.transport.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Listener;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessTokens;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.DatagramPacket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LinkTest {
    private static final InetSocketAddress ANY_PORT = Addresses.parse("127.0.0.1:0");

    private final EventLoops loops = new EventLoops("test", 2);
    private final LinkCounters clientCounters = new LinkCounters();
    private final LinkCounters serverCounters = new LinkCounters();
    private final Recorder clientEvents = new Recorder();
    private final Recorder serverEvents = new Recorder();

    @TempDir
    Path directory;

    private static final class Recorder implements LinkListener {
        final BlockingQueue<Link> links = new LinkedBlockingQueue<>();
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
        final BlockingQueue<Link> suspectedLinks = new LinkedBlockingQueue<>();

        @Override
        public void handleSuspected(Link link) {
            suspectedLinks.add(link);
        }

        @Override
        public void handleConnected(Link link) {
            links.add(link);
        }

        @Override
        public void handleMessage(Link link, byte[] frame) {
            frames.add(frame);
        }

        @Override
        public void handleDisconnected(Link link, String reason) {
            closeReasons.add(reason);
        }
    }

    @AfterEach
    void closeLoops() {
        loops.close();
    }

    @Test
    void deliversFramesInOrderWithAuthenticatedIdentities() throws Exception {
        Link link = createSiteClient()
                .connect(startLeader(ANY_PORT).getAddress(), clientEvents)
                .get();
        assertThat(link.getPeer()).isEqualTo(new NodeIdentity(NodeRole.COORDINATOR, "c1"));
        assertThat(serverEvents.links.take().getPeer()).isEqualTo(new NodeIdentity(NodeRole.SITE, "s1"));
        int[] lengths = {0, 1, 127, 128, 16_383, 16_384, Link.MAX_FRAME_BYTES, 5};
        for (int length : lengths) {
            link.send(createFrame(length));
        }
        link.close("done");
        for (int length : lengths) {
            assertThat(serverEvents.frames.take()).isEqualTo(createFrame(length));
        }
        assertThat(clientEvents.closeReasons.take()).isEqualTo("done");
        assertThat(serverCounters.getMessagesReceived()).isEqualTo(lengths.length);
    }

    @Test
    void frameOnTheStreamCostsTwoHeaderBytesAnd22BytesOfTls() throws Exception {
        Link link = createSiteClient()
                .connect(startLeader(ANY_PORT).getAddress(), clientEvents)
                .get();
        link.send(createFrame(1));
        serverEvents.frames.take();
        long bytesBefore = clientCounters.getBytesSent();
        link.send(createFrame(7));
        serverEvents.frames.take();
        assertThat(clientCounters.getBytesSent() - bytesBefore).isEqualTo(7 + 2 + 22);
        assertThat(serverCounters.getBytesReceived()).isEqualTo(clientCounters.getBytesSent());
    }

    @Test
    void reportsUseDatagramsAndStrayOnesGetNoReply() throws Exception {
        InetSocketAddress address = startLeader(ANY_PORT).getAddress();
        Link link = createSiteClient().connect(address, clientEvents).get();
        Link accepted = serverEvents.links.take();
        accepted.expectFrame(60_000);
        await().until(accepted::usesDatagrams);
        long bytesBefore = clientCounters.getBytesSent();
        link.send(createFrame(7), Delivery.ROUTINE, 32_000);
        assertThat(serverEvents.frames.take()).isEqualTo(createFrame(7));
        assertThat(clientCounters.getBytesSent() - bytesBefore).isEqualTo(7 + 17);
        assertThat(clientCounters.getDatagramLinkCount()).isEqualTo(1);

        var metrics = new Metrics();
        serverCounters.registerMetrics(metrics, "test");
        long serverBytesBefore = serverCounters.getBytesSent();
        try (var socket = new java.net.DatagramSocket()) {
            for (int length : new int[] {1, 30, 5000}) {
                socket.send(new DatagramPacket(createFrame(length), length, address));
            }
        }
        await().until(() -> new String(metrics.scrape(), UTF_8).contains("test_datagrams_rejected_total 3.0"));
        assertThat(serverCounters.getBytesSent()).isEqualTo(serverBytesBefore);

        link.close("done");
        await().until(() -> serverCounters.getDatagramLinkCount() + clientCounters.getDatagramLinkCount() == 0);
    }

    /** A site suspends reading after each frame, and a plan often follows a schedule at once. */
    @Test
    void acceptsALimitedNumberOfDatagramsWhileReadingIsSuspended() throws Exception {
        Link link = createSiteClient()
                .connect(startLeader(ANY_PORT).getAddress(), clientEvents)
                .get();
        Link accepted = serverEvents.links.take();
        accepted.expectFrame(60_000);
        await().until(accepted::usesDatagrams);
        // As a site does, on the I/O thread: a call from another leaves one read pending.
        link.getChannel().eventLoop().submit(() -> link.setReading(false)).sync();
        for (int count = 0; count < DatagramPath.MAX_DATAGRAMS_WHILE_SUSPENDED; count++) {
            accepted.send(createFrame(1), Delivery.ROUTINE, 1_000_000);
            assertThat(clientEvents.frames.poll(5, TimeUnit.SECONDS)).hasSize(1);
        }
        accepted.send(createFrame(2), Delivery.URGENT, 1_000_000);
        assertThat(clientEvents.frames.poll(200, TimeUnit.MILLISECONDS)).isNull();
        link.setReading(true);
        assertThat(clientEvents.frames.take()).hasSize(2);
    }

    @Test
    void coordinatorOnPortZeroSkipsAPortThatIsInUseForUdp() throws Exception {
        LinkServer server = createServer(issueCredentials("ca", NodeRole.COORDINATOR, "c1"));
        var tcpAddresses = new ArrayList<InetSocketAddress>();
        try (var otherSocket = new java.net.DatagramSocket(null)) {
            Listener listener = server.listen(ANY_PORT, address -> {
                if (tcpAddresses.isEmpty()) {
                    bindUnlessInUse(otherSocket, address);
                }
                tcpAddresses.add(address);
            });
            assertThat(tcpAddresses).hasSizeGreaterThan(1).endsWith(listener.getAddress());

            createSiteClient().connect(listener.getAddress(), clientEvents).get();
            Link accepted = serverEvents.links.take();
            accepted.expectFrame(60_000);
            await().atMost(Duration.ofSeconds(50)).until(accepted::usesDatagrams);
        }
    }

    private static void bindUnlessInUse(java.net.DatagramSocket socket, InetSocketAddress address) {
        try {
            socket.bind(address);
        } catch (SocketException e) {
            assertThat(e).isInstanceOf(BindException.class);
        }
    }

    @Test
    void siteOfRelease01IsDisconnected() throws Exception {
        InetSocketAddress address = startLeader(ANY_PORT).getAddress();
        NodeCredentials credentials = issueCredentials("ca", NodeRole.SITE, "s1");
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(
                new KeyManager[] {credentials.createKeyManager()},
                new TrustManager[] {credentials.createTrustManager(NodeRole.COORDINATOR)},
                null);
        try (var socket = (SSLSocket) tls.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {"etk1"});
            socket.setSSLParameters(parameters);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(serverEvents.links).isEmpty();
        }
    }

    @Test
    void relayReachesTheLeaderWithEndToEndIdentities() throws Exception {
        Listener leader = startLeader(ANY_PORT);
        var followerEvents = new Recorder();
        Listener follower = new LinkServer(
                        loops,
                        issueCredentials("ca", NodeRole.COORDINATOR, "c2"),
                        NodeRole.SITE,
                        new LinkCounters(),
                        followerEvents,
                        () -> Optional.of(leader.getAddress()))
                .listen(ANY_PORT);
        Link link = createSiteClient()
                .connectThroughRelay(follower.getAddress(), clientEvents)
                .get();
        assertThat(link.getPeer().id()).isEqualTo("c1");
        link.send(createFrame(Link.MAX_FRAME_BYTES));
        serverEvents.links.take().send(createFrame(3));
        assertThat(serverEvents.frames.take()).isEqualTo(createFrame(Link.MAX_FRAME_BYTES));
        assertThat(clientEvents.frames.take()).isEqualTo(createFrame(3));
        assertThat(followerEvents.links).isEmpty();
        leader.close();
        assertThat(clientEvents.closeReasons.take()).isNotEmpty();
    }

    @Test
    void relayWithoutTargetIsRefused() throws Exception {
        var attempt =
                createSiteClient().connectThroughRelay(startLeader(ANY_PORT).getAddress(), clientEvents);
        assertThatThrownBy(attempt::get).hasCauseInstanceOf(IOException.class);
        assertThat(serverEvents.links).isEmpty();
    }

    @Test
    void siteCannotActAsCoordinator() throws Exception {
        Listener server = startServer(issueCredentials("ca", NodeRole.SITE, "s2"), ANY_PORT);
        var attempt = createSiteClient().connect(server.getAddress(), clientEvents);
        assertThatThrownBy(attempt::get).hasStackTraceContaining("peer is site s2, expected role=coordinator");
    }

    @Test
    void certificateOfAnotherAuthorityIsRejected() throws Exception {
        NodeCredentials foreign = issueCredentials("other", NodeRole.COORDINATOR, "c1");
        var attempt = createSiteClient().connect(startServer(foreign, ANY_PORT).getAddress(), clientEvents);
        assertThatThrownBy(attempt::get).hasCauseInstanceOf(SSLException.class);
    }

    @Test
    void clientWithAnotherRoleIsRejected() throws Exception {
        var client = new LinkClient(
                loops, issueCredentials("ca", NodeRole.MIRROR, "m1"), NodeRole.COORDINATOR, clientCounters);
        // In TLS 1.3 the client finishes its handshake before the server has checked the client's certificate.
        client.connect(startLeader(ANY_PORT).getAddress(), clientEvents).get().send(createFrame(1));
        assertThat(clientEvents.closeReasons.take()).isNotEmpty();
        assertThat(serverEvents.links).isEmpty();
        assertThat(serverEvents.frames).isEmpty();
    }

    /** An HTTPS port presents the node's certificate too, and would wait silently for the end of a request line. */
    @Test
    void failureNamesTheKindOfAWrongPort() throws Exception {
        issueCredentials("ca", NodeRole.COORDINATOR, "c1");
        var files = new HttpSettings.HttpsFiles(directory.resolve("c1/node.crt"), directory.resolve("c1/node.key"));
        assertThat(getFailureAtHttpServer(Optional.of(files))).contains("coordinator c1", "Raft or HTTPS port");
        assertThat(getFailureAtHttpServer(Optional.empty())).contains("does not speak TLS");
        assertThat(clientEvents.links).isEmpty();
    }

    @Test
    void linkThatThePeerEndsHasNotTimedOut() throws Exception {
        Listener leader = startLeader(ANY_PORT);
        Link link =
                createSiteClient().connect(leader.getAddress(), clientEvents).get();
        serverEvents.links.take().setReading(false);
        link.send(createFrame(100_000)); // Closing a socket with unread data sends a reset.
        leader.close();
        clientEvents.closeReasons.take();
        assertThat(link.hasTimedOut()).isFalse();
    }

    /** The kernel's user timeout also covers a receive window that stays closed. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void linkWhoseBytesStayUnacknowledgedTimesOut() throws Exception {
        Link link = createSiteClient()
                .connect(startLeader(ANY_PORT).getAddress(), clientEvents)
                .get();
        Link accepted = serverEvents.links.take();
        // Linux can otherwise grow the buffer until it holds all frames, and the window never closes.
        accepted.getChannel().setOption(ChannelOption.SO_RCVBUF, 1 << 16);
        accepted.setReading(false);
        for (int index = 0; index < 3; index++) {
            link.send(createFrame(Link.MAX_FRAME_BYTES));
        }
        assertThat(clientEvents.closeReasons.take()).contains("timed out");
        assertThat(link.hasTimedOut()).isTrue();
    }

    @Test
    void persistentLinkReconnectsAfterServerRestart() throws Exception {
        Listener first = startLeader(ANY_PORT);
        try (var persistent = createSiteClient().connectPersistently(first.getAddress(), clientEvents)) {
            long firstId = clientEvents.links.take().getId();
            first.close();
            startLeader(first.getAddress());
            assertThat(clientEvents.links.take().getId()).isGreaterThan(firstId);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void probeEndsASilentlyDroppedLinkBeforeItsTimeout() throws Exception {
        Link link = createSiteClient()
                .connect(startLeader(ANY_PORT).getAddress(), clientEvents)
                .get();
        SilentDrop.setDropping(serverEvents.links.take().getChannel(), true);

        link.send(createFrame(1), Delivery.PROBE, 32_000);

        assertThat(clientEvents.closeReasons.take()).contains("dropped silently");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void droppedLinkWithDatagramsStaysOpenUntilItsReplacementIsConnected() throws Exception {
        try (var unused =
                createSiteClient().connectPersistently(startLeader(ANY_PORT).getAddress(), clientEvents)) {
            Link link = clientEvents.links.take();
            serverEvents.links.take().expectFrame(60_000);
            await().until(link::usesDatagrams);

            var closeReason = link.getChannel().eventLoop().submit(() -> {
                link.handleSilentDrop();
                return link.getCloseReason();
            });

            assertThat(closeReason.get()).isNull();
            assertThat(clientEvents.links.take().getId()).isGreaterThan(link.getId());
            assertThat(clientEvents.closeReasons.take()).contains("dropped silently");
        }
    }

    /** The server's I/O thread is blocked for several retransmission timeouts, as in a paused process. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void probeKeepsTheLinkToAPausedPeer() throws Exception {
        try (var serverLoops = new EventLoops("paused", 1)) {
            NodeCredentials credentials = issueCredentials("ca", NodeRole.COORDINATOR, "c1");
            Listener server = new LinkServer(
                            serverLoops, credentials, NodeRole.SITE, serverCounters, serverEvents, Optional::empty)
                    .listen(ANY_PORT);
            Link link = createSiteClient()
                    .connect(server.getAddress(), clientEvents)
                    .get();
            serverEvents.links.take();
            var closeReason = serverLoops.getNextLoop().submit(() -> {
                link.send(createFrame(1), Delivery.PROBE, 32_000);
                return clientEvents.closeReasons.poll(1500, TimeUnit.MILLISECONDS);
            });

            assertThat(closeReason.get()).isNull();
            assertThat(serverEvents.frames.take()).hasSize(1);
        }
    }

    @Test
    void onlyADatagramOfAnUnknownLinkGetsAShortReply() throws Exception {
        try (var socket = new java.net.DatagramSocket()) {
            socket.connect(startLeader(ANY_PORT).getAddress());
            socket.send(new DatagramPacket(new byte[1], 1));
            socket.send(new DatagramPacket(new byte[30], 30));

            var reply = new DatagramPacket(new byte[100], 100);
            socket.setSoTimeout(30_000); // JUnit's timeout cannot interrupt a receive.
            socket.receive(reply);
            assertThat(reply.getLength()).isOne();
            socket.setSoTimeout(200);
            assertThatThrownBy(() -> socket.receive(reply)).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void onlyAHostThatHasHadALinkGetsThatReplyAfterTheRestartPeriod() throws Exception {
        var datagrams = new DatagramServer(serverCounters, Duration.ZERO);
        SslContext tls = issueCredentials("ca", NodeRole.COORDINATOR, "c1")
                .createServerContext(NodeRole.SITE, certificate -> false);
        Listener server = loops.listen(ANY_PORT, channel -> {
            var unused = LinkHandler.install(
                    channel, tls.newHandler(channel.alloc()), serverCounters, serverEvents, datagrams);
        });
        datagrams.listen(loops, server);
        try (var socket = new java.net.DatagramSocket()) {
            socket.connect(server.getAddress());
            var reply = new DatagramPacket(new byte[100], 100);
            socket.send(new DatagramPacket(new byte[30], 30));
            socket.setSoTimeout(1000);
            assertThatThrownBy(() -> socket.receive(reply)).isInstanceOf(SocketTimeoutException.class);

            createSiteClient().connect(server.getAddress(), clientEvents).get();
            serverEvents.links.take();
            for (byte connectionId = 0; connectionId < 2; connectionId++) { // The link has one of them at most.
                byte[] datagram = new byte[30];
                datagram[0] = connectionId;
                socket.send(new DatagramPacket(datagram, datagram.length));
            }
            socket.setSoTimeout(30_000);
            socket.receive(reply);
            assertThat(reply.getLength()).isOne();
        }
    }

    /** The first process ends without a sign, as in a loss of power. The heartbeat's timeout would close the link. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void siteSuspectsALinkThatARestartedCoordinatorDoesNotKnow() throws Exception {
        Listener first = startLeader(ANY_PORT);
        Link link = createSiteClient().connect(first.getAddress(), clientEvents).get();
        Link accepted = serverEvents.links.take();
        accepted.expectFrame(60_000);
        await().until(accepted::usesDatagrams);
        SilentDrop.setDropping(link.getChannel(), true);
        first.close();
        startLeader(first.getAddress());

        link.send(createFrame(1), Delivery.ROUTINE, 32_000);

        assertThat(clientEvents.suspectedLinks.poll(5, TimeUnit.SECONDS)).isSameAs(link);
    }

    @Test
    void followerReachesASiteThatReportsInDatagrams() throws Exception {
        LinkClient client = createSiteClient();
        connectWithDatagrams(client);
        NodeCredentials credentials = issueCredentials("ca", NodeRole.COORDINATOR, "c2");
        Link link = client.connect(startServer(credentials, ANY_PORT).getAddress(), clientEvents)
                .get();
        Link follower = serverEvents.links.take();

        await().until(() -> {
            follower.requestTest();
            return clientEvents.suspectedLinks.contains(link);
        });
    }

    /** TCP's user timeout would close the link after 4 s, without a suspicion. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @EnabledOnOs(OS.LINUX)
    void siteSuspectsALinkWhoseBulkFrameIsNotAcknowledged(boolean isSentBySite) throws Exception {
        Link accepted = connectWithDatagrams(createSiteClient());
        Link link = clientEvents.links.take();
        SilentDrop.setDropping((isSentBySite ? accepted : link).getChannel(), true);

        (isSentBySite ? link : accepted).send(createFrame(100), Delivery.BULK, 32_000);

        assertThat(clientEvents.suspectedLinks.poll(3500, TimeUnit.MILLISECONDS))
                .isSameAs(link);
    }

    /** The link has no capacity for the later frames, so they take TLS alone. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void siteSuspectsABusyLinkWhoseSmallFramesAreNotAcknowledged() throws Exception {
        Link accepted = connectWithDatagrams(createSiteClient());
        Link link = clientEvents.links.take();
        SilentDrop.setDropping(accepted.getChannel(), true);

        for (int count = 0; count < 30; count++) {
            link.send(createFrame(1000), Delivery.ROUTINE, 32_000);
        }

        assertThat(clientEvents.suspectedLinks.poll(3500, TimeUnit.MILLISECONDS))
                .isSameAs(link);
    }

    @Test
    void standbyLinkRetriesRarelyUntilItIsNeeded() throws Exception {
        EventLoop loop = loops.getNextLoop();
        var attemptCount = new AtomicInteger();
        try (var link = new PersistentLink(loop, ANY_PORT, clientEvents, listener -> {
            attemptCount.incrementAndGet();
            return CompletableFuture.failedFuture(new ConnectException("refused"));
        })) {
            link.setStandby(true);
            link.start();
            for (int count = 0; count < 20; count++) {
                link.retryNow();
            }
            await().during(Duration.ofMillis(2500)).until(() -> attemptCount.get() == 21);

            link.setStandby(false);
            await().until(() -> attemptCount.get() >= 24);
        }
    }

    @Test
    void retryThatIsRequestedDuringAnAttemptFollowsItsFailure() throws Exception {
        EventLoop loop = loops.getNextLoop();
        List<CompletableFuture<Link>> attempts = new ArrayList<>();
        try (var link = new PersistentLink(loop, ANY_PORT, clientEvents, listener -> {
            attempts.add(new CompletableFuture<>());
            return attempts.get(attempts.size() - 1);
        })) {
            link.setStandby(true);
            link.start();
            link.retryNow();

            int attemptCount = loop.submit(() -> {
                        attempts.get(0).completeExceptionally(new ConnectException("refused"));
                        return attempts.size();
                    })
                    .get();

            assertThat(attemptCount).isEqualTo(2);
        }
    }

    @Test
    void linkToPeerThatDoesNotReadIsClosed() throws Exception {
        Link link = createSiteClient()
                .connect(startLeader(ANY_PORT).getAddress(), clientEvents)
                .get();
        serverEvents.links.take().setReading(false);
        byte[] frame = createFrame(Link.MAX_FRAME_BYTES);
        await().atMost(30, TimeUnit.SECONDS).until(() -> {
            link.send(frame);
            return link.getCloseReason() != null;
        });
        assertThat(requireNonNull(clientEvents.closeReasons.poll(30, TimeUnit.SECONDS)))
                .containsAnyOf("send queue exceeds", "timed out");
    }

    private String getFailureAtHttpServer(Optional<HttpSettings.HttpsFiles> https) throws Exception {
        var settings = new HttpSettings(ANY_PORT, https, AccessTokens.NONE, false, HttpLimits.DEFAULT);
        Listener server = HttpServer.start(loops, settings, new Router(), new Metrics());
        return createSiteClient()
                .connect(server.getAddress(), clientEvents)
                .handle((link, failure) -> failure == null ? "connected" : LinkHandler.describeFailure(failure))
                .get();
    }

    /** Returns the leader's end. */
    private Link connectWithDatagrams(LinkClient client) throws Exception {
        client.connect(startLeader(ANY_PORT).getAddress(), clientEvents).get();
        Link accepted = serverEvents.links.take();
        accepted.expectFrame(60_000);
        await().until(accepted::usesDatagrams);
        return accepted;
    }

    private Listener startLeader(InetSocketAddress address) throws IOException {
        return startServer(issueCredentials("ca", NodeRole.COORDINATOR, "c1"), address);
    }

    private Listener startServer(NodeCredentials credentials, InetSocketAddress address) throws IOException {
        return createServer(credentials).listen(address);
    }

    private LinkServer createServer(NodeCredentials credentials) throws IOException {
        return new LinkServer(loops, credentials, NodeRole.SITE, serverCounters, serverEvents, Optional::empty);
    }

    private LinkClient createSiteClient() throws IOException {
        return new LinkClient(loops, issueCredentials("ca", NodeRole.SITE, "s1"), NodeRole.COORDINATOR, clientCounters);
    }

    private NodeCredentials issueCredentials(String authorityName, NodeRole role, String id) throws IOException {
        var identity = new NodeIdentity(role, id);
        CertificateAuthority.openOrCreate(directory.resolve(authorityName))
                .issueCertificate(identity, directory.resolve(id));
        return NodeCredentials.load(directory.resolve(id), identity);
    }

    private static byte[] createFrame(int length) {
        byte[] frame = new byte[length];
        new Random(length).nextBytes(frame);
        return frame;
    }
}
