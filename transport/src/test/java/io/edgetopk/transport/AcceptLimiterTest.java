package io.edgetopk.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class AcceptLimiterTest {
    private final AcceptLimiter.Budget budget = new AcceptLimiter.Budget(new AtomicInteger(), () -> 128);
    private final List<Socket> sockets = new ArrayList<>();

    @Test
    void connectionsLeaveDescriptorsForFilesAndForAnotherListener() throws IOException {
        try (var loops = new EventLoops("test", 2)) {
            Listener first = startListener(loops);
            assertThat(countAcceptedConnections(first, 100)).isEqualTo(80);
            assertThat(countAcceptedConnections(startListener(loops), 30)).isEqualTo(16);

            closeSockets();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> budget.connectionCount().get() == 0);
            assertThat(countAcceptedConnections(first, 100)).isEqualTo(80);
        } finally {
            closeSockets();
        }
    }

    private Listener startListener(EventLoops loops) throws IOException {
        return loops.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                channel -> {
                    var unused = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {1}));
                },
                budget);
    }

    private int countAcceptedConnections(Listener listener, int attemptCount) throws IOException {
        int acceptedCount = 0;
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            var socket = new Socket(
                    InetAddress.getLoopbackAddress(), listener.getAddress().getPort());
            sockets.add(socket);
            acceptedCount += socket.getInputStream().read() == 1 ? 1 : 0;
        }
        return acceptedCount;
    }

    private void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
