package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults between replicas that let the leader's heartbeats pass. */
class PartialLinkFaultTest {
    @Test
    void followerIsUnavailableWhileItCannotCallTheLeader(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.startGroup("a", "b", "c");
            String followerId = group.getOtherPeers(group.awaitLeader()).get(0);
            RaftReplica follower = group.getReplica(followerId);
            group.getOtherPeers(followerId).forEach(id -> group.blockRequests(followerId, id));

            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> follower.getUnavailableReason().orElse("").contains("cannot call leader"));
            group.healPartitions();
            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> follower.getUnavailableReason().isEmpty());
        }
    }

    @Test
    void leaderWhoseEntriesReachNoFollowerIsReplaced(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            group.dropEntriesFrom(leader);

            group.writeValue(leader, "after the fault");
            assertThat(group.awaitLeader()).isNotEqualTo(leader);
            assertThat(group.readValues(leader)).contains("after the fault");
        }
    }
}
