package io.edgetopk.coordinator;

import static io.edgetopk.coordinator.StateSequence.HOUR_MS;
import static io.edgetopk.coordinator.StateSequence.START_MS;
import static io.edgetopk.coordinator.StateSequence.createSite;
import static io.edgetopk.protocol.coordinator.Answer.SiteState.ACTIVE;
import static io.edgetopk.protocol.coordinator.Answer.SiteState.RETIRED;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.Window;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MergedSitePeriodTest {
    private final StateSequence states = new StateSequence();

    @Test
    void periodAwaitsAMergedSiteUntilAProofHasIt() {
        var calendar = new Window.Calendar(Window.Period.HOUR, ZoneId.of("UTC"));
        states.closing = new Window.Closing(calendar, 0, START_MS, true);
        states.sites = List.of(createSite("s1", ACTIVE, START_MS), createSite("s2", RETIRED, START_MS));
        states.retirementTimesMs = Map.of("s2", START_MS + 2 * HOUR_MS);
        states.mergedSites = Map.of("s2", new ClosingPeriod.MergedSite("s1", 0));
        states.closingSites = states.sites.subList(0, 1);
        assertThat(findAnswer().awaitedSites()).containsExactly("s2");

        states.closingSites = states.sites;
        assertThat(findAnswer().isFinal()).isTrue();
    }

    @Test
    void periodAwaitsAMergedSiteUntilItIsRetiredAfterItsLostReceiver() {
        var calendar = new Window.Calendar(Window.Period.HOUR, ZoneId.of("UTC"));
        states.closing = new Window.Closing(calendar, 0, START_MS, true);
        var merged = new Answer.Site("s3", 1, 1, true, false, RETIRED, 0, false, 0, 1, START_MS, "s2", 0);
        states.sites = List.of(createSite("s1", ACTIVE, START_MS), createSite("s2", RETIRED, START_MS), merged);
        states.closingSites = states.sites.subList(0, 1);
        states.retirementTimesMs = Map.of("s2", START_MS + HOUR_MS, "s3", START_MS + 1);
        assertThat(findAnswer().awaitedSites()).containsExactly("s3");

        states.retirementTimesMs = Map.of("s2", START_MS + HOUR_MS, "s3", START_MS + HOUR_MS);
        assertThat(findAnswer().isFinal()).isTrue();
    }

    private PeriodAnswer findAnswer() {
        states.applyEntry(2 * HOUR_MS);
        return states.current
                .closings()
                .get("r")
                .findAnswer(states.current.rankings().get("r"))
                .orElseThrow();
    }
}
