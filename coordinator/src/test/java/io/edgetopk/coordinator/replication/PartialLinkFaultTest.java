package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults between replicas that let the leader's heartbeats pass. */
class PartialLinkFaultTest {
    private static final int LARGE_ENTRY_BYTES = 3 << 20;

    @Test
    void followerIsUnavailableWhileItCannotCallTheLeader(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.startGroup("a", "b", "c");
            String followerId = group.getOtherPeers(group.awaitLeader()).get(0);
            RaftReplica follower = group.getReplica(followerId);
            group.getOtherPeers(followerId).forEach(id -> group.blockRequests(followerId, id));

            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> follower.getUnavailableReason().orElse("").contains("cannot call leader"));
            group.healPartitions();
            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> follower.getUnavailableReason().isEmpty());
        }
    }

    @Test
    void followerOfFiveIsUnavailableWhileItCanCallOnlyTheLeader(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.startGroup("a", "b", "c", "d", "e");
            RaftReplica follower = await().atMost(TestGroup.TIMEOUT.multipliedBy(3))
                    .until(() -> findReplicaWithoutMajority(group), Objects::nonNull);

            group.healPartitions();
            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> follower.getUnavailableReason().isEmpty());
        }
    }

    /** Blocks a follower's calls to the other followers. It returns null after an election, which changes who they are. */
    private static RaftReplica findReplicaWithoutMajority(TestGroup group) {
        group.healPartitions();
        String leaderId = group.awaitLeader();
        List<String> followerIds = group.getOtherPeers(leaderId);
        followerIds.forEach(id -> group.blockRequests(followerIds.get(0), id));
        RaftReplica follower = group.getReplica(followerIds.get(0));
        BooleanSupplier hasNoMajority = () -> follower.getUnavailableReason()
                .orElse("")
                .contains("cannot call replicas " + followerIds.subList(1, 4));
        await().atMost(TestGroup.TIMEOUT)
                .until(() -> hasNoMajority.getAsBoolean()
                        || !group.getReplica(leaderId).getLeadership().isSelf());
        return hasNoMajority.getAsBoolean() ? follower : null;
    }

    @Test
    void followerWhoseEntriesAreSlowGetsHeartbeatsAndNoSecondCopy(@TempDir Path directory) throws Exception {
        var release = new CompletableFuture<Void>();
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(3_000);
            group.startGroup("a", "b", "c");
            String leaderId = group.awaitLeader();
            String followerId = group.getOtherPeers(leaderId).get(0);
            var heartbeatCount = new AtomicInteger();
            List<Long> largeEntryTerms = new CopyOnWriteArrayList<>();
            group.setAppendListener((targetId, append) -> {
                if (targetId.equals(followerId) && append.getEntriesCount() == 0) {
                    heartbeatCount.incrementAndGet();
                } else if (targetId.equals(followerId)) {
                    release.join();
                    if (append.getSerializedSize() > LARGE_ENTRY_BYTES) {
                        largeEntryTerms.add(append.getLeaderTerm());
                    }
                }
            });
            try {
                for (String value : List.of("first", "x".repeat(LARGE_ENTRY_BYTES), "last")) {
                    group.writeValue(leaderId, value);
                }
                Thread.sleep(5000); // Longer than Ratis's default timeout of an append.
                heartbeatCount.set(0);
                await().atMost(TestGroup.TIMEOUT).until(() -> heartbeatCount.get() >= 2);
            } finally {
                release.complete(null);
            }

            assertThat(group.readValues(followerId)).contains("last");
            assertThat(largeEntryTerms).doesNotHaveDuplicates();
        }
    }

    @Test
    void leaderWhoseEntriesReachNoFollowerIsReplaced(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setElectionTimeoutMs(1_000);
            group.startGroup("a", "b", "c");
            String leader = group.awaitLeader();
            group.dropEntriesFrom(leader);

            group.writeValue(leader, "after the fault");
            assertThat(group.awaitLeader()).isNotEqualTo(leader);
            assertThat(group.readValues(leader)).contains("after the fault");
        }
    }
}
