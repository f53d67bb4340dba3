package io.edgetopk.protocol.message;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.message.Message.CopyRequest;
import io.edgetopk.protocol.message.Message.ReportCopies;
import io.edgetopk.protocol.message.Message.ReportCopy;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The wire format of {@link CopyRequest} and {@link ReportCopies}. */
public final class CopyCodec {
    private CopyCodec() {}

    public static int measureByteCount(ReportCopy copy) {
        var writer = new BitWriter();
        writeCopy(writer, copy);
        return writer.toByteArray().length;
    }

    static void writeRequest(BitWriter writer, CopyRequest request) {
        writer.writeList(request.sequences().entrySet(), entry -> {
            writer.writeBits(entry.getKey(), Integer.SIZE);
            writer.writeUnsigned(entry.getValue());
        });
    }

    static CopyRequest readRequest(BitReader reader) {
        SortedMap<Integer, Long> sequences = new TreeMap<>();
        reader.readList(() -> Map.entry((int) reader.readBits(Integer.SIZE), reader.readUnsigned()))
                .forEach(entry -> sequences.put(entry.getKey(), entry.getValue()));
        return new CopyRequest(sequences);
    }

    static void writeCopies(BitWriter writer, ReportCopies copies) {
        writer.writeUnsigned(copies.generation());
        writer.writeList(copies.copies(), copy -> writeCopy(writer, copy));
    }

    static ReportCopies readCopies(BitReader reader) {
        return new ReportCopies(reader.readInt("generation"), reader.readList(() -> readCopy(reader)));
    }

    private static void writeCopy(BitWriter writer, ReportCopy copy) {
        writer.writeBits(copy.rankingId(), Integer.SIZE);
        writer.writeUnsigned(copy.streamNumber());
        writer.writeUnsigned(copy.sequence());
        writer.writeBits(copy.baseDigest(), Integer.SIZE);
        writer.writeList(copy.plans(), plan -> plan.write(writer, writer::writeKey));
        copy.diff().write(writer, writer::writeKey);
    }

    private static ReportCopy readCopy(BitReader reader) {
        return new ReportCopy(
                (int) reader.readBits(Integer.SIZE),
                reader.readInt("stream number"),
                reader.readUnsigned(),
                (int) reader.readBits(Integer.SIZE),
                reader.readList(() -> Payload.read(reader, reader::readKey)),
                Payload.read(reader, reader::readKey));
    }
}
