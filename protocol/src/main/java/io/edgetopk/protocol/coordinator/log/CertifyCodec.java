package io.edgetopk.protocol.coordinator.log;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.message.MessageCodec;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes or reads the {@link Certify} updates of one batch. Most sites add the same keys, so a batch has
 * each key's bytes once, and after that its number.
 */
public final class CertifyCodec {
    /** Generous sizes of the fields beside the payloads, for a batch's limit. */
    private static final int HEADER_BYTES = 16;

    private static final int KEY_NUMBER_BYTES = 3;

    /** The typical width of a key's number. */
    private static final int KEY_NUMBER_ORDER = 8;

    private final List<Key> keys = new ArrayList<>();
    private final Object2IntOpenHashMap<Key> keyNumbers = new Object2IntOpenHashMap<>();

    /** Returns about what {@code certify} adds to the batch. An instance that measures does not write. */
    int measureByteCount(Certify certify) {
        int byteCount = measureByteCount(certify.diffs());
        for (NextCertificate next : certify.certificates()) {
            byteCount += HEADER_BYTES;
            for (Payload plan : next.adoptedPlans()) {
                byteCount += measureByteCount(plan);
            }
        }
        return byteCount;
    }

    private int measureByteCount(Payload payload) {
        int byteCount = HEADER_BYTES + payload.bytes().length;
        for (Key key : payload.keys()) {
            byteCount += KEY_NUMBER_BYTES + (keyNumbers.put(key, 1) == 0 ? key.getLength() : 0);
        }
        return byteCount;
    }

    void write(BitWriter writer, Certify certify) {
        writer.writeUnsigned(certify.generation());
        NextCertificate previous = certify.certificates().get(0);
        writer.writeUnsigned(previous.rankingId());
        MessageCodec.writeStreamId(writer, previous.streamId());
        writer.writeUnsigned(previous.sequence());
        writer.writeLong(previous.sealedAtMs());
        writer.writeList(previous.adoptedPlans(), plan -> writePayload(writer, plan));
        writePayload(writer, certify.diffs());
        writer.writeUnsigned(certify.certificates().size() - 1L);
        for (NextCertificate next :
                certify.certificates().subList(1, certify.certificates().size())) {
            writer.writeBits(next.rankingId(), Integer.SIZE - 1);
            writer.writeUnsigned(next.streamId().number());
            writer.writeSigned(next.sequence() - previous.sequence(), 0);
            writer.writeBoolean(next.sealedAtMs() == previous.sealedAtMs());
            if (next.sealedAtMs() != previous.sealedAtMs()) {
                writer.writeLong(next.sealedAtMs());
            }
            writer.writeList(next.adoptedPlans(), plan -> writePayload(writer, plan));
            previous = next;
        }
    }

    Certify read(BitReader reader, String siteId) {
        int generation = reader.readInt("generation");
        int rankingId = reader.readInt("rankingId");
        NextCertificate previous = new NextCertificate(
                rankingId,
                MessageCodec.readStreamId(reader),
                reader.readUnsigned(),
                reader.readLong(),
                reader.readList(() -> readPayload(reader)));
        Payload diffs = readPayload(reader);
        List<NextCertificate> certificates = new ArrayList<>(List.of(previous));
        for (int remaining = reader.readInt("certificate count"); remaining > 0; remaining--) {
            previous = new NextCertificate(
                    (int) reader.readBits(Integer.SIZE - 1),
                    new StreamId(previous.streamId().incarnationId(), reader.readInt("stream number")),
                    previous.sequence() + reader.readSigned(0),
                    reader.readBoolean() ? previous.sealedAtMs() : reader.readLong(),
                    reader.readList(() -> readPayload(reader)));
            certificates.add(previous);
        }
        return new Certify(siteId, generation, certificates, diffs);
    }

    /** The number 0 announces a new key. */
    private void writePayload(BitWriter writer, Payload payload) {
        payload.write(writer, key -> {
            int number = keyNumbers.putIfAbsent(key, keyNumbers.size() + 1);
            writer.writeUnsigned(number, KEY_NUMBER_ORDER);
            if (number == 0) {
                writer.writeKey(key);
            }
        });
    }

    private Payload readPayload(BitReader reader) {
        return Payload.read(reader, () -> {
            int number = (int) checkRange("key number", reader.readUnsigned(KEY_NUMBER_ORDER), 0, keys.size());
            if (number == 0) {
                keys.add(reader.readKey());
            }
            return keys.get((number == 0 ? keys.size() : number) - 1);
        });
    }
}
