package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("system")
class MembershipTest {
    private TestGroup group;

    @BeforeEach
    void createGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @Test
    void deadReplicaIsReplacedAfterTheLogWasPurged() throws Exception {
        group.setSnapshotThresholdBytes(1 << 20);
        group.startGroup("a", "b", "c");
        group.stopReplica("c");
        List<String> expected = writeSeveralSegments("a");

        List<String> members = List.of("a", "b", "d");
        group.setPeers(members);
        group.startReplica("d");
        TestGroup.retryUntilSuccess(() ->
                group.getReplica("a").setMembers(group.getAddresses(members)).get());
        assertThat(group.readValues("d")).isEqualTo(expected);
        assertThat(group.getStateMachine("d").isRestored).isTrue();

        group.stopReplica("d");
        group.deleteDisk("d");
        group.startReplica("d");
        assertThat(group.readValues("d")).isEqualTo(expected);

        group.stopReplica("a");
        group.writeValue("d", "without a");
        assertThat(group.readValues("b")).endsWith("without a");
    }

    /**
     * The snapshot holds the old membership, without the new replica. The leader may count the replica as caught up from
     * then on. It then loses its majority, and the request ends with an unknown outcome. Either way, the change must complete.
     */
    @Test
    void joiningReplicaSurvivesASilentLeaderAfterItsSnapshot() throws Exception {
        group.setSnapshotThresholdBytes(1);
        group.startGroup("a");
        group.writeValue("a", "value");
        TestGroup.retryUntilSuccess(() -> group.findSnapshots("a").get(0));
        List<String> members = List.of("a", "b");
        group.blockAppends("b");
        group.startJoiningReplica("b", members);

        var change = group.getReplica("a").setMembers(group.getAddresses(members));
        await().atMost(TestGroup.TIMEOUT).until(() -> group.getStateMachine("b").isRestored);
        await().during(Duration.ofSeconds(3)).atMost(TestGroup.TIMEOUT).untilAsserted(() -> {
            assertThat(group.getStateMachine("b").fatalErrors).isEmpty();
            assertThat(getMemberships("b")).containsExactly(group.getAddresses(List.of("a")));
            assertThat(change.isDone() && !change.isCompletedExceptionally()).isFalse();
        });
        group.healPartitions();

        awaitMembership(members);
        CommitResult result = change.handle((reply, failure) -> reply).get();
        if (result == null) { // The outcome is unknown, so the operator repeats the request.
            result = TestGroup.retryUntilSuccess(() -> group.getReplica("a")
                    .setMembers(group.getAddresses(members))
                    .get());
        }
        assertThat(result.refusal()).isNull();
        assertThat(group.readValues("b")).containsExactly("value");
        assertThat(group.getStateMachine("b").fatalErrors).isEmpty();
    }

    /** Of the two replicas that remain, only the joined one has the last entry, so only it can be elected. */
    @Test
    void joinedReplicaStandsForElection() throws Exception {
        group.startGroup("a", "b");
        String leader = group.awaitLeader();
        String lagging = group.getOtherPeers(leader).get(0);
        List<String> members = List.of("a", "b", "c");
        group.setPeers(members);
        group.startReplica("c");
        TestGroup.retryUntilSuccess(() ->
                group.getReplica(leader).setMembers(group.getAddresses(members)).get());
        group.readValues("c");
        group.blockAppends(lagging);
        group.writeValue("c", "value");

        group.stopReplica(leader);
        group.healPartitions();

        assertThat(group.readValues(lagging)).containsExactly("value");
    }

    @Test
    void singleReplicaGrowsToThreeAndLeaves() throws Exception {
        group.startGroup("a");
        group.writeValue("a", "value");
        List<String> members = List.of("b", "c", "d");
        for (String id : members) {
            group.startJoiningReplica(id, List.of("a", "b", "c", "d"));
        }

        CommitResult result =
                group.getReplica("a").setMembers(group.getAddresses(members)).get();

        assertThat(result.refusal()).isNull();
        awaitMembership(members);
        assertThatThrownBy(() -> group.confirmCurrent("a")).hasCauseInstanceOf(UnavailableException.class);
        group.writeValue("d", "without a");
        assertThat(group.readValues("b")).containsExactly("value", "without a");
    }

    @Test
    void replicaOfAnotherGroupIsRefused() throws Exception {
        group.startGroup("a");
        group.startGroup("b");
        group.setPeers(List.of("c", "d"));
        group.startReplica("c");

        for (String id : List.of("b", "c")) {
            CommitResult result = group.getReplica("a")
                    .setMembers(group.getAddresses(List.of("a", id)))
                    .get();
            assertThat(result.refusal()).startsWith("new replica " + id + " belongs to another group");
        }
        assertThat(getMemberships("a")).containsExactly(group.getAddresses(List.of("a")));
    }

    @Test
    void noReplicaIsAddedIfOneDoesNotAnswer() throws Exception {
        group.startGroup("a");
        List<String> members = List.of("a", "b", "c");
        group.startJoiningReplica("b", members);

        CommitResult result =
                group.getReplica("a").setMembers(group.getAddresses(members)).get();

        assertThat(result.refusal()).startsWith("new replica c did not answer");
        assertThat(getMemberships("a")).containsExactly(group.getAddresses(List.of("a")));
    }

    @Test
    void newAddressOfAMemberOrOfAFormerMemberIsRefused() throws Exception {
        List<String> members = List.of("a", "b", "c");
        group.startGroup("a", "b", "c");
        Map<String, String> oldAddresses = group.getAddresses(members);
        group.stopReplica("c");
        group.deleteDisk("c");
        group.forgetAddress("c");
        group.startJoiningReplica("c", members);

        assertThat(requestMembers(members).refusal()).contains("replica c has address " + oldAddresses.get("c"));
        assertThat(getMemberships("a")).containsExactly(oldAddresses);
        assertThat(requestMembers(List.of("a", "b")).refusal()).isNull();
        assertThat(requestMembers(members).refusal()).contains("replica c has address " + oldAddresses.get("c"));
    }

    @Test
    void otherSpellingOfAMembersAddressIsAccepted() throws Exception {
        group.startGroup("a");
        String alias = group.getAddresses(List.of("a")).get("a").replace("127.0.0.1", "localhost");
        CommitResult result = TestGroup.retryUntilSuccess(
                () -> group.getReplica("a").setMembers(Map.of("a", alias)).get());
        assertThat(result.refusal()).isNull();
    }

    @Test
    void replicaWithAnEmptyLogTakesCorrectedPeers() throws Exception {
        group.setPeers(List.of("a", "b", "misspelled"));
        group.startReplica("a");
        group.stopReplica("a");

        group.startGroup("a", "b", "c");
        assertThat(getMemberships("a")).containsExactly(group.getAddresses(List.of("a", "b", "c")));
    }

    private CommitResult requestMembers(List<String> members) {
        return TestGroup.retryUntilSuccess(() ->
                group.getReplica("a").setMembers(group.getAddresses(members)).get());
    }

    @Test
    void stepsRemoveUnreachableReplicasFirstAndKeepTheLeader() {
        List<Map<String, String>> steps = MembershipChange.planSteps(
                group.getAddresses(List.of("a", "b", "c", "d", "e")),
                group.getAddresses(List.of("d", "f", "g")),
                "a",
                Set.of("b", "d"));

        assertThat(steps)
                .extracting(step -> String.join("", step.keySet()))
                .containsExactly("abde", "abd", "abdf", "abdfg", "adfg");
    }

    private List<Map<String, String>> getMemberships(String id) {
        return group.getReplica(id).createReport().membership().getConfigurations();
    }

    private void awaitMembership(List<String> members) {
        for (String id : members) {
            await().atMost(TestGroup.TIMEOUT)
                    .untilAsserted(() -> assertThat(getMemberships(id)).containsExactly(group.getAddresses(members)));
        }
    }

    /** Fills two log segments with refused duplicates, then writes enough entries for the purge to pass them. */
    private List<String> writeSeveralSegments(String id) {
        String large = "x".repeat(2 << 20);
        var expected = new ArrayList<>(List.of(large));
        for (int index = 0; index < 8; index++) {
            group.writeValue(id, large);
        }
        for (int index = 0; index < 70; index++) {
            expected.add("value" + index);
            group.writeValue(id, "value" + index);
        }
        group.writeValue(id, large);
        return expected;
    }
}
