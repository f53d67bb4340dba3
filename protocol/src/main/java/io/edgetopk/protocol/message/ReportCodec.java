package io.edgetopk.protocol.message;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.RankingPlan;
import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The frames that carry the rankings' opaque payloads: reports and plans. A tick of one ranking on schedule has a header
 * of one byte, and each further ranking adds four bits.
 */
public final class ReportCodec {
    private static final long MAX_TIME_MS = 1L << 40;
    /** The code of an extra cut is this minus its age. */
    private static final long EXTRA_CUT_CODE = RankingReport.MISALIGNED_CUT - 1;

    /** Declaration order is part of the wire format. */
    private enum Kind {
        TICK,
        REPLY,
        TICK_WITH_STATUS
    }

    private static final int SHIFT_BITS = 6;

    private ReportCodec() {}

    static void writeReport(BitWriter writer, Report report) {
        SiteStatus status = report.status();
        writer.writeEnum(status != null ? Kind.TICK_WITH_STATUS : report.isTick() ? Kind.TICK : Kind.REPLY);
        if (report.isTick()) {
            writer.writeSigned(report.timeCode(), 0);
        }
        if (status != null) {
            writeStatus(writer, status);
        }
        int nextIndex = 0;
        for (RankingReport ranking : report.rankings()) {
            writer.writeBoolean(true);
            writer.writeSigned(ranking.rankingIndex() - nextIndex, 0);
            writer.writeSigned(ranking.isExtraCut() ? EXTRA_CUT_CODE - ranking.sealAgeMs() : ranking.sealAgeMs(), 0);
            writer.writeUnsigned(ranking.adoptedPlanCount());
            nextIndex = ranking.rankingIndex() + 1;
        }
        writer.writeBoolean(false);
        writeKeyNames(writer, report.keyNames());
        writePayloads(writer, report.diffs());
    }

    static Report readReport(BitReader reader) {
        Kind kind = reader.readEnum(Kind.class);
        long timeCode = kind == Kind.REPLY ? 0 : readTimeCode(reader);
        SiteStatus status = kind == Kind.TICK_WITH_STATUS ? readStatus(reader) : null;
        List<RankingReport> rankings = new ArrayList<>();
        for (int nextIndex = 0; reader.readBoolean(); ) {
            int index = checkIndex(nextIndex + reader.readSigned(0));
            long ageCode = checkRange("sealAgeMs", reader.readSigned(0), -MAX_TIME_MS, MAX_TIME_MS);
            boolean isExtraCut = ageCode <= EXTRA_CUT_CODE;
            rankings.add(new RankingReport(
                    index,
                    isExtraCut ? EXTRA_CUT_CODE - ageCode : ageCode,
                    reader.readInt("adoptedPlanCount"),
                    isExtraCut));
            nextIndex = index + 1;
        }
        checkRange("ranking count", rankings.size(), 0, RankingCatalog.MAX_ENTRIES);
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
        int shift = status.retainedBytes() == 0 ? 0 : Long.numberOfTrailingZeros(status.retainedBytes());
        writer.writeUnsigned(status.retainedBytes() >> shift);
        if (status.retainedBytes() > 0) {
            writer.writeBits(shift, SHIFT_BITS);
        }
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
        long mantissa = reader.readUnsigned();
        long retainedBytes = mantissa == 0 ? 0 : mantissa << reader.readBits(SHIFT_BITS);
        return new SiteStatus(
                clockOffsetMs,
                laggingSenders,
                eventCounts,
                retainedBytes,
                reader.readBoolean() ? Labels.readLabels(reader) : null);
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
