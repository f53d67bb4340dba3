package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BulkQueueTest {
    private static final CoordinatorSettings SETTINGS = new CoordinatorSettings(2, false, 2000);

    private final ReplicatedState state = new ReplicatedState();
    private final Batcher batcher = new Batcher(state, 0, 0, SETTINGS, ParallelRunner.SERIAL, 0);
    private final List<String> acknowledgedSites = new ArrayList<>();

    @Test
    void routineReportPrecedesBulkReportsWhichAreAcknowledgedOnlyInABatch() {
        addBulkReport("s1", 2);
        addBulkReport("s2", 2);
        batcher.add(createReport("s3", 1, 10));
        assertThat(commitBatch()).containsExactly("s3", "s1");
        assertThat(acknowledgedSites).containsExactly("s1");
        assertThat(commitBatch()).containsExactly("s2");
    }

    @Test
    void rankingsGetEqualBytes() {
        addBulkReport("s1", 2);
        addBulkReport("s2", 2);
        List.of("s3", "s4", "s5", "s6").forEach(siteId -> addBulkReport(siteId, 3, 210_000));
        assertThat(commitBatch()).containsExactly("s1");
        assertThat(commitBatch()).containsExactly("s3", "s4", "s5");
        assertThat(commitBatch()).containsExactly("s2");
    }

    @Test
    void reportsOfAnEndedSessionAreDiscarded() {
        addBulkReport("s1", 2);
        addBulkReport("s2", 3);
        batcher.discardBulkReports("s1");
        assertThat(commitBatch()).containsExactly("s2");
        assertThat(batcher.hasQueuedReports(2)).isFalse();
    }

    @Test
    void statusUpdatesDoNotExtendTheDeferralOfAVerification() {
        int rankingId = RankingCatalog.BUILT_IN_ID;
        IntStream.range(0, 10).forEach(index -> addBulkReport("s" + index, rankingId));
        List<Long> verifiedAtMs = new ArrayList<>();
        for (long nowMs = 0; nowMs <= 4000; nowMs += 500) {
            batcher.add(new Command.SetStatus("s1", SiteStatus.DEFAULT), nowMs);
            Output output = Output.create();
            batcher.runDueWork(nowMs, nowMs, output);
            var batch = (Command.Batch)
                    CommandCodec.decode(output.proposals().get(0).command());
            if (batch.scheduledRankingIds().contains(rankingId)) {
                verifiedAtMs.add(nowMs);
            }
            var unused = commitBatch();
        }
        assertThat(verifiedAtMs).containsExactly(1500L, 3000L);
    }

    @Test
    void backlogOfRoutineReportsMakesNoRankingDue() {
        var unused = commitBatch();
        IntStream.range(0, 501)
                .forEach(index -> batcher.add(createReport("s" + index, RankingCatalog.BUILT_IN_ID, 3000)));
        batcher.verifyBy(RankingCatalog.BUILT_IN_ID, 300);

        assertThat(proposeBatch(100, 100).orElseThrow().scheduledRankingIds()).isEmpty();
        assertThat(proposeBatch(200, 200).orElseThrow().scheduledRankingIds()).isEmpty();
        assertThat(proposeBatch(299, 299)).isEmpty();
        assertThat(proposeBatch(300, 300).orElseThrow().scheduledRankingIds())
                .containsExactly(RankingCatalog.BUILT_IN_ID);
    }

    @Test
    void verificationWaitsForTheFramesThatArrivedBeforeItsDeadline() {
        var unused = commitBatch();
        batcher.verifyBy(RankingCatalog.BUILT_IN_ID, 300);

        assertThat(proposeBatch(900, 299)).isEmpty();
        assertThat(proposeBatch(900, 300).orElseThrow().scheduledRankingIds())
                .containsExactly(RankingCatalog.BUILT_IN_ID);
    }

    /** Returns the batch that is due, and commits it. */
    private Optional<Command.Batch> proposeBatch(long nowMs, long readUntilMs) {
        Output output = Output.create();
        batcher.runDueWork(nowMs, readUntilMs, output);
        if (output.proposals().isEmpty()) {
            return Optional.empty();
        }
        var unused = commitBatch();
        return Optional.of(
                (Command.Batch) CommandCodec.decode(output.proposals().get(0).command()));
    }

    /** Each fills a batch. */
    private void addBulkReport(String siteId, int rankingId) {
        addBulkReport(siteId, rankingId, 600_000);
    }

    private void addBulkReport(String siteId, int rankingId, int byteCount) {
        Certify certify = createReport(siteId, rankingId, byteCount);
        batcher.addBulkReport(new QueuedReport() {
            @Override
            public String getSiteId() {
                return siteId;
            }

            @Override
            public List<NextCertificate> getCertificates() {
                return certify.certificates();
            }

            @Override
            public long getArrivedAtMs() {
                return 0;
            }

            @Override
            public int getUndecodedByteCount() {
                return 0;
            }

            @Override
            public void decodeKeys() {}

            @Override
            public Optional<Certify> takeUpdate(Output output) {
                acknowledgedSites.add(siteId);
                return Optional.of(certify);
            }
        });
    }

    private List<String> commitBatch() {
        batcher.runDueWork(0, 0, Output.create());
        Command batch = new Command.Batch(0, batcher.getBatchNumber(), SETTINGS, List.of(), List.of());
        var unused = state.apply(new Stamp(0, 0, 0), batch, ParallelRunner.SERIAL);
        return batcher.takeCommitted().orElseThrow().updates().stream()
                .map(Command.Update::siteId)
                .toList();
    }

    private static Certify createReport(String siteId, int rankingId, int byteCount) {
        var certificate = new NextCertificate(rankingId, new StreamId(1, 1), 1, 0, List.of());
        return new Certify(siteId, 1, List.of(certificate), new Payload(new byte[byteCount], List.of()));
    }
}
