package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.coordinator.replication.patch.LogSegments;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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
            group.stopReplica(follower);
            for (int index = 0; index < CHUNK_COUNT; index++) {
                group.writeValue(leader, index + "x".repeat(2 << 20));
            }
            purgeLog(group, leader);

            group.blockSnapshots(follower);
            group.startReplica(follower);
            await().atMost(TestGroup.TIMEOUT).until(() -> group.getRefusedSnapshotCount() >= TRANSFER_COUNT);
            group.healPartitions();

            assertThat(group.readValues(follower).size())
                    .isEqualTo(group.readValues(leader).size());
            assertThat(group.getStateMachine(follower).isRestored).isTrue();
        }
    }

    @Test
    void followerLoadsASnapshotThatArrivesWhileItLoadsThePreviousOne(@TempDir Path directory) throws Exception {
        var loadStarted = new CompletableFuture<Boolean>();
        var loadMayEnd = new CompletableFuture<Boolean>();
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(3_000);
            group.setSnapshotThresholdBytes(1);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            String follower = group.getOtherPeers(leader).get(0);
            group.stopReplica(follower);
            group.writeValue(leader, "first missed");
            purgeLog(group, leader);
            group.blockSnapshots(follower);
            group.startReplica(follower);
            group.getStateMachine(follower).restoreListener = () -> {
                loadStarted.complete(true);
                loadMayEnd.join();
            };
            try {
                group.healPartitions();
                await().atMost(TestGroup.TIMEOUT).until(loadStarted::isDone);
                List<Path> firstSnapshots = group.findSnapshots(follower);
                group.blockAppends(follower);
                group.writeValue(leader, "second missed");
                purgeLog(group, leader);
                group.healPartitions();
                await().atMost(TestGroup.TIMEOUT)
                        .ignoreExceptions()
                        .during(Duration.ofSeconds(1))
                        .until(() -> group.getNode(leader).isSendingSnapshotTo(follower)
                                || !group.findSnapshots(follower).equals(firstSnapshots));
            } finally {
                loadMayEnd.complete(true);
            }

            assertThat(group.readValues(follower)).isEqualTo(group.readValues(leader));
        }
    }

    @Test
    void followerThatMissedLessThanASnapshotCatchesUpFromTheLog(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setSnapshotThresholdBytes(1);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            String follower = group.getOtherPeers(leader).get(0);
            group.writeValue(leader, "x".repeat(1 << 20));
            // Refused commands enlarge the log, and not the snapshot.
            group.writeValue(leader, "x".repeat(1 << 20));
            RaftNode node = group.getNode(leader);
            var segments = new LogSegments(node.getDivision());
            long firstEndIndex = segments.closeOpenSegment();
            group.writeValue(leader, "received");
            group.readValues(follower);
            group.stopReplica(follower);
            group.writeValue(leader, "missed");
            long missedIndex = segments.closeOpenSegment();
            await().atMost(TestGroup.TIMEOUT).pollInterval(Duration.ofMillis(1)).until(() -> {
                group.writeValue(leader, UUID.randomUUID().toString());
                return node.getSnapshotIndex() > missedIndex + 100
                        && node.getDivision().getRaftLog().getStartIndex() > firstEndIndex;
            });

            group.blockSnapshots(follower);
            group.startReplica(follower);

            assertThat(group.readValues(follower)).contains("missed");
        }
    }

    /** Deletes the entries that the leader has now, so that a follower without them needs a snapshot. */
    private static void purgeLog(TestGroup group, String leader) throws Exception {
        RaftNode node = group.getNode(leader);
        var segments = new LogSegments(node.getDivision());
        long lastIndex = segments.closeOpenSegment();
        await().atMost(TestGroup.TIMEOUT).until(() -> {
            group.writeValue(leader, UUID.randomUUID().toString());
            return node.getSnapshotIndex() > lastIndex;
        });
        segments.deleteSegments(lastIndex);
    }
}
