package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.coordinator.replication.LeaderTime;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsistentReaderTest {
    private AppliedState state = createState(new LeaderTime(3, 1_000));

    @ParameterizedTest
    @CsvSource({"3, 999, false", "3, 1000, true", "4, 0, true", ", , true"})
    void commitsABarrierUnlessTheStaleFlagsHoldAtTheLeadersTime(Long term, Long nowMs, boolean expectsBarrier) {
        AppliedState before = state;
        AppliedState after = createState(new LeaderTime(4, 5_000));
        Optional<LeaderTime> leaderTime = Optional.ofNullable(term).map(value -> new LeaderTime(value, nowMs));
        var reader = new ConsistentReader(
                () -> CompletableFuture.completedFuture(leaderTime),
                () -> CompletableFuture.runAsync(() -> state = after, Runnable::run),
                () -> state);

        assertThat(reader.readState().join()).isSameAs(expectsBarrier ? after : before);
    }

    private static AppliedState createState(LeaderTime expiry) {
        return new AppliedState(null, null, "", null, AppliedState.INITIAL.statistics(), expiry);
    }
}
