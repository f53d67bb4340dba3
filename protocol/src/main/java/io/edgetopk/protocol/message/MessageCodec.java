package io.edgetopk.protocol.message;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.RateLimit;
import io.edgetopk.protocol.message.Message.Refusal;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.Message.StreamId;

/** The wire format: one message a frame. A keepalive report has a header of one byte. */
public final class MessageCodec {
    /** Sent first in {@link Hello}. */
    public static final int WIRE_VERSION = 1;

    private static final long MAX_TIME_CODE = 1L << 40;

    private enum Type {
        REPORT,
        PLAN,
        HELLO,
        RESUME,
        REFUSAL,
        SCHEDULE,
        RESUMED,
        FOLLOWER_NOTICE,
        PROBE,
        RATE_LIMIT
    }

    private MessageCodec() {}

    public static byte[] encode(Message message) {
        BitWriter writer = new BitWriter();
        if (message instanceof Report report) {
            writer.writeEnum(Type.REPORT);
            writer.writeEnum(report.kind());
            writer.writeUnsigned(report.adoptedPlanCount());
            writer.writeSigned(report.timeCode(), 0);
            writer.writeTrailingBytes(report.diff());
        } else if (message instanceof PlanUpdate update) {
            writer.writeEnum(Type.PLAN);
            writer.writeTrailingBytes(update.plan());
        } else if (message instanceof Hello hello) {
            writer.writeEnum(Type.HELLO);
            writer.writeUnsigned(WIRE_VERSION);
            writer.writeLong(hello.clusterId());
            writer.writeUnsigned(hello.generation());
            writer.writeLong(hello.logId());
            writeStreamId(writer, hello.streamId());
            writer.writeUnsigned(hello.linkBytesPerSecond());
        } else if (message instanceof Resume resume) {
            writer.writeEnum(Type.RESUME);
            writeResume(writer, resume);
        } else if (message instanceof Refusal refusal) {
            writer.writeEnum(Type.REFUSAL);
            writer.writeEnum(refusal.reason());
        } else if (message instanceof Schedule schedule) {
            writer.writeEnum(Type.SCHEDULE);
            writeSchedule(writer, schedule);
        } else if (message instanceof RateLimit limit) {
            writer.writeEnum(Type.RATE_LIMIT);
            writer.writeUnsigned(limit.bytesPerSecond());
        } else if (message instanceof FollowerNotice notice) {
            writer.writeEnum(Type.FOLLOWER_NOTICE);
            writer.writeUnsigned(notice.term());
            writer.writeString(notice.leaderId());
        } else if (message instanceof Resumed resumed) {
            writer.writeEnum(Type.RESUMED);
            writer.writeUnsigned(resumed.term());
            writer.writeUnsigned(resumed.sessionNumber());
            writer.writeBoolean(resumed.logLost());
        } else {
            writer.writeEnum(Type.PROBE);
        }
        return writer.toByteArray();
    }

    /**
     * Decodes one frame.
     *
     * @throws MalformedDataException if the frame is invalid or has another wire version
     */
    public static Message decode(byte[] frame) {
        BitReader reader = new BitReader(frame);
        Message message = switch (reader.readEnum(Type.class)) {
            case REPORT ->
                new Report(
                        reader.readEnum(Report.Kind.class),
                        reader.readInt("adoptedPlanCount"),
                        checkRange("timeCode", reader.readSigned(0), -MAX_TIME_CODE, MAX_TIME_CODE),
                        reader.readTrailingBytes());
            case PLAN -> new PlanUpdate(reader.readTrailingBytes());
            case HELLO -> readHello(reader);
            case RESUME -> readResume(reader);
            case REFUSAL -> new Refusal(reader.readEnum(Refusal.Reason.class));
            case SCHEDULE -> readSchedule(reader);
            case RESUMED -> new Resumed(reader.readUnsigned(), reader.readUnsigned(), reader.readBoolean());
            case FOLLOWER_NOTICE -> new FollowerNotice(reader.readUnsigned(), reader.readString());
            case RATE_LIMIT -> new RateLimit(reader.readInt("bytesPerSecond", 1, Integer.MAX_VALUE));
            case PROBE -> new Probe();
        };
        reader.checkEnd();
        return message;
    }

    public static void writeStreamId(BitWriter writer, StreamId streamId) {
        writer.writeLong(streamId.incarnationId());
        writer.writeUnsigned(streamId.number());
    }

    public static StreamId readStreamId(BitReader reader) {
        return new StreamId(reader.readLong(), reader.readInt("stream number"));
    }

    private static Hello readHello(BitReader reader) {
        reader.readInt("wire version", WIRE_VERSION, WIRE_VERSION);
        return new Hello(
                reader.readLong(),
                reader.readInt("generation"),
                reader.readLong(),
                readStreamId(reader),
                reader.readInt("linkBytesPerSecond", 1, Integer.MAX_VALUE));
    }

    private static void writeResume(BitWriter writer, Resume resume) {
        writer.writeUnsigned(resume.term());
        writer.writeUnsigned(resume.sessionNumber());
        writer.writeLong(resume.clusterId());
        writer.writeUnsigned(resume.generation());
        writer.writeLong(resume.certifiedIncarnationId());
        writer.writeUnsigned(resume.certifiedWatermark());
        writeStreamId(writer, resume.streamId());
        writer.writeUnsigned(resume.baseSequence());
        writer.writeBits(resume.baseDigest(), Integer.SIZE);
        writeSchedule(writer, resume.schedule());
    }

    private static Resume readResume(BitReader reader) {
        return new Resume(
                reader.readUnsigned(),
                reader.readUnsigned(),
                reader.readLong(),
                reader.readInt("generation"),
                reader.readLong(),
                reader.readUnsigned(),
                readStreamId(reader),
                reader.readUnsigned(),
                (int) reader.readBits(Integer.SIZE),
                readSchedule(reader));
    }

    private static void writeSchedule(BitWriter writer, Schedule schedule) {
        writer.writeLong(schedule.leaderTimeMs());
        writer.writeSigned(schedule.nextTickMs() - schedule.leaderTimeMs(), 10);
        writer.writeUnsigned(schedule.tickMs());
        writer.writeUnsigned(schedule.maxRewindMs());
    }

    private static Schedule readSchedule(BitReader reader) {
        long leaderTimeMs = reader.readLong();
        long delayMs = checkRange("tick delay", reader.readSigned(10), -60_000, 60_000);
        return new Schedule(
                leaderTimeMs, leaderTimeMs + delayMs, reader.readInt("tickMs", 10, 60_000), reader.readUnsigned());
    }
}
