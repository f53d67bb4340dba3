package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures while a joint membership is uncommitted. A leader that is elected then drops its old half. */
@Tag("system")
class InterruptedMembershipChangeTest {
    /** The tests assign roles by who leads, so a busy machine must not cause an election. */
    private static final int ELECTION_TIMEOUT_MS = 1_000;

    private TestGroup group;
    private String leader;
    private List<String> followers;

    @BeforeEach
    void createGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        group.setElectionTimeoutMs(ELECTION_TIMEOUT_MS);
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    /** The leader and the new replica are a majority of the requested membership, and the followers of the old one. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacementLeavesOneMajority(boolean isRemovedReachable) throws Exception {
        startGroup("a", "b", "c");
        String kept = followers.get(0);
        String removed = followers.get(1);
        List<String> members = List.of(leader, kept, "d");
        group.startJoiningReplica("d", members);
        group.partitionReplicas(kept, removed);
        if (!isRemovedReachable) {
            group.partitionReplicas(leader, removed);
        }
        waitUntil(() -> group.getReplica(leader).getPeerReports().containsKey(removed) == isRemovedReachable);
        interruptChangeUntilReelection(members);

        for (String follower : followers) {
            group.partitionReplicas(follower, leader);
            group.partitionReplicas(follower, "d");
            group.unblockAppends(follower);
        }
        group.reconnectReplicas(kept, removed);
        group.writeValue(kept, "old majority");
        assertThatThrownBy(group.getReplica(leader).submitCommand("new majority".getBytes(UTF_8))::get)
                .hasCauseInstanceOf(UnavailableException.class);

        group.healPartitions();
        for (String id : List.of("a", "b", "c")) {
            assertThat(group.readValues(id)).containsExactly("old majority");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredReplicaWaitsForTheOneWhoseRemovalIsUncommitted(boolean isRebooted) throws Exception {
        startGroupWithBackups("a", "b", "c");
        String kept = followers.get(0);
        String removed = followers.get(1);
        group.partitionReplicas(kept, removed);
        interruptChangeUntilReelection(List.of(leader, kept));
        for (String follower : followers) {
            group.partitionReplicas(follower, leader);
            group.unblockAppends(follower);
        }
        group.reconnectReplicas(kept, removed);
        group.writeValue(kept, "acknowledged");

        group.partitionReplicas(kept, removed);
        restoreAndAssertWaiting(kept, leader, isRebooted);

        group.healPartitions();
        assertThat(group.readValues(kept)).containsExactly("acknowledged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredReplicaWaitsForAnAddedOneThatItsPeerDoesNotKnow(boolean isRebooted) throws Exception {
        startGroupWithBackups("a", "b");
        List<String> members = List.of("a", "b", "c");
        group.startJoiningReplica("c", members);
        interruptChangeUntilReelection(members);
        var acknowledged = new LogPosition(
                getReport(leader).lastEntry().term(),
                group.writeValue(leader, "acknowledged").logIndex());

        group.partitionReplicas("c", "a");
        group.partitionReplicas("c", "b");
        restoreAndAssertWaiting(leader, followers.get(0), isRebooted);

        // Neither old member knows c, so none is elected. Raft alone would elect one of them and lose the write.
        group.healPartitions();
        waitUntil(() -> getReport(leader).fence() != null);
        // A record covers only what the leader had synced. It sends an entry before that, so c can have a later one.
        assertThat(getReport(leader).fence().lastEntry())
                .isGreaterThanOrEqualTo(isRebooted ? getReport("c").lastEntry() : acknowledged);
        // A fence that is derived from the report of c replaces that of the record.
        waitUntil(() ->
                getReport(leader).fence().lastEntry().equals(getReport("c").lastEntry()));
        assertContinuously(() -> !getReport("a").isLeader() && !getReport("b").isLeader());
    }

    @Test
    void replacementOfADeadReplicaSurvivesTheDeathOfTheNewOne() throws Exception {
        startGroup("a", "b", "c");
        group.stopReplica(followers.get(1));
        List<String> members = List.of(leader, followers.get(0), "d");
        group.startJoiningReplica("d", members);
        waitUntil(() -> !group.getReplica(leader).getPeerReports().containsKey(followers.get(1)));
        group.blockAppendsAtChange("d");
        startChange(members);
        waitUntil(() -> getReport(leader).collectMembers().containsKey("d"));
        group.stopReplica("d");

        group.writeValue(leader, "value");
        assertThat(group.readValues(followers.get(0))).containsExactly("value");
    }

    /** The new replica restarts with the old membership in its log, and the leader cannot be elected without it. */
    @Test
    void replicaThatRestartsDuringItsAdditionVotes() throws Exception {
        startGroup("a");
        group.writeValue("a", "value");
        List<String> members = List.of("a", "b");
        group.startJoiningReplica("b", members);
        group.blockAppendsAtChange("b");
        interruptChangeUntilReelection(members);
        group.stopReplica("b");
        // That outlasts the leader's wait for a majority. While it still sends appends, one would make b a voter.
        assertContinuously(() -> !getReport("a").isLeader());

        group.healPartitions();
        group.startReplica("b");
        assertThat(group.readValues("b")).containsExactly("value");
    }

    @Test
    void leaderThatLeavesAGroupOfTwoLeavesALeader() throws Exception {
        startGroup("a", "b");
        List.of("a", "b").forEach(group::blockAppendsAtChange);
        startChange(followers);
        waitUntil(() -> getReport("a").membership().getConfigurations().size()
                        + getReport("b").membership().getConfigurations().size()
                > 2);
        waitUntil(() -> !getReport("a").isLeader() && !getReport("b").isLeader());

        group.healPartitions();
        group.writeValue(followers.get(0), "value");
        assertThat(group.readValues(followers.get(0))).containsExactly("value");
    }

    @Test
    void replicaOutlivesItsUncommittedRemoval() throws Exception {
        startGroup("a", "b", "c");
        String kept = followers.get(0);
        String removed = followers.get(1);
        group.blockAppendsAtChange(kept);
        startChange(List.of(leader, kept));
        waitUntil(() -> getReport(removed).membership().getConfigurations().size() == 2);
        group.stopReplica(leader);
        group.healPartitions();
        assertContinuously(() -> group.getStateMachine(removed).fatalErrors.isEmpty());

        group.startReplica(leader);
        group.writeValue(kept, "value");
        assertThat(group.readValues(leader)).containsExactly("value");
    }

    @Test
    void replicaStandsAfterItsTimerExpiredDuringAPause() throws Exception {
        group.setPeers(List.of("a"));
        ReplicaSettings settings = group.createSettings("a", NodeRole.COORDINATOR);
        try (var node =
                new RaftNode(settings, settings.dataDirectory(), new ListStateMachine(), (builder, types) -> builder)) {
            node.start();
            node.setElectionsPaused(true);
            assertContinuously(() -> !node.getLeadership().isSelf());

            node.setElectionsPaused(false);
            waitUntil(() -> node.getLeadership().isSelf());
        }
    }

    private void startGroup(String... ids) throws IOException {
        group.startGroup(ids);
        assignRoles();
    }

    private void startGroupWithBackups(String... ids) throws IOException {
        group.startGroup(ids);
        for (String id : ids) {
            group.stopReplica(id);
            group.backUpDisk(id);
            group.startReplica(id);
            List.of(ids).forEach(group::readValues);
        }
        assignRoles();
    }

    private void assignRoles() {
        leader = group.awaitLeader();
        followers = group.getOtherPeers(leader);
    }

    private void startChange(List<String> members) {
        var unused = group.getReplica(leader).setMembers(group.getAddresses(members));
    }

    /** The followers vote for the leader again, but receive no entry of the change. */
    private void interruptChangeUntilReelection(List<String> members) {
        long term = getReport(leader).term();
        followers.forEach(group::blockAppendsAtChange);
        startChange(members);
        waitUntil(() -> getReport(leader).lastEntry().term() > term);
    }

    /** After a reboot the replica has no fence. Otherwise its record gives one, beyond the log of {@code reachableId}, which lacks the write. */
    private void restoreAndAssertWaiting(String id, String reachableId, boolean isRebooted) throws IOException {
        group.stopReplica(id);
        if (isRebooted) {
            group.simulateReboot(id);
        }
        group.restoreDisk(id);
        group.reconnectReplicas(id, reachableId);
        group.startReplica(id);
        waitUntil(() -> group.getReplica(id).getPeerReports().containsKey(reachableId));
        assertContinuously(() -> {
            Fence fence = getReport(id).fence();
            return fence == null
                    || (!isRebooted
                            && fence.lastEntry()
                                            .compareTo(getReport(reachableId).lastEntry())
                                    > 0);
        });
    }

    private ReplicaReport getReport(String id) {
        return group.getReplica(id).createReport();
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TestGroup.TIMEOUT).until(condition);
    }

    private static void assertContinuously(Callable<Boolean> condition) {
        await().during(Duration.ofMillis(4 * ELECTION_TIMEOUT_MS))
                .atMost(TestGroup.TIMEOUT)
                .until(condition);
    }
}
