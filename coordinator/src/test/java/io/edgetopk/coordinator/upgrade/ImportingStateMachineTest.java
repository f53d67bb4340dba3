package io.edgetopk.coordinator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.coordinator.replication.Leadership;
import io.edgetopk.coordinator.replication.RecoveryState;
import io.edgetopk.coordinator.replication.ReplicatedStateMachine;
import io.edgetopk.coordinator.replication.UnavailableException;
import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.ByteSource;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas share one list as their log. */
class ImportingStateMachineTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long CLUSTER_ID = 77;

    /** Their records take three chunks. */
    private static final List<String> SITE_IDS =
            IntStream.range(0, 8000).mapToObj("%0100d"::formatted).toList();

    private static final String EMPTY_SNAPSHOT_OF_FORMAT_5 =
            "MAAAAAAAAAAAIYAAAAAAAAAAYAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAGP+1nZGVmYXVsdFGAa2V5gMCBlAAAAAAAAAABtEAAAAmJaAZh4MA=";

    private final List<Entry> log = new CopyOnWriteArrayList<>();

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Entry(long term, byte[] command) {}

    /** The barrier and the chunks are four entries, and the leader is lost after some of them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void nextLeaderRepeatsAnInterruptedImportAndARestartReplaysIt(int committedCount) {
        log.add(new Entry(1, createOldInitialization(SITE_IDS)));
        var first = new Replica();
        var second = new Replica();

        first.lead(2, committedCount);
        await().atMost(TIMEOUT).until(() -> first.hasLostLeadership);
        second.applyLog();
        assertThat(second.machine.findImportReason()).isPresent();
        assertThat(first.wasLeader || second.wasLeader).isFalse();
        second.lead(3, Integer.MAX_VALUE);
        await().atMost(TIMEOUT).until(() -> second.wasLeader);

        assertThat(log).hasSize(1 + committedCount + 4);
        for (Replica replica : List.of(first, second, new Replica())) {
            replica.applyLog();
            assertThat(replica.machine.findImportReason()).isEmpty();
            assertThat(replica.protocol.getSites()).hasSameSizeAs(SITE_IDS);
            assertThat(replica.protocol.createSnapshot()).isEqualTo(second.protocol.createSnapshot());
        }
    }

    @Test
    void rollbackThatAReplicaReportsDuringTheImportTakesEffectAfterIt() {
        byte[] barrier = Commands.createBarrierAfterRestart(Barrier.Cause.ROLLBACK);
        log.add(new Entry(1, createInitializationOfFormat5(CLUSTER_ID)));
        log.add(new Entry(2, barrier));
        var leader = new Replica();

        leader.lead(2, Integer.MAX_VALUE);

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(leader.liveCommands).containsExactly(barrier));
    }

    @Test
    void chunkOfAnotherTermDoesNotCompleteASnapshot() {
        List<byte[]> commands =
                ImportChunks.createCommands(List.of(new byte[7], new byte[ImportChunks.MAX_CHUNK_BYTES]));
        var chunks = new ImportChunks();

        assertThat(chunks.addChunk(2, commands.get(1))).isFalse();
        assertThat(chunks.addChunk(2, commands.get(0))).isFalse();
        assertThat(chunks.addChunk(3, commands.get(1))).isFalse();
        assertThat(chunks.addChunk(2, commands.get(1))).isTrue();
        assertThat(chunks.takeSnapshot()).hasSize(7 + ImportChunks.MAX_CHUNK_BYTES);
    }

    /** The import would not include their effects, so none may be confirmed. */
    @Test
    void commandsAreRefusedOnceTheOldLogHasEnded() {
        ImportingStateMachine machine = new Replica().machine;
        assertThat(machine.applyCommand(0, 1, 0, 0, createOldInitialization(List.of())))
                .isEmpty();
        assertThat(machine.hasAppliedOwnFormat()).isFalse();

        assertThat(machine.applyCommand(1, 2, 0, 0, Commands.initialize(5, List.of())))
                .get()
                .asString()
                .contains("importing");
        assertThat(machine.applyCommand(2, 2, 0, 0, createOldInitialization(List.of())))
                .get()
                .asString()
                .contains("earlier release: upgrade");
        assertThat(machine.hasAppliedOwnFormat()).isTrue();
    }

    @Test
    void followerInAnImportTakesTheLeadersLaterSnapshot() {
        log.add(new Entry(1, createOldInitialization(List.of("s1"))));
        var follower = new Replica();
        follower.applyLog();
        var leader = new Replica();
        leader.lead(2, Integer.MAX_VALUE);
        await().atMost(TIMEOUT).until(() -> leader.wasLeader);

        follower.machine.restoreSnapshot(log.size() - 1, ByteSource.of(leader.protocol.createSnapshot()));

        assertThat(follower.machine.findImportReason()).isEmpty();
        assertThat(follower.protocol.getClusterId()).hasValue(CLUSTER_ID);
    }

    @Test
    void logOfFormat5IsImportedAndThenRefusesThatFormat() {
        log.add(new Entry(1, createInitializationOfFormat5(CLUSTER_ID)));
        var leader = new Replica();
        leader.applyLog();
        assertThat(leader.machine.hasAppliedOwnFormat()).isFalse();
        assertThat(leader.protocol.getClusterId()).isEmpty();

        leader.lead(2, Integer.MAX_VALUE);
        await().atMost(TIMEOUT).until(() -> leader.wasLeader);

        assertThat(leader.protocol.getClusterId()).hasValue(CLUSTER_ID);
        assertThat(leader.machine.applyCommand(log.size(), 2, 0, 0, createBarrierOfFormat5()))
                .get()
                .asString()
                .contains("earlier release: upgrade");
    }

    /** Release 0.5 has begun to import a log of 0.4, and has stopped before its last chunk or before its first snapshot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importOfRelease05IsContinued(boolean isComplete) {
        log.add(new Entry(1, createOldInitialization(List.of())));
        log.add(new Entry(2, createBarrierOfFormat5()));
        if (isComplete) {
            ImportChunks.createCommands(List.of(Base64.getDecoder().decode(EMPTY_SNAPSHOT_OF_FORMAT_5)))
                    .forEach(chunk -> log.add(new Entry(2, chunk)));
            log.add(new Entry(2, createInitializationOfFormat5(CLUSTER_ID + 1)));
        }
        var leader = new Replica();
        leader.applyLog();
        assertThat(leader.machine.hasAppliedOwnFormat()).isFalse();

        leader.lead(3, Integer.MAX_VALUE);
        await().atMost(TIMEOUT).until(() -> leader.wasLeader);

        assertThat(leader.protocol.getClusterId()).hasValue(isComplete ? CLUSTER_ID + 1 : CLUSTER_ID);
    }

    private static byte[] createBarrierOfFormat5() {
        var writer = new BitWriter();
        IntStream.of(5, 0, 0).forEach(writer::writeUnsigned);
        return writer.toByteArray();
    }

    private static byte[] createInitializationOfFormat5(long clusterId) {
        var writer = new BitWriter();
        IntStream.of(5, 2).forEach(writer::writeUnsigned);
        writer.writeLong(clusterId);
        IntStream.of(32, 0).forEach(writer::writeUnsigned);
        return writer.toByteArray();
    }

    private static byte[] createOldInitialization(List<String> roster) {
        var writer = new BitWriter();
        writer.writeUnsigned(4);
        writer.writeUnsigned(2);
        writer.writeLong(CLUSTER_ID);
        writer.writeList(roster, writer::writeString);
        return writer.toByteArray();
    }

    /** The live state machine of one replica, and the tested one around it. */
    private final class Replica implements ReplicatedStateMachine {
        final CoordinatorProtocol protocol = new CoordinatorProtocol(new CoordinatorSettings(1, false, 1));
        final ImportingStateMachine machine = new ImportingStateMachine(this, this::appendCommand);
        final List<byte[]> liveCommands = new CopyOnWriteArrayList<>();
        volatile boolean wasLeader;
        volatile boolean hasLostLeadership;
        private long leaderTerm;
        private int remainingAppendCount;
        private int appliedCount;

        synchronized void lead(long term, int appendCount) {
            applyLog();
            leaderTerm = term;
            remainingAppendCount = appendCount;
            machine.handleLeadershipChanged(new Leadership(term, "self", true));
        }

        synchronized void applyLog() {
            for (; appliedCount < log.size(); appliedCount++) {
                Entry entry = log.get(appliedCount);
                machine.applyCommand(appliedCount, entry.term(), 0, 0, entry.command());
            }
        }

        private synchronized CompletableFuture<?> appendCommand(byte[] command) {
            if (remainingAppendCount-- <= 0) {
                machine.handleLeadershipChanged(new Leadership(leaderTerm + 1, null, false));
                hasLostLeadership = true;
                return CompletableFuture.failedFuture(new UnavailableException("not the leader"));
            }
            log.add(new Entry(leaderTerm, command));
            applyLog();
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public Optional<String> applyCommand(long logIndex, long term, long monotonicMs, long epochMs, byte[] command) {
            liveCommands.add(command);
            protocol.handleCommitted(new Stamp(term, monotonicMs, epochMs), command, 0);
            return protocol.getLastCommandError();
        }

        @Override
        public Stream<byte[]> captureSnapshot() {
            return protocol.captureSnapshot();
        }

        @Override
        public void restoreSnapshot(long logIndex, ByteSource snapshot) {
            protocol.restoreSnapshot(snapshot.toByteArray());
        }

        @Override
        public byte[] createBarrierCommand(RecoveryState recoveryState) {
            return recoveryState == RecoveryState.ROLLED_BACK
                    ? Commands.createBarrierAfterRestart(Barrier.Cause.ROLLBACK)
                    : Commands.createBarrier();
        }

        @Override
        public int getFormatVersion() {
            return FormatVersion.LATEST;
        }

        @Override
        public void handleLeadershipChanged(Leadership leadership) {
            wasLeader |= leadership.isSelf();
        }

        @Override
        public void handleFatalError(Throwable cause) {
            throw new AssertionError(cause);
        }
    }
}
