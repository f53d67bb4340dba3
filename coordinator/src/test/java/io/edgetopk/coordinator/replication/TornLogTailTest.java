package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TornLogTailTest {
    private static final int SECTOR_BYTES = 512;
    private static final int ENTRY_BYTES = 4_000;

    private TestGroup group;
    private Path segment;

    @BeforeEach
    void writeLog(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        group.startGroup("a");
        group.writeValue("a", "synced");
        group.stopReplica("a");
        segment = findOpenSegment("a");
    }

    private Path findOpenSegment(String id) throws IOException {
        try (var files = Files.walk(group.getDataDirectory(id))) {
            return files.filter(file -> file.toString().contains("log_inprogress_"))
                    .findAny()
                    .orElseThrow();
        }
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, ENTRY_BYTES / 2, ENTRY_BYTES - 1})
    void replicaStartsWithoutAnEntryThatLacksASector(int lostOffset) throws IOException {
        byte[] synced = Files.readAllBytes(segment);
        byte[] torn = Arrays.copyOf(synced, synced.length + 2 * ENTRY_BYTES);
        Arrays.fill(torn, synced.length, synced.length + ENTRY_BYTES, (byte) 'x');
        // The length takes two bytes, and the checksum four.
        CodedOutputStream.newInstance(torn, synced.length, 2).writeUInt32NoTag(ENTRY_BYTES - 6);
        int sectorStart = (synced.length + lostOffset) / SECTOR_BYTES * SECTOR_BYTES;
        Arrays.fill(torn, Math.max(sectorStart, synced.length), sectorStart + SECTOR_BYTES, (byte) 0);
        Files.write(segment, torn);

        group.startReplica("a");
        group.writeValue("a", "later");
        group.stopReplica("a");
        group.startReplica("a");

        assertThat(group.readValues("a")).containsExactly("synced", "later");
    }

    /** Zeros from an entry's first byte on are also what the end of an intact log looks like. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void zerosInACommittedEntryFailTheStartAndLeaveTheFile(boolean areAllEntriesLost) throws IOException {
        group.startReplica("a");
        group.writeValue("a", "y".repeat(ENTRY_BYTES));
        group.stopReplica("a");
        segment = findOpenSegment("a");
        byte[] damaged = Files.readAllBytes(segment);
        int sectorStart = (new String(damaged, ISO_8859_1).indexOf("yyyy") / SECTOR_BYTES + 1) * SECTOR_BYTES;
        if (areAllEntriesLost) {
            Arrays.fill(damaged, SegmentedRaftLogFormat.getHeaderLength(), damaged.length, (byte) 0);
        } else {
            Arrays.fill(damaged, sectorStart, sectorStart + SECTOR_BYTES, (byte) 0);
        }
        Files.write(segment, damaged);

        assertThatThrownBy(() -> group.startReplica("a"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("is damaged");
        assertThat(segment).hasBinaryContent(damaged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyOrDeletedSegmentWithCommittedEntriesFailsTheStart(boolean isDeleted) throws IOException {
        if (isDeleted) {
            Files.delete(segment);
        } else {
            Files.write(segment, new byte[0]);
        }

        assertThatThrownBy(() -> group.startReplica("a"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("is damaged");
    }

    @Test
    void replicaStartsWithALinkedRaftDirectory(@TempDir Path otherDisk) throws IOException {
        Path raftDirectory = group.getDataDirectory("a").resolve("raft");
        Files.createSymbolicLink(raftDirectory, Files.move(raftDirectory, otherDisk.resolve("raft")));

        group.startReplica("a");

        assertThat(group.readValues("a")).containsExactly("synced");
    }

    /** Only root may read that directory. The test can run as root, so a cycle makes it unreadable. */
    @Test
    void replicaStartsWithLostAndFoundInItsRaftVolume() throws IOException {
        Path lostAndFound = Files.createDirectory(group.getDataDirectory("a").resolve("raft/lost+found"));
        Files.createSymbolicLink(lostAndFound.resolve("cycle"), lostAndFound);

        group.startReplica("a");

        assertThat(group.readValues("a")).containsExactly("synced");
    }

    /** Opening it again would fail here, as it does in a process without a free descriptor. */
    @Test
    void commitMarkIsWrittenWithoutOpeningItsFile(@TempDir Path directory) throws IOException {
        try (CommitMark mark = CommitMark.open(directory.resolve("before"))) {
            Files.move(directory.resolve("before"), directory.resolve("after"));
            mark.writeIndex(7, /* isSynced= */ true);
        }
        try (CommitMark mark = CommitMark.open(directory.resolve("after"))) {
            assertThat(mark.getIndex()).isEqualTo(7);
        }
    }

    @Test
    void followerRejoinsWithALogThatEndsBeforeItsSnapshot(@TempDir Path directory) throws Exception {
        group.close();
        group = new TestGroup(directory);
        group.setElectionTimeoutMs(3_000);
        group.setSnapshotThresholdBytes(1);
        group.startGroup("a", "b", "c");
        String leader = group.awaitLeader();
        String follower = group.getOtherPeers(leader).get(0);
        RaftNode node = group.getNode(follower);
        group.writeValue(leader, "y".repeat(ENTRY_BYTES));
        long damagedIndex = group.getNode(leader).getLastEntry().index();
        await().atMost(TestGroup.TIMEOUT).until(() -> {
            group.writeValue(leader, UUID.randomUUID().toString());
            return node.getSnapshotIndex() > damagedIndex;
        });
        group.stopReplica(follower);
        Path file = findOpenSegment(follower);
        byte[] damaged = Files.readAllBytes(file);
        int sectorStart = (new String(damaged, ISO_8859_1).indexOf("yyyy") / SECTOR_BYTES + 1) * SECTOR_BYTES;
        Arrays.fill(damaged, sectorStart, sectorStart + SECTOR_BYTES, (byte) 0);
        Files.write(file, damaged);

        group.startReplica(follower);

        assertThat(group.readValues(follower)).isEqualTo(group.readValues(leader));
    }

    @Test
    void changedByteFailsTheStartAndLeavesTheFile() throws IOException {
        byte[] damaged = Files.readAllBytes(segment);
        damaged[new String(damaged, ISO_8859_1).indexOf("synced")] = 'x';
        damaged = Arrays.copyOf(damaged, damaged.length + 4 * SECTOR_BYTES);
        Files.write(segment, damaged);

        assertThatThrownBy(() -> group.startReplica("a"))
                .isInstanceOf(IOException.class)
                .hasStackTraceContaining("checksum");
        assertThat(segment).hasBinaryContent(damaged);
    }
}
