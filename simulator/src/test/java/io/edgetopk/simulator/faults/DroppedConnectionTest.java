package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.simulator.network.Socket;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A firewall forgets a site's TCP connection, and its datagrams still pass. */
final class DroppedConnectionTest {
    private static final List<KeyCount> STEADY_EVENTS = List.of(new KeyCount(Key.of("steady"), 1));

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void routineReportLargerThanDatagramIsInTime(long seed) throws IOException {
        ScriptedCluster cluster = startWithDroppedConnection(seed, 80);

        cluster.appendBatch(0, createNewKeys());

        assertAllLive(cluster.runTraffic("default", 10 * SECOND_US, siteIndex -> STEADY_EVENTS));
        assertThat(cluster.getSite(0).getHost().hasUsedBulkLane()).isFalse();
    }

    /** The leader writes to the connection when the datagrams come from a new address. */
    @ParameterizedTest
    @ValueSource(ints = {60, 80, 95, 170, 290})
    void connectionIsReplacedWithoutStaleAnswer(int roundTripMs) throws IOException {
        ScriptedCluster cluster = startWithDroppedConnection(1, roundTripMs);
        cluster.runTraffic(
                "default", 30 * SECOND_US, siteIndex -> STEADY_EVENTS); // The tick grows to its final length.

        cluster.getSite(0).getHost().changeAddress();

        assertAllLive(cluster.runTraffic("default", 15 * SECOND_US, siteIndex -> STEADY_EVENTS));
        assertThat(cluster.getSite(0).getHost().getSockets()).hasSize(1).noneMatch(Socket::isBroken);
    }

    /** The reset of the old process is lost, so only the reply of the new one precedes the timeout of the heartbeat. */
    @Test
    void siteFindsARestartedCoordinatorByItsReplyToAReport() throws IOException {
        ScriptedCluster cluster = startWithDroppedConnection(1, 80);

        cluster.restartCoordinator();
        cluster.runFor(3 * SECOND_US);

        assertAllLive(cluster.runTraffic("default", 10 * SECOND_US, siteIndex -> STEADY_EVENTS));
    }

    private ScriptedCluster startWithDroppedConnection(long seed, int roundTripMs) throws IOException {
        var cluster = new ScriptedCluster(seed, 2, roundTripMs, 100);
        cluster.runTraffic("default", 5 * SECOND_US, siteIndex -> STEADY_EVENTS);
        cluster.appendBatch(0, createNewKeys());
        assertAllLive(cluster.runTraffic("default", 5 * SECOND_US, siteIndex -> STEADY_EVENTS));
        cluster.getSite(0).getHost().getSockets().forEach(Socket::dropSilently);
        assertAllLive(cluster.runTraffic("default", 5 * SECOND_US, siteIndex -> STEADY_EVENTS));
        return cluster;
    }

    /** Returns keys whose report exceeds a datagram, and is within the routine lane's 150 ms of the link. */
    private List<KeyCount> createNewKeys() {
        return ScriptedCluster.createLongKeys(random, 20);
    }

    private static void assertAllLive(List<Answer> answers) {
        assertThat(answers).extracting(Answer::status).containsOnly(Answer.Status.LIVE);
    }
}
