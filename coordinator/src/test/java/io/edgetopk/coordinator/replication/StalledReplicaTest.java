package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica whose log and heartbeats work, and which applies nothing. */
class StalledReplicaTest {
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
                group.stopReplica(leaderId);
                group.healPartitions();
                await().atMost(TestGroup.TIMEOUT).until(stalledRole::isLeader);
                await().atMost(TestGroup.TIMEOUT).until(() -> stalled.fetchExpectedIndex() >= stalledIndex);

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
