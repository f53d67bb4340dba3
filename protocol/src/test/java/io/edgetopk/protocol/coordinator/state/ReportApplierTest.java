package io.edgetopk.protocol.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.CertificateBuilder;
import io.edgetopk.protocol.site.SiteCertificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReportApplierTest {
    private static final Stamp STAMP = new Stamp(1, 0, 0);
    private static final CoordinatorSettings SETTINGS = new CoordinatorSettings(1, false, 1000);

    private final ReplicatedState state = new ReplicatedState();
    private long batchNumber;

    /** One site's stream of the default ranking. Each report adds ten events of one key. */
    private final class Sender {
        final String siteId;
        final CertificateBuilder builder = new CertificateBuilder(SiteCertificate.EMPTY, 1);
        long sequence;

        Sender(String siteId, long logId) {
            this.siteId = siteId;
            applyBatch(new Command.Open(
                    siteId, 0, 0, logId, 0, RankingCatalog.INITIAL, new TreeMap<>(), Set.of(), 0, false, 0));
        }

        Command.Certify createReport(Coverage.MergedLog... mergedLogs) {
            List<Payload> plans = sequence++ > 0
                    ? List.of()
                    : List.of(PlanCodec.encode(new Plan(true, new Limits(0, 10, false), List.of(), List.of())));
            long total = 10 * sequence;
            Coverage coverage = new Coverage(
                    1, total, total, total, false, false, Coverage.NO_WINDOW, Coverage.NO_WINDOW, List.of(mergedLogs));
            Payload diff = builder.build(
                            plans,
                            new MapCut(Map.of(Key.of(siteId), total), coverage, null),
                            CertificateBuilder.CutKind.NEW,
                            1,
                            new CertificateBuilder.KeyBudget(1000, 1000, 1000))
                    .payload();
            return new Command.Certify(
                    siteId,
                    state.sites.find(siteId).generation,
                    List.of(new Command.NextCertificate(
                            RankingCatalog.BUILT_IN_ID, new StreamId(1, 0), sequence, 0, plans)),
                    diff);
        }
    }

    @Test
    void reportIsDecodedAfterAnEarlierOneHasDiscardedItsBase() {
        state.apply(STAMP, new Command.Initialize(1, Integer.SIZE, List.of()), ParallelRunner.SERIAL);
        Sender receiver = new Sender("receiver", 1);
        Sender merged = new Sender("merged", 2);

        // The receiver's second report no longer lists the log, which discards the merged site's certificate.
        ReplicatedState.Result result = applyBatch(
                merged.createReport(),
                receiver.createReport(new Coverage.MergedLog(2, 1, 10)),
                receiver.createReport(),
                merged.createReport());

        assertThat(result.rejectedSites()).isEmpty();
        assertThat(result.outdatedSites()).containsExactly("merged");
        RankingState ranking = state.rankings.get(RankingCatalog.BUILT_IN_ID);
        assertThat(ranking.getSite("receiver").getCertificate().watermark()).isEqualTo(20);
        assertThat(ranking.getSite("merged").getCertificate().entries()).isEmpty();
    }

    private ReplicatedState.Result applyBatch(Command.Update... updates) {
        return state.apply(
                STAMP,
                new Command.Batch(1, ++batchNumber, SETTINGS, List.of(), List.of(updates)),
                ParallelRunner.SERIAL);
    }
}
