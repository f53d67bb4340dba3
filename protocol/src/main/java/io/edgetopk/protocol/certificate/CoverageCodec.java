package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.List;

/**
 * The encoding of a coverage relative to the previous one. Apart from its progress, it takes one bit if
 * every new record was counted with weight 1 and nothing expired.
 */
final class CoverageCodec {
    /** A predicted difference is expected to be wrong by about this power of two less. */
    private static final int PREDICTION_ERROR_BITS = 5;

    /** A step is about this fraction of a window. */
    private static final int STEPS_PER_WINDOW = 30;

    private static final int MS_PER_SECOND = 1000;

    /** A tick's progress is expected to differ from the usual one by about this power of two less. */
    private static final int LOAD_NOISE_BITS = 3;

    private static final int PROGRESS_PER_TICK_ORDER = 8;

    private CoverageCodec() {}

    /** {@code knownRecordCount}, unless it is 0, is the number of new records of another ranking in the same report. */
    static void writeAdvance(BitWriter writer, Certificate base, Certificate draft, long knownRecordCount) {
        long progressPerTick = draft.progressPerTick();
        writer.writeBoolean(progressPerTick != base.progressPerTick());
        if (progressPerTick != base.progressPerTick()) {
            writer.writeUnsigned(progressPerTick, PROGRESS_PER_TICK_ORDER);
        }
        long added = draft.coverage().progress() - base.coverage().progress();
        if (knownRecordCount > 0) {
            writer.writeBoolean(added == knownRecordCount);
        }
        if (knownRecordCount == 0 || added != knownRecordCount) {
            writer.writeSigned(added - progressPerTick, DiffCodec.getOrder(progressPerTick >> LOAD_NOISE_BITS));
        }
        writeChange(writer, base.coverage(), draft.coverage(), knownRecordCount);
    }

    /** Advances {@code editor} to the cut of a report. */
    static void readAdvance(BitReader reader, CertificateEditor editor, long knownRecordCount) {
        Certificate base = editor.getDraft();
        long progressPerTick = reader.readBoolean()
                ? checkRange("progressPerTick", reader.readUnsigned(PROGRESS_PER_TICK_ORDER), 0, Coverage.MAX_PROGRESS)
                : base.progressPerTick();
        long added = knownRecordCount > 0 && reader.readBoolean()
                ? knownRecordCount
                : progressPerTick + reader.readSigned(DiffCodec.getOrder(progressPerTick >> LOAD_NOISE_BITS));
        long progress = base.coverage().progress() + added;
        editor.advanceTo(readChange(reader, base.coverage(), progress, knownRecordCount), progressPerTick);
    }

    private static void writeChange(BitWriter writer, Coverage base, Coverage next, long knownRecordCount) {
        long added = next.progress() - base.progress();
        boolean regular = next.equals(advance(base, next.progress(), added, 0, 0, 0));
        writer.writeBoolean(regular);
        if (regular) {
            return;
        }
        long records = next.watermark() - base.watermark();
        long expired = base.getExpiredUntil(next);
        long startSeconds = (next.windowStartMs() - base.windowStartMs()) / MS_PER_SECOND;
        long endSeconds = (next.windowEndMs() - base.windowEndMs()) / MS_PER_SECOND;
        boolean incremental = base.hasWindow() == next.hasWindow()
                && expired >= 0
                && startSeconds >= 0
                && next.equals(advance(base, next.progress(), records, expired, startSeconds, endSeconds));
        writer.writeBoolean(incremental);
        if (!incremental) {
            writeCoverage(writer, next);
            return;
        }
        writer.writeBoolean(records == added);
        if (records != added) {
            long predicted = knownRecordCount > 0 ? knownRecordCount : predictRecords(base, added);
            writer.writeSigned(
                    records - predicted,
                    knownRecordCount > 0 ? 0 : DiffCodec.getOrder(predicted >> PREDICTION_ERROR_BITS));
        }
        writer.writeUnsigned(startSeconds);
        writer.writeSigned(endSeconds, 0);
        writer.writeBoolean(expired > 0);
        if (expired > 0) {
            writer.writeUnsigned(expired, DiffCodec.getOrder(base.total() / STEPS_PER_WINDOW));
        }
    }

    private static Coverage readChange(BitReader reader, Coverage base, long progress, long knownRecordCount) {
        long added = progress - base.progress();
        if (reader.readBoolean()) {
            return advance(base, progress, added, 0, 0, 0);
        } else if (!reader.readBoolean()) {
            return readCoverage(reader);
        }
        long predicted = knownRecordCount > 0 ? knownRecordCount : predictRecords(base, added);
        long records = reader.readBoolean()
                ? added
                : predicted
                        + reader.readSigned(
                                knownRecordCount > 0 ? 0 : DiffCodec.getOrder(predicted >> PREDICTION_ERROR_BITS));
        long startSeconds = reader.readUnsigned();
        long endSeconds = reader.readSigned(0);
        long expired =
                reader.readBoolean() ? reader.readUnsigned(DiffCodec.getOrder(base.total() / STEPS_PER_WINDOW)) : 0;
        return advance(base, progress, records, expired, startSeconds, endSeconds);
    }

    static void writeCoverage(BitWriter writer, Coverage coverage) {
        writer.writeUnsigned(coverage.first());
        writer.writeUnsigned(coverage.watermark());
        writer.writeUnsigned(coverage.progress());
        writer.writeUnsigned(coverage.total());
        writer.writeBoolean(coverage.weighted());
        writer.writeBoolean(coverage.stopped());
        writer.writeLong(coverage.windowStartMs());
        writer.writeLong(coverage.windowEndMs());
        writer.writeList(coverage.mergedLogs(), merged -> {
            writer.writeLong(merged.logId());
            writer.writeUnsigned(merged.first());
            writer.writeUnsigned(merged.watermark());
        });
        writer.writeBoolean(coverage.lacksInput());
        writer.writeBoolean(coverage.findsLocators());
        Coverage.Gap.writeAll(writer, coverage.gaps());
    }

    static Coverage readCoverage(BitReader reader) {
        return new Coverage(
                reader.readUnsigned(),
                reader.readUnsigned(),
                reader.readUnsigned(),
                reader.readUnsigned(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readLong(),
                reader.readLong(),
                List.copyOf(reader.readList(
                        () -> new Coverage.MergedLog(reader.readLong(), reader.readUnsigned(), reader.readUnsigned()))),
                reader.readBoolean(),
                reader.readBoolean(),
                Coverage.Gap.readAll(reader));
    }

    /** Assumes the mean weight and the filter's pass rate so far. */
    private static long predictRecords(Coverage base, long added) {
        double recordsPerWeight = (base.watermark() - base.first() + 1) / Math.max(1.0, (double) base.progress());
        return Math.max(0, Math.min(Certificate.MAX_WATERMARK, (long) (recordsPerWeight * added)));
    }

    private static Coverage advance(
            Coverage base, long progress, long records, long expired, long startSeconds, long endSeconds) {
        return new Coverage(
                base.first(),
                base.watermark() + records,
                progress,
                base.total() + (progress - base.progress()) - expired,
                base.weighted(),
                base.stopped(),
                base.windowStartMs() + startSeconds * MS_PER_SECOND,
                base.windowEndMs() + endSeconds * MS_PER_SECOND,
                base.mergedLogs(),
                base.lacksInput(),
                base.findsLocators(),
                base.gaps());
    }
}
