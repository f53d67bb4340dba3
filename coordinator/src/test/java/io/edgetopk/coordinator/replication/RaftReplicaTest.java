package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftReplicaTest {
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
    void singleReplicaRestartsFromSnapshotAndRefusesDamagedOne() throws Exception {
        group.setSnapshotThresholdBytes(1);
        group.startGroup("a");
        group.writeValue("a", "first");
        CommitResult duplicate =
                group.getReplica("a").submitCommand("first".getBytes(UTF_8)).get();
        assertThat(duplicate.refusal()).isEqualTo("duplicate first");
        TestGroup.retryUntilSuccess(() -> group.findSnapshots("a").get(0));
        group.writeValue("a", "second");
        group.stopReplica("a");

        group.startReplica("a");
        assertThat(group.readValues("a")).containsExactly("first", "second");
        assertThat(group.getStateMachine("a").isRestored).isTrue();

        group.stopReplica("a");
        for (Path snapshot : group.findSnapshots("a")) {
            Files.writeString(snapshot, "damaged");
        }
        assertThatThrownBy(() -> group.startReplica("a"))
                .isInstanceOf(IOException.class)
                .hasStackTraceContaining("MD5");
    }

    /** RATIS-2834. With a direct executor, the request to the successor has failed before Ratis examines its result. */
    @Test
    void leaderCommitsAfterATransferThatFailsAtOnce() throws Exception {
        group.setElectionTimeoutMs(1000);
        group.startGroup("a", "b", "c");
        String leaderId = group.awaitLeader();
        String successorId = group.getOtherPeers(leaderId).get(0);
        Object division = group.getNode(leaderId).getDivision();
        Field executor = division.getClass().getDeclaredField("serverExecutor");
        executor.setAccessible(true);
        Object originalExecutor = executor.get(division);
        executor.set(division, MoreExecutors.newDirectExecutorService());
        group.refuseTransfers();

        await().atMost(TestGroup.TIMEOUT)
                .untilAsserted(() -> assertThat(group.getReplica(leaderId).transferLeadership(successorId))
                        .failsWithin(TestGroup.TIMEOUT)
                        .withThrowableThat()
                        .withMessageContaining("transfers are refused"));
        executor.set(division, originalExecutor);

        assertThat(group.getReplica(leaderId).appendCommand("after".getBytes(UTF_8)))
                .succeedsWithin(TestGroup.TIMEOUT);
    }

    @Test
    void replicaRestartsFromItsSnapshotAfterAnInterruptedInstallation() throws Exception {
        group.setSnapshotThresholdBytes(1);
        group.startGroup("a");
        group.writeValue("a", "first");
        Path directory = TestGroup.retryUntilSuccess(
                        () -> group.findSnapshots("a").get(0))
                .getParent();
        group.stopReplica("a");
        Path replacedDirectory = Files.move(directory, Path.of(directory + ".tmp20270109"));

        group.startReplica("a");
        assertThat(group.readValues("a")).containsExactly("first");
        assertThat(group.getStateMachine("a").isRestored).isTrue();

        group.stopReplica("a");
        Files.createDirectory(replacedDirectory);
        group.startReplica("a");
        assertThat(replacedDirectory).doesNotExist();
    }

    @Test
    void everyReplicaReadsEveryCompletedWrite() throws Exception {
        group.startGroup("a", "b", "c");
        List<String> ids = List.of("a", "b", "c");
        for (int index = 0; index < 60; index++) {
            group.writeValue(ids.get(index % 3), "value" + index);
            assertThat(group.readValues(ids.get(index / 3 % 3))).hasSize(index + 1);
        }
    }

    @Test
    void replicaOfAnEarlierFormatStops() throws Exception {
        group.startGroup("a", "b", "c");
        group.getStateMachine("c").formatVersion = 0;
        await().atMost(TestGroup.TIMEOUT)
                .until(() -> !group.getStateMachine("c").fatalErrors.isEmpty());
        assertThat(group.getStateMachine("c").fatalErrors.get(0))
                .hasMessageContaining("up to 0, but the cluster is at level 1");
        assertThat(group.getStateMachine("b").fatalErrors).isEmpty();
    }

    @Test
    void replicaOfALaterFormatStopsWhileTheLogIsOld() throws Exception {
        group.startGroup("a", "b", "c");
        group.getStateMachine("c").hasOldLog = true;
        group.getStateMachine("c").formatVersion = 2;
        await().atMost(TestGroup.TIMEOUT)
                .until(() -> !group.getStateMachine("c").fatalErrors.isEmpty());
        assertThat(group.getStateMachine("c").fatalErrors.get(0)).hasMessageContaining("run an earlier release");
        assertThat(group.getStateMachine("b").fatalErrors).isEmpty();
    }

    @Test
    void wholeGroupRestartsOnOtherAddresses() throws Exception {
        group.startGroup("a", "b", "c");
        group.writeValue("a", "value");
        group.close();
        group.forgetAddresses();
        group.startGroup("a", "b", "c");
        assertThat(group.readValues("c")).containsExactly("value");
    }

    @Test
    void restartedReplicaRecoversAlthoughEachBarrierTimesOut() throws Exception {
        group.startGroup("a", "b", "c");
        String follower = group.getOtherPeers(group.awaitLeader()).get(0);
        group.stopReplica(follower);

        group.startReplica(follower);
        group.getStateMachine(follower).barrierDurationMs = 1500;

        await().atMost(TestGroup.TIMEOUT)
                .until(() -> group.getReplica(follower).createReport().isRecovered());
        group.getStateMachine(follower).barrierDurationMs = 0;
    }

    @Test
    void partitionedLeaderServesNoRead() throws Exception {
        group.startGroup("a", "b", "c");
        String leader = group.awaitLeader();
        List<String> others = group.getOtherPeers(leader);
        others.forEach(other -> group.partitionReplicas(leader, other));

        assertThatThrownBy(() -> group.confirmCurrent(leader)).hasCauseInstanceOf(UnavailableException.class);
        group.writeValue(others.get(0), "during partition");
        assertThatThrownBy(() -> group.confirmCurrent(leader)).hasCauseInstanceOf(UnavailableException.class);

        group.healPartitions();
        assertThat(group.readValues(leader)).containsExactly("during partition");
    }

    @Test
    void leaderAndFollowerInAMinorityOfFiveServeNoRead() throws Exception {
        group.startGroup("a", "b", "c", "d", "e");
        String leader = group.awaitLeader();
        List<String> others = group.getOtherPeers(leader);
        List<String> minority = List.of(leader, others.get(0));
        for (String id : minority) {
            others.subList(1, others.size()).forEach(other -> group.partitionReplicas(id, other));
        }
        for (String id : minority) {
            assertThatThrownBy(() -> group.confirmCurrent(id)).hasCauseInstanceOf(UnavailableException.class);
        }
    }

    @Test
    void readIndexAppendsNoEntry() throws Exception {
        group.startGroup("a", "b", "c");
        RaftReplica follower =
                group.getReplica(group.getOtherPeers(group.awaitLeader()).get(0));
        await().atMost(TestGroup.TIMEOUT).ignoreExceptions().until(() -> {
            LogPosition lastEntry = follower.createReport().lastEntry();
            for (int count = 0; count < 10; count++) {
                assertThat(follower.awaitReadPoint().get()).isPresent();
            }
            return follower.createReport().lastEntry().equals(lastEntry);
        });
    }

    @Test
    void peerWithSiteCertificateIsRefused() throws Exception {
        group.startGroup("a");
        String address = group.getAddresses(List.of("a")).get("a");
        try (var coordinator = new PeerClient(group.createSettings("a", NodeRole.COORDINATOR));
                var site = new PeerClient(group.createSettings("a", NodeRole.SITE))) {
            assertThat(coordinator
                            .callPeer(address, PeerMethods.PROBE, "b", 30_000)
                            .get()
                            .id())
                    .isEqualTo("a");
            assertThatThrownBy(site.callPeer(address, PeerMethods.PROBE, "b", 30_000)::get)
                    .hasCauseInstanceOf(UnavailableException.class);
        }
    }

    @Test
    void dataDirectoryBelongsToOneRunningReplica() throws Exception {
        Path directory = group.getDataDirectory("a");
        try (var ignored = DataDirectory.open(directory, "a")) {
            assertThatThrownBy(() -> DataDirectory.open(directory, "a")).hasMessageContaining("is locked");
        }
        assertThatThrownBy(() -> DataDirectory.open(directory, "b")).hasMessageContaining("id a', expected");
    }

    @Test
    void portInUseIsReported() throws Exception {
        group.setPeers(List.of("a"));
        int port =
                group.createSettings("a", NodeRole.COORDINATOR).listenAddress().getPort();
        try (var ignored = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> group.startReplica("a"))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining(":" + port)
                    .hasStackTraceContaining("Address already in use");
        }
    }
}
