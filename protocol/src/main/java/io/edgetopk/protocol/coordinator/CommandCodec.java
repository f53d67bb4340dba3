package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Command.Barrier;
import io.edgetopk.protocol.coordinator.Command.Batch;
import io.edgetopk.protocol.coordinator.Command.Certify;
import io.edgetopk.protocol.coordinator.Command.Initialize;
import io.edgetopk.protocol.coordinator.Command.MarkLogLost;
import io.edgetopk.protocol.coordinator.Command.Open;
import io.edgetopk.protocol.coordinator.Command.Reset;
import io.edgetopk.protocol.coordinator.Command.Retire;
import io.edgetopk.protocol.coordinator.Command.SetReachable;
import io.edgetopk.protocol.coordinator.Command.Update;
import io.edgetopk.protocol.message.MessageCodec;

/** The format of replicated log entries. */
final class CommandCodec {
    private static final int FORMAT_VERSION = 1;

    private enum CommandType {
        BARRIER,
        BATCH,
        INITIALIZE,
        RETIRE,
        RESET
    }

    private enum UpdateType {
        CERTIFY,
        OPEN,
        MARK_LOG_LOST,
        SET_REACHABLE
    }

    private CommandCodec() {}

    static byte[] encode(Command command) {
        BitWriter writer = new BitWriter();
        writer.writeUnsigned(FORMAT_VERSION);
        if (command instanceof Batch batch) {
            writer.writeEnum(CommandType.BATCH);
            writer.writeUnsigned(batch.term());
            writer.writeUnsigned(batch.number());
            writeSettings(writer, batch.settings());
            writer.writeBoolean(batch.defersVerification());
            writer.writeList(batch.updates(), update -> writeUpdate(writer, update));
        } else if (command instanceof Initialize initialize) {
            writer.writeEnum(CommandType.INITIALIZE);
            writer.writeLong(initialize.clusterId());
            writer.writeList(initialize.roster(), writer::writeString);
        } else if (command instanceof Retire retire) {
            writer.writeEnum(CommandType.RETIRE);
            writer.writeString(retire.siteId());
        } else if (command instanceof Reset reset) {
            writer.writeEnum(CommandType.RESET);
            writer.writeString(reset.siteId());
        } else if (command instanceof Barrier barrier) {
            writer.writeEnum(CommandType.BARRIER);
            writer.writeBoolean(barrier.afterRestart());
        }
        return writer.toByteArray();
    }

    static Command decode(byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        reader.readInt("log entry format version", FORMAT_VERSION, FORMAT_VERSION);
        return switch (reader.readEnum(CommandType.class)) {
            case BARRIER -> new Barrier(reader.readBoolean());
            case BATCH ->
                new Batch(
                        reader.readUnsigned(),
                        reader.readUnsigned(),
                        readSettings(reader),
                        reader.readBoolean(),
                        reader.readList(() -> readUpdate(reader)));
            case INITIALIZE -> new Initialize(reader.readLong(), reader.readList(reader::readString));
            case RETIRE -> new Retire(reader.readString());
            case RESET -> new Reset(reader.readString());
        };
    }

    static int getEncodedLength(Update update) {
        BitWriter writer = new BitWriter();
        writeUpdate(writer, update);
        return writer.getByteCount();
    }

    static void writeSettings(BitWriter writer, CoordinatorSettings settings) {
        writer.writeUnsigned(settings.k());
        writer.writeBoolean(settings.exactCounts());
        writer.writeUnsigned(settings.maxTrackedEntries());
    }

    static CoordinatorSettings readSettings(BitReader reader) {
        return new CoordinatorSettings(reader.readInt("k"), reader.readBoolean(), reader.readInt("maxTrackedEntries"));
    }

    private static void writeUpdate(BitWriter writer, Update update) {
        writer.writeString(update.siteId());
        if (update instanceof Certify certify) {
            writer.writeEnum(UpdateType.CERTIFY);
            writer.writeUnsigned(certify.generation());
            MessageCodec.writeStreamId(writer, certify.streamId());
            writer.writeUnsigned(certify.sequence());
            writer.writeLong(certify.sealedAtMs());
            writer.writeList(certify.adoptedPlans(), writer::writeBytes);
            writer.writeBytes(certify.diff());
        } else if (update instanceof Open open) {
            writer.writeEnum(UpdateType.OPEN);
            writer.writeLong(open.clusterId());
            writer.writeUnsigned(open.generation());
            writer.writeLong(open.logId());
        } else if (update instanceof MarkLogLost lost) {
            writer.writeEnum(UpdateType.MARK_LOG_LOST);
            writer.writeUnsigned(lost.generation());
        } else if (update instanceof SetReachable change) {
            writer.writeEnum(UpdateType.SET_REACHABLE);
            writer.writeBoolean(change.reachable());
        }
    }

    private static Update readUpdate(BitReader reader) {
        String siteId = reader.readString();
        return switch (reader.readEnum(UpdateType.class)) {
            case CERTIFY ->
                new Certify(
                        siteId,
                        reader.readInt("generation"),
                        0,
                        1,
                        MessageCodec.readStreamId(reader),
                        reader.readUnsigned(),
                        reader.readLong(),
                        reader.readList(reader::readBytes),
                        reader.readBytes());
            case OPEN -> new Open(siteId, reader.readLong(), reader.readInt("generation"), reader.readLong());
            case MARK_LOG_LOST -> new MarkLogLost(siteId, reader.readInt("generation"));
            case SET_REACHABLE -> new SetReachable(siteId, reader.readBoolean());
        };
    }
}
