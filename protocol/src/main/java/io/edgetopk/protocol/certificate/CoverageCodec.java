package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoding of a coverage, whole or relative to the ranking's previous one and to the previous diff of the same report. */
final class CoverageCodec {
    /** What lies between two cuts: the log's new records, and the weight that the ranking has counted of them. */
    record NewEvents(long recordCount, long weight) {
        static NewEvents between(Coverage base, Coverage next) {
            return new NewEvents(next.watermark() - base.watermark(), next.progress() - base.progress());
        }

        /** Returns what this diff's events suggest for the next diff, which has {@code progressPerTick}. */
        private NewEvents predictNext(long progressPerTick) {
            return progressPerTick == 0 ? new NewEvents(recordCount, 0) : this;
        }

        private boolean isSame(NewEvents other) {
            return recordCount == other.recordCount && weight == other.weight;
        }
    }

    /** A predicted value is expected to be wrong by about this power of two less. */
    private static final int PREDICTION_ERROR_BITS = 5;

    private static final int MS_PER_SECOND = 1000;

    /** A tick's progress is expected to differ from the usual one by about this power of two less. */
    private static final int LOAD_NOISE_BITS = 3;

    private static final int PROGRESS_PER_TICK_ORDER = 8;

    private CoverageCodec() {}

    /** Returns true if {@link #advanceAsPredicted} gives the cut of {@code draft}. */
    static boolean isPredicted(Certificate base, Certificate draft, NewEvents previous) {
        return isSteady(base, draft)
                && NewEvents.between(base.coverage(), draft.coverage())
                        .isSame(previous.predictNext(base.progressPerTick()));
    }

    /** Advances {@code editor} by the events that {@code previous}, those of the report's previous diff, suggest. */
    static void advanceAsPredicted(CertificateEditor editor, NewEvents previous) {
        Certificate base = editor.getDraft();
        editor.advanceTo(
                advance(base.coverage(), previous.predictNext(base.progressPerTick()), 0, 0, 0),
                base.progressPerTick());
    }

    /** {@code previous} is null for the first diff of a report. */
    static void writeAdvance(BitWriter writer, Certificate base, Certificate draft, @Nullable NewEvents previous) {
        Coverage from = base.coverage();
        Coverage next = draft.coverage();
        NewEvents events = NewEvents.between(from, next);
        long progressPerTick = draft.progressPerTick();
        boolean isSteady = isSteady(base, draft);
        writer.writeBoolean(isSteady);
        if (isSteady) {
            writeEvents(writer, from, progressPerTick, previous, events);
            return;
        }
        writer.writeBoolean(progressPerTick != base.progressPerTick());
        if (progressPerTick != base.progressPerTick()) {
            writer.writeUnsigned(progressPerTick, PROGRESS_PER_TICK_ORDER);
        }
        long expired = from.getExpiredUntil(next);
        long startSeconds = (next.windowStartMs() - from.windowStartMs()) / MS_PER_SECOND;
        long endSeconds = (next.windowEndMs() - from.windowEndMs()) / MS_PER_SECOND;
        boolean isIncremental = from.hasWindow() == next.hasWindow()
                && expired >= 0
                && startSeconds >= 0
                && next.equals(advance(from, events, expired, startSeconds, endSeconds));
        writer.writeBoolean(isIncremental);
        if (!isIncremental) {
            writeCoverage(writer, next);
            return;
        }
        writeEvents(writer, from, progressPerTick, previous, events);
        writer.writeUnsigned(startSeconds);
        writer.writeSigned(endSeconds - startSeconds, 0);
        writer.writeBoolean(expired > 0);
        if (expired > 0) {
            writeResidual(writer, expired, predictExpired(from, startSeconds));
        }
    }

    /** Advances {@code editor} to the cut of a report. */
    static void readAdvance(BitReader reader, CertificateEditor editor, @Nullable NewEvents previous) {
        Coverage from = editor.getDraft().coverage();
        long progressPerTick = editor.getDraft().progressPerTick();
        if (reader.readBoolean()) {
            editor.advanceTo(
                    advance(from, readEvents(reader, from, progressPerTick, previous), 0, 0, 0), progressPerTick);
            return;
        }
        if (reader.readBoolean()) {
            progressPerTick = checkRange(
                    "progressPerTick", reader.readUnsigned(PROGRESS_PER_TICK_ORDER), 0, Coverage.MAX_PROGRESS);
        }
        if (!reader.readBoolean()) {
            editor.advanceTo(readCoverage(reader), progressPerTick);
            return;
        }
        NewEvents events = readEvents(reader, from, progressPerTick, previous);
        long startSeconds = reader.readUnsigned();
        long endSeconds = startSeconds + reader.readSigned(0);
        long expired = reader.readBoolean() ? readResidual(reader, predictExpired(from, startSeconds)) : 0;
        editor.advanceTo(advance(from, events, expired, startSeconds, endSeconds), progressPerTick);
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

    /** Returns true if only new events lie between the two cuts, at the usual load. */
    private static boolean isSteady(Certificate base, Certificate draft) {
        NewEvents events = NewEvents.between(base.coverage(), draft.coverage());
        return draft.progressPerTick() == base.progressPerTick()
                && draft.coverage().equals(advance(base.coverage(), events, 0, 0, 0));
    }

    private static void writeEvents(
            BitWriter writer, Coverage base, long progressPerTick, @Nullable NewEvents previous, NewEvents events) {
        int weightOrder = DiffCodec.getOrder(progressPerTick >> LOAD_NOISE_BITS);
        boolean countsEachRecord = events.weight == events.recordCount;
        if (previous == null) {
            writer.writeSigned(events.weight - progressPerTick, weightOrder);
            writer.writeBoolean(countsEachRecord);
            if (!countsEachRecord) {
                writeResidual(writer, events.recordCount, predictRecordCount(base, events.weight));
            }
            return;
        }
        boolean isPredicted = events.isSame(previous.predictNext(progressPerTick));
        writer.writeBoolean(isPredicted);
        if (!isPredicted) {
            writer.writeSigned(events.recordCount - previous.recordCount, 0);
            writer.writeBoolean(countsEachRecord);
            if (!countsEachRecord) {
                writer.writeSigned(events.weight - progressPerTick, weightOrder);
            }
        }
    }

    private static NewEvents readEvents(
            BitReader reader, Coverage base, long progressPerTick, @Nullable NewEvents previous) {
        int weightOrder = DiffCodec.getOrder(progressPerTick >> LOAD_NOISE_BITS);
        if (previous == null) {
            long weight = progressPerTick + reader.readSigned(weightOrder);
            return new NewEvents(
                    reader.readBoolean() ? weight : readResidual(reader, predictRecordCount(base, weight)), weight);
        } else if (reader.readBoolean()) {
            return previous.predictNext(progressPerTick);
        }
        long recordCount = previous.recordCount + reader.readSigned(0);
        return new NewEvents(
                recordCount, reader.readBoolean() ? recordCount : progressPerTick + reader.readSigned(weightOrder));
    }

    private static void writeResidual(BitWriter writer, long value, long predicted) {
        writer.writeSigned(value - predicted, DiffCodec.getOrder(predicted >> PREDICTION_ERROR_BITS));
    }

    private static long readResidual(BitReader reader, long predicted) {
        return predicted + reader.readSigned(DiffCodec.getOrder(predicted >> PREDICTION_ERROR_BITS));
    }

    /** Assumes the mean weight and the filter's pass rate so far. */
    private static long predictRecordCount(Coverage base, long weight) {
        double recordsPerWeight = (base.watermark() - base.first() + 1) / Math.max(1.0, (double) base.progress());
        return Math.max(0, Math.min(Certificate.MAX_WATERMARK, (long) (recordsPerWeight * weight)));
    }

    /** Assumes that the total is spread evenly over the window. */
    private static long predictExpired(Coverage base, long startSeconds) {
        double windowSeconds = Math.max(1, ((double) base.windowEndMs() - base.windowStartMs()) / MS_PER_SECOND);
        return Math.min(base.total(), (long) (base.total() * (startSeconds / windowSeconds)));
    }

    private static Coverage advance(Coverage base, NewEvents events, long expired, long startSeconds, long endSeconds) {
        return new Coverage(
                base.first(),
                base.watermark() + events.recordCount,
                base.progress() + events.weight,
                base.total() + events.weight - expired,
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
