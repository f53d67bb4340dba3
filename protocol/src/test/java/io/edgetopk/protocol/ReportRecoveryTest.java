package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.ReportCopies;
import io.edgetopk.protocol.message.Message.ReportCopy;
import io.edgetopk.protocol.message.MessageCodec;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader fails while its last reports are uncommitted. The round trip is 300 ms. */
class ReportRecoveryTest {
    private static final int EVENTS_PER_TICK = 4000;

    private final TestCluster cluster = new TestCluster(2, new CoordinatorSettings(1, false, 100_000));
    private final TestSite first = cluster.sites.get(0);
    private long committedWatermark;

    @BeforeEach
    void runWithoutFaults() {
        cluster.sites.forEach(site -> site.delayMs = 150);
        for (int tick = 0; tick < 10; tick++) {
            runUntilNextReport();
        }
        cluster.runFor(500);
        committedWatermark = first.getWatermark();
        assertThat(getPublishedWatermark()).isEqualTo(committedWatermark);
        cluster.commitDelayMs = 10_000;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void lostReportsArePublishedAtTheElection(int lostReportCount) {
        loseReports(lostReportCount);
        cluster.runFor(350);

        cluster.reelectLeader();
        cluster.runFor(30);

        assertThat(getPublishedWatermark()).isEqualTo(committedWatermark + (long) lostReportCount * EVENTS_PER_TICK);
        assertStreamsContinue();
    }

    @Test
    void sessionWaitsForCopiesThatArriveAfterTheElection() {
        loseReports(1);
        cluster.runFor(200);

        cluster.reelectLeader();
        cluster.runFor(130);

        assertThat(getPublishedWatermark()).isEqualTo(first.getWatermark());
        assertStreamsContinue();
    }

    @Test
    void siteWhoseCopiesAreOverdueGetsItsSessionAndDelaysNoOther() {
        cluster.extraDelayMs = (site, message) -> site != first && message instanceof Message.CopyRequest ? 400 : 0;
        loseReports(1);
        cluster.runFor(200);

        cluster.reelectLeader();
        cluster.runFor(160);

        assertThat(getPublishedWatermark()).isEqualTo(first.getWatermark());
        assertStreamsContinue();
    }

    @Test
    void copyOfAnotherBaseIsIgnored() {
        assertCopiesAreIgnored(copy -> new ReportCopy(
                copy.rankingId(), copy.streamNumber(), copy.sequence(), ~copy.baseDigest(), copy.plans(), copy.diff()));
    }

    @Test
    void copyOfAnotherStreamIsIgnored() {
        assertCopiesAreIgnored(copy -> new ReportCopy(
                copy.rankingId(),
                copy.streamNumber() + 1,
                copy.sequence(),
                copy.baseDigest(),
                copy.plans(),
                copy.diff()));
    }

    private void assertCopiesAreIgnored(UnaryOperator<ReportCopy> mutation) {
        cluster.frameMutation = (site, frame) -> MessageCodec.decode(frame) instanceof ReportCopies copies
                ? MessageCodec.encode(new ReportCopies(
                        copies.generation(),
                        copies.copies().stream().map(mutation).toList()))
                : frame;
        loseReports(2);
        cluster.runFor(350);

        cluster.reelectLeader();
        cluster.runFor(100);

        assertThat(getPublishedWatermark()).isEqualTo(committedWatermark);
        assertStreamsContinue();
    }

    private void loseReports(int reportCount) {
        for (int tick = 0; tick < reportCount; tick++) {
            runUntilNextReport();
        }
        cluster.runFor(200);
        cluster.stepDownAndSuspect();
        cluster.commitDelayMs = 10;
        cluster.sent.clear();
    }

    private void runUntilNextReport() {
        for (TestSite site : cluster.sites) {
            site.add("a", EVENTS_PER_TICK - 1000);
            site.add("b", 1000);
        }
        cluster.sent.clear();
        while (cluster.sent.stream()
                .noneMatch(sent ->
                        sent.site() == first && sent.message() instanceof Message.Report report && report.isTick())) {
            cluster.runFor(1);
        }
    }

    /** A site that cannot continue a stream sends a new hello. */
    private void assertStreamsContinue() {
        cluster.runFor(700);
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(getPublishedWatermark()).isEqualTo(first.getWatermark());
        assertThat(cluster.sent).noneMatch(sent -> sent.message() instanceof Message.Hello);
        assertThat(cluster.closeReasons).isEqualTo(List.of());
    }

    private long getPublishedWatermark() {
        return cluster.coordinator.getAnswer().orElseThrow().sites().get(0).watermark();
    }
}
