package io.edgetopk.protocol.datagram;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;

/** One end's packets on the TLS stream. Counters are sent as differences, so a header usually takes one byte. */
final class StreamCodec {
    private static final long MAX_DIFFERENCE = 1L << 40;

    private long sentAcknowledgement;
    private long sentSequence = -1;
    private long receivedAcknowledgement;
    private long receivedSequence = -1;

    byte[] encode(Packet packet) {
        var writer = new BitWriter();
        writer.writeEnum(packet.kind());
        writer.writeUnsigned(packet.acknowledgement() - sentAcknowledgement);
        sentAcknowledgement = packet.acknowledgement();
        writer.writeBoolean(packet.hasFrame());
        if (packet.hasFrame()) {
            writer.writeSigned(packet.sequence() - sentSequence - 1, 0);
            sentSequence = packet.sequence();
        }
        writer.writeTrailingBytes(packet.payload());
        return writer.toByteArray();
    }

    /** @throws MalformedDataException if {@code bytes} is not a packet */
    Packet decode(byte[] bytes) {
        var reader = new BitReader(bytes);
        Packet.Kind kind = reader.readEnum(Packet.Kind.class);
        receivedAcknowledgement +=
                MalformedDataException.checkRange("acknowledged frames", reader.readUnsigned(), 0, MAX_DIFFERENCE);
        long sequence = Packet.NO_FRAME;
        if (reader.readBoolean()) {
            sequence = MalformedDataException.checkRange(
                    "sequence", receivedSequence + 1 + reader.readSigned(0), 0, receivedSequence + MAX_DIFFERENCE);
            receivedSequence = sequence;
        }
        return new Packet(kind, receivedAcknowledgement, sequence, reader.readTrailingBytes());
    }
}
