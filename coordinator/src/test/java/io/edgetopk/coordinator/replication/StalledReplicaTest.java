package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose log and heartbeats work, and which applies slowly or not at all. */
class StalledReplicaTest {
    /** The slow replica has the lower id, so it would campaign first. Its backlog outlasts every timeout of the test. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaWithABacklogDoesNotHoldUpAFailover(boolean hasLongestLog, @TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.startGroup("a", "b", "c");
            String leaderId = group.awaitLeader();
            List<String> followerIds = group.getOtherPeers(leaderId);
            ListStateMachine slow = group.getStateMachine(followerIds.get(0));
            try {
                slow.applyListener = () -> LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(2));
                IntStream.range(0, 100).forEach(index -> group.writeValue(leaderId, "value " + index));
                if (hasLongestLog) {
                    group.blockAppends(followerIds.get(1));
                    group.writeValue(leaderId, "last");
                }
                group.stopReplica(leaderId);
                group.healPartitions();

                group.writeValue(followerIds.get(1), "after");
                assertThat(group.readValues(followerIds.get(1))).hasSize(hasLongestLog ? 102 : 101);
                assertThat(slow.values).hasSizeLessThan(100);
            } finally {
                slow.applyListener = () -> {};
            }
        }
    }

    @Test
    void electedReplicaThatAppliesNothingIsReplaced(@TempDir Path directory) throws Exception {
        var release = new CompletableFuture<Void>();
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.startGroup("a", "b", "c");
            String leaderId = group.awaitLeader();
            List<String> followerIds = group.getOtherPeers(leaderId);
            String stalledId = followerIds.get(0);
            RaftReplica stalled = group.getReplica(stalledId);
            var stalledRole = group.getNode(stalledId).getDivision().getInfo();
            try {
                group.getStateMachine(stalledId).applyListener = release::join;
                // Only the stalled replica gets this entry, so only it can win the election.
                group.blockAppends(followerIds.get(1));
                long stalledIndex = group.writeValue(leaderId, "before").logIndex();
                RaftNode stalledNode = group.getNode(stalledId);
                await().atMost(TestGroup.TIMEOUT).until(() -> stalledNode.getCommitIndex() >= stalledIndex);
                group.stopReplica(leaderId);
                group.healPartitions();
                await().atMost(TestGroup.TIMEOUT)
                        .until(() -> stalled.getLeadership().leaderId() == null);
                assertThat(stalled.fetchExpectedIndex()).isGreaterThanOrEqualTo(stalledIndex);

                group.writeValue(followerIds.get(1), "after");
                assertThat(group.readValues(followerIds.get(1))).containsExactly("before", "after");
                assertThat(stalledRole.isLeader()).isFalse();
            } finally {
                release.complete(null);
            }
            assertThat(group.readValues(stalledId)).containsExactly("before", "after");
        }
    }
}
