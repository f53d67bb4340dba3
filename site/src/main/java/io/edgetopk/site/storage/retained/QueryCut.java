package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Coverage.Gap;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.table.KeyHasher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The counts of one query at one site. A read of what the first pass has only bounded takes another pass, and throws {@link
 * UnreadableException} if records have been lost since.
 */
final class QueryCut implements Cut {
    private final RecordScan scan;
    private final KeyHasher hasher;
    private final Coverage coverage;
    private final Map<Key, Long> recounted = new HashMap<>();
    private BoundedCounts counts;
    private boolean isRefined;
    private volatile boolean isInvalid;

    private QueryCut(RecordScan scan, KeyHasher hasher, Coverage coverage, BoundedCounts counts) {
        this.scan = scan;
        this.hasher = hasher;
        this.coverage = coverage;
        this.counts = counts;
    }

    /** Returns the empty cut of a scan that is still running. See {@link Window.Past}. */
    static QueryCut createPending(RecordScan scan, RankingDefinition query, KeyHasher hasher) {
        var window = (Window.Past) query.window();
        long endMs = window.fromMs() + (long) (scan.getProgress() * (window.toMs() - window.fromMs() - 1));
        return new QueryCut(
                scan, hasher, createCoverage(scan, query, 0, endMs, List.of()), new BoundedCounts(hasher, 0));
    }

    /** Makes a pass, which can take seconds. It keeps {@code scan} open only if a read may need another. */
    static QueryCut countRecords(RecordScan scan, RankingDefinition query, KeyHasher hasher, long maxBytes) {
        List<Gap> gaps = List.of();
        while (true) {
            var counts = new BoundedCounts(hasher, maxBytes);
            RecordScan.Pass pass = scan.runPass(gaps, counts);
            List<Gap> merged = Gaps.mergeGaps(gaps, pass.newGaps());
            gaps = Gaps.limitGaps(merged);
            // Otherwise the pass has counted positions that are now excluded.
            if (gaps.size() == merged.size()) {
                Coverage coverage =
                        createCoverage(scan, query, pass.total(), ((Window.Past) query.window()).toMs(), gaps);
                counts = coverage.stopped() ? new BoundedCounts(hasher, 0) : counts;
                if (counts.isComplete()) {
                    scan.close();
                }
                return new QueryCut(scan, hasher, coverage, counts);
            }
        }
    }

    /** Returns true once a read has failed, after which the query needs a new scan. */
    boolean isInvalid() {
        return isInvalid;
    }

    @Override
    public long getWatermark() {
        return coverage.watermark();
    }

    @Override
    public Coverage getCoverage() {
        return coverage;
    }

    @Override
    public long getCount(Key key) {
        return getCounts(List.of(key))[0];
    }

    @Override
    public long[] getCounts(List<Key> keys) {
        List<Key> unknown = keys.stream()
                .filter(key -> findCount(key) == BoundedCounts.UNKNOWN)
                .distinct()
                .toList();
        if (!unknown.isEmpty()) {
            recountKeys(unknown);
        }
        return keys.stream().mapToLong(this::findCount).toArray();
    }

    @Override
    public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
        LargestKeys largest = counts.findLargest(threshold, limit, maxKeyBytes);
        if (isRefined || largest.maxOmittedCount() != counts.getBound() || counts.getBound() <= threshold) {
            return largest;
        }
        isRefined = true;
        counts.planNextPass().ifPresent(refined -> {
            repeatPass(refined);
            counts = refined;
        });
        return counts.findLargest(threshold, limit, maxKeyBytes);
    }

    private long findCount(Key key) {
        Long count = recounted.get(key);
        return count == null ? counts.findCount(key.toByteArray()) : count;
    }

    private void recountKeys(List<Key> keys) {
        var ids = new ValueDictionary(hasher);
        for (Key key : keys) {
            byte[] bytes = key.toByteArray();
            ids.addValue(hasher.computeHash(bytes), bytes, 0, bytes.length);
        }
        var sums = new long[keys.size()];
        repeatPass((key, offset, length, weight) -> {
            int id = ids.findId(hasher.computeHash(key, offset, length), key, offset, length);
            if (id != ValueDictionary.NO_ID) {
                sums[id] += weight;
            }
        });
        for (int id = 0; id < sums.length; id++) {
            recounted.put(keys.get(id), sums[id]);
        }
    }

    /** Every counted record has a positive weight, so an equal total shows that none is missing. */
    private void repeatPass(KeySink sink) {
        if (scan.runPass(coverage.gaps(), sink).total() != coverage.total()) {
            isInvalid = true;
            throw new UnreadableException("the retained records of a running query have been deleted or damaged");
        }
    }

    private static Coverage createCoverage(
            RecordScan scan, RankingDefinition query, long total, long endMs, List<Gap> gaps) {
        boolean isStopped = total > Coverage.MAX_PROGRESS;
        return new Coverage(
                1,
                scan.getWatermark(),
                isStopped ? 0 : total,
                isStopped ? 0 : total,
                query.projection().weightField() != null,
                isStopped,
                ((Window.Past) query.window()).fromMs(),
                endMs,
                List.of(),
                !gaps.isEmpty(),
                /* findsLocators= */ false,
                gaps);
    }
}
