package io.edgetopk.protocol.message;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.message.Message.Bulk;
import io.edgetopk.protocol.message.Message.BulkReceived;
import io.edgetopk.protocol.message.Message.CatalogUpdate;
import io.edgetopk.protocol.message.Message.Confirmation;
import io.edgetopk.protocol.message.Message.ConfirmationRequest;
import io.edgetopk.protocol.message.Message.CountQuery;
import io.edgetopk.protocol.message.Message.CountReply;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.ForkCheck;
import io.edgetopk.protocol.message.Message.ForkFound;
import io.edgetopk.protocol.message.Message.Fragment;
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
import io.edgetopk.protocol.message.Message.StreamStart;
import io.edgetopk.protocol.ranking.CatalogDelta;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The wire format: one message a frame. A {@link Hello} states its own version, and the other frames of a link have the
 * highest version that both ends support.
 */
public final class MessageCodec {
    private static final int MAX_TICK_MS = 60_000;

    /** Declaration order is part of the wire format. */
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
        RATE_LIMIT,
        FORK_CHECK,
        FORK_FOUND,
        COUNT_QUERY,
        COUNT_REPLY,
        CATALOG_UPDATE,
        BULK,
        BULK_RECEIVED,
        CONFIRMATION_REQUEST,
        CONFIRMATION,
        FRAGMENT,
        MERGE_REQUEST,
        MERGE_REPLY,
        PUBLISHED,
        COPY_REQUEST,
        REPORT_COPIES
    }

    private MessageCodec() {}

    public static byte[] encode(Message message) {
        BitWriter writer = new BitWriter();
        if (message instanceof Bulk bulk) {
            writer.writeEnum(Type.BULK);
            writer.writeUnsigned(bulk.sessionNumber());
            writer.writeLong(bulk.tickTimeMs());
            writer.writeTrailingBytes(encode(bulk.message()));
        } else if (message instanceof Fragment fragment) {
            writer.writeEnum(Type.FRAGMENT);
            writer.writeEnum(fragment.lane());
            writer.writeBoolean(fragment.isLast());
            writer.writeTrailingBytes(fragment.bytes());
        } else if (message instanceof BulkReceived received) {
            writer.writeEnum(Type.BULK_RECEIVED);
            writer.writeUnsigned(received.rankingIndex());
        } else if (message instanceof CatalogUpdate update) {
            writer.writeEnum(Type.CATALOG_UPDATE);
            update.delta().write(writer);
            writer.writeList(update.streams(), stream -> writeStreamStart(writer, stream));
            writer.writeLong(update.lastTickMs());
        } else if (message instanceof Report report) {
            writer.writeEnum(Type.REPORT);
            ReportCodec.writeReport(writer, report);
        } else if (message instanceof PlanUpdate update) {
            writer.writeEnum(Type.PLAN);
            ReportCodec.writePlans(writer, update);
        } else if (message instanceof Hello hello) {
            writer.writeEnum(Type.HELLO);
            writeHello(writer, hello);
        } else if (message instanceof Resume resume) {
            writer.writeEnum(Type.RESUME);
            writeResume(writer, resume);
        } else if (message instanceof Refusal refusal) {
            writer.writeEnum(Type.REFUSAL);
            writer.writeEnum(refusal.reason());
            writer.writeUnsigned(refusal.term());
        } else if (message instanceof Schedule schedule) {
            writer.writeEnum(Type.SCHEDULE);
            writeSchedule(writer, schedule);
        } else if (message instanceof Message.Published published) {
            writer.writeEnum(Type.PUBLISHED);
            writer.writeUnsigned(published.version());
        } else if (message instanceof Message.CopyRequest request) {
            writer.writeEnum(Type.COPY_REQUEST);
            CopyCodec.writeRequest(writer, request);
        } else if (message instanceof Message.ReportCopies copies) {
            writer.writeEnum(Type.REPORT_COPIES);
            CopyCodec.writeCopies(writer, copies);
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
        } else if (message instanceof Message.MergeRequest request) {
            writer.writeEnum(Type.MERGE_REQUEST);
            writer.writeUnsigned(request.id());
            request.source().write(writer);
            writer.writeBoolean(request.isCommitted());
        } else if (message instanceof Message.MergeReply reply) {
            writer.writeEnum(Type.MERGE_REPLY);
            writer.writeUnsigned(reply.requestId());
            writer.writeEnum(reply.outcome());
            writer.writeString(reply.cause());
        } else if (message instanceof CountQuery query) {
            writer.writeEnum(Type.COUNT_QUERY);
            writer.writeUnsigned(query.queryId());
            writer.writeUnsigned(query.rankingId());
            writer.writeKey(query.key());
        } else if (message instanceof CountReply reply) {
            writer.writeEnum(Type.COUNT_REPLY);
            writer.writeUnsigned(reply.queryId());
            writer.writeUnsigned(reply.count());
            writer.writeUnsigned(reply.watermark());
            writer.writeUnsigned(reply.mergedLogCount());
            writer.writeUnsigned(reply.total());
        } else if (message instanceof ConfirmationRequest request) {
            writer.writeEnum(Type.CONFIRMATION_REQUEST);
            writer.writeUnsigned(request.sequence());
        } else if (message instanceof Confirmation confirmation) {
            writer.writeEnum(Type.CONFIRMATION);
            writer.writeUnsigned(confirmation.sequence());
        } else if (message instanceof ForkCheck check) {
            writer.writeEnum(Type.FORK_CHECK);
            writer.writeLong(check.incarnationId());
            writer.writeUnsigned(check.watermark());
        } else {
            writer.writeEnum(message instanceof ForkFound ? Type.FORK_FOUND : Type.PROBE);
        }
        return writer.toByteArray();
    }

    /**
     * Decodes one frame.
     *
     * @throws MalformedDataException if the frame is invalid, or is a hello that needs another version
     */
    public static Message decode(byte[] frame) {
        BitReader reader = new BitReader(frame);
        Message message = switch (reader.readEnum(Type.class)) {
            case REPORT -> ReportCodec.readReport(reader);
            case PLAN -> ReportCodec.readPlans(reader);
            case HELLO -> readHello(reader);
            case RESUME -> readResume(reader);
            case REFUSAL -> new Refusal(reader.readEnum(Refusal.Reason.class), reader.readUnsigned());
            case SCHEDULE -> readSchedule(reader);
            case RESUMED -> new Resumed(reader.readUnsigned(), reader.readUnsigned(), reader.readBoolean());
            case FOLLOWER_NOTICE -> new FollowerNotice(reader.readUnsigned(), reader.readString());
            case RATE_LIMIT -> new RateLimit(reader.readInt("bytesPerSecond", 1, Integer.MAX_VALUE));
            case PUBLISHED -> new Message.Published(reader.readUnsigned());
            case COPY_REQUEST -> CopyCodec.readRequest(reader);
            case REPORT_COPIES -> CopyCodec.readCopies(reader);
            case PROBE -> new Probe();
            case FORK_CHECK -> new ForkCheck(reader.readLong(), reader.readUnsigned());
            case COUNT_QUERY -> new CountQuery(reader.readUnsigned(), reader.readInt("ranking id"), reader.readName());
            case COUNT_REPLY ->
                new CountReply(
                        reader.readUnsigned(),
                        checkRange("count", reader.readUnsigned(), 0, Coverage.MAX_PROGRESS),
                        reader.readUnsigned(),
                        reader.readInt("mergedLogCount"),
                        checkRange("total", reader.readUnsigned(), 0, Coverage.MAX_PROGRESS));
            case CONFIRMATION_REQUEST -> new ConfirmationRequest(reader.readUnsigned());
            case CONFIRMATION -> new Confirmation(reader.readUnsigned());
            case MERGE_REQUEST ->
                new Message.MergeRequest(reader.readUnsigned(), MergeSource.read(reader), reader.readBoolean());
            case MERGE_REPLY ->
                new Message.MergeReply(
                        reader.readUnsigned(), reader.readEnum(Message.MergeReply.Outcome.class), reader.readString());
            case FORK_FOUND -> new ForkFound();
            case CATALOG_UPDATE ->
                new CatalogUpdate(
                        CatalogDelta.read(reader), reader.readList(() -> readStreamStart(reader)), reader.readLong());
            case FRAGMENT ->
                new Fragment(reader.readEnum(Lane.class), reader.readBoolean(), reader.readTrailingBytes());
            case BULK -> new Bulk(reader.readUnsigned(), reader.readLong(), readBulkMessage(reader));
            case BULK_RECEIVED -> new BulkReceived(reader.readInt("rankingIndex"));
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

    /** A hello has the format of its lowest version, so that a replica that supports any of its range can read it. */
    private static void writeHello(BitWriter writer, Hello hello) {
        writer.writeUnsigned(hello.minWireVersion());
        writer.writeLong(hello.clusterId());
        writer.writeUnsigned(hello.generation());
        writer.writeLong(hello.logId());
        writeStreamId(writer, hello.getStreamId(RankingCatalog.BUILT_IN_ID));
        writer.writeUnsigned(hello.linkBytesPerSecond());

        writer.writeUnsigned(hello.maxWireVersion());
        writer.writeList(
                hello.streamNumbers().tailMap(RankingCatalog.BUILT_IN_ID + 1).entrySet(), entry -> {
                    writer.writeUnsigned(entry.getKey());
                    writer.writeUnsigned(entry.getValue());
                });
        writer.writeUnsigned(hello.versionEra());
        hello.catalog().write(writer);
        Labels.writeLabels(writer, hello.labels());
        RankingCatalog.writeCountsIds(writer, hello.retainedCountsIds());
        writer.writeUnsigned(hello.publishedVersion());
        writer.writeBoolean(hello.isProcessConfirmed());
    }

    private static Hello readHello(BitReader reader) {
        int minVersion = reader.readInt("wire version");
        if (minVersion != FormatVersion.LATEST) {
            // No refusal is sent, because that would stop the site's ingest.
            throw new MalformedDataException("the site has wire version=" + minVersion + ", and the coordinator has "
                    + FormatVersion.LATEST + ": upgrade the "
                    + (minVersion < FormatVersion.LATEST ? "site" : "coordinators"));
        }
        long clusterId = reader.readLong();
        int generation = reader.readInt("generation");
        long logId = reader.readLong();
        StreamId builtInStream = readStreamId(reader);
        int linkBytesPerSecond = reader.readInt("linkBytesPerSecond", 1, Integer.MAX_VALUE);
        SortedMap<Integer, Integer> streamNumbers =
                new TreeMap<>(Map.of(RankingCatalog.BUILT_IN_ID, builtInStream.number()));
        int maxVersion = reader.readInt("maxWireVersion", minVersion, Integer.MAX_VALUE);
        for (int remaining = reader.readInt("stream count", 0, RankingCatalog.MAX_ENTRIES);
                remaining > 0;
                remaining--) {
            streamNumbers.put(reader.readInt("ranking id"), reader.readInt("stream number"));
        }
        return new Hello(
                minVersion,
                maxVersion,
                clusterId,
                generation,
                logId,
                builtInStream.incarnationId(),
                streamNumbers,
                linkBytesPerSecond,
                reader.readInt("versionEra", 0, VersionEra.MAX),
                RankingCatalog.read(reader),
                Labels.readLabels(reader),
                RankingCatalog.readCountsIds(reader),
                reader.readUnsigned(),
                reader.readBoolean());
    }

    private static void writeResume(BitWriter writer, Resume resume) {
        writer.writeUnsigned(FormatVersion.LATEST);
        writer.writeUnsigned(resume.versionEra());
        resume.catalog().write(writer);
        writer.writeUnsigned(resume.streams().size());
        writer.writeUnsigned(resume.term());
        writer.writeUnsigned(resume.sessionNumber());
        writer.writeLong(resume.clusterId());
        writer.writeUnsigned(resume.generation());
        writer.writeLong(resume.certifiedIncarnationId());
        writer.writeUnsigned(resume.certifiedWatermark());
        resume.streams().forEach(stream -> writeStreamStart(writer, stream));
        writeSchedule(writer, resume.schedule());
        writer.writeLong(resume.maxToldVersion());
        writer.writeBoolean(resume.replacesHistory());
    }

    private static Resume readResume(BitReader reader) {
        reader.readInt("wire version", FormatVersion.LATEST, FormatVersion.LATEST);
        int versionEra = reader.readInt("versionEra");
        RankingCatalog catalog = RankingCatalog.read(reader);
        int streamCount = reader.readInt("stream count", 0, catalog.entries().size());
        return new Resume(
                reader.readUnsigned(),
                reader.readUnsigned(),
                reader.readLong(),
                reader.readInt("generation"),
                reader.readLong(),
                reader.readUnsigned(),
                versionEra,
                catalog,
                Stream.generate(() -> readStreamStart(reader))
                        .limit(streamCount)
                        .toList(),
                readSchedule(reader),
                reader.readLong(),
                reader.readBoolean());
    }

    private static Message readBulkMessage(BitReader reader) {
        reader.skipToByteBoundary();
        return switch (reader.readEnum(Type.class)) {
            case REPORT -> ReportCodec.readReport(reader);
            case PLAN -> ReportCodec.readPlans(reader);
            default -> throw new MalformedDataException("a bulk frame must be a report or a plan");
        };
    }

    private static void writeStreamStart(BitWriter writer, StreamStart stream) {
        writeStreamId(writer, stream.streamId());
        writer.writeUnsigned(stream.baseSequence());
        writer.writeBits(stream.baseDigest(), Integer.SIZE);
        writer.writeLong(stream.minWindowStartMs());
    }

    private static StreamStart readStreamStart(BitReader reader) {
        return new StreamStart(
                readStreamId(reader), reader.readUnsigned(), (int) reader.readBits(Integer.SIZE), reader.readLong());
    }

    private static void writeSchedule(BitWriter writer, Schedule schedule) {
        writer.writeLong(schedule.leaderTimeMs());
        writer.writeSigned(schedule.nextTickMs() - schedule.leaderTimeMs(), 10);
        writer.writeUnsigned(schedule.tickMs());
        writer.writeUnsigned(schedule.maxRewindMs());
        writer.writeLong(schedule.epochOffsetMs());
    }

    private static Schedule readSchedule(BitReader reader) {
        long leaderTimeMs = reader.readLong();
        return new Schedule(
                leaderTimeMs,
                leaderTimeMs + checkRange("tick delay", reader.readSigned(10), -MAX_TICK_MS, MAX_TICK_MS),
                reader.readInt("tickMs", 10, MAX_TICK_MS),
                reader.readUnsigned(),
                reader.readLong());
    }
}
