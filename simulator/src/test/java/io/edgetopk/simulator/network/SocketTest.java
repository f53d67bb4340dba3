package io.edgetopk.simulator.network;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.core.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SocketTest {
    private static final LinkProfile LINK = new LinkProfile(40 * MILLISECOND_US, 0, 32_000, 0);

    private final Scheduler scheduler = new Scheduler();
    private final SplittableRandom random = new SplittableRandom(1);
    private final End client = new End(new Host("client", LINK));
    private final End server = new End(new Host("server", LinkProfile.LOCAL));

    private final class End implements Socket.Listener {
        final Host host;
        final List<Integer> frameLengths = new ArrayList<>();
        Socket socket;
        boolean closed;

        End(Host host) {
            this.host = host;
        }

        Network.Endpoint createEndpoint() {
            return new Network.Endpoint(new SimulatedProcess(scheduler, new Clock(scheduler, random, 0)), accepted -> {
                socket = accepted;
                return this;
            });
        }

        @Override
        public void handleFrame(byte[] frame) {
            frameLengths.add(frame.length);
        }

        @Override
        public void handleClosed() {
            closed = true;
        }
    }

    @BeforeEach
    void connect() {
        new Network(scheduler, random)
                .connect(
                        new Route(client.host, null, server.host),
                        client.createEndpoint(),
                        server.createEndpoint(),
                        () -> fail("no connection"));
        scheduler.runFor(SECOND_US);
    }

    @Test
    void smallFrameCostsOneRecordOneSegmentAndOneAck() {
        assertThat(measureWireBytes(() -> client.socket.send(new byte[7]), SECOND_US))
                .isEqualTo(7 + 1 + 22 + 52 + 52);
    }

    @Test
    void largeFrameCostsSeveralRecordsAndSegments() {
        // 20,003 bytes with the prefix are 2 records, 14 segments and 7 ACKs.
        assertThat(measureWireBytes(() -> server.socket.send(new byte[20_000]), SECOND_US))
                .isEqualTo(20_003 + 2 * 22 + 14 * 52 + 7 * 52);
    }

    @Test
    void idleConnectionCostsProbes() {
        assertThat(measureWireBytes(() -> {}, 10 * Socket.KEEPALIVE_IDLE_US)).isBetween(10 * 104L, 20 * 104L);
        assertThat(client.closed).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"7, false", "11, true"})
    void idleConnectionEndsOnlyIfFiveKeepalivesAreLost(long lossSeconds, boolean isClosed) {
        scheduler.runFor(Socket.KEEPALIVE_IDLE_US - SECOND_US);
        client.host.setBlocked(server.host, true);
        scheduler.runFor(lossSeconds * SECOND_US);
        client.host.setBlocked(server.host, false);
        scheduler.runFor(10 * SECOND_US);
        assertThat(client.socket.hasTimedOut()).isEqualTo(isClosed);
    }

    @Test
    void bandwidthDelaysLargeFrames() {
        long startUs = scheduler.getNowUs();
        client.socket.send(new byte[64_000]);
        scheduler.runUntil(() -> !server.frameLengths.isEmpty(), 10 * SECOND_US);
        assertThat(scheduler.getNowUs() - startUs).isBetween(2_100 * MILLISECOND_US, 2_150 * MILLISECOND_US);
    }

    @Test
    void framesStayInOrderUnderLossAndJitterAndPrecedeTheClose() {
        client.host.setProfile(new LinkProfile(MILLISECOND_US, SECOND_US, 32_000, 0.2));
        IntStream.range(0, 100).forEach(length -> client.socket.send(new byte[length]));
        client.socket.close();
        assertThat(scheduler.runUntil(() -> server.closed, 100 * SECOND_US)).isTrue();
        assertThat(server.frameLengths)
                .isEqualTo(IntStream.range(0, 100).boxed().toList());
    }

    @Test
    void shortPartitionOnlyDelays() {
        client.host.setBlocked(server.host, true);
        client.socket.send(new byte[1]);
        scheduler.runFor(SECOND_US);
        assertThat(server.frameLengths).isEmpty();
        client.host.setBlocked(server.host, false);
        scheduler.runFor(10 * SECOND_US);
        assertThat(server.frameLengths).containsExactly(1);
        assertThat(client.closed).isFalse();
    }

    @Test
    void senderTimesOutWithoutAcksAlthoughItsFramesArrive() {
        server.host.setBlocked(client.host, true);
        client.socket.send(new byte[1]);
        scheduler.runFor(Socket.USER_TIMEOUT_US + SECOND_US);
        assertThat(server.frameLengths).containsExactly(1);
        assertThat(client.closed).isTrue();
        assertThat(server.closed).isFalse();
    }

    @Test
    void onlyAProbeFindsASilentlyDroppedIdleConnection() {
        client.socket.dropSilently();
        scheduler.runFor(Socket.KEEPALIVE_IDLE_US / 2);
        assertThat(client.closed).isFalse();
        scheduler.runFor(Socket.KEEPALIVE_IDLE_US);
        assertThat(client.closed).isTrue();
    }

    @Test
    void powerLossIsSilentUntilTheNextFrame() {
        server.host.dropConnections(true);
        server.host.powerOn();
        scheduler.runFor(10 * SECOND_US);
        assertThat(client.closed).isFalse();
        client.socket.send(new byte[1]);
        scheduler.runFor(SECOND_US);
        assertThat(client.closed).isTrue();
    }

    private long measureWireBytes(Runnable action, long durationUs) {
        long before = getWireBytes();
        action.run();
        scheduler.runFor(durationUs);
        return getWireBytes() - before;
    }

    private long getWireBytes() {
        return client.host.getSent().getWireBytes() + client.host.getReceived().getWireBytes();
    }
}
