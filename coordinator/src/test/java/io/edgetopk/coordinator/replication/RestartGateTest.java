package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts real replicas from empty and old disks, without telling them. */
class RestartGateTest {
    /** Long enough for several elections. */
    private static final Duration OBSERVATION = Duration.ofSeconds(3);

    private TestGroup group;

    enum Disk {
        OLD,
        EMPTY
    }

    @BeforeEach
    void createGroup(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @ParameterizedTest
    @EnumSource
    void writeSurvivesTheLossOfOneOfItsTwoCopies(Disk disk) throws Exception {
        commitWriteThatOnlyReplicaAKeeps(disk);
        group.startReplica("b");
        group.startReplica("c");
        assertNoReplicaServes("b", "c");
        assertThatThrownBy(() -> group.confirmCurrent("b")).hasMessageContaining("replicas [a]");

        group.startReplica("a");
        for (String id : List.of("c", "b", "a")) {
            assertThat(group.readValues(id)).containsExactly("before backup", "after backup");
        }
    }

    /** Shows that the scenario above loses the write without the gate, which is the risk of the override. */
    @Test
    void forcedRecoveryServesWithoutTheMissingReplica() throws Exception {
        commitWriteThatOnlyReplicaAKeeps(Disk.OLD);
        group.startReplica("b");
        group.startReplica("c");
        assertThat(group.getReplica("b").forceRecovery()).isEmpty();
        assertThat(group.getReplica("c").forceRecovery()).isEmpty();

        assertThat(group.readValues("b")).containsExactly("before backup");
        assertThat(group.getReplica("b").forceRecovery()).contains("replica b has recovered already");
    }

    /** The absent replica has entries of the term after the backup's, at the indexes that the forced ones write next. */
    @Test
    void forcedRecoveryRepeatsNoTermOfTheAbsentReplica() throws Exception {
        group.startGroup("a", "b", "c");
        group.writeValue("a", "before backup");
        String firstLeader = group.awaitLeader();
        List<String> followers = group.getOtherPeers(firstLeader);
        for (String id : followers) {
            group.readValues(id);
        }
        String restored = followers.get(0);
        String absent = followers.get(1);
        group.close();
        group.backUpDisk(restored);
        group.startReplica(restored);
        group.startReplica(absent);
        group.writeValue(absent, "lost");
        group.readValues(absent);
        long lostTerm = group.getReplica(absent).createReport().term();
        group.close();
        group.restoreDisk(restored);
        for (String id : List.of(firstLeader, restored)) {
            group.simulateReboot(id);
            group.startReplica(id);
        }

        for (String id : List.of(firstLeader, restored)) {
            assertThat(group.getReplica(id).forceRecovery()).isEmpty();
        }
        group.writeValue(restored, "forced");

        assertThat(group.getReplica(restored).createReport().term()).isGreaterThan(lostTerm);
        assertThat(group.readValues(firstLeader)).containsExactly("before backup", "forced");
    }

    @Test
    void forcedReplicaRejoinsALeaderThatItCouldNotReach() throws Exception {
        group.startGroup("a", "b", "c");
        String leader = group.awaitLeader();
        String forced = group.getOtherPeers(leader).get(0);
        group.partitionReplicas(forced, leader);
        group.stopReplica(forced);
        group.simulateReboot(forced);
        group.writeValue(leader, "committed");
        group.startReplica(forced);
        assertThat(group.getReplica(forced).forceRecovery()).isEmpty();
        TestGroup.retryUntilSuccess(
                () -> group.getReplica(forced).createReport().fence());

        group.healPartitions();
        assertThat(group.readValues(forced)).containsExactly("committed");
    }

    @Test
    void forcedReplicaOfTwoServesOnceItsPeerReturns() throws Exception {
        group.startGroup("a", "b");
        group.writeValue("a", "committed");
        group.close();
        group.simulateReboot("a");
        group.simulateReboot("b");
        group.startReplica("a");
        assertThat(group.getReplica("a").forceRecovery()).isEmpty();

        group.startReplica("b");
        assertThat(group.readValues("a")).containsExactly("committed");
    }

    @Test
    void emptyDiskElectsASuccessorBeforeItsFirstEntry() throws Exception {
        group.startGroup("a", "b", "c");
        group.writeValue("a", "committed");
        String leader = group.awaitLeader();
        String intact = group.getOtherPeers(leader).get(0);
        String emptied = group.getOtherPeers(leader).get(1);
        group.readValues(leader);
        group.readValues(intact);
        group.blockAppends(emptied);
        restartWithEmptyDisk(emptied);
        TestGroup.retryUntilSuccess(
                () -> group.getReplica(emptied).createReport().fence());
        group.stopReplica(leader);
        group.unblockAppends(emptied);

        assertThat(group.readValues(intact)).containsExactly("committed");
        assertThat(group.readValues(emptied)).containsExactly("committed");
    }

    @Test
    void forcedEmptyDiskElectsTheOnlyOtherReplica() throws Exception {
        group.startGroup("a", "b", "c");
        group.stopReplica("c");
        group.writeValue("a", "committed");
        group.readValues("a");
        restartWithEmptyDisk("b");

        assertThat(group.getReplica("b").forceRecovery()).isEmpty();
        assertThat(group.readValues("b")).containsExactly("committed");
    }

    @Test
    void twoReplicasRestartWhileTheThirdIsDown() throws Exception {
        group.startGroup("a", "b", "c");
        group.stopReplica("c");
        var expected = new ArrayList<String>();
        for (List<String> ids : List.of(List.of("a"), List.of("b"), List.of("a", "b"))) {
            expected.add("before the restart of " + ids);
            group.writeValue("a", expected.get(expected.size() - 1));
            for (String id : ids) {
                group.stopReplica(id);
            }
            for (String id : ids) {
                group.startReplica(id);
            }
            assertThat(group.readValues("a")).hasSameElementsAs(expected);
            assertThat(group.readValues("b")).hasSameElementsAs(expected);
        }
    }

    @Test
    void rebootedReplicaWaitsForTheOneThatIsDown() throws Exception {
        group.startGroup("a", "b", "c");
        group.stopReplica("c");
        group.stopReplica("b");
        group.simulateReboot("b");
        group.startReplica("b");
        assertNoReplicaServes("a", "b");

        group.stopReplica("b");
        group.startReplica("b");
        assertNoReplicaServes("a", "b");
        assertThatThrownBy(() -> group.confirmCurrent("b")).hasMessageContaining("replicas [c]");
    }

    /** The record, which the restore leaves alone, has the position of the write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredDiskElectsNoLogThatLacksItsLastWrite(boolean isLeader) throws Exception {
        group.startGroup("a", "b", "c");
        group.stopReplica("b");
        group.backUpDisk("b");
        group.startReplica("b");
        group.readValues("b");
        group.stopReplica("c");
        transferLeadership(isLeader ? "b" : "a");
        group.writeValue("a", "after backup");
        group.stopReplica("b");
        group.stopReplica("a");
        group.restoreDisk("b");
        group.startReplica("b");
        group.startReplica("c");

        Fence fence = TestGroup.retryUntilSuccess(
                () -> group.getReplica("b").createReport().fence());
        assertThat(fence.lastEntry())
                .isGreaterThan(group.getReplica("c").createReport().lastEntry());
        assertNoReplicaServes("b", "c");
        group.startReplica("a");
        assertThat(group.readValues("c")).contains("after backup");
    }

    /** The first machine's record matches its disk, and only c knows that both are outdated. */
    @Test
    void replacedMachineWaitsAlthoughItHasItsRecord() throws Exception {
        group.startGroup("a", "b", "c");
        group.stopReplica("b");
        group.backUpDisk("b");
        group.deleteDisk("b");
        group.startReplica("b");
        group.readValues("b");
        group.stopReplica("c");
        group.writeValue("a", "on the second machine");
        group.stopReplica("a");
        group.stopReplica("b");
        group.restoreDisk("b");
        group.startReplica("b");
        group.startReplica("c");

        assertNoReplicaServes("b", "c");
        assertThatThrownBy(() -> group.confirmCurrent("b")).hasMessageContaining("replicas [a]");
        group.startReplica("a");
        assertThat(group.readValues("c")).contains("on the second machine");
    }

    @Test
    void oldDiskDoesNotFollowADeposedLeader() throws Exception {
        group.startGroup("a", "b", "c");
        String restored = group.getOtherPeers(group.awaitLeader()).get(0);
        group.stopReplica(restored);
        group.backUpDisk(restored);
        group.startReplica(restored);
        group.readValues(restored);
        List<String> others = group.getOtherPeers(restored);
        String deposed =
                others.get(group.getReplica(others.get(0)).getLeadership().isSelf() ? 0 : 1);
        String successor = others.get(1 - others.indexOf(deposed));

        group.partitionReplicas(deposed, restored);
        group.partitionReplicas(deposed, successor);
        group.writeValue(successor, "new term");
        group.stopReplica(restored);
        group.restoreDisk(restored);
        group.healPartitions();
        group.partitionReplicas(successor, restored);
        group.partitionReplicas(successor, deposed);
        group.startReplica(restored);
        assertNoReplicaServes(deposed, restored);

        group.healPartitions();
        assertThat(group.readValues(restored)).containsExactly("new term");
        assertThat(group.readValues(deposed)).containsExactly("new term");
    }

    @Test
    void fenceHoldsAfterThePeerThatHasTheWriteStops() throws Exception {
        commitWriteThatOnlyReplicaAKeeps(Disk.OLD);
        // Replica a answers probes, but has no fence itself and so cannot lead, because it cannot reach c.
        group.blockRequests("a", "c");
        for (String id : List.of("a", "b", "c")) {
            group.startReplica(id);
        }
        TestGroup.retryUntilSuccess(() -> group.getReplica("b").createReport().fence());
        TestGroup.retryUntilSuccess(() -> group.getReplica("c").createReport().fence());
        group.stopReplica("a");
        assertNoReplicaServes("b", "c");

        group.healPartitions();
        group.startReplica("a");
        assertThat(group.readValues("c")).containsExactly("before backup", "after backup");
    }

    @Test
    void survivorOfTwoLostDisksDoesNotServeItsIncompleteLog() throws Exception {
        commitWriteThatOnlyReplicaAKeeps(Disk.EMPTY);
        group.deleteDisk("a");
        for (String id : List.of("a", "b", "c")) {
            group.startReplica(id);
        }
        TestGroup.retryUntilSuccess(() -> group.getReplica("c").createReport().fence());
        assertNoReplicaServes("a", "b", "c");
    }

    @Test
    void diskFromBeforeARebuildIsRefused() throws Exception {
        group.startGroup("a", "b", "c");
        group.writeValue("a", "first group");
        group.readValues("b");
        group.close();
        group.backUpDisk("b");
        for (String id : List.of("a", "b", "c")) {
            group.deleteDisk(id);
        }
        group.startGroup("a", "b", "c");
        group.writeValue("a", "second group");
        group.stopReplica("b");
        group.restoreDisk("b");
        group.startReplica("b");

        await().atMost(TestGroup.TIMEOUT)
                .untilAsserted(() ->
                        assertThatThrownBy(() -> group.confirmCurrent("b")).hasMessageContaining("different groups"));
        assertThat(group.getReplica("b").forceRecovery()).isPresent();
        assertThat(group.readValues("c")).containsExactly("second group");
    }

    @Test
    void emptyDiskRejoinsAGroupOfFiveWhileAnotherReplicaIsDown() throws Exception {
        group.startGroup("a", "b", "c", "d", "e");
        group.writeValue("a", "value");
        group.stopReplica("e");
        group.stopReplica("d");
        group.deleteDisk("d");
        group.startReplica("d");
        assertThat(group.readValues("d")).containsExactly("value");

        group.stopReplica("c");
        group.writeValue("d", "needs d");
        assertThat(group.readValues("a")).containsExactly("value", "needs d");
    }

    @Test
    void diskFromAGroupOfOneWaitsForTheConfiguredPeers() throws Exception {
        growToThreeAndRestoreReplicaA();
        group.partitionReplicas("a", "b");
        group.partitionReplicas("a", "c");
        group.startReplica("a");
        assertReplicaAKeepsItsTerm();
        assertThat(group.getReplica("a").getUnavailableReason().orElseThrow()).contains("replicas [b, c]");

        group.healPartitions();
        assertThat(group.readValues("a")).containsExactly("before backup", "after backup");
    }

    @Test
    void diskFromAGroupOfOneHoldsNoElectionBehindItsFence() throws Exception {
        growToThreeAndRestoreReplicaA();
        group.blockRequests("b", "a");
        group.blockRequests("c", "a");
        group.startReplica("a");
        TestGroup.retryUntilSuccess(() -> group.getReplica("a").createReport().fence());
        assertReplicaAKeepsItsTerm();

        group.healPartitions();
        assertThat(group.readValues("a")).containsExactly("before backup", "after backup");
    }

    /** A restored machine has its old options too. The long timeout gives the leader 16 s to reach it. */
    @Test
    void diskAndPeersFromAGroupOfOneWaitWhileALeaderSendsAppends() throws Exception {
        growToThreeAndRestoreReplicaA();
        group.setPeers(List.of("a"));
        group.setElectionTimeoutMs(5_000);
        group.startReplica("a");
        await().atMost(TestGroup.TIMEOUT)
                .until(() ->
                        group.getReplica("a").getUnavailableReason().orElse("").contains("--peers lacks"));
        assertReplicaAKeepsItsTerm();

        group.stopReplica("a");
        group.setPeers(List.of("a", "b", "c"));
        group.setElectionTimeoutMs(ReplicaSettings.DEFAULT_ELECTION_TIMEOUT_MS);
        group.startReplica("a");
        assertThat(group.readValues("a")).containsExactly("before backup", "after backup");
    }

    /** Leaves b and c running, and a stopped with a disk whose membership is a alone. */
    private void growToThreeAndRestoreReplicaA() throws IOException {
        group.startGroup("a");
        group.writeValue("a", "before backup");
        group.stopReplica("a");
        group.backUpDisk("a");
        group.startReplica("a");
        group.readValues("a");
        List<String> members = List.of("a", "b", "c");
        group.startJoiningReplica("b", members);
        group.startJoiningReplica("c", members);
        TestGroup.retryUntilSuccess(() ->
                group.getReplica("a").setMembers(group.getAddresses(members)).get());
        group.readValues("b");
        group.readValues("c");
        group.stopReplica("a");
        group.writeValue("b", "after backup");
        group.restoreDisk("a");
    }

    private void assertReplicaAKeepsItsTerm() {
        long term = group.getReplica("a").createReport().term();
        assertNoReplicaServes("a");
        assertThat(group.getReplica("a").createReport().isLeader()).isFalse();
        assertThat(group.getReplica("a").createReport().term()).isEqualTo(term);
    }

    private void transferLeadership(String targetId) {
        await().atMost(TestGroup.TIMEOUT).ignoreExceptions().until(() -> {
            String leaderId = group.awaitLeader();
            if (!leaderId.equals(targetId)) {
                group.getReplica(leaderId).transferLeadership(targetId).get();
            }
            return leaderId.equals(targetId);
        });
    }

    /** Commits a write on a and b while c is down, reboots all three, and takes the write from b's disk. */
    private void commitWriteThatOnlyReplicaAKeeps(Disk disk) throws IOException {
        group.startGroup("a", "b", "c");
        group.writeValue("a", "before backup");
        group.readValues("b");
        group.readValues("c");
        group.stopReplica("b");
        group.backUpDisk("b");
        group.startReplica("b");
        group.readValues("b");
        group.stopReplica("c");
        group.writeValue("a", "after backup");
        group.stopReplica("a");
        group.stopReplica("b");
        for (String id : List.of("a", "b", "c")) {
            group.simulateReboot(id);
        }
        if (disk == Disk.OLD) {
            group.restoreDisk("b");
        } else {
            group.deleteDisk("b");
        }
    }

    private void restartWithEmptyDisk(String id) throws IOException {
        group.stopReplica(id);
        group.simulateReboot(id);
        group.deleteDisk(id);
        group.startReplica(id);
    }

    private void assertNoReplicaServes(String... ids) {
        long endNanos = System.nanoTime() + OBSERVATION.toNanos();
        await().atMost(TestGroup.TIMEOUT).pollInSameThread().until(() -> {
            for (String id : ids) {
                assertThatThrownBy(() -> group.confirmCurrent(id), "read on %s", id)
                        .hasCauseInstanceOf(UnavailableException.class);
            }
            return System.nanoTime() - endNanos > 0;
        });
    }
}
