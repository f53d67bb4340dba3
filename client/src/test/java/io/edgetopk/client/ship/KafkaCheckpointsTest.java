package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.StreamPositions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaCheckpointsTest {
    private static final long FLOOR = 500;

    private final List<String> notices = new ArrayList<>();
    private long endOffset = 5000;

    /** Acknowledgement n has watermark 100 n and offset FLOOR + 10 n. */
    @ParameterizedTest
    @CsvSource({"3,0,500", "3,99,500", "3,100,510", "3,299,520", "3,300,530", "100,0,500", "100,4100,910"})
    void newLogResumesAfterTheRecordsThatTheClusterKeepsOfTheLostOne(
            int ackCount, long keptWatermark, long expectedOffset) {
        assertThat(continueAt(createCheckpoints(ackCount), "0b", keptWatermark, 0)
                        .getResumeOffset())
                .isEqualTo(expectedOffset);
        assertThat(notices).isEmpty();
    }

    /** Asserts the symptom of a known issue: the checkpoints cover only the last 12 s. */
    @Test
    void knownBugKeptWatermarkBeforeTheOldestCheckpointLeavesAGapWithANotice() {
        assertThat(continueAt(createCheckpoints(100), "0b", 4099, 0).getResumeOffset())
                .isEqualTo(910);
        assertThat(notices).singleElement().asString().contains("not sent again");
    }

    @ParameterizedTest
    @CsvSource({"0,500", "520,520", "530,530", "777,777"})
    void sameLogResumesAtTheSitesOffsetWhateverWasCommitted(long siteOffset, long expectedOffset) {
        assertThat(continueAt(createCheckpoints(3), "0a", 0, siteOffset).getResumeOffset())
                .isEqualTo(expectedOffset);
    }

    @Test
    void secondLostLogResumesWhereItBegan() {
        KafkaCheckpoints second = continueAt(createCheckpoints(3), "0b", 200, 0);
        second.addCheckpoint(50, 600);

        assertThat(continueAt(second, "0c", 200, 0).getResumeOffset()).isEqualTo(520);
    }

    /** An open bug: the lost log has reported a batch with the offsets 530 to 539, whose acknowledgement never arrived. */
    @Test
    void knownBugReportedBatchWithoutAcknowledgementIsSentAgainWithANotice() {
        endOffset = 540;
        assertThat(continueAt(createCheckpoints(3), "0b", 310, 0).getResumeOffset())
                .isEqualTo(530);
        assertThat(notices).singleElement().asString().contains("offset 530", "count twice if it had reported them");
    }

    @Test
    void partitionWithoutLaterRecordsResumesAtItsEndWithoutANotice() {
        endOffset = 530;
        assertThat(continueAt(createCheckpoints(3), "0b", 9000, 0).getResumeOffset())
                .isEqualTo(530);
        assertThat(notices).isEmpty();
    }

    @Test
    void metadataOfAnotherProgramIsNoCheckpoint() {
        assertThat(KafkaCheckpoints.parse("")).isEmpty();
        assertThat(KafkaCheckpoints.parse("0a 1 2 3")).isEmpty();
    }

    private static KafkaCheckpoints createCheckpoints(int ackCount) {
        var checkpoints = new KafkaCheckpoints("0a", FLOOR);
        for (long ack = 1; ack <= ackCount; ack++) {
            checkpoints.addCheckpoint(100 * ack, FLOOR + 10 * ack);
        }
        return checkpoints;
    }

    private KafkaCheckpoints continueAt(KafkaCheckpoints committed, String logId, long keptWatermark, long siteOffset) {
        var site = new StreamPositions("s1", logId, "process", 0, Map.of("0a", keptWatermark), List.of());
        return KafkaCheckpoints.parse(committed.formatText())
                .orElseThrow()
                .continueAt(site, new StreamPositions.Position(siteOffset, siteOffset), () -> endOffset, notices::add);
    }
}
