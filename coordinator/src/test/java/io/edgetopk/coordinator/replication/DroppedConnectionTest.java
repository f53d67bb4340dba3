package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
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
}
