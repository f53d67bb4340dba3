package io.edgetopk.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.DatagramCodec;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FragmentsTest {
    private final Fragments fragments = new Fragments();

    @ParameterizedTest
    @CsvSource({
        "1000, URGENT, URGENT",
        "2000, URGENT, URGENT URGENT URGENT",
        "3000, URGENT, ROUTINE ROUTINE ROUTINE URGENT",
        "2000, ROUTINE, ROUTINE ROUTINE URGENT",
        "5000, ROUTINE, ROUTINE",
        "2000, BULK, BULK"
    })
    void onlyFramesWithinTheRoutineBudgetAreSplitAndEachArrivesWhole(
            int keyLength, Delivery delivery, String expectedDeliveries) {
        List<Output.Send> sends = split(keyLength, delivery);

        assertThat(sends).map(send -> send.delivery().name()).containsExactly(expectedDeliveries.split(" ", -1));
        assertThat(sends.stream().flatMap(send -> decode(1, send.frame()).stream()))
                .containsExactly(createMessage(keyLength));
    }

    @Test
    void fragmentsFitDatagramsAndOtherFramesMayComeBetweenThem() {
        List<Output.Send> sends = split(2000, Delivery.ROUTINE);
        assertThat(sends).allMatch(send -> send.frame().length <= DatagramCodec.MAX_FRAME_BYTES);

        assertThat(decode(1, sends.get(0).frame())).isEmpty();
        assertThat(decode(2, sends.get(0).frame())).isEmpty();
        assertThat(decode(1, MessageCodec.encode(new Message.Probe()))).contains(new Message.Probe());
        assertThat(decode(1, sends.get(1).frame())).isEmpty();
        assertThat(decode(1, sends.get(2).frame())).contains(createMessage(2000));
    }

    @Test
    void frameWithoutAnEndIsRejected() {
        byte[] fragment = split(2000, Delivery.ROUTINE).get(0).frame();
        for (int index = 0; index < 16; index++) {
            assertThat(decode(1, fragment)).isEmpty();
        }
        assertThatThrownBy(() -> decode(1, fragment)).isInstanceOf(MalformedDataException.class);
    }

    private Optional<Message> decode(long linkId, byte[] frame) {
        return fragments.decodeFrame(linkId, frame, FormatVersion.LATEST);
    }

    private static List<Output.Send> split(int keyLength, Delivery delivery) {
        return Fragments.splitFrame(
                new Output.Send(1, MessageCodec.encode(createMessage(keyLength)), 32_000, delivery), Delivery.URGENT);
    }

    private static Message createMessage(int keyLength) {
        return new Message.CountQuery(1, 0, Key.of("k".repeat(keyLength)));
    }
}
