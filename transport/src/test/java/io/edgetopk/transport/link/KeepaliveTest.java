package io.edgetopk.transport.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Listener;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Tag("system")
class KeepaliveTest {
    /** The shortest whose half is above the user timeout. */
    private static final int IDLE_SECONDS = 10;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void idleConnectionSurvivesLostKeepalivesButNotLostData() throws Exception {
        try (var loops = new EventLoops("test", 1)) {
            var accepted = new CompletableFuture<Channel>();
            Listener server = loops.listen(Addresses.parse("127.0.0.1:0"), accepted::complete);
            var client = (EpollSocketChannel) loops.createBootstrap(loops.getNextLoop())
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(server.getAddress())
                    .sync()
                    .channel();
            LinkHandler.configureSocket(client, IDLE_SECONDS);
            client.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).sync();
            await().until(() -> client.tcpInfo().unacked() == 0);

            SilentDrop.setDropping(accepted.get(), true);
            await().atMost(TIMEOUT)
                    .until(() -> !client.isActive() || client.tcpInfo().probes() >= 2);
            assertThat(client.isActive()).as("open after a lost keepalive").isTrue();
            SilentDrop.setDropping(accepted.get(), false);
            await().atMost(TIMEOUT).until(() -> client.tcpInfo().probes() == 0);

            // Without the user timeout, TCP would retransmit for 15 minutes.
            SilentDrop.setDropping(accepted.get(), true);
            client.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).sync();
            await().atMost(TIMEOUT).until(() -> !client.isActive());
        }
    }
}
