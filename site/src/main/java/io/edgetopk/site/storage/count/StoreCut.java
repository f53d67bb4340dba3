package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.site.Cut;
import java.util.List;
import java.util.Optional;

/** A ranking's cut. Its queries run on the caller's thread, and fail once the ranking has other counts. */
record StoreCut(CountReader reader, CutScope scope, Coverage coverage, EventCounts eventCounts, boolean isMistimed)
        implements Cut {
    @Override
    public long getWatermark() {
        return coverage.watermark();
    }

    @Override
    public Coverage getCoverage() {
        return coverage;
    }

    @Override
    public EventCounts getEventCounts() {
        return eventCounts;
    }

    @Override
    public long getCount(Key key) {
        return getCounts(List.of(key))[0];
    }

    @Override
    public long[] getCounts(List<Key> keys) {
        return reader.getTrackedCounts(scope, keys);
    }

    @Override
    public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
        return reader.findLargest(scope, new KeySelection.Query(threshold, limit, maxKeyBytes));
    }

    @Override
    public boolean findsLocators(Locators function) {
        return reader.findsLocators(scope, function);
    }

    @Override
    public LocatedKeys findByLocators(Locators function, List<Key> locators) {
        return reader.findByLocators(scope, function, locators);
    }

    @Override
    public Optional<GrownKeys> findGrown(long previousProgress, long threshold, Offsets offsets, int limit) {
        return previousProgress == coverage.progress()
                ? Optional.of(GrownKeys.NONE)
                : reader.findGrown(scope, previousProgress, new GrownKeySearch(threshold, offsets, limit));
    }
}
