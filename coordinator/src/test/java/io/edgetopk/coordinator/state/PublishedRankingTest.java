package io.edgetopk.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.coordinator.StateSequence;
import io.edgetopk.protocol.coordinator.RankingStatus;
import org.junit.jupiter.api.Test;

class PublishedRankingTest {
    @Test
    void viewWithRatesIsDiscardedWithTheCurrentAnswer() {
        var states = new StateSequence();
        states.applyEntry(1000);
        PublishedRanking backup = states.current.rankings().get("r");
        RankingStatus view = backup.view();
        var discarded = new RankingStatus(
                view.id(), view.definition(), view.createdAtMs(), null, null, null, null, view.eventCounts(), true);

        assertThat(backup.currentAnswerWithRates()).isNotNull();
        assertThat(PublishedRanking.capture("r", discarded, backup).currentAnswerWithRates())
                .isNull();
    }
}
