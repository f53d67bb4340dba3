package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A link requests a lost report only while it expects one, and any frame ends that expectation. */
class LostReportTest {
    private final TestCluster cluster = new TestCluster(1, new CoordinatorSettings(5, false, 100_000));
    private long linkId;

    @BeforeEach
    void runUntilTheNextTick() {
        cluster.runFor(5000);
        for (cluster.expectations.clear(); cluster.expectations.isEmpty(); ) {
            cluster.runFor(1);
        }
        linkId = cluster.expectations.get(0).linkId();
    }

    @Test
    void reportIsExpectedAfterAProbe() {
        Output output = cluster.coordinator.handleMessage(
                linkId, MessageCodec.encode(new Message.Probe()), cluster.getNowMs() - 1);

        assertThat(output.expectations()).isEqualTo(cluster.expectations);
    }

    @Test
    void reportThatIsRepairedAfterTheNextTickHasBegunIsPublishedAtOnce() {
        cluster.runFor(100);
        cluster.sites.get(0).add("a", 1);
        cluster.uplinkDelayMs = frame -> 930;

        cluster.runFor(900 + 930 + 60);

        assertThat(cluster.coordinator.getAnswer().orElseThrow().sites().get(0).watermark())
                .isEqualTo(1);
    }

    @Test
    void reportInFlightIsExpectedAfterABackupFrame() {
        long tickMs = cluster.getNowMs() - 1 + cluster.expectations.get(0).delayMs();

        Output output = cluster.coordinator.handleBackupFrame(linkId, tickMs + 10);

        assertThat(output.expectations()).containsExactly(new Output.Expectation(linkId, -10));
    }
}
