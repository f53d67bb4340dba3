package io.edgetopk.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class EventLoopsTest {
    @Test
    void blockedLookupDelaysNoOtherConnectionOfItsThread() throws Exception {
        var lookupStarted = new CompletableFuture<String>();
        var lookupResult = new CompletableFuture<InetAddress>();
        try (var loops = new EventLoops("test", 1, host -> {
            lookupStarted.complete(host);
            return lookupResult.join();
        })) {
            int port = loops.listen(Addresses.parse("127.0.0.1:0"), channel -> {})
                    .getAddress()
                    .getPort();
            ChannelFuture byName = connect(loops, "coordinator.test", port);
            assertThat(lookupStarted.get()).isEqualTo("coordinator.test");

            assertThat(connect(loops, "127.0.0.1", port).await().isSuccess()).isTrue();
            assertThat(byName.isDone()).isFalse();

            lookupResult.complete(InetAddress.getLoopbackAddress());
            assertThat(byName.await().isSuccess()).isTrue();
        }
    }

    private static ChannelFuture connect(EventLoops loops, String host, int port) {
        return loops.createBootstrap(loops.getNextLoop())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(InetSocketAddress.createUnresolved(host, port));
    }
}
