package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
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
        return reader.readCut(scope, view -> reader.getCount(view, key));
    }

    @Override
    public long[] getCounts(List<Key> keys) {
        return reader.readCut(scope, view -> reader.getCounts(view, keys));
    }

    @Override
    public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
        var query = new KeySelection.Query(threshold, limit, maxKeyBytes);
        return reader.readCut(scope, view -> reader.findLargest(view, query));
    }

    @Override
    public Optional<List<KeyCount>> findGrown(long previousProgress, long threshold, int limit) {
        return previousProgress == coverage.progress()
                ? Optional.of(List.of())
                : reader.readCut(scope, view -> reader.findGrown(view, previousProgress, threshold, limit));
    }
}
