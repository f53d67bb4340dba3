package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTransferTest {
    /** More chunks than Ratis sends without a reply. */
    private static final int CHUNK_COUNT = 12;

    /** With Ratis's wait of 24 s after each failure, these take longer than the timeout. */
    private static final int TRANSFER_COUNT = 5;

    @Test
    void leaderRepeatsAFailedTransferWithoutWaitingForItsReplies(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(3_000);
            group.setSnapshotThresholdBytes(1);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            String follower = group.getOtherPeers(leader).get(0);
            RaftNode leaderNode = group.getNode(leader);
            group.stopReplica(follower);
            for (int index = 0; index < CHUNK_COUNT; index++) {
                group.writeValue(leader, index + "x".repeat(2 << 20));
            }
            long lastChunkIndex = leaderNode.getLastEntry().index();
            await().atMost(TestGroup.TIMEOUT).until(() -> {
                group.writeValue(leader, UUID.randomUUID().toString());
                return leaderNode.getSnapshotIndex() > lastChunkIndex;
            });
            var segments = new LogSegments(leaderNode.getDivision());
            segments.deleteSegments(lastChunkIndex);

            group.blockSnapshots(follower);
            group.startReplica(follower);
            await().atMost(TestGroup.TIMEOUT).until(() -> group.getRefusedSnapshotCount() >= TRANSFER_COUNT);
            group.healPartitions();

            assertThat(group.readValues(follower).size())
                    .isEqualTo(group.readValues(leader).size());
            assertThat(group.getStateMachine(follower).isRestored).isTrue();
        }
    }
}
