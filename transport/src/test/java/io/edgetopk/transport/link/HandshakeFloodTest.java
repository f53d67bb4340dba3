package io.edgetopk.transport.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients without a certificate at a link port. */
@Timeout(120)
final class HandshakeFloodTest {
    private static final int CLIENT_COUNT = 200;

    private final EventLoops serverLoop = new EventLoops("server", 1);
    private final EventLoops clientLoop = new EventLoops("client", 1);
    private final List<Socket> sockets = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeAll() throws IOException {
        serverLoop.close();
        clientLoop.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    /** The server's thread is blocked while all hellos arrive, and then a frame of an established link. */
    @Test
    void establishedLinkDoesNotWaitForEarlierHandshakes() throws Exception {
        var counters = new LinkCounters();
        var receivedBytesAtFrame = new CompletableFuture<Long>();
        var serverListener = new MessageListener((link, frame) -> {
            if (frame.length == 0) {
                link.send(frame);
            } else {
                receivedBytesAtFrame.complete(counters.getBytesReceived());
            }
        });
        InetSocketAddress address = new LinkServer(
                        serverLoop,
                        issueCredentials(NodeRole.COORDINATOR, "c1"),
                        NodeRole.SITE,
                        counters,
                        serverListener,
                        Optional::empty)
                .listen(Addresses.parse("127.0.0.1:0"))
                .getAddress();
        byte[] hello = createClientHello();
        var echo = new CompletableFuture<byte[]>();
        Link link = new LinkClient(
                        clientLoop, issueCredentials(NodeRole.SITE, "s1"), NodeRole.COORDINATOR, new LinkCounters())
                .connect(address, new MessageListener((unused, frame) -> echo.complete(frame)))
                .get();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            sockets.add(new Socket(address.getAddress(), address.getPort()));
        }
        link.send(new byte[0]);
        echo.get();
        long bytesBefore = counters.getBytesReceived();

        serverLoop
                .getNextLoop()
                .schedule(
                        () -> {
                            for (Socket socket : sockets) {
                                socket.getOutputStream().write(hello);
                            }
                            return clientLoop
                                    .getNextLoop()
                                    .submit(() -> link.send(new byte[1]))
                                    .get();
                        },
                        200,
                        TimeUnit.MILLISECONDS) // A poll must first take the link off the kernel's list of ready
                // sockets.
                .get();

        assertThat((receivedBytesAtFrame.get() - bytesBefore) / hello.length).isLessThan(CLIENT_COUNT / 2);
        await().atMost(Duration.ofMinutes(1)).until(() -> counters.getBytesReceived() - bytesBefore > hello.length);
    }

    @Test
    void hostWithTheMostHandshakesYieldsAtTheLimit() throws IOException {
        var limiter = new HandshakeLimiter(3);
        InetAddress floodingHost = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
        InetAddress siteHost = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
        List<EmbeddedChannel> channels =
                Stream.generate(EmbeddedChannel::new).limit(4).toList();

        assertThat(channels.stream()
                        .map(channel -> limiter.tryAddChannel(floodingHost, channel))
                        .toList())
                .containsExactly(true, true, true, false);
        assertThat(limiter.tryAddChannel(siteHost, new EmbeddedChannel())).isTrue();
        assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(false, true, true, true);

        limiter.removeChannel(floodingHost, channels.get(0));
        assertThat(limiter.tryAddChannel(floodingHost, channels.get(3))).isFalse();
        limiter.removeChannel(floodingHost, channels.get(1));
        assertThat(limiter.tryAddChannel(floodingHost, channels.get(3))).isTrue();
    }

    private static byte[] createClientHello() throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer output = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), output);
        return Arrays.copyOf(output.array(), output.position());
    }

    private NodeCredentials issueCredentials(NodeRole role, String id) throws IOException {
        var identity = new NodeIdentity(role, id);
        CertificateAuthority.openOrCreate(directory.resolve("ca")).issueCertificate(identity, directory.resolve(id));
        return NodeCredentials.load(directory.resolve(id), identity);
    }

    private record MessageListener(BiConsumer<Link, byte[]> handler) implements LinkListener {
        @Override
        public void handleConnected(Link link) {}

        @Override
        public void handleMessage(Link link, byte[] frame) {
            handler.accept(link, frame);
        }

        @Override
        public void handleDisconnected(Link link, String reason) {}
    }
}
