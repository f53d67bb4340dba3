package io.edgetopk.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A part is its length in bytes. The bulk lane carries 8,500 bytes a second. */
class LinkSchedulerTest {
    private final LinkScheduler<Integer> scheduler = new LinkScheduler<>(10_000);

    @Test
    void rankingWithoutFurtherKeysReturnsToTheRoutineLaneHoweverLateItsAcknowledgements() {
        var link = new LinkScheduler<String>(32_000);
        link.addPart(1, 0, "keys", 2000, /* isBulk= */ true);
        link.sendBulkParts(0, part -> 2000);
        link.addPart(1, 0, "second tick", 100, /* isBulk= */ false);
        link.sendBulkParts(1000, part -> 100);

        link.handleBulkReceived(1);
        assertThat(link.isChannelFull(1)).isTrue();
        link.handleBulkReceived(1);
        assertThat(link.isChannelFull(1)).isFalse();
        link.addPart(1, 0, "later tick", 100, /* isBulk= */ false);
        assertThat(link.takeRoutineParts(5000)).containsExactly("later tick");
    }

    @Test
    void smallPartGoesAtOnceWhileBulkWaits() {
        addPart(1, 8500);
        addPart(2, 8501);
        assertThat(sendBulk(0)).containsExactly(8500);
        addPart(3, 100);
        assertThat(scheduler.takeRoutineParts(0)).containsExactly(100);
        assertThat(sendBulk(999)).isEmpty();
        assertThat(sendBulk(1000)).containsExactly(8501);
    }

    @Test
    void routineFramesTakeTheirPartOfTheLink() {
        scheduler.recordRoutineFrame(850, 0);
        addPart(1, 3000);
        assertThat(scheduler.getNextDeadlineMs()).isEqualTo(100);
    }

    @Test
    void rankingStaysInTheBulkLaneUntilItsFramesHaveArrived() {
        addPart(1, 2550);
        sendBulk(0);
        addPart(1, 10);
        assertThat(scheduler.takeRoutineParts(0)).isEmpty();
        assertThat(sendBulk(300)).containsExactly(10);
        scheduler.handleBulkReceived(1);
        assertThat(scheduler.hasAllBulkArrived()).isFalse();
        scheduler.handleBulkReceived(1);
        addPart(1, 11);
        assertThat(scheduler.takeRoutineParts(0)).containsExactly(11);
    }

    @Test
    void occasionalPartPassesThoseOfFloodedRankings() {
        for (int channel = 1; channel <= 8; channel++) {
            addPart(channel, 3400);
        }
        sendBulk(0);
        addPart(9, 2550);
        assertThat(sendBulk(400)).containsExactly(2550);
    }

    @Test
    void largePartsBecomeBulkBeyondOneBurst() {
        List.of(2200, 200, 2000, 300).forEach(byteCount -> addPart(byteCount, byteCount));
        assertThat(scheduler.takeRoutineParts(0)).containsExactly(200, 300);
        assertThat(sendBulk(0)).containsExactly(2200);
    }

    @Test
    void routinePartsBeyondOneBurstFollowAtTheLinksRate() {
        IntStream.range(0, 60).forEach(channel -> addPart(channel, 85));
        assertThat(scheduler.takeRoutineParts(0)).hasSize(27);
        scheduler.recordRoutineFrame(27 * 85, 0);
        assertThat(scheduler.getNextRoutineMs()).isEqualTo(270);

        assertThat(scheduler.takeRoutineParts(270)).hasSize(27);
        scheduler.recordRoutineFrame(27 * 85, 270);
        assertThat(scheduler.takeRoutineParts(540)).hasSize(6);
        assertThat(scheduler.getNextRoutineMs()).isEqualTo(Long.MAX_VALUE);
        assertThat(sendBulk(60_000)).isEmpty();
    }

    @Test
    void partsOfOneRankingKeepTheirOrderInBothLanes() {
        addPart(1, 2000);
        addPart(1, 10);
        addPart(2, 20);
        assertThat(scheduler.takeRoutineParts(0)).containsExactly(20, 2000, 10);

        addPart(1, 10);
        addPart(1, 3000);
        assertThat(scheduler.takeRoutineParts(0)).isEmpty();
        assertThat(sendBulk(0)).containsExactly(10);
    }

    @Test
    void bulkLaneStopsUntilThePeerAcknowledges() {
        List.of(1, 2, 3, 4).forEach(channel -> addPart(channel, 8500));
        List.of(0, 1000, 2000).forEach(nowMs -> assertThat(sendBulk(nowMs)).hasSize(1));
        assertThat(sendBulk(60_000)).isEmpty();
        scheduler.handleBulkReceived(1);
        assertThat(sendBulk(60_000)).hasSize(1);
    }

    @Test
    void rateLimitSlowsTheBulkLane() {
        scheduler.setRateLimit(1000);
        addPart(1, 2000);
        addPart(2, 2000);
        sendBulk(0);
        assertThat(scheduler.getNextDeadlineMs()).isEqualTo(2000);
    }

    private void addPart(int channel, int byteCount) {
        scheduler.addPart(channel, 0, byteCount, byteCount, false);
    }

    private List<Integer> sendBulk(long nowMs) {
        List<Integer> sent = new ArrayList<>();
        scheduler.sendBulkParts(nowMs, byteCount -> {
            sent.add(byteCount);
            return byteCount;
        });
        return sent;
    }
}
