package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.StreamPositions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaCheckpointsTest {
    private static final long FLOOR = 500;

    private final List<String> notices = new ArrayList<>();
    private long endOffset = 5000;

    /** Acknowledgement n has watermark 100 n and offset FLOOR + 10 n. */
    @ParameterizedTest
    @CsvSource({"3,0,500", "3,99,500", "3,100,510", "3,299,520", "3,300,530", "160,0,500", "160,4100,910"})
    void newLogResumesAfterTheRecordsThatTheClusterKeepsOfTheLostOne(
            int ackCount, long keptWatermark, long expectedOffset) {
        assertThat(continueAt(createCheckpoints(ackCount), "0b", keptWatermark, 0)
                        .getResumePosition()
                        .value())
                .isEqualTo(expectedOffset);
        assertThat(notices).isEmpty();
    }

    /** Asserts the symptom of a known issue: the checkpoints cover only the site's last 120 reports, also if none has arrived. */
    @Test
    void knownBugKeptWatermarkBeforeTheOldestCheckpointLeavesAGapWithANotice() {
        assertThat(continueAt(createCheckpoints(160), "0b", 4099, 0)
                        .getResumePosition()
                        .value())
                .isEqualTo(910);
        assertThat(notices).singleElement().asString().contains("not sent again");
    }

    @ParameterizedTest
    @CsvSource({"0,500", "520,520", "530,530", "777,777"})
    void sameLogResumesAtTheSitesOffsetWhateverWasCommitted(long siteOffset, long expectedOffset) {
        assertThat(continueAt(createCheckpoints(3), "0a", 0, siteOffset)
                        .getResumePosition()
                        .value())
                .isEqualTo(expectedOffset);
    }

    @Test
    void secondLostLogResumesWhereItBegan() {
        KafkaCheckpoints second = continueAt(createCheckpoints(3), "0b", 200, 0);
        second.addCheckpoint(50, new KafkaPosition(600), false);

        assertThat(continueAt(second, "0c", 200, 0).getResumePosition().value()).isEqualTo(520);
    }

    /** An open bug: the lost log has reported a batch with the offsets 530 to 539, whose acknowledgement never arrived. */
    @Test
    void knownBugReportedBatchWithoutAcknowledgementIsSentAgainWithANotice() {
        endOffset = 540;
        assertThat(continueAt(createCheckpoints(3), "0b", 310, 0)
                        .getResumePosition()
                        .value())
                .isEqualTo(530);
        assertThat(notices).singleElement().asString().contains("offset 530", "count twice if it had reported them");
    }

    @Test
    void partitionWithoutLaterRecordsResumesAtItsEndWithoutANotice() {
        endOffset = 530;
        assertThat(continueAt(createCheckpoints(3), "0b", 9000, 0)
                        .getResumePosition()
                        .value())
                .isEqualTo(530);
        assertThat(notices).isEmpty();
    }

    @Test
    void metadataOfAnotherProgramIsNoCheckpoint() {
        assertThat(KafkaCheckpoints.parse("")).isEmpty();
        assertThat(KafkaCheckpoints.parse("0a 1 2 3")).isEmpty();
        assertThat(KafkaCheckpoints.parseLegacy("0a 1 2 3")).isEmpty();
    }

    @Test
    void partitionThatWasIdleUpToTheKeptWatermarkResumesWithoutANotice() {
        KafkaCheckpoints checkpoints = createCheckpoints(3);
        checkpoints.setIdleWatermark(400);

        assertThat(continueAt(checkpoints, "0b", 400, 0).getResumePosition().value())
                .isEqualTo(530);
        assertThat(notices).isEmpty();
    }

    @Test
    void keptWatermarkAmongAcknowledgementsWithoutACommitGivesANotice() {
        KafkaCheckpoints nextOwner = continueAt(createCheckpoints(3), "0a", 0, 900);

        assertThat(continueAt(nextOwner, "0b", 700, 0).getResumePosition().value())
                .isEqualTo(530);
        assertThat(notices).singleElement().asString().contains("offset 530", "count twice");
    }

    @Test
    void emptyRangesDisplaceNoAcknowledgement() {
        KafkaCheckpoints checkpoints = createCheckpoints(3);
        for (int offset = 531; offset <= 700; offset++) {
            checkpoints.addEmptyRange(new KafkaPosition(offset));
        }

        assertThat(continueAt(checkpoints, "0b", 299, 0).getResumePosition().value())
                .isEqualTo(520);
        assertThat(continueAt(checkpoints, "0b", 300, 0).getResumePosition().value())
                .isEqualTo(700);
    }

    private static KafkaCheckpoints createCheckpoints(int ackCount) {
        var checkpoints = new KafkaCheckpoints("0a", new KafkaPosition(FLOOR));
        for (long ack = 1; ack <= ackCount; ack++) {
            checkpoints.addCheckpoint(100 * ack, new KafkaPosition(FLOOR + 10 * ack), false);
        }
        return checkpoints;
    }

    private KafkaCheckpoints continueAt(KafkaCheckpoints committed, String logId, long keptWatermark, long siteOffset) {
        var site = new StreamPositions("s1", logId, "process", 0, Map.of("0a", keptWatermark), null, List.of());
        return KafkaCheckpoints.parse(committed.formatText())
                .orElseThrow()
                .continueAt(
                        site,
                        new StreamPositions.Position(siteOffset, siteOffset),
                        Optional.empty(),
                        new KafkaCluster.Range(0, endOffset, Optional.empty()),
                        notices::add);
    }
}
