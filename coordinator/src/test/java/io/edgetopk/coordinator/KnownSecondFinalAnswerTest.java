package io.edgetopk.coordinator;

import static io.edgetopk.coordinator.StateSequence.HOUR_MS;
import static io.edgetopk.coordinator.StateSequence.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.protocol.ranking.Window;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Asserts the symptom of a known issue. */
class KnownSecondFinalAnswerTest {
    /** No replica could write the first proof. Both restart with space: the leader from a later snapshot, the follower from its log. */
    @Test
    void knownBugFollowerThatReplaysTheFirstProofStoresAnotherAnswerThanTheLeader() {
        var leader = new RestartedReplica(true);
        leader.states.restoreSnapshot(2 * HOUR_MS + 1000);
        leader.handleState();
        var follower = new RestartedReplica(false);
        follower.states.applyEntry(2 * HOUR_MS);
        follower.handleState();

        assertThat(leader.stored.isFinal()).isTrue();
        assertThat(follower.stored.isFinal()).isTrue();
        assertThat(follower.stored.answer().version())
                .isNotEqualTo(leader.stored.answer().version());
    }

    /** The leader has merged every member's files before the follower writes, and found no answer. */
    private static final class RestartedReplica implements PeriodCloser.Environment {
        final StateSequence states = new StateSequence();
        final PeriodCloser closer = new PeriodCloser(this, Duration.ofDays(1));
        final boolean isLeader;

        @Nullable
        PeriodAnswer stored;

        RestartedReplica(boolean isLeader) {
            this.isLeader = isLeader;
            states.closing =
                    new Window.Closing(new Window.Calendar(Window.Period.HOUR, ZoneOffset.UTC), 0, START_MS, true);
            states.closingSites = states.sites;
        }

        void handleState() {
            closer.handleNewState(states.previous, states.current, 0);
        }

        @Override
        public boolean isLeader() {
            return isLeader;
        }

        @Override
        public boolean isZoneDatabaseShared() {
            return true;
        }

        @Override
        public boolean isHistoryCopied(PublishedRanking ranking) {
            return isLeader;
        }

        @Override
        public void requestHistoryCopy() {}

        @Override
        public CompletableFuture<?> proposeCommand(byte[] command) {
            return new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<?> storeAnswer(PublishedRanking ranking, PeriodAnswer answer) {
            stored = answer;
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<?> storeLateAnswer(PublishedRanking ranking, PeriodAnswer answer) {
            return storeAnswer(ranking, answer);
        }
    }
}
