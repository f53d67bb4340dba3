package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * The events that a cut or a certificate counts: those at the log positions {@code first..watermark} whose time is
 * {@code windowStartMs} or later, and those of {@code mergedLogs}.
 *
 * @param progress the weight that the ranking has added, which is the time axis of the estimates. That of a window
 *     restarts at {@code total} when it would exceed {@link #MAX_PROGRESS}, and otherwise it never falls.
 * @param total the sum of all counts. It falls when the start of the window moves.
 * @param weighted true if an event can have another weight than 1
 * @param stopped true if events are left out because {@code total} would exceed {@link #MAX_PROGRESS}: permanently in a
 *     ranking over all time, and otherwise until they have left the window
 * @param windowStartMs {@link #NO_WINDOW} for a ranking over all time
 * @param windowEndMs later than the time of every counted event, and not before the start
 * @param lacksInput true if a closing period has omitted an event that came too late, or a sender has not delivered all of it.
 *     In any other ranking: true if the retained records lack the positions of {@code gaps}.
 * @param findsLocators true if the site can find every key with a given locator, so that a locator's bound can be exact
 * @param gaps the positions that a query leaves out, in order. With a backfill, the one range before {@code first}.
 */
public record Coverage(
        long first,
        long watermark,
        long progress,
        long total,
        boolean weighted,
        boolean stopped,
        long windowStartMs,
        long windowEndMs,
        List<MergedLog> mergedLogs,
        boolean lacksInput,
        boolean findsLocators,
        List<Gap> gaps) {
    public static final long NO_WINDOW = Long.MIN_VALUE;

    /** At 10 Gbit/s, a site's ranking by bytes reaches this after 29 years. */
    public static final long MAX_PROGRESS = 1L << 60;

    /** The log of a retired site, whose events at {@code first..watermark} are included. */
    public record MergedLog(long logId, long first, long watermark) {}

    /** The log positions {@code first..last}, none of whose records is later than {@code untilMs}. */
    public record Gap(long first, long last, long untilMs) {
        public static final int MAX_COUNT = 16;

        public static void writeAll(BitWriter writer, List<Gap> gaps) {
            writer.writeList(gaps, gap -> {
                writer.writeUnsigned(gap.first);
                writer.writeUnsigned(gap.last);
                writer.writeLong(gap.untilMs);
            });
        }

        public static List<Gap> readAll(BitReader reader) {
            List<Gap> gaps =
                    reader.readList(() -> new Gap(reader.readUnsigned(), reader.readUnsigned(), reader.readLong()));
            checkRange("gap count", gaps.size(), 0, MAX_COUNT);
            return List.copyOf(gaps);
        }
    }

    /** Creates a coverage without gaps, of a site that cannot find its keys by locator. */
    public Coverage(
            long first,
            long watermark,
            long progress,
            long total,
            boolean weighted,
            boolean stopped,
            long windowStartMs,
            long windowEndMs,
            List<MergedLog> mergedLogs,
            boolean lacksInput) {
        this(
                first,
                watermark,
                progress,
                total,
                weighted,
                stopped,
                windowStartMs,
                windowEndMs,
                mergedLogs,
                lacksInput,
                false,
                List.of());
    }

    /** Creates a coverage that lacks no input. */
    public Coverage(
            long first,
            long watermark,
            long progress,
            long total,
            boolean weighted,
            boolean stopped,
            long windowStartMs,
            long windowEndMs,
            List<MergedLog> mergedLogs) {
        this(first, watermark, progress, total, weighted, stopped, windowStartMs, windowEndMs, mergedLogs, false);
    }

    /** Returns the coverage of a log's first {@code watermark} events, with unit weights. */
    public static Coverage createAllTime(long watermark) {
        return new Coverage(1, watermark, watermark, watermark, false, false, NO_WINDOW, NO_WINDOW, List.of());
    }

    public Coverage withFindsLocators(boolean newValue) {
        return new Coverage(
                first,
                watermark,
                progress,
                total,
                weighted,
                stopped,
                windowStartMs,
                windowEndMs,
                mergedLogs,
                lacksInput,
                newValue,
                gaps);
    }

    public Coverage withGaps(List<Gap> newGaps) {
        return new Coverage(
                first,
                watermark,
                progress,
                total,
                weighted,
                stopped,
                windowStartMs,
                windowEndMs,
                mergedLogs,
                lacksInput,
                findsLocators,
                newGaps);
    }

    public boolean hasWindow() {
        return windowStartMs != NO_WINDOW;
    }

    /** Returns true if the counts differ from those of {@code previous} only by new events of the site's own log. */
    public boolean isGrowthOf(Coverage previous) {
        return windowStartMs == previous.windowStartMs
                && previous.getExpiredUntil(this) == 0
                && mergedLogs.equals(previous.mergedLogs)
                && gaps.equals(previous.gaps);
    }

    /** Returns the weight that has left the counts between this coverage and {@code next}. */
    long getExpiredUntil(Coverage next) {
        return (next.progress - progress) - (next.total - total);
    }

    /** Returns the coverage of a window that starts after the last event. */
    Coverage expire() {
        return new Coverage(first, watermark, progress, 0, weighted, false, windowEndMs, windowEndMs, mergedLogs)
                .withGaps(gaps);
    }

    /** Throws {@link MalformedDataException} if a value is out of range, or has gone back since {@code previous}. */
    void checkFollows(Coverage previous) {
        checkRange("watermark", watermark, previous.watermark, Certificate.MAX_WATERMARK);
        checkRange("first", first, 1, watermark + 1);
        checkRange("progress", progress, hasWindow() ? 0 : previous.progress, MAX_PROGRESS);
        checkRange("total", total, 0, progress);
        checkRange("windowStartMs", windowStartMs, previous.windowStartMs, Long.MAX_VALUE);
    }
}
