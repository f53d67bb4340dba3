package io.edgetopk.protocol.message;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.RankingPlan;
import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.Message.StatusChange;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The frames that carry the rankings' opaque payloads: reports and plans. A tick of one ranking on schedule has a header
 * of one byte. Rankings with consecutive indexes and otherwise equal fields are one run.
 */
public final class ReportCodec {
    private static final long MAX_TIME_MS = 1L << 40;
    /** The code of an extra cut is this minus its age. */
    private static final long EXTRA_CUT_CODE = RankingReport.MISALIGNED_CUT - 1;

    /** The typical width of the number of events between two statuses. */
    private static final int ADDED_COUNT_ORDER = 14;

    /** Declaration order is part of the wire format. */
    private enum Kind {
        TICK,
        REPLY,
        TICK_WITH_STATUS
    }

    private static final int SHIFT_BITS = 6;

    private ReportCodec() {}

    static void writeReport(BitWriter writer, Report report) {
        StatusChange status = report.status();
        writer.writeEnum(status != null ? Kind.TICK_WITH_STATUS : report.isTick() ? Kind.TICK : Kind.REPLY);
        if (report.isTick()) {
            writer.writeSigned(report.timeCode(), 0);
        }
        if (status != null) {
            writeStatusChange(writer, status);
        }
        writeRankings(writer, report.rankings());
        writeKeyNames(writer, report.keyNames());
        writePayloads(writer, report.diffs());
    }

    static Report readReport(BitReader reader) {
        Kind kind = reader.readEnum(Kind.class);
        long timeCode = kind == Kind.REPLY ? 0 : readTimeCode(reader);
        StatusChange status = kind == Kind.TICK_WITH_STATUS ? readStatusChange(reader) : null;
        List<RankingReport> rankings = readRankings(reader);
        return new Report(
                kind != Kind.REPLY,
                timeCode,
                rankings,
                status,
                readKeyNames(reader),
                readPayloads(reader, Math.min(1, rankings.size())));
    }

    static void writePlans(BitWriter writer, PlanUpdate update) {
        writer.writeList(update.plans(), plan -> writer.writeUnsigned(plan.rankingIndex()));
        writeKeyNames(writer, update.keyNames());
        if (update.keyNames().length > 0) {
            update.plans().forEach(plan -> writer.writeUnsigned(plan.keyCount()));
        }
        writePayloads(writer, update.plans().stream().map(RankingPlan::plan).toList());
    }

    static PlanUpdate readPlans(BitReader reader) {
        List<Integer> indexes = reader.readList(() -> checkIndex(reader.readUnsigned()));
        byte[] keyNames = readKeyNames(reader);
        List<Integer> keyCounts = indexes.stream()
                .map(index -> keyNames.length > 0 ? reader.readInt("keyCount") : 0)
                .toList();
        List<RankingPlan> plans = new ArrayList<>();
        for (byte[] plan : readPayloads(reader, indexes.size())) {
            plans.add(new RankingPlan(indexes.get(plans.size()), keyCounts.get(plans.size()), plan));
        }
        return new PlanUpdate(plans, keyNames);
    }

    public static void writeStatus(BitWriter writer, SiteStatus status) {
        writer.writeSigned(status.clockOffsetMs(), 0);
        writer.writeUnsigned(status.laggingSenders());
        writer.writeList(status.eventCounts().entrySet(), entry -> {
            writer.writeBits(entry.getKey(), Integer.SIZE - 1);
            entry.getValue().write(writer);
        });
        writeSize(writer, status.retainedBytes());
        writer.writeBoolean(status.labels() != null);
        if (status.labels() != null) {
            Labels.writeLabels(writer, status.labels());
        }
    }

    public static SiteStatus readStatus(BitReader reader) {
        long clockOffsetMs = reader.readSigned(0);
        int laggingSenders = reader.readInt("laggingSenders");
        SortedMap<Integer, EventCounts> eventCounts = new TreeMap<>();
        for (int remaining = reader.readInt("ranking count", 0, RankingCatalog.MAX_ENTRIES);
                remaining > 0;
                remaining--) {
            eventCounts.put((int) reader.readBits(Integer.SIZE - 1), EventCounts.read(reader));
        }

        return new SiteStatus(
                clockOffsetMs,
                laggingSenders,
                eventCounts,
                readSize(reader),
                reader.readBoolean() ? Labels.readLabels(reader) : null);
    }

    private static void writeSize(BitWriter writer, long byteCount) {
        int shift = byteCount == 0 ? 0 : Long.numberOfTrailingZeros(byteCount);
        writer.writeUnsigned(byteCount >> shift);
        if (byteCount > 0) {
            writer.writeBits(shift, SHIFT_BITS);
        }
    }

    private static long readSize(BitReader reader) {
        long mantissa = reader.readUnsigned();
        return mantissa == 0 ? 0 : mantissa << reader.readBits(SHIFT_BITS);
    }

    private static void writeRankings(BitWriter writer, List<RankingReport> rankings) {
        int nextIndex = 0;
        for (int start = 0; start < rankings.size(); ) {
            RankingReport first = rankings.get(start);
            int length = 1;
            while (start + length < rankings.size()
                    && rankings.get(start + length).equals(addToIndex(first, length))) {
                length++;
            }
            boolean isUsual = first.equals(new RankingReport(nextIndex, 0, 0));
            writer.writeBoolean(true);
            writer.writeBoolean(isUsual);
            if (!isUsual) {
                writer.writeSigned(first.rankingIndex() - nextIndex, 0);
                writer.writeSigned(first.isExtraCut() ? EXTRA_CUT_CODE - first.sealAgeMs() : first.sealAgeMs(), 0);
                writer.writeUnsigned(first.adoptedPlanCount());
            }
            writer.writeUnsigned(length - 1L);
            nextIndex = first.rankingIndex() + length;
            start += length;
        }
        writer.writeBoolean(false);
    }

    private static List<RankingReport> readRankings(BitReader reader) {
        List<RankingReport> rankings = new ArrayList<>();
        for (int nextIndex = 0; reader.readBoolean(); ) {
            RankingReport first =
                    reader.readBoolean() ? new RankingReport(nextIndex, 0, 0) : readRanking(reader, nextIndex);
            int length = 1 + reader.readInt("run length", 0, RankingCatalog.MAX_ENTRIES - rankings.size() - 1);
            for (int offset = 0; offset < length; offset++) {
                rankings.add(addToIndex(first, offset));
            }
            nextIndex = first.rankingIndex() + length;
        }
        return rankings;
    }

    private static RankingReport readRanking(BitReader reader, int nextIndex) {
        int index = checkIndex(nextIndex + reader.readSigned(0));
        long ageCode = checkRange("sealAgeMs", reader.readSigned(0), -MAX_TIME_MS, MAX_TIME_MS);
        boolean isExtraCut = ageCode <= EXTRA_CUT_CODE;
        return new RankingReport(
                index, isExtraCut ? EXTRA_CUT_CODE - ageCode : ageCode, reader.readInt("adoptedPlanCount"), isExtraCut);
    }

    private static RankingReport addToIndex(RankingReport report, int offset) {
        return new RankingReport(
                checkIndex((long) report.rankingIndex() + offset),
                report.sealAgeMs(),
                report.adoptedPlanCount(),
                report.isExtraCut());
    }

    /** Rankings over the same events have equal changes, which are written once. */
    private static void writeStatusChange(BitWriter writer, StatusChange status) {
        writer.writeSigned(status.clockOffsetMs(), 0);
        writer.writeUnsigned(status.laggingSenders());
        writer.writeUnsigned(status.addedCounts().size());
        List<EventCounts> distinct = new ArrayList<>();
        int nextIndex = 0;
        for (Map.Entry<Integer, EventCounts> entry : status.addedCounts().entrySet()) {
            EventCounts added = entry.getValue();
            int position = distinct.indexOf(added);
            writer.writeUnsigned((long) entry.getKey() - nextIndex);
            writer.writeBoolean(position < 0);
            if (position < 0) {
                writer.writeSigned(added.counted(), ADDED_COUNT_ORDER);
                writer.writeSigned(added.skipped(), 0);
                writer.writeSigned(added.tooOld(), 0);
                distinct.add(added);
            } else {
                writer.writeUnsigned(distinct.size() - 1L - position);
            }
            nextIndex = entry.getKey() + 1;
        }
        writeSize(writer, status.retainedBytes());
    }

    private static StatusChange readStatusChange(BitReader reader) {
        long clockOffsetMs = reader.readSigned(0);
        int laggingSenders = reader.readInt("laggingSenders");
        SortedMap<Integer, EventCounts> addedCounts = new TreeMap<>();
        List<EventCounts> distinct = new ArrayList<>();
        int index = -1;
        for (int remaining = reader.readInt("ranking count", 0, RankingCatalog.MAX_ENTRIES);
                remaining > 0;
                remaining--) {
            index = checkIndex(index + 1 + reader.readUnsigned());
            int distance = 0;
            if (reader.readBoolean()) {
                distinct.add(new EventCounts(
                        reader.readSigned(ADDED_COUNT_ORDER), reader.readSigned(0), reader.readSigned(0)));
            } else {
                distance = reader.readInt("distance of the event counts", 0, distinct.size() - 1);
            }
            addedCounts.put(index, distinct.get(distinct.size() - 1 - distance));
        }
        return new StatusChange(clockOffsetMs, laggingSenders, addedCounts, readSize(reader));
    }

    /** The last payload needs no length. */
    private static void writePayloads(BitWriter writer, List<byte[]> payloads) {
        for (int index = 0; index < payloads.size(); index++) {
            if (index < payloads.size() - 1) {
                writer.writeBytes(payloads.get(index));
            } else {
                writer.writeTrailingBytes(payloads.get(index));
            }
        }
    }

    private static List<byte[]> readPayloads(BitReader reader, int payloadCount) {
        List<byte[]> payloads = new ArrayList<>();
        while (payloads.size() < payloadCount) {
            payloads.add(payloads.size() < payloadCount - 1 ? reader.readBytes() : reader.readTrailingBytes());
        }
        return payloads;
    }

    private static void writeKeyNames(BitWriter writer, byte[] keyNames) {
        writer.writeBoolean(keyNames.length > 0);
        if (keyNames.length > 0) {
            writer.writeBytes(keyNames);
        }
    }

    private static byte[] readKeyNames(BitReader reader) {
        return reader.readBoolean() ? reader.readBytes() : new byte[0];
    }

    private static long readTimeCode(BitReader reader) {
        return checkRange("timeCode", reader.readSigned(0), -MAX_TIME_MS, MAX_TIME_MS);
    }

    private static int checkIndex(long index) {
        return (int) checkRange("rankingIndex", index, 0, Integer.MAX_VALUE - 1);
    }
}
