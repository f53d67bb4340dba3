package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HistorySamplerTest {
    private static final long HOUR_MS = 3_600_000;

    private final List<String> samples = new ArrayList<>();
    private AppliedState state = AppliedState.INITIAL;

    @Test
    void samplesTheFirstAnswerEachMinuteAndTheEndOfAPeriod() {
        applyAnswer(1, HOUR_MS - 70_000, 0);
        applyAnswer(2, HOUR_MS - 61_000, 0);
        applyAnswer(3, HOUR_MS - 59_000, 0);
        applyAnswer(4, HOUR_MS - 1_000, 0);
        applyAnswer(5, HOUR_MS + 500, HOUR_MS);
        applyAnswer(6, HOUR_MS + 2_000, HOUR_MS);

        assertThat(samples).containsExactly("1 at -70000", "3 at -59000", "4 at -1", "5 at 500");
    }

    private void applyAnswer(long version, long epochMs, long windowStartMs) {
        var site = new Answer.Site(
                "s1", 1, version, false, true, Answer.SiteState.ACTIVE, 0, false, 0, 1, windowStartMs, null, 0);
        var answer = new Answer(
                version, 1, Answer.Status.LIVE, epochMs, List.of(), null, List.of(), List.of(site), List.of(), 0, null);
        var view = new RankingStatus(
                1,
                RankingDefinition.fromFields(Map.of("window", "hour")),
                0,
                answer,
                null,
                null,
                answer,
                EventCounts.ZERO,
                true);
        var next = new AppliedState(
                version,
                epochMs,
                new TreeMap<>(Map.of("r", PublishedRanking.capture("r", view, null))),
                true,
                "",
                "1",
                2,
                state.statistics(),
                state.expiry());
        HistorySampler.forEachSample(
                state,
                next,
                (ranking, timeMs, sample) -> samples.add(sample.getVersion() + " at " + (timeMs - HOUR_MS)));
        state = next;
    }
}
