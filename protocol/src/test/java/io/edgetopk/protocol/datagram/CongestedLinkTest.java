package io.edgetopk.protocol.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs on a link whose queue is short, or which is far slower than stated. */
final class CongestedLinkTest {
    private final LinkPair link = new LinkPair();

    @BeforeEach
    void startDatagrams() {
        link.runTicks(20);
        link.coordinator.sentDatagrams.clear();
    }

    /** The queue takes one large datagram of each burst, so every request gets a response that closes only a part of the gap. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void gapIsRequestedInEachRoundTripUntilItCloses(boolean isFromSite) {
        LinkPair.Side sender = isFromSite ? link.site : link.coordinator;
        LinkPair.Side receiver = isFromSite ? link.coordinator : link.site;
        link.linkBytesPerSecond = 100_000;
        sender.bytesPerMs = 32;
        sender.maxQueueMs = 50;
        for (int index = 0; index < 12; index++) {
            sender.send(new byte[1000], Delivery.ROUTINE);
        }
        link.runFor(40);
        sender.send(new byte[1], Delivery.ROUTINE);

        link.runFor(1000);

        assertThat(receiver.receivedFrames).hasSameSizeAs(sender.sentFrames);
    }

    @ParameterizedTest
    @CsvSource({"30, 250", "7, 1000", "100, 40"})
    void linkAtAHundredthOfItsStatedRateCarriesLessThanFiveTimesThePayload(int frameCount, int frameBytes) {
        link.linkBytesPerSecond = 400_000;
        link.coordinator.bytesPerMs = 4;
        for (int index = 1; index <= frameCount; index++) {
            link.coordinator.send(new byte[frameBytes], index < frameCount ? Delivery.CONTINUED : Delivery.ROUTINE);
        }
        long firstBytes = countDatagramBytes();

        link.runTicks(10);

        assertThat(link.site.receivedFrames).hasSameSizeAs(link.coordinator.sentFrames);
        assertThat(countDatagramBytes()).isLessThan(5 * firstBytes);
    }

    private long countDatagramBytes() {
        return link.coordinator.sentDatagrams.stream()
                .mapToLong(datagram -> datagram.length + LinkPair.HEADER_BYTES)
                .sum();
    }
}
