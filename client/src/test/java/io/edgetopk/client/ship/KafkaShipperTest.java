package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.client.FakeSite;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.ship.KafkaCommits.Commit;
import io.edgetopk.client.ship.KafkaCommits.Kind;
import io.edgetopk.client.ship.KafkaTestLog.State;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that {@link KafkaModelTest} leaves out, because they need an operator or data of an earlier release. */
class KafkaShipperTest {
    private static final TopicPartition FIRST_ID = new TopicPartition(KafkaTestCluster.TOPIC, 0);

    @AutoClose
    private final KafkaTestSystem system = new KafkaTestSystem(0, 2);

    private final KafkaTestCluster kafka = system.kafka;
    private final List<String> expectedKeys = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1, 2})
    void continuesTheStreamAndCommitOfRelease05(int lostBatchCount) throws IOException {
        shipLikeRelease05();
        if (lostBatchCount >= 0) {
            system.site.resetLog(lostBatchCount);
        }
        system.startsAtEnd = true;
        produceKeys(0, 3);
        produceKeys(1, 3);

        assertComplete();
    }

    @Test
    void flagsALostLogOfRelease05WhoseFloorNoCommitHas() throws IOException {
        shipLikeRelease05();
        kafka.resetOffsets(0);
        assertComplete();

        system.site.resetLog(Integer.MAX_VALUE);
        expectedKeys.clear();
        produceKeys(0, 3);

        assertFlagged(0);
        assertThat(system.notices).singleElement().asString().contains("access-0", "before offset 9", "not sent again");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 150})
    void lostLogGetsEveryRecordOfAnOutageOfAnyLength(int lineCount) throws IOException {
        system.site.setMaxBodySize(8200);
        expectedKeys.addAll(system.createKeys(205));
        appendValue(String.join("\n", expectedKeys)); // Its refusal halves the size of a batch.

        assertComplete();
        system.site.sealCut();
        for (int batch = 0; batch < KafkaCheckpoints.MAX_COUNT + 10; batch++) {
            List<String> keys = system.createKeys(lineCount);
            appendValue(String.join("\n", keys));
            expectedKeys.addAll(keys);
            produceKeys(1, 1);
            system.runRounds(1);
        }

        system.site.resetLog(0);
        system.runRounds(20);

        assertComplete();
    }

    @Test
    void discardedLogRestartsAtItsFloorAfterAResetOfTheOffsets() throws IOException {
        system.startsAtEnd = true;
        system.produceKeys(0, 3, State.COMMITTED);
        assertComplete();
        produceKeys(0, 3);
        assertComplete();
        system.stopShippers();
        kafka.resetOffsets(0);
        assertComplete();

        system.site.resetLog(Integer.MAX_VALUE);

        assertComplete();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheFirstTopicWithAnIdContinuesTheStreamsWithoutOne(boolean isStopped) throws IOException {
        kafka.topicId = Uuid.ZERO_UUID;
        produceKeys(0, 3);
        assertComplete();
        if (isStopped) {
            system.stopShippers();
        }
        kafka.assignTopicId();
        produceKeys(0, 3);
        assertComplete();

        system.stopShippers();
        kafka.createTopic(2);
        produceKeys(0, 10);
        assertComplete();
    }

    @Test
    void ignoresACommitThatWasMeantForTheTopicsPredecessor() throws IOException {
        system.startsAtEnd = true;
        system.produceKeys(0, 5, State.COMMITTED);
        assertComplete();
        system.stopShippers();
        Map<TopicPartition, OffsetAndMetadata> lateCommits = Map.copyOf(kafka.committed);

        kafka.createTopic(2);
        kafka.committed.putAll(lateCommits);
        produceKeys(0, 10);

        assertComplete();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsATopicThatALostLogCanHaveUntilAnOperatorSetsItsOffsets(boolean isGroupDeleted) throws IOException {
        produceKeys(0, 5);
        produceKeys(1, 5);
        assertComplete();
        system.stopShippers();
        if (isGroupDeleted) {
            kafka.committed.clear();
        } else {
            kafka.resetOffsets(0);
        }
        system.site.resetLog(0);
        List<String> laterKeys = system.produceKeys(0, 2, State.COMMITTED);

        for (int run = 0; run < 2; run++) {
            assertFlagged(0, 1);
            system.stopShippers();
        }
        assertThat(system.notices).hasSize(4).allMatch(notice -> notice.contains("is held"));

        kafka.resetOffsets(5);
        expectedKeys.addAll(laterKeys);
        assertComplete();
    }

    @Test
    void holdsNoTopicBecauseOfAnotherSitesLog() throws IOException {
        system.site.retireOtherSite();
        produceKeys(0, 3);

        assertComplete();
    }

    @Test
    void holdsNoPartitionWhoseRecordsAreNewerThanTheReset() throws IOException {
        expectedKeys.add("/other");
        sendRange("other", 0, 1, List.of("/other"));
        system.produceKeys(1, 1, State.COMMITTED);
        system.site.resetLog(0);
        kafka.timeMs = FakeSite.RESET_TIME_MS;
        produceKeys(0, 3);
        system.produceKeys(1, 1, State.COMMITTED);

        assertFlagged(1);
    }

    @Test
    void holdsNoEmptyTopicAndNoAddedPartitionOfAResetSite() throws IOException {
        expectedKeys.add("/other");
        sendRange("other", 0, 1, List.of("/other"));
        system.site.resetLog(0);
        assertComplete();

        system.stopShippers();
        kafka.addPartition();
        produceKeys(2, 3);
        assertComplete();
    }

    @Test
    void holdsAPartitionWhoseOffsetHasExpiredAlone() throws IOException {
        produceKeys(0, 3);
        produceKeys(1, 3);
        assertComplete();
        system.stopShippers();
        kafka.committed.remove(FIRST_ID);
        system.site.resetLog(0);

        assertFlagged(0);
    }

    @Test
    void flagsDeletedRecordsThroughRestartsUntilTheOffsetsAreReset() throws IOException {
        assertComplete();
        system.stopShippers();
        system.produceKeys(0, 10, State.COMMITTED);
        kafka.logs.get(0).startOffset = 10;
        produceKeys(0, 1);

        for (int run = 0; run < 2; run++) {
            assertFlagged(0);
            system.stopShippers();
        }
        assertThat(system.notices).singleElement().asString().contains("access-0", "offsets 0 to 9");

        kafka.resetOffsets(0);
        assertComplete();
    }

    @Test
    void onlyWarnsOfDeletedOffsetsThatRelease05MayHavePassed() throws IOException {
        shipLikeRelease05();
        kafka.logs.get(0).append(null, State.COMMITTED, kafka.timeMs);
        kafka.logs.get(0).startOffset = 10;
        system.produceKeys(1, 3, State.COMMITTED);
        kafka.logs.get(1).startOffset = 3;

        assertComplete();
        assertThat(system.notices).hasSize(2).allMatch(notice -> notice.contains("has deleted the offsets"));

        system.stopShippers();
        system.produceKeys(1, 1, State.COMMITTED);
        kafka.logs.get(1).startOffset = 4;
        assertFlagged(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionOfRejectedRecordsIsAGapOnlyWithLaterOnes(boolean hasLaterRecord) throws IOException {
        system.formatQuery = "format=json&key_field=path";
        system.allowsMismatches = true;
        appendValue("{");
        system.runRounds(3);
        kafka.logs.get(0).append(null, State.COMMITTED, kafka.timeMs);
        assertComplete();
        system.stopShippers();
        if (hasLaterRecord) {
            appendValue("{\"path\":\"/deleted\"}");
        }
        kafka.logs.get(0).startOffset = kafka.logs.get(0).entries.size();

        assertFlagged(hasLaterRecord ? new Integer[] {0} : new Integer[0]);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flagsDeletedRecordsOfAPartitionThatIsNewerThanTheStart(boolean isTopicNew) throws IOException {
        assertComplete();
        system.stopShippers();
        if (isTopicNew) {
            kafka.createTopic(2);
        }
        kafka.addPartition();
        system.produceKeys(2, 3, State.COMMITTED);
        kafka.logs.get(2).startOffset = 3;
        produceKeys(2, 2);

        assertFlagged(2);
    }

    @Test
    void flagsTheRecordsThatRetentionDeletesDuringAHold() throws IOException {
        expectedKeys.add("/other");
        sendRange("other", 0, 1, List.of("/other"));
        system.produceKeys(0, 3, State.COMMITTED);
        system.site.resetLog(0);
        assertFlagged(0);
        system.stopShippers();

        kafka.timeMs = FakeSite.RESET_TIME_MS;
        system.produceKeys(0, 3, State.COMMITTED);
        kafka.logs.get(0).startOffset = 6;
        produceKeys(0, 2);

        assertFlagged(0);
    }

    /** Asserts the symptom of a known issue: the checkpoints describe the log before the restore, whose watermarks another sender has reused. */
    @Test
    void knownBugLogThatIsRestoredAndLostWhileShipIsStoppedSkipsRecords() throws IOException {
        assertComplete();
        FakeSite.Backup backup = system.site.createBackup();
        system.produceKeys(0, 1, State.COMMITTED);
        system.runRounds(3);
        system.stopShippers();
        system.site.restoreBackup(backup);
        expectedKeys.add("/other");
        sendRange("other", 0, 1, List.of("/other"));
        system.site.resetLog(0);

        assertComplete();
    }

    @Test
    void flagsATruncationWhoseDivergenceRetentionHasDeleted() throws IOException {
        produceKeys(0, 10);
        assertComplete();
        kafka.logs.get(0).electLeader(2);
        system.produceKeys(0, 3, State.COMMITTED);
        kafka.logs.get(0).startOffset = 5;
        produceKeys(0, 3);

        assertFlagged(0);
    }

    @Test
    void commitsPastATransactionsMarkerWhoseDeletionIsNoGap() throws IOException {
        expectedKeys.addAll(system.produceKeys(0, 3, State.OPEN));
        system.runRounds(3);
        kafka.logs.get(0).endTransaction(State.COMMITTED, kafka.timeMs);
        assertComplete();
        assertThat(kafka.committed.get(FIRST_ID).offset()).isEqualTo(4);

        system.stopShippers();
        kafka.logs.get(0).startOffset = 4;
        assertComplete();
        assertThat(system.notices).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionWithoutALeaderLagsAlone(boolean startsAtEnd) throws IOException {
        system.startsAtEnd = startsAtEnd;
        List<String> oldKeys = system.produceKeys(1, 3, State.COMMITTED);
        kafka.logs.get(1).hasLeader = false;
        system.startShipper();
        produceKeys(0, 3);
        system.runRounds(5);

        assertCounted();
        assertThat(system.getReports().values()).map(SenderReport::lagMs).containsExactly(0L, null);
        assertThat(kafka.leaderLookupCount).isZero();

        kafka.logs.get(1).electLeader(3);
        expectedKeys.addAll(startsAtEnd ? List.of() : oldKeys);
        assertComplete();
    }

    @Test
    void fromEndKeepsItsStartWhereverTheFirstRunIsKilled() throws IOException {
        for (int requestCount = 1; requestCount < 20; requestCount++) {
            try (var killed = new KafkaTestSystem(0, 2)) {
                killed.startsAtEnd = true;
                killed.produceKeys(0, 3, State.COMMITTED);
                killed.produceKeys(1, 3, State.COMMITTED);
                KafkaTestSystem.ShipperProcess process = killed.startShipper();
                var remainingCount = new AtomicInteger(requestCount);
                killed.kafka.requestListener = () -> {
                    if (remainingCount.decrementAndGet() == 0) {
                        throw new CancellationException();
                    }
                };
                assertThatThrownBy(() -> killed.runRounds(20)).isInstanceOf(CancellationException.class);
                killed.killShipper(process);
                boolean isStartRecorded = !killed.kafka.committed.isEmpty();
                List<String> keys = killed.produceKeys(1, 2, State.COMMITTED);

                killed.runRounds(5);

                assertThat(killed.site.getKeys()).isEqualTo(isStartRecorded ? keys : List.of());
            }
        }
    }

    @Test
    void countsATopicThatIsCreatedAgainOnBrokersWithoutIds() throws IOException {
        kafka.topicId = Uuid.ZERO_UUID;
        produceKeys(0, 10);
        assertComplete();

        kafka.createTopic(2);
        kafka.topicId = Uuid.ZERO_UUID;
        produceKeys(0, 4);
        assertComplete();
        system.stopShippers();
        produceKeys(0, 10);
        assertComplete();
    }

    /** Asserts the symptom of a known issue: without an id, nothing shows that a longer partition is another one. */
    @Test
    void knownBugLongerTopicThatIsCreatedAgainOnBrokersWithoutIdsLosesItsStart() throws IOException {
        kafka.topicId = Uuid.ZERO_UUID;
        produceKeys(0, 4);
        assertComplete();

        kafka.createTopic(2);
        kafka.topicId = Uuid.ZERO_UUID;
        system.produceKeys(0, 4, State.COMMITTED);
        produceKeys(0, 1);
        assertComplete();
    }

    @Test
    void sendsNoRecordWhileTheTopicsIdentityIsUnknown() throws IOException {
        assertComplete();
        kafka.hasMetadata = false;
        kafka.createTopic(2);
        List<String> keys = system.produceKeys(0, 3, State.COMMITTED);
        system.runRounds(3);
        kafka.hasMetadata = true;
        assertThatThrownBy(() -> system.runRounds(3)).hasMessageContaining("created again");
        system.stopShippers();

        expectedKeys.addAll(keys);
        assertComplete();
    }

    @Test
    void countsTheValidLinesOfRecordsWithMoreSyntaxErrorsThanARequestMayHave() throws IOException {
        system.formatQuery = "format=json&key_field=path";
        system.allowsMismatches = true;
        for (int lineCount : new int[] {30_000, 30_000, 110_000}) {
            appendValue("{'a'}\n".repeat(lineCount) + "{\"path\":\"/valid\"}");
            expectedKeys.add("/valid");
        }

        assertComplete();
    }

    @Test
    void runWithTheWrongFormatLeavesALargeRecordToTheNext() throws IOException {
        List<String> keys = system.createKeys(120_000);
        appendValue(String.join("\n", keys));
        system.formatQuery = "format=combined";
        assertComplete();
        system.stopShippers();

        system.formatQuery = "format=keys";
        expectedKeys.addAll(keys);
        assertComplete();
    }

    @Test
    void recordThatWasSentInPartIsNotSentWholeUnderALargerLimit() throws IOException {
        expectedKeys.addAll(system.createKeys(500));
        appendValue(String.join("\n", expectedKeys));
        system.site.setMaxBodySize(9000);
        system.site.setFaults(() -> FakeSite.Fault.LOSE_ACK);
        assertThatThrownBy(() -> system.runRounds(20)).isInstanceOf(IOException.class);
        assertThat(system.site.getKeys()).hasSizeBetween(1, 499);
        system.killShipper(system.processes.get(0));

        system.site.setMaxBodySize(Integer.MAX_VALUE);
        system.site.setFaults(() -> FakeSite.Fault.NONE);
        assertComplete();
    }

    @Test
    void commitsTheCheckpointsOfThousandsOfBusyPartitions() throws IOException {
        assertComplete();
        var checkpoints = new KafkaCheckpoints("0a", KafkaPosition.ZERO);
        for (long ack = 1; ack <= KafkaCheckpoints.MAX_COUNT; ack++) {
            checkpoints.addCheckpoint(ack * 40_000, KafkaPosition.ZERO.moveTo(Optional.of(7), ack * 1000), false);
        }
        Map<TopicPartition, Commit> commits = new HashMap<>();
        for (int index = 0; index < 5000; index++) {
            commits.put(new TopicPartition(KafkaTestCluster.TOPIC, index), new Commit(Kind.SHIPPED, checkpoints));
        }
        var group = new KafkaCommits(system.processes.get(0).consumer(), new KafkaTopic(kafka, notice -> {}));

        assertThat(group.writeAndWait(commits)).isTrue();

        assertThat(group.readCommits(commits.keySet()).values())
                .allMatch(commit -> commit.checkpoints().formatText().equals(checkpoints.formatText()));
    }

    /** Skips 3 records of partition 0 as {@code --from-end} did, and ships two batches of 3. */
    private void shipLikeRelease05() throws IOException {
        String name = "kafka cluster " + kafka.topicId + " access-0";
        String streamId = UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString();
        system.produceKeys(0, 3, State.COMMITTED);
        produceKeys(0, 6);
        sendRange(streamId, 0, 3, List.of());
        sendRange(streamId, 3, 6, expectedKeys.subList(0, 3));
        sendRange(streamId, 6, 9, expectedKeys.subList(3, 6));
        kafka.committed.put(FIRST_ID, new OffsetAndMetadata(9, system.site.getLogId() + " -17 3 0 3 3 6 6 9"));
        kafka.committed.put(
                new TopicPartition(KafkaTestCluster.TOPIC, 1),
                new OffsetAndMetadata(0, system.site.getLogId() + " 0 0 0 0"));
    }

    private void sendRange(String streamId, long start, long end, List<String> keys) throws IOException {
        String processId = system.client.getPositions(List.of()).processId();
        ByteBuffer lines = ByteBuffer.wrap(String.join("\n", keys).getBytes(UTF_8));
        system.client.sendRange(processId, streamId, start, end, SiteClient.KEYS_QUERY, lines);
    }

    private void produceKeys(int partition, int recordCount) {
        expectedKeys.addAll(system.produceKeys(partition, recordCount, State.COMMITTED));
    }

    private void appendValue(String value) {
        kafka.logs.get(0).append(value, State.COMMITTED, kafka.timeMs);
    }

    private void assertComplete() throws IOException {
        assertFlagged();
    }

    /** Asserts that the expected keys count, that no partition lags, and that exactly {@code partitions} are incomplete. */
    private void assertFlagged(Integer... partitions) throws IOException {
        system.runRounds(20);
        assertCounted();
        Map<Integer, SenderReport> reports = system.getReports();
        assertThat(reports.values())
                .hasSameSizeAs(kafka.logs)
                .map(SenderReport::lagMs)
                .containsOnly(0L);
        assertThat(reports.keySet())
                .filteredOn(partition -> reports.get(partition).incomplete() != null)
                .containsExactly(partitions);
    }

    private void assertCounted() {
        assertThat(system.site.getKeys().stream().sorted().toList())
                .isEqualTo(expectedKeys.stream().sorted().toList());
    }
}
