package io.edgetopk.protocol.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.LinkEnd.Receipt;
import io.edgetopk.protocol.datagram.Packet.Kind;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Golden bytes of ALPN {@code etk2}, and seeded fuzzing of both parsers. */
final class PacketFormatTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final byte[] OFFER =
            HEX.parseHex("1234" + "000102030405060708090a0b0c0d0e0f" + "101112131415161718191a1b1c1d1e1f");
    private static final byte[] FRAME = {1, 2, 3};

    private final DatagramCodec site = new DatagramCodec(OFFER, false);
    private final DatagramCodec coordinator = new DatagramCodec(OFFER, true);

    /** The expected bytes were computed with OpenSSL from the description in docs/internals/datagrams.md. */
    @Test
    void datagramsHaveTheirDocumentedBytes() {
        assertThat(HEX.formatHex(site.encode(new Packet(Kind.DATA, 130, 300, FRAME))))
                .isEqualTo("123400012c10116784dc42375f47b9155b058077");
        assertThat(HEX.formatHex(site.encode(Packet.createControl(Kind.RESPONSE, 130))))
                .isEqualTo("123401817f0a34fe19533fdfd1653af366");
        assertThat(HEX.formatHex(coordinator.encode(Packet.createControl(Kind.REQUEST, 5))))
                .isEqualTo("12340042ffc5986d32b6263453e1783126");
    }

    @Test
    void streamPacketsKeepTheirBytes() {
        var sender = new StreamCodec();
        var receiver = new StreamCodec();
        List<Packet> packets = List.of(
                new Packet(Kind.DATA, 0, 0, FRAME),
                new Packet(Kind.RESPONSE, 3, 9, FRAME),
                new Packet(Kind.REQUEST, 3, 7, FRAME),
                new Packet(Kind.OFFER, 4, Packet.NO_FRAME, FRAME),
                Packet.createControl(Kind.START, 4),
                Packet.createControl(Kind.STOP, 400));
        List<byte[]> encoded = packets.stream().map(sender::encode).toList();
        assertThat(String.join(" ", encoded.stream().map(HEX::formatHex).toList()))
                .isEqualTo("f0010203 648440010203 5980010203 2a00010203 34 380634");
        assertThat(encoded.stream().map(receiver::decode).toList())
                .usingRecursiveComparison()
                .isEqualTo(packets);
    }

    @Test
    void acceptsDatagramOnceAndOnlyWithinItsWindows() {
        List<byte[]> datagrams = Stream.generate(() -> site.encode(new Packet(Kind.DATA, 0, 0, FRAME)))
                .limit(400)
                .toList();
        assertThat(site.decode(datagrams.get(0), 0, 0)).as("reflected").isNull();
        assertThat(coordinator.decode(datagrams.get(0), 0, 128))
                .as("sequence bits have wrapped")
                .isNull();
        assertThat(coordinator.decode(datagrams.get(0), 128, 0))
                .as("acknowledgement bits have wrapped")
                .isNull();
        assertThat(Stream.of(40, 40, 9, 9, 8, 41, 9, 260, 41, 297, 41)
                        .map(index -> coordinator.decode(datagrams.get(index), 0, 0) != null))
                .containsExactly(true, false, true, false, false, true, false, true, false, true, false);
    }

    @Test
    void replayedAndAlteredDatagramsChangeNothingAndGetNoReply() {
        var link = new LinkPair();
        link.site.datagramDelaysMs = () -> link.site.sentDatagrams.size() % 5 == 4 ? List.of() : List.of(40);
        link.runTicks(30);
        int blockedIndex = link.site.sentDatagrams.size();
        link.site.blockDatagrams(true);
        link.site.send(FRAME, Delivery.ROUTINE);
        List<byte[]> sent = link.site.sentDatagrams;
        byte[] fresh = sent.get(sent.size() - 1);
        long deadlineMs = link.coordinatorEnd.getNextDeadlineMs();
        var random = new SplittableRandom(1);
        for (int count = 0; count < 50_000; count++) {
            int index = random.nextBoolean() ? sent.size() - 1 : random.nextInt(sent.size());
            byte[] datagram = mutate(sent.get(index), random);
            boolean wasDelivered = index % 5 != 3 && index < blockedIndex;
            if (wasDelivered || !Arrays.equals(datagram, sent.get(index))) {
                assertThat(link.coordinatorEnd.handleDatagram(datagram, link.nowMs))
                        .isEqualTo(Receipt.REJECTED);
            }
        }
        assertThat(link.coordinatorEnd.takeOutput()).isEqualTo(new LinkEnd.Output(List.of(), List.of(), List.of()));
        assertThat(link.coordinatorEnd.getNextDeadlineMs()).isEqualTo(deadlineMs);
        assertThat(new LinkPair().coordinatorEnd.handleDatagram(fresh, 0)).isEqualTo(Receipt.REJECTED);
        assertThat(link.coordinatorEnd.handleDatagram(fresh, link.nowMs)).isEqualTo(Receipt.NEWEST);
    }

    @Test
    void malformedStreamPacketsThrowOnlyMalformedDataException() {
        var link = new LinkPair();
        link.runTicks(2);
        List<byte[]> samples = Stream.concat(link.site.streamWrites.stream(), link.coordinator.streamWrites.stream())
                .toList();
        var random = new SplittableRandom(1);
        int refusedCount = 0;
        for (int run = 0; run < 10_000; run++) {
            LinkEnd end = random.nextBoolean() ? new SiteEnd(true, () -> false) : new CoordinatorEnd(0, random);
            try {
                end.sendFrame(FRAME, Delivery.URGENT, 1000, 0);
                for (int step = 0; step < 5; step++) {
                    end.handleStreamPacket(mutate(samples.get(random.nextInt(samples.size())), random), step * 1000L);
                    end.handleTimer(step * 1000L);
                }
            } catch (MalformedDataException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1000, 9900);
    }

    private static byte[] mutate(byte[] original, SplittableRandom random) {
        int length = switch (random.nextInt(8)) {
            case 0, 1 -> random.nextInt(original.length + 4);
            case 2 -> random.nextInt(2000);
            default -> original.length;
        };
        byte[] bytes = Arrays.copyOf(original, length);
        for (int count = random.nextInt(3); count > 0 && length > 0; count--) {
            bytes[random.nextInt(length)] ^= (byte) (1 << random.nextInt(8));
        }
        if (random.nextInt(10) == 0) {
            random.nextBytes(bytes);
        }
        return bytes;
    }
}
