package io.edgetopk.site.mirror;

import io.edgetopk.site.mirror.MirrorMessage.Ack;
import io.edgetopk.site.mirror.MirrorMessage.CopyEnd;
import io.edgetopk.site.mirror.MirrorMessage.CopyStart;
import io.edgetopk.site.mirror.MirrorMessage.Diverged;
import io.edgetopk.site.mirror.MirrorMessage.EpochCheck;
import io.edgetopk.site.mirror.MirrorMessage.Failure;
import io.edgetopk.site.mirror.MirrorMessage.Fetch;
import io.edgetopk.site.mirror.MirrorMessage.FileChunk;
import io.edgetopk.site.mirror.MirrorMessage.Frames;
import io.edgetopk.site.mirror.MirrorMessage.Heartbeat;
import io.edgetopk.site.mirror.MirrorMessage.Hello;
import io.edgetopk.site.mirror.MirrorMessage.State;
import io.edgetopk.site.storage.MirroredLog.Point;
import io.edgetopk.site.storage.disk.Blocks;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** A type byte, then the fields in {@link java.io.DataOutput} form. {@link Hello} carries the protocol version. */
final class MirrorMessageCodec {
    /** The versions differ only in the format of the log. A mirror keeps a log in the format that its site writes. */
    private static final int VERSION = Blocks.FORMAT_VERSION;

    private static final int HELLO = 1;
    private static final int STATE = 2;
    private static final int FETCH = 3;
    private static final int DIVERGED = 4;
    private static final int FRAMES = 5;
    private static final int COPY_START = 6;
    private static final int FILE_CHUNK = 7;
    private static final int COPY_END = 8;
    private static final int ACK = 9;
    private static final int HEARTBEAT = 10;
    private static final int FAILURE = 11;
    private static final int EPOCH_CHECK = 12;

    private MirrorMessageCodec() {}

    static byte[] encode(MirrorMessage message) {
        var bytes = new ByteArrayOutputStream();
        try {
            writeMessage(new DataOutputStream(bytes), message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static MirrorMessage decode(byte[] bytes) throws TransferException {
        var input = new DataInputStream(new ByteArrayInputStream(bytes));
        try {
            MirrorMessage message = readMessage(input);
            if (input.available() > 0) {
                throw new TransferException("malformed message: " + input.available() + " bytes follow its end");
            }
            return message;
        } catch (IOException e) {
            throw new TransferException("malformed message of length=" + bytes.length);
        }
    }

    private static void writeMessage(DataOutputStream output, MirrorMessage message) throws IOException {
        if (message instanceof Frames frames) {
            output.writeByte(FRAMES);
            output.writeBoolean(frames.isLast());
            output.write(frames.bytes());
        } else if (message instanceof Ack ack) {
            output.writeByte(ACK);
            output.writeLong(ack.position());
        } else if (message instanceof Hello hello) {
            output.writeByte(HELLO);
            output.writeInt(VERSION);
            output.writeLong(hello.epoch());
        } else if (message instanceof State state) {
            output.writeByte(STATE);
            output.writeLong(state.epoch());
            output.writeLong(state.processId());
            writeOptionalPoint(output, state.end());
        } else if (message instanceof EpochCheck check) {
            output.writeByte(EPOCH_CHECK);
            output.writeLong(check.sequence());
        } else if (message instanceof Fetch fetch) {
            output.writeByte(FETCH);
            writeOptionalPoint(output, fetch.end());
        } else if (message instanceof Diverged) {
            output.writeByte(DIVERGED);
        } else if (message instanceof CopyStart start) {
            output.writeByte(COPY_START);
            output.writeLong(start.totalBytes());
        } else if (message instanceof FileChunk chunk) {
            output.writeByte(FILE_CHUNK);
            output.writeUTF(chunk.name());
            output.write(chunk.bytes());
        } else if (message instanceof CopyEnd end) {
            output.writeByte(COPY_END);
            writePoint(output, end.end());
        } else if (message instanceof Heartbeat) {
            output.writeByte(HEARTBEAT);
        } else {
            output.writeByte(FAILURE);
            output.writeUTF(((Failure) message).reason());
        }
    }

    private static MirrorMessage readMessage(DataInputStream input) throws IOException, TransferException {
        int type = input.readUnsignedByte();
        return switch (type) {
            case HELLO -> readHello(input);
            case STATE -> new State(readEpoch(input), input.readLong(), readOptionalPoint(input));
            case EPOCH_CHECK -> new EpochCheck(input.readLong());
            case FETCH -> new Fetch(readOptionalPoint(input));
            case DIVERGED -> new Diverged();
            case FRAMES -> {
                boolean isLast = input.readBoolean();
                yield new Frames(input.readAllBytes(), isLast);
            }
            case COPY_START -> new CopyStart(input.readLong());
            case FILE_CHUNK -> new FileChunk(input.readUTF(), input.readAllBytes());
            case COPY_END -> new CopyEnd(readPoint(input));
            case ACK -> new Ack(input.readLong());
            case HEARTBEAT -> new Heartbeat();
            case FAILURE -> new Failure(input.readUTF());
            default -> throw new TransferException("malformed message: type=" + type + " is unknown");
        };
    }

    private static Hello readHello(DataInputStream input) throws IOException, TransferException {
        int version = input.readInt();
        if (version < Blocks.FIRST_FORMAT_VERSION || version > VERSION) {
            throw new TransferException("the site has mirror protocol version=" + version
                    + ", and the mirror has version=" + VERSION + ": upgrade the mirror first");
        }
        return new Hello(readEpoch(input));
    }

    private static long readEpoch(DataInputStream input) throws IOException, TransferException {
        long epoch = input.readLong();
        if (epoch < 0 || epoch > Long.MAX_VALUE / 2) {
            throw new TransferException("malformed message: epoch=" + epoch + " is out of range");
        }
        return epoch;
    }

    private static void writeOptionalPoint(DataOutputStream output, Optional<Point> point) throws IOException {
        output.writeBoolean(point.isPresent());
        if (point.isPresent()) {
            writePoint(output, point.get());
        }
    }

    private static Optional<Point> readOptionalPoint(DataInputStream input) throws IOException {
        return input.readBoolean() ? Optional.of(readPoint(input)) : Optional.empty();
    }

    private static void writePoint(DataOutputStream output, Point point) throws IOException {
        output.writeLong(point.logId());
        output.writeLong(point.incarnationId());
        output.writeLong(point.position());
    }

    private static Point readPoint(DataInputStream input) throws IOException {
        return new Point(input.readLong(), input.readLong(), input.readLong());
    }
}
