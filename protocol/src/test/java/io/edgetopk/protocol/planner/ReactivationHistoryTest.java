package io.edgetopk.protocol.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.planner.ReactivationHistory.Step;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ReactivationHistoryTest {
    private static final Key A = Key.of("a");
    private static final Key B = Key.of("b");
    private static final Key C = Key.of("c");

    private final ReactivationHistory history = new ReactivationHistory();

    @Test
    void completeListsDoNotAlternate() {
        var first = new Step(Set.of(A, B), Set.of(B), false);
        var second = new Step(Set.of(A, C), Set.of(C), false);
        history.recordStep(first);
        assertThat(history.isRepetition(first, first.listedKeys())).isFalse();
        assertThat(history.isRepetition(second, first.listedKeys())).isFalse();
        history.recordStep(second);
        assertThat(history.isRepetition(first, second.listedKeys())).isTrue();
        assertThat(history.isRepetition(new Step(Set.of(A, B, C), Set.of(B), false), second.listedKeys()))
                .isFalse();
        history.clear();
        assertThat(history.isRepetition(first, second.listedKeys())).isFalse();
    }

    @Test
    void truncatedListMustReactivateANewKey() {
        history.recordStep(new Step(Set.of(A, B), Set.of(A, B), true));
        assertThat(history.isRepetition(new Step(Set.of(B, C), Set.of(B), true), Set.of(A, B)))
                .isTrue();
        assertThat(history.isRepetition(new Step(Set.of(B, C), Set.of(B, C), true), Set.of(A, B)))
                .isFalse();
    }
}
