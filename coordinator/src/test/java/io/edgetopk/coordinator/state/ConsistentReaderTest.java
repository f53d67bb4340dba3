package io.edgetopk.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.coordinator.replication.LeaderTime;
import io.edgetopk.coordinator.replication.ReadPoint;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsistentReaderTest {
    private static final long BARRIER_INDEX = 30;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the leader's index and not the latest, 10, 3, 999, 10",
        "an index between two commands, 15, 3, 999, 10",
        "a stale flag is due, 10, 3, 1000, 30",
        "the flags are from another term, 10, 4, 0, 30",
        "the index is before the snapshot, 5, 3, 999, 30",
        "no read point, , 0, 0, 30"
    })
    void servesTheStateAtTheReadPointOrElseAtABarrier(
            String name, Long logIndex, long term, long nowMs, long expectedIndex) {
        var recentStates = new RecentStates();
        recentStates.addState(createState(2));
        recentStates.addState(createState(10, true));
        for (long index : new long[] {20, BARRIER_INDEX, 40}) {
            recentStates.addState(createState(index));
        }
        Optional<ReadPoint> point =
                Optional.ofNullable(logIndex).map(index -> new ReadPoint(index, new LeaderTime(term, nowMs)));
        var reader = new ConsistentReader(
                () -> CompletableFuture.completedFuture(point),
                () -> CompletableFuture.completedFuture(BARRIER_INDEX),
                recentStates);

        assertThat(reader.readState().join())
                .isSameAs(recentStates.findState(expectedIndex).orElseThrow());
    }

    private static AppliedState createState(long logIndex) {
        return createState(logIndex, false);
    }

    private static AppliedState createState(long logIndex, boolean isFromSnapshot) {
        return new AppliedState(
                logIndex,
                isFromSnapshot,
                new TreeMap<>(),
                true,
                false,
                "",
                null,
                AppliedState.INITIAL.statistics(),
                new LeaderTime(3, 1_000),
                List.of(),
                0,
                AppliedState.INITIAL.periods(),
                AppliedState.INITIAL.queries());
    }
}
