package io.edgetopk.protocol.message;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.message.BackupMessage.Chunk;
import io.edgetopk.protocol.message.BackupMessage.Delete;
import io.edgetopk.protocol.message.BackupMessage.Done;
import io.edgetopk.protocol.message.BackupMessage.Failure;
import io.edgetopk.protocol.message.BackupMessage.Offer;
import io.edgetopk.protocol.message.BackupMessage.Read;
import io.edgetopk.protocol.message.BackupMessage.Write;
import java.util.SortedSet;
import java.util.TreeSet;

/** The wire format of a {@link BackupMessage}: one a frame. */
public final class BackupCodec {
    /** No frame of {@link MessageCodec} starts with this byte, which would be a type of 255 or more. */
    private static final int FIRST_BYTE = 0;

    /** Declaration order is part of the wire format. */
    private enum Type {
        OFFER,
        DELETE,
        READ,
        WRITE,
        CHUNK,
        DONE,
        FAILURE
    }

    private BackupCodec() {}

    public static boolean isBackupFrame(byte[] frame) {
        return frame.length > 0 && frame[0] == FIRST_BYTE;
    }

    public static byte[] encode(BackupMessage message) {
        var writer = new BitWriter();
        writer.writeBits(FIRST_BYTE, Byte.SIZE);
        if (message instanceof Offer offer) {
            writer.writeEnum(Type.OFFER);
            writer.writeLong(offer.clusterId());
            writer.writeUnsigned(offer.versionEra());
            writer.writeUnsigned(offer.linkBytesPerSecond());
            writer.writeUnsigned(offer.rankingId());
            writeTimes(writer, offer.timesMs());
        } else if (message instanceof Delete delete) {
            writer.writeEnum(Type.DELETE);
            writer.writeUnsigned(delete.rankingId());
            writer.writeLong(delete.keepFromMs());
        } else if (message instanceof Read read) {
            writer.writeEnum(Type.READ);
            writer.writeUnsigned(read.rankingId());
            writer.writeLong(read.timeMs());
            writer.writeUnsigned(read.offset());
            writer.writeUnsigned(read.maxLength());
        } else if (message instanceof Write write) {
            writer.writeEnum(Type.WRITE);
            writer.writeUnsigned(write.rankingId());
            writer.writeLong(write.timeMs());
            writer.writeUnsigned(write.offset());
            writeChunk(writer, write.chunk());

        } else if (message instanceof Chunk chunk) {
            writer.writeEnum(Type.CHUNK);
            writeChunk(writer, chunk);
        } else if (message instanceof Failure failure) {
            writer.writeEnum(Type.FAILURE);
            writer.writeString(failure.cause());
        } else {
            writer.writeEnum(Type.DONE);
        }
        return writer.toByteArray();
    }

    /** Throws {@link MalformedDataException} if the frame is invalid. */
    public static BackupMessage decode(byte[] frame) {
        var reader = new BitReader(frame);
        reader.readBits(Byte.SIZE);
        BackupMessage message = switch (reader.readEnum(Type.class)) {
            case OFFER ->
                new Offer(
                        reader.readLong(),
                        reader.readInt("versionEra"),
                        reader.readInt("linkBytesPerSecond", 1, Integer.MAX_VALUE),
                        reader.readInt("ranking id"),
                        readTimes(reader));
            case DELETE -> new Delete(reader.readInt("ranking id"), reader.readLong());
            case READ ->
                new Read(
                        reader.readInt("ranking id"),
                        reader.readLong(),
                        reader.readInt("offset"),
                        reader.readInt("maxLength", 1, Chunk.MAX_LENGTH));
            case WRITE ->
                new Write(reader.readInt("ranking id"), reader.readLong(), reader.readInt("offset"), readChunk(reader));

            case CHUNK -> readChunk(reader);
            case DONE -> new Done();
            case FAILURE -> new Failure(reader.readString());
        };
        reader.checkEnd();
        return message;
    }

    private static void writeChunk(BitWriter writer, Chunk chunk) {
        writer.writeBoolean(chunk.isLast());
        writer.writeBytes(chunk.bytes());
    }

    private static Chunk readChunk(BitReader reader) {
        return new Chunk(reader.readBoolean(), reader.readBytes());
    }

    /** Writes second differences, so each of a series of consecutive periods takes one bit. */
    private static void writeTimes(BitWriter writer, SortedSet<Long> timesMs) {
        writer.writeUnsigned(timesMs.size());
        long previousMs = 0;
        long stepMs = 0;
        for (long timeMs : timesMs) {
            writer.writeSigned(timeMs - previousMs - stepMs, 0);
            stepMs = timeMs - previousMs;
            previousMs = timeMs;
        }
    }

    private static SortedSet<Long> readTimes(BitReader reader) {
        SortedSet<Long> timesMs = new TreeSet<>();
        long timeMs = 0;
        long stepMs = 0;
        // The limit is over 100 years of hours.
        for (int count = reader.readInt("time count", 0, 1 << 20); count > 0; count--) {
            stepMs += reader.readSigned(0);
            timeMs += stepMs;
            timesMs.add(timeMs);
        }
        return timesMs;
    }
}
