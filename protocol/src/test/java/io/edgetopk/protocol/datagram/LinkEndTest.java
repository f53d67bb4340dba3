package io.edgetopk.protocol.datagram;

import static io.edgetopk.protocol.datagram.LinkPair.ONE_WAY_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LinkEndTest {
    /** The way to the coordinator, the margin of its timeout, and one round trip. */
    private static final long REPAIR_MS = ONE_WAY_MS + 30 + 2 * ONE_WAY_MS;

    private final LinkPair link = new LinkPair();

    @BeforeEach
    void startDatagrams() {
        link.runTicks(20);
        assertThat(link.siteEnd.usesDatagrams()).isTrue();
        assertThat(link.coordinatorEnd.usesDatagrams()).isTrue();
        for (LinkPair.Side side : List.of(link.site, link.coordinator)) {
            side.sentDatagrams.clear();
            side.streamWrites.clear();
        }
    }

    @Test
    void reportCostsOneDatagramAndNoAcknowledgement() {
        assertThat(link.runTicks(400)).isEqualTo(ONE_WAY_MS);
        assertThat(link.site.sentDatagrams).hasSize(400).allMatch(datagram -> datagram.length == 3 + 17);
        assertThat(link.coordinator.sentDatagrams).as("heartbeats in 600 s").hasSize(60);
        assertThat(link.site.streamWrites).isEmpty();
        assertThat(link.coordinator.streamWrites).isEmpty();
    }

    @Test
    void reportsArriveWhileMoreFramesAreQueuedForTheSiteThanAnAcknowledgementCanCount() {
        link.coordinator.streamDelayMs = () -> 3 * LinkPair.TICK_MS;
        for (int index = 0; index < 200; index++) {
            link.coordinator.send(new byte[DatagramCodec.MAX_FRAME_BYTES], Delivery.ROUTINE);
        }

        assertThat(link.runTicks(2)).isEqualTo(ONE_WAY_MS);
    }

    @Test
    void repairsLostReportInOneRoundTripAndKeepsUsingDatagrams() {
        link.site.datagramDelaysMs = () -> link.site.sentDatagrams.size() == 1 ? List.of() : List.of(ONE_WAY_MS);
        assertThat(link.runTicks(1)).isEqualTo(REPAIR_MS);
        assertThat(link.siteEnd.usesDatagrams()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"100,1", "10,2"})
    void sendsASecondCopyOnlyWhileTheLinkIsLossy(int lossInterval, int expectedCopyCount) {
        link.site.datagramDelaysMs =
                () -> link.site.sentDatagrams.size() % lossInterval == 0 ? List.of() : List.of(ONE_WAY_MS);
        link.runTicks(250);
        assertThat(countCopiesOfAReport()).isEqualTo(expectedCopyCount);
        link.runTicks(150);
        assertThat(countCopiesOfAReport()).isEqualTo(1);
    }

    @Test
    void outageDoesNotMakeTheLinkLossy() {
        link.site.blockDatagrams(true);
        for (int index = 0; index < 20; index++) {
            link.site.send(new byte[1], Delivery.STREAM);
        }
        link.site.blockDatagrams(false);
        link.runTicks(2);
        assertThat(countCopiesOfAReport()).isEqualTo(1);
    }

    @Test
    void secondRequestSurvivesTheLossOfTwoResponses() {
        link.site.streamDelayMs = () -> 5000;
        link.site.datagramDelaysMs = () -> link.site.sentDatagrams.size() <= 5 ? List.of() : List.of(ONE_WAY_MS);
        assertThat(link.runTicks(1)).isEqualTo(2 * REPAIR_MS - ONE_WAY_MS);
    }

    @Test
    void lossInABurstRepeatsOnlyTheLostFrame() {
        link.site.datagramDelaysMs = () -> link.site.sentDatagrams.size() == 1 ? List.of() : List.of(ONE_WAY_MS);
        for (int index = 0; index < 4; index++) {
            link.site.send(new byte[1000], Delivery.ROUTINE);
        }
        link.runFor(REPAIR_MS + ONE_WAY_MS);

        assertThat(link.coordinator.receivedFrames).hasSameSizeAs(link.site.sentFrames);
        assertThat(link.site.streamWrites)
                .filteredOn(packet -> packet.length > 1000)
                .hasSize(1);
    }

    /** Bit i of {@code lostFrames} is set if frame i is lost. No later frame reveals the loss of the last. */
    @ParameterizedTest
    @CsvSource({"0,0", "4,1", "5,2", "6,2", "7,3"})
    void lastFramesOfABurstAreRepairedWithoutAnotherFrame(int lostFrames, int maxRepairCount) {
        link.runFor(Math.floorMod(ONE_WAY_MS - link.nowMs, LinkPair.TICK_MS));
        link.site.datagramDelaysMs =
                () -> ((lostFrames >> (link.site.sentDatagrams.size() - 1)) & 1) == 1 ? List.of() : List.of(ONE_WAY_MS);
        for (Delivery delivery : List.of(Delivery.CONTINUED, Delivery.CONTINUED, Delivery.ROUTINE)) {
            link.site.send(new byte[1000], delivery);
        }
        link.runFor(ONE_WAY_MS + maxRepairCount * (100 + 2 * ONE_WAY_MS));

        assertThat(link.coordinator.receivedFrames).hasSameSizeAs(link.site.sentFrames);
        link.runFor(500);
        assertThat(link.coordinator.streamWrites).hasSizeLessThanOrEqualTo(maxRepairCount);
    }

    @Test
    void replyThatWaitsBehindABurstIsNotRequested() {
        link.coordinator.send(new byte[1], Delivery.ROUTINE);
        link.runFor(Math.floorMod(ONE_WAY_MS - link.nowMs, LinkPair.TICK_MS));
        for (int index = 0; index < 4; index++) {
            link.site.send(new byte[1000], Delivery.ROUTINE);
        }
        link.runFor(ONE_WAY_MS + 1);
        link.coordinator.streamWrites.clear();
        link.coordinator.send(new byte[1], Delivery.URGENT);
        link.runFor(ONE_WAY_MS + 100);
        link.site.send(new byte[1], Delivery.URGENT);
        link.runFor(2 * ONE_WAY_MS);

        assertThat(link.coordinator.streamWrites).isEmpty();
    }

    @Test
    void repliesThatAlwaysTakeLongAreRequestedOnceAndWithoutACopy() {
        for (int round = 0; round < 5; round++) {
            link.runFor(Math.floorMod(ONE_WAY_MS - link.nowMs, LinkPair.TICK_MS));
            link.site.send(new byte[1], Delivery.ROUTINE);
            link.runFor(2 * ONE_WAY_MS);
            link.coordinator.send(new byte[1], Delivery.URGENT);
            link.runFor(ONE_WAY_MS + 80);
            link.site.send(new byte[1], Delivery.URGENT);
            link.runFor(ONE_WAY_MS);
        }

        assertThat(link.coordinator.streamWrites).hasSize(1);
        assertThat(link.coordinator.sentDatagrams).hasSize(2 * 5 + 1);
    }

    @Test
    void frameThatCrossesATickIsNoSampleOfTheRoundTrip() {
        var end = new CoordinatorEnd(0, new SplittableRandom(1));
        var site = new SiteEnd(true, () -> false);
        end.expectFrame(1000, 0);
        end.takeOutput().streamWrites().forEach(packet -> site.handleStreamPacket(packet, 0));
        for (long arrivalMs : List.of(1005L, 1300L)) {
            end.expectFrame(1000 - (arrivalMs - 1), arrivalMs - 1);
            site.sendFrame(new byte[1], Delivery.STREAM, 32_000, arrivalMs);
            site.takeOutput().datagrams().forEach(datagram -> end.handleDatagram(datagram, arrivalMs));
        }
        end.expectFrame(700, 1300);

        assertThat(end.timeout.getRoundTripMs()).isEqualTo(300 + 30);
    }

    @Test
    void recoversFromAnOutageWithoutWaitingForTcp() {
        link.runFor(1 + ONE_WAY_MS);
        link.site.cutOff();
        link.site.send(new byte[1], Delivery.ROUTINE);
        link.runFor(1000);
        link.site.blockDatagrams(false);
        link.runFor(600);
        assertThat(link.coordinator.receivedFrames).hasSameSizeAs(link.site.sentFrames);
        assertThat(link.coordinatorEnd.usesDatagrams()).isTrue();
    }

    @Test
    void repeatsUrgentFrameWhoseCopiesAreBothLost() {
        link.runTicks(1);
        link.runFor(1);
        link.site.send(new byte[1], Delivery.ROUTINE);
        link.runFor(100);
        link.coordinator.blockDatagrams(true);
        link.coordinator.send(new byte[] {7}, Delivery.URGENT);
        link.coordinator.blockDatagrams(false);
        link.runFor(REPAIR_MS);
        assertThat(link.site.receivedFrames).containsExactly(new byte[] {7});
    }

    @Test
    void repeatsRoutineFrameThatTheNextReportDoesNotAcknowledge() {
        link.coordinator.blockDatagrams(true);
        link.coordinator.send(new byte[] {7}, Delivery.ROUTINE);
        link.coordinator.blockDatagrams(false);
        link.runTicks(2);
        assertThat(link.site.receivedFrames).containsExactly(new byte[] {7});
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,true", "true,true"})
    void fallsBackInTimeWhileUdpIsBlockedAndRetriesRarely(boolean blocksSite, boolean blocksCoordinator) {
        link.site.blockDatagrams(blocksSite);
        link.coordinator.blockDatagrams(blocksCoordinator);
        assertThat(link.runTicks(2400)).isLessThanOrEqualTo(REPAIR_MS);
        assertThat(link.siteEnd.usesDatagrams()).isFalse();
        assertThat(link.siteEnd.hasTimedOut()).isFalse();
        assertThat(link.coordinator.streamWrites)
                .as("offers and requests in an hour")
                .hasSizeLessThan(20);
        link.site.blockDatagrams(false);
        link.coordinator.blockDatagrams(false);
        assertThat(link.runTicks(402)).isEqualTo(ONE_WAY_MS);
        assertThat(link.siteEnd.usesDatagrams()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void lostPathTestsDoNotDelayTheFirstRepairs(int lostCount) {
        var newLink = new LinkPair();
        newLink.site.datagramDelaysMs =
                () -> newLink.site.sentDatagrams.size() == lostCount + 1 ? List.of(ONE_WAY_MS) : List.of();
        assertThat(newLink.runTicks(20)).isEqualTo(REPAIR_MS);
        assertThat(newLink.coordinatorEnd.usesDatagrams()).isFalse();
    }

    @Test
    void sessionStartsWithoutWaitingForLostSegments() {
        LinkPair idle = createIdleLinkWithKeys();
        idle.site.streamDelayMs = () -> 1000;
        idle.coordinator.streamDelayMs = () -> 1000;
        idle.site.send(new byte[] {1}, Delivery.PROBE);
        idle.coordinator.send(new byte[] {2}, Delivery.STREAM);
        assertThat(idle.site.sentDatagrams).isEmpty();
        assertThat(idle.coordinator.sentDatagrams).as("without an address").isEmpty();

        idle.site.send(new byte[] {3}, Delivery.STREAM);
        idle.runFor(ONE_WAY_MS);
        idle.coordinator.send(new byte[] {4}, Delivery.STREAM);
        idle.runFor(ONE_WAY_MS);
        idle.site.send(new byte[] {5}, Delivery.ROUTINE);
        idle.runFor(ONE_WAY_MS);

        assertThat(idle.coordinator.receivedFrames).containsExactlyElementsOf(idle.site.sentFrames);
        assertThat(idle.site.receivedFrames).containsExactlyElementsOf(idle.coordinator.sentFrames);
    }

    @Test
    void keysAloneCauseNoTraffic() {
        LinkPair idle = createIdleLinkWithKeys();
        assertThat(idle.coordinator.streamWrites).hasSize(1);
        assertThat(idle.site.streamWrites).isEmpty();
        assertThat(idle.site.sentDatagrams).isEmpty();
    }

    @Test
    void probeEndsASilentLinkButNotOneWithoutUdp() {
        link.site.blockDatagrams(true);
        link.site.send(new byte[1], Delivery.PROBE);
        link.runTicks(3);
        assertThat(link.siteEnd.hasTimedOut()).isFalse();
        link.site.blockDatagrams(false);
        link.runTicks(30);
        link.coordinator.cutOff();
        link.site.send(new byte[1], Delivery.PROBE);
        link.runFor(SiteEnd.SILENCE_TIMEOUT_MS);
        assertThat(link.siteEnd.hasTimedOut()).isTrue();
    }

    @Test
    void siteKeepsASilentLinkWhileThePeersKernelAcknowledges() {
        link.coordinator.cutOff();
        link.isStreamRetransmitting = false;
        link.runTicks(40);
        assertThat(link.siteEnd.hasTimedOut()).isFalse();
        assertThat(link.siteEnd.usesDatagrams()).isFalse();
    }

    @Test
    void coordinatorCountsAsAnsweringUntilARequestIsRepeated() {
        link.site.send(new byte[1], Delivery.PROBE);
        assertThat(link.siteEnd.isAnsweredByDatagram()).isTrue();
        link.runTicks(2);
        assertThat(link.siteEnd.isAnsweredByDatagram()).isTrue();
        link.coordinator.cutOff();
        link.site.send(new byte[1], Delivery.PROBE);
        link.runFor(1000);
        assertThat(link.siteEnd.isAnsweredByDatagram()).isFalse();
    }

    @Test
    void siteNoticesMissingHeartbeat() {
        link.coordinator.cutOff();
        link.runTicks(9);
        assertThat(link.siteEnd.hasTimedOut()).isTrue();
    }

    @Test
    void siteLearnsAtTheEndOfAPartitionThatTheCoordinatorHasClosedTheLink() {
        link.site.cutOff();
        link.coordinator.cutOff();
        link.runTicks(3);
        link.coordinatorEnd.handleStreamClosed(link.nowMs);
        link.runFor(1000);
        link.coordinator.blockDatagrams(false);
        link.runFor(500 + ONE_WAY_MS);
        assertThat(link.siteEnd.hasTimedOut()).isTrue();
        link.runFor(20_000);
        assertThat(link.coordinatorEnd.getNextDeadlineMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void linkWithoutReportsBecomesSilent() {
        link.runFor(10_000);
        assertThat(link.siteEnd.usesDatagrams()).isFalse();
        assertThat(link.siteEnd.getNextDeadlineMs()).isEqualTo(Long.MAX_VALUE);
        assertThat(link.coordinatorEnd.getNextDeadlineMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void everyNewSessionUsesDatagramsAtOnce() {
        for (int session = 0; session < 4; session++) {
            link.runFor(15_000);
            assertThat(link.siteEnd.usesDatagrams()).isFalse();
            link.runTicks(2);
            assertThat(link.siteEnd.usesDatagrams()).isTrue();
        }
    }

    @Test
    void datagramsStayWithinTheMtuAndTheLinkRate() {
        link.linkBytesPerSecond = 4000;
        link.site.send(new byte[DatagramCodec.MAX_FRAME_BYTES + 1], Delivery.URGENT);
        assertThat(link.site.sentDatagrams).isEmpty();
        link.runFor(1000);
        for (int step = 0; step < 100; step++) {
            link.site.send(new byte[DatagramCodec.MAX_FRAME_BYTES], Delivery.URGENT);
            link.runFor(10);
        }
        assertThat(link.site.sentDatagrams).isNotEmpty().allMatch(datagram -> datagram.length <= 1200);
        assertThat(link.site.sentDatagrams.stream()
                        .mapToInt(bytes -> bytes.length)
                        .sum())
                .isLessThan(4000);
    }

    @Test
    void deliversEachFrameOnceAndInOrderUnderAnyDatagramFaults() {
        long datagramCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            var pair = new LinkPair();
            runWithRandomFaults(pair, new SplittableRandom(seed));
            assertThat(pair.coordinator.receivedFrames)
                    .as("seed=%d", seed)
                    .containsExactlyElementsOf(pair.site.sentFrames);
            assertThat(pair.site.receivedFrames)
                    .as("seed=%d", seed)
                    .containsExactlyElementsOf(pair.coordinator.sentFrames);
            datagramCount += pair.site.sentDatagrams.size();
        }
        assertThat(datagramCount).as("the faults must leave datagrams in use").isGreaterThan(20_000);
    }

    private static LinkPair createIdleLinkWithKeys() {
        var idle = new LinkPair();
        idle.coordinatorEnd.prepareKeys(idle.nowMs);
        idle.coordinator.flush();
        idle.runFor(600_000);
        return idle;
    }

    /** Ends the loss. */
    private int countCopiesOfAReport() {
        link.site.blockDatagrams(false);
        link.site.sentDatagrams.clear();
        link.runTicks(1);
        return link.site.sentDatagrams.size();
    }

    /** Some copies are so late that the counters in their headers have wrapped around. */
    private static void runWithRandomFaults(LinkPair pair, SplittableRandom random) {
        pair.runTicks(2);
        for (LinkPair.Side side : List.of(pair.site, pair.coordinator)) {
            double lossRate = random.nextDouble() * random.nextDouble();
            side.datagramDelaysMs = () -> IntStream.range(0, random.nextDouble() < lossRate ? 0 : random.nextInt(1, 3))
                    .mapToObj(copy -> ONE_WAY_MS + random.nextInt(1 << random.nextInt(copy == 0 ? 8 : 17)))
                    .toList();
            side.streamDelayMs = () -> ONE_WAY_MS + random.nextInt(1 << random.nextInt(11));
        }
        List<Delivery> deliveries = List.copyOf(EnumSet.complementOf(EnumSet.of(Delivery.BULK)));
        for (int step = 0; step < 600; step++) {
            byte[] frame = new byte[random.nextInt(1 << random.nextInt(12))];
            random.nextBytes(frame);
            (random.nextBoolean() ? pair.site : pair.coordinator)
                    .send(frame, deliveries.get(random.nextInt(deliveries.size())));
            pair.runFor(random.nextInt(1 << random.nextInt(11)));
        }
        pair.runFor(60_000);
    }
}
