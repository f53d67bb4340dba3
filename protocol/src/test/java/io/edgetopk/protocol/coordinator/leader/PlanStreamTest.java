package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Backlog;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateDiff;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.planner.PlanBuilder;
import io.edgetopk.protocol.planner.Targets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlanStreamTest {
    private static final Limits LIMITS = new Limits(0, 100, false);
    private static final Key TRACKED_KEY = Key.of("tracked");
    private static final Key NEW_KEY = Key.of("new");

    @Test
    void siteThatARoundSkipsGetsItsOtherTargetsAfterIt() {
        Certificate draft = Certificate.EMPTY
                .adopt(new Plan(false, LIMITS, List.of(), List.of()))
                .advanceTo(Coverage.createAllTime(10), 0);
        Certificate certificate = draft.apply(new CertificateDiff(
                draft.coverage(),
                0,
                Backlog.NONE,
                List.of(),
                List.of(),
                List.of(new CertificateDiff.AddedKey(TRACKED_KEY, 10, false)),
                List.of(),
                List.of()));
        PlanStream stream = new PlanStream(new StreamId(1, 1), () -> certificate, 1000, RowPool.NONE);
        Targets.Target exact = new Targets.Target(SlackLevel.EXACT, null, 0);
        PlanBuilder builder = new PlanBuilder(
                new Targets(LIMITS, Map.of(TRACKED_KEY, exact, NEW_KEY, exact), Map.of()),
                Locators.createForCluster(1));
        var round =
                new RankingPlanner.Decision(builder, /* isChanged= */ true, /* isUrgent= */ true, Set.of(TRACKED_KEY));
        var proof = new RankingPlanner.Decision(builder, /* isChanged= */ false, /* isUrgent= */ false, Set.of());

        assertThat(stream.createPlan(round)).isEmpty();
        assertThat(stream.createPlan(proof).orElseThrow().keys()).containsExactly(NEW_KEY);
        assertThat(stream.createPlan(proof)).isEmpty();
    }
}
