package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("system")
class NonMemberVoterTest {
    private static final int ELECTION_TIMEOUT_MS = 2_000;

    /** The new replica has the longest log, and needs the vote of a follower that has not heard of it. */
    @Test
    void threeOfFourReplicasElectALeaderAfterAnInterruptedAddition(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(ELECTION_TIMEOUT_MS);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            String informed = group.getOtherPeers(leader).get(0);
            String uninformed = group.getOtherPeers(leader).get(1);
            List<String> members = List.of("a", "b", "c", "d");
            group.startJoiningReplica("d", members);
            group.blockAppendsAtChange(uninformed);
            // A request that fails before the change has begun leaves the leader its majority.
            await().atMost(TestGroup.TIMEOUT).until(() -> {
                group.getReplica(leader)
                        .setMembers(group.getAddresses(members))
                        .handle((result, failure) -> result)
                        .get();
                return group.getReplica(leader).createReport().collectMembers().containsKey("d");
            });
            group.blockAppends(informed);
            var unused = group.getReplica(leader).submitCommand("only at d".getBytes(UTF_8));
            await().atMost(TestGroup.TIMEOUT).until(() -> !isLeader(group, leader));
            group.stopReplica(leader);
            assumeTrue(
                    getLastIndex(group, "d") > getLastIndex(group, informed)
                            && getLastIndex(group, informed) > getLastIndex(group, uninformed)
                            && !group.getReplica(uninformed)
                                    .createReport()
                                    .collectMembers()
                                    .containsKey("d"),
                    "an election has disturbed the set-up");

            group.healPartitions();
            group.writeValue(informed, "value");
            assertThat(group.readValues(uninformed)).containsExactly("only at d", "value");
        }
    }

    private static boolean isLeader(TestGroup group, String id) {
        return group.getReplica(id).getLeadership().isSelf();
    }

    private static long getLastIndex(TestGroup group, String id) {
        return group.getReplica(id).createReport().lastEntry().index();
    }
}
