package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.site.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The counts of one ranking at one site, as the difference of two snapshots. Immutable. */
public final class ModelledCut implements Cut {
    /** Receives keys by their ids in the {@link KeyTable}. */
    public interface Visitor {
        void visitKey(long id, long count);
    }

    private final RankingCounter ranking;
    private final KeyTable table;
    private final Coverage coverage;
    private final CountSnapshot start;
    private final CountSnapshot end;
    private final CountSnapshot previousEnd;
    private final long sealedAtEpochMs;
    private final boolean findsLocators;

    ModelledCut(
            RankingCounter ranking,
            Coverage coverage,
            CountSnapshot start,
            CountSnapshot end,
            @Nullable ModelledCut previous,
            long sealedAtEpochMs) {
        this.ranking = ranking;
        findsLocators = ranking.findsLocators(coverage.windowStartMs(), sealedAtEpochMs);
        this.coverage = coverage;
        this.start = start;
        this.end = end;
        this.sealedAtEpochMs = sealedAtEpochMs;
        table = ranking.traffic.getKeyTable();
        previousEnd = previous == null ? ranking.origin : previous.end;
    }

    public long getSealedAtEpochMs() {
        return sealedAtEpochMs;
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
    public EventCounts getEventCounts() {
        return new EventCounts(end.eventCount() - ranking.origin.eventCount(), 0, 0);
    }

    @Override
    public long getCount(Key key) {
        Integer keyIndex = table.findIndex(key);
        if (keyIndex != null) {
            return getCount(keyIndex);
        }
        Long id = ranking.counter.revealedIds.get(key);
        return id == null ? 0 : getCount(id);
    }

    public long getCount(long id) {
        if (id >= 0) {
            return end.getCount((int) id) - start.getCount((int) id);
        }
        long index = id - ranking.counter.firstSingleUseId;
        return index >= start.singleUseCount() && index < end.singleUseCount()
                ? end.singleUseWeights()[(int) index]
                : 0;
    }

    @Override
    public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
        var selection = new KeySelection(table, (int) Math.min(Integer.MAX_VALUE, limit + 1L));
        visitGrownKeys(start, threshold, selection::addKey);
        selection.trim();
        List<KeyCount> keys = new ArrayList<>();
        for (long byteCount = 0; keys.size() < Math.min(limit, selection.getSize()) && byteCount < maxKeyBytes; ) {
            keys.add(revealKey(selection.getId(keys.size()), selection.getKeyCount(keys.size())));
            byteCount += keys.get(keys.size() - 1).key().getLength();
        }
        long maxOmittedCount = keys.size() < selection.getSize()
                ? selection.getKeyCount(keys.size()).count()
                : threshold;
        ranking.recordSearch(threshold, maxOmittedCount, coverage.total());
        return new LargestKeys(keys, maxOmittedCount, true);
    }

    @Override
    public boolean findsLocators(Locators function) {
        return findsLocators;
    }

    /** After a spill this finds nothing, whereas a real store still finds the keys with recent events. */
    @Override
    public LocatedKeys findByLocators(Locators function, List<Key> locators) {
        if (!findsLocators) {
            return Cut.super.findByLocators(function, locators);
        }
        return new LocatedKeys(
                Stream.of(table.locators, ranking.counter.revealedLocators)
                        .flatMap(names -> names.findNames(function, locators).stream())
                        .map(name -> new KeyCount(name, getCount(name)))
                        .filter(name -> name.count() > 0)
                        .toList(),
                0);
    }

    @Override
    public Optional<GrownKeys> findGrown(long previousProgress, long threshold, Offsets offsets, int limit) {
        if (previousProgress != previousEnd.weight() - ranking.origin.weight()) {
            return Optional.empty();
        }
        List<KeyCount> grown = new ArrayList<>();
        visitGrownKeys(
                previousEnd,
                Math.min(threshold, offsets.getFloor()),
                (id, count) -> grown.add(revealKey(id, new KeyCount(table.getKey(id), count))));
        return grown.size() <= limit ? Optional.of(GrownKeys.select(grown, threshold, offsets)) : Optional.empty();
    }

    /** Visits the single-use keys whose count is greater than {@code threshold}. */
    public void visitSingleUseKeys(long threshold, Visitor visitor) {
        visitNewSingleUseKeys(start, threshold, visitor);
    }

    /** Adds {@code sign} times the count of each recurring key to {@code sums}. */
    public void addCounts(int sign, long[] sums) {
        end.addGrowth(start, sign, sums);
    }

    /** Adds the changes of the recurring keys' counts since {@code earlier}, of the same ranking and site, to {@code sums}. */
    public void addChanges(ModelledCut earlier, long[] sums) {
        end.addGrowth(earlier.end, 1, sums);
        start.addGrowth(earlier.start, -1, sums);
    }

    /** Returns the weight that a recurring key has gained since {@code earlier}, whatever has expired. */
    public long getIncrement(ModelledCut earlier, int keyIndex) {
        return end.getCount(keyIndex) - earlier.end.getCount(keyIndex);
    }

    /** Returns the count of a recurring key since the site began to count its projection. */
    public long getCumulativeCount(int keyIndex) {
        return end.getCount(keyIndex);
    }

    /** Returns the coverage of the {@link #getCumulativeCount cumulative counts}. */
    public Coverage getCumulativeCoverage() {
        return new Coverage(
                1,
                coverage.watermark(),
                end.weight(),
                end.weight(),
                coverage.weighted(),
                false,
                Coverage.NO_WINDOW,
                Coverage.NO_WINDOW,
                List.of());
    }

    private KeyCount revealKey(long id, KeyCount key) {
        if (id < 0 && ranking.counter.revealedIds.putIfAbsent(key.key(), id) == null) {
            ranking.counter.revealedLocators.addName(key.key());
        }
        return key;
    }

    @SuppressWarnings("ReferenceEquality") // Shared chunks are equal.
    private void visitGrownKeys(CountSnapshot since, long threshold, Visitor visitor) {
        for (int chunkIndex = 0; chunkIndex < end.chunks().length; chunkIndex++) {
            long[] counts = end.chunks()[chunkIndex];
            long[] earlierCounts = since.getChunk(chunkIndex);
            long[] expiredCounts = start.getChunk(chunkIndex);
            if (counts == earlierCounts) {
                continue;
            }
            for (int offset = 0; offset < CountSnapshot.CHUNK_SIZE; offset++) {
                long count = counts[offset] - expiredCounts[offset];
                if (count > threshold && counts[offset] > earlierCounts[offset]) {
                    visitor.visitKey((long) chunkIndex * CountSnapshot.CHUNK_SIZE + offset, count);
                }
            }
        }
        visitNewSingleUseKeys(since, threshold, visitor);
    }

    private void visitNewSingleUseKeys(CountSnapshot since, long threshold, Visitor visitor) {
        if (end.maxSingleUseWeight() > threshold) {
            int[] weights = end.singleUseWeights();
            for (int index = Math.max(since.singleUseCount(), start.singleUseCount());
                    index < end.singleUseCount();
                    index++) {
                if (weights[index] > threshold) {
                    visitor.visitKey(ranking.counter.firstSingleUseId + index, weights[index]);
                }
            }
        }
    }
}
