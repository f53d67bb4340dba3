package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A firewall discards the packets of established connections, and lets new ones pass. */
class DroppedConnectionTest {
    @Test
    void followersElectALeaderAfterTheirVoteConnectionsWereDropped(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            List<String> followers = group.getOtherPeers(leader);
            group.dropVoteConnection(followers.get(0), followers.get(1));
            group.dropVoteConnection(followers.get(1), followers.get(0));
            group.stopReplica(leader);

            group.writeValue(followers.get(0), "after the failover");
            assertThat(group.readValues(followers.get(1))).contains("after the failover");
        }
    }

    /** The connection is as silent as one whose calls wait behind a snapshot. */
    @Test
    void leaderKeepsASilentConnectionToAFollowerThatIsBehindItsSnapshot(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.setSnapshotThresholdBytes(1);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            String follower = group.getOtherPeers(leader).get(0);
            RaftNode leaderNode = group.getNode(leader);
            RaftNode followerNode = group.getNode(follower);
            group.blockAppends(follower);
            await().atMost(TestGroup.TIMEOUT).until(() -> {
                group.writeValue(leader, UUID.randomUUID().toString());
                return leaderNode.getSnapshotIndex()
                        > followerNode.getLastEntry().index() + 1;
            });
            List<ManagedChannel> channels = leaderNode.findChannels(follower);
            group.dropVoteConnection(leader, follower);

            assertThat(channels).isNotEmpty();
            await().during(Duration.ofSeconds(8))
                    .atMost(Duration.ofSeconds(20))
                    .until(() -> channels.stream().noneMatch(ManagedChannel::isShutdown));
        }
    }
}
