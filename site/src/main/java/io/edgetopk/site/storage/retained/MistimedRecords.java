package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The positions of a log that a wrong clock may have dated, oldest first. Immutable. */
public record MistimedRecords(List<Range> ranges) {
    public static final MistimedRecords NONE = new MistimedRecords(List.of());

    private static final int MAX_RANGE_COUNT = 8;

    /** Each wrongly dated record at the positions {@code first..last} has its given and its true time in {@code fromMs..untilMs}, and at most
     * {@code maxErrorMs} apart. */
    public record Range(long first, long last, long fromMs, long untilMs, long maxErrorMs) {
        public static Range readFrom(ByteReader input) {
            return new Range(
                    input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint());
        }

        public void writeTo(ByteWriter output) {
            output.writeVarint(first);
            output.writeVarint(last);
            output.writeVarint(fromMs);
            output.writeVarint(untilMs);
            output.writeVarint(maxErrorMs);
        }

        private boolean isDividedBy(long timeMs) {
            return fromMs < timeMs && timeMs <= untilMs;
        }
    }

    /** Format version 4 has only the ends of one range. */
    public static Range createVersion4Range(long last, long untilMs) {
        return new Range(1, last, 0, untilMs, untilMs);
    }

    public static MistimedRecords readFrom(ByteReader input) {
        MistimedRecords result = NONE;
        for (int count = input.readVarintAsInt(); count > 0; count--) {
            result = result.addRange(Range.readFrom(input));
        }
        return result;
    }

    public void writeTo(ByteWriter output) {
        output.writeVarint(ranges.size());
        ranges.forEach(range -> range.writeTo(output));
    }

    /** Joins the two oldest ranges if there are too many. */
    public MistimedRecords addRange(Range added) {
        if (added.first > added.last) {
            return this;
        }
        List<Range> all = new ArrayList<>(ranges);
        all.add(added);
        if (all.size() > MAX_RANGE_COUNT) {
            Range oldest = all.remove(0);
            Range next = all.get(0);
            all.set(
                    0,
                    new Range(
                            Math.min(oldest.first, next.first),
                            next.last,
                            Math.min(oldest.fromMs, next.fromMs),
                            Math.max(oldest.untilMs, next.untilMs),
                            Math.max(oldest.maxErrorMs, next.maxErrorMs)));
        }
        return new MistimedRecords(List.copyOf(all));
    }

    /** Returns the last such position, or 0. */
    public long getLastPosition() {
        return ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).last;
    }

    /** Returns a bound on the true times of the positions {@code first..last}, whose given times are at most {@code maxTimeMs}. */
    long widenTime(long first, long last, long maxTimeMs) {
        return ranges.stream()
                .filter(range -> mayHaveRecord(range, first, last, maxTimeMs))
                .mapToLong(range -> Math.min(range.untilMs - range.maxErrorMs, maxTimeMs) + range.maxErrorMs)
                .reduce(maxTimeMs, Math::max);
    }

    /** Returns true if a record of {@code block} may have been dated to the wrong side of {@code boundMs}. */
    boolean mayHaveCrossed(BlockHeader block, long boundMs) {
        return ranges.stream()
                .anyMatch(range -> mayHaveRecord(range, block.first(), block.getLast(), block.maxTimeMs())
                        && range.isDividedBy(boundMs)
                        && block.minTimeMs() - range.maxErrorMs < boundMs
                        && boundMs <= block.maxTimeMs() + range.maxErrorMs);
    }

    /** Returns the ranges in which a record can be on the wrong side of a bound of {@code interval}. */
    MistimedRecords selectDividedBy(Window.Past interval) {
        return new MistimedRecords(ranges.stream()
                .filter(range -> range.isDividedBy(interval.fromMs()) || range.isDividedBy(interval.toMs()))
                .toList());
    }

    private static boolean mayHaveRecord(Range range, long first, long last, long maxTimeMs) {
        return range.first <= last && first <= range.last && maxTimeMs >= range.fromMs;
    }
}
