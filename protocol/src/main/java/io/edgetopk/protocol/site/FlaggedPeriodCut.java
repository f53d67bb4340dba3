package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import java.util.Optional;

/**
 * The cut of a closing period, with what only the running process knows of it.
 *
 * @param isUnconfirmed true if the site's event times are unconfirmed. The coverage then ends after the period, which tells the
 *     coordinator that events may belong to another one.
 * @param hasLaggingSender true if a sender has not delivered everything up to the end of the grace
 */
record FlaggedPeriodCut(Cut source, Window.Closing period, boolean isUnconfirmed, boolean hasLaggingSender)
        implements Cut {
    @Override
    public Coverage getCoverage() {
        Coverage coverage = source.getCoverage();
        return new Coverage(
                        coverage.first(),
                        coverage.watermark(),
                        coverage.progress(),
                        coverage.total(),
                        coverage.weighted(),
                        coverage.stopped(),
                        coverage.windowStartMs(),
                        isUnconfirmed ? period.getPaneEndMs(period.getEndMs()) : coverage.windowEndMs(),
                        coverage.mergedLogs(),
                        coverage.lacksInput() || hasLaggingSender)
                .withGaps(coverage.gaps());
    }

    @Override
    public boolean isMistimed() {
        return isUnconfirmed || source.isMistimed();
    }

    @Override
    public long getWatermark() {
        return source.getWatermark();
    }

    @Override
    public EventCounts getEventCounts() {
        return source.getEventCounts();
    }

    @Override
    public long getCount(Key key) {
        return source.getCount(key);
    }

    @Override
    public long[] getCounts(List<Key> keys) {
        return source.getCounts(keys);
    }

    @Override
    public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
        return source.findLargest(threshold, limit, maxKeyBytes);
    }

    @Override
    public Optional<GrownKeys> findGrown(long previousProgress, long threshold, Offsets offsets, int limit) {
        return source.findGrown(previousProgress, threshold, offsets, limit);
    }
}
