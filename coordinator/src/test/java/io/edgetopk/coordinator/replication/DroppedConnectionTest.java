package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.coordinator.replication.patch.LogSegments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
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

    @Test
    void leaderRenewsADroppedAppendConnectionWhileItsHeartbeatsAreAnswered(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(3_000);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            String follower = group.getOtherPeers(leader).get(0);
            group.dropVoteConnection(leader, follower);
            group.writeValue(leader, "after the fault");

            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> group.getStateMachine(follower).values.contains("after the fault"));
        }
    }

    @Test
    void leaderRenewsASilentConnectionToAFollowerThatIsBehindItsSnapshot(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            String leader = startSnapshottingGroup(group);
            String follower = group.getOtherPeers(leader).get(0);
            advanceSnapshotPastFollower(group, leader, follower);
            List<ManagedChannel> channels = group.getNode(leader).findChannels(follower);
            group.dropVoteConnection(leader, follower);

            assertThat(channels).isNotEmpty();
            await().atMost(TestGroup.TIMEOUT).until(() -> channels.stream().allMatch(ManagedChannel::isShutdown));
        }
    }

    /** The connection is as silent as one on which a chunk is being sent slowly. */
    @Test
    void leaderKeepsASilentConnectionThatCarriesASnapshot(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            String leader = startSnapshottingGroup(group);
            String follower = group.getOtherPeers(leader).get(0);
            RaftNode leaderNode = group.getNode(leader);
            startStalledTransfer(group, leader, follower);

            // The follower's return causes one renewal. A silent connection would be renewed every 4 s.
            var previousChannels = new AtomicReference<List<ManagedChannel>>();
            Set<List<ManagedChannel>> seenChannels = ConcurrentHashMap.newKeySet();
            await().during(Duration.ofSeconds(8)).atMost(TestGroup.TIMEOUT).until(() -> {
                List<ManagedChannel> channels = leaderNode.findChannels(follower);
                seenChannels.add(channels);
                return !channels.isEmpty() && channels.equals(previousChannels.getAndSet(channels));
            });
            assertThat(seenChannels).filteredOn(channels -> !channels.isEmpty()).hasSizeLessThanOrEqualTo(2);
            assertThat(leaderNode.isSendingSnapshotTo(follower)).isTrue();
        }
    }

    /** The transfer's own timeout is disabled here, as it ends no earlier than the follower's watchdog. */
    @Test
    void leaderRenewsAConnectionOnWhichNothingOfASnapshotArrives(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            String leader = startSnapshottingGroup(group);
            String follower = group.getOtherPeers(leader).get(0);
            startStalledTransfer(group, leader, follower);

            // The follower's return causes one renewal, which must not be the one that counts.
            long startMs = MonotonicClock.getNowMs();
            await().atMost(TestGroup.TIMEOUT.multipliedBy(3)).until(() -> {
                group.disableSnapshotReplyTimeout(leader, follower);
                if (MonotonicClock.getNowMs() - startMs > 8_000) {
                    group.unstallSnapshots(follower);
                }
                return group.getNode(follower).getAppliedIndex()
                        >= group.getNode(leader).getDivision().getRaftLog().getStartIndex();
            });
        }
    }

    /** Restarts {@code follower} behind the leader's log, and waits until its snapshot has stalled. */
    private static void startStalledTransfer(TestGroup group, String leader, String follower)
            throws IOException, ReflectiveOperationException {
        RaftNode leaderNode = group.getNode(leader);
        group.stallSnapshots(follower);
        group.stopReplica(follower);
        var segments = new LogSegments(leaderNode.getDivision());
        long followerIndex = leaderNode.getLastEntry().index();
        await().atMost(TestGroup.TIMEOUT).until(() -> {
            group.writeValue(leader, UUID.randomUUID().toString());
            segments.closeOpenSegment();
            segments.deleteSegments(leaderNode.getSnapshotIndex());
            return leaderNode.getDivision().getRaftLog().getStartIndex() > followerIndex + 2;
        });
        group.startReplica(follower);
        await().atMost(TestGroup.TIMEOUT).until(() -> group.getStalledSnapshotCount() > 0);
    }

    private static String startSnapshottingGroup(TestGroup group) throws IOException {
        group.setElectionTimeoutMs(1_000);
        group.setSnapshotThresholdBytes(1);
        group.startGroup("a", "b", "c");
        return group.awaitLeader();
    }

    private static void advanceSnapshotPastFollower(TestGroup group, String leader, String follower)
            throws ReflectiveOperationException {
        RaftNode leaderNode = group.getNode(leader);
        RaftNode followerNode = group.getNode(follower);
        group.blockAppends(follower);
        await().atMost(TestGroup.TIMEOUT).until(() -> {
            group.writeValue(leader, UUID.randomUUID().toString());
            return leaderNode.getSnapshotIndex() > followerNode.getLastEntry().index() + 1;
        });
    }
}
