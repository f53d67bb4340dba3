package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.RunWriter;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import io.edgetopk.site.storage.table.HashOrderCursor;
import io.edgetopk.site.storage.table.KeyDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns one ranking's frozen table into a run, except for the retained keys, whose counts move to the next table. It is
 * created and installed on the writer thread, and written on another.
 */
final class RankingSpill {
    /** One offset for this many ids keeps the index small, and their counts still share a cache line. */
    private static final int IDS_PER_OFFSET = 16;

    private final RankingCounts ranking;
    private final String runName;
    private final List<TableCounts.Part> parts;
    private final long cutWatermark;
    private final List<TableCounts.Part> retainedParts = new ArrayList<>();
    private long[] retainedTotals = new long[0];
    private long maxSpilledCount;

    RankingSpill(RankingCounts ranking, String runName, List<TableCounts.Part> parts, long cutWatermark) {
        this.ranking = ranking;
        this.runName = runName;
        this.parts = new ArrayList<>(parts);
        this.cutWatermark = cutWatermark;
    }

    RankingCounts getRanking() {
        return ranking;
    }

    /** Leaves out what has expired or been deleted since the table was frozen. {@link #writeRun} must not be running. */
    void discardObsoleteParts() {
        parts.removeIf(part -> part.pane() < ranking.getFirstNeededPane());
    }

    /** Returns an upper bound on the entries of the run. */
    long estimateEntryCount(int keyCount) {
        return Math.min(
                keyCount,
                parts.stream()
                        .flatMap(part -> part.deltas().stream())
                        .mapToLong(Delta::getEntryCount)
                        .sum());
    }

    /** Returns false if every key with a count was retained, so that no run was written. */
    boolean hasRun() {
        return maxSpilledCount > 0;
    }

    long getMaxSpilledCount() {
        return maxSpilledCount;
    }

    /** Returns the counts of the retained keys, under their ids in the next table. */
    List<TableCounts.Part> getRetainedParts() {
        return retainedParts;
    }

    long[] getRetainedTotals() {
        return retainedTotals;
    }

    /** It can be called again after a failure. {@code visitedCount} grows by the dictionary's key count. */
    void writeRun(
            StoreDirectory directory, KeyDictionary keys, int[] retainedIds, long runBytes, AtomicLong visitedCount)
            throws IOException {
        var counts = new CountsById(keys.getKeyCount(), retainedIds, visitedCount);
        if (counts.newestPane < 0) {
            maxSpilledCount = 0;
            visitedCount.addAndGet(keys.getKeyCount());
        } else {
            var entries = new HashOrderCursor(keys, Integer.MIN_VALUE, Integer.MAX_VALUE, counts);
            long newestPane = ranking.getDefinition().window().isAllTime() ? 0 : counts.newestPane;
            maxSpilledCount =
                    RunWriter.writeAndSync(directory, runName, entries, runBytes, newestPane, /* compresses= */ false);
        }
    }

    /**
     * The deltas, transposed for random access. For each id it has the length in bytes of what follows, and then a pair
     * of part index and amount for each part that counts the key.
     */
    private final class CountsById implements HashOrderCursor.ValueSource {
        private final ByteWriter bytes = new ByteWriter();
        private final int[] offsets;
        private final AtomicLong visitedCount;
        private long newestPane = -1;

        /** Keeps the compiler from removing the loads of {@link #prefetchValues}. */
        @SuppressWarnings("unused")
        private int prefetchSum;

        CountsById(int keyCount, int[] retainedIds, AtomicLong visitedCount) {
            this.visitedCount = visitedCount;
            offsets = new int[keyCount / IDS_PER_OFFSET + 1];
            // Growing by steps would leave several times the size as garbage in the old generation.
            bytes.ensureCapacity(Math.toIntExact(keyCount
                    + parts.stream()
                            .mapToLong(part -> Delta.sumBytes(part.deltas()))
                            .sum()));
            retainedTotals = new long[retainedIds.length];
            var isRetained = new BitSet();
            Arrays.stream(retainedIds).forEach(isRetained::set);
            List<Delta.Builder> retained =
                    parts.stream().map(part -> new Delta.Builder()).toList();
            List<List<Delta.Cursor>> cursors = parts.stream()
                    .map(part -> part.deltas().stream().map(Delta::openCursor).toList())
                    .toList();
            ByteWriter[] block = new ByteWriter[Math.min(keyCount, DeltaMerger.BLOCK_SIZE)];
            Arrays.setAll(block, index -> new ByteWriter());
            var merger = new DeltaMerger();
            for (int startId = 0; startId < keyCount; startId += DeltaMerger.BLOCK_SIZE) {
                for (int index = 0; index < parts.size(); index++) {
                    int partIndex = index;
                    merger.visitBlock(cursors.get(index), startId, (id, amount) -> {
                        if (isRetained.get(id)) {
                            int nextId = Arrays.binarySearch(retainedIds, id);
                            retained.get(partIndex).addEntry(nextId, amount);
                            retainedTotals[nextId] += amount;
                        } else {
                            block[id % DeltaMerger.BLOCK_SIZE].writeVarintPair(partIndex, amount);
                            newestPane =
                                    Math.max(newestPane, parts.get(partIndex).pane());
                        }
                    });
                }
                appendBlock(block, startId, Math.min(keyCount, startId + DeltaMerger.BLOCK_SIZE));
            }
            collectRetainedParts(retained);
        }

        @Override
        public void prefetchValues(int[] ids) {
            visitedCount.addAndGet(ids.length);
            int sum = 0;
            for (int id : ids) {
                sum += bytes.getBytes()[offsets[id / IDS_PER_OFFSET]];
            }
            prefetchSum = sum;
        }

        @Override
        public long @Nullable [] getValues(int id) {
            int offset = offsets[id / IDS_PER_OFFSET];
            var input = new ByteReader(bytes.getBytes(), offset, bytes.getSize() - offset);
            for (int skipped = 0; skipped < id % IDS_PER_OFFSET; skipped++) {
                input.skip(input.readVarintAsInt());
            }
            int length = input.readVarintAsInt();
            if (length == 0) {
                return null;
            }
            var count = new ColdCount(cutWatermark);
            for (var pairs = new ByteReader(bytes.getBytes(), input.skip(length), length); pairs.hasRemaining(); ) {
                TableCounts.Part part = parts.get(pairs.readVarintAsInt());
                long amount = pairs.readVarint();
                count.addCount(part.pane(), amount, part.isSealed() ? 0 : amount);
            }
            return count.toValues();
        }

        private void appendBlock(ByteWriter[] block, int startId, int endId) {
            for (int id = startId; id < endId; id++) {
                if (id % IDS_PER_OFFSET == 0) {
                    offsets[id / IDS_PER_OFFSET] = bytes.getSize();
                }
                ByteWriter pairs = block[id - startId];
                bytes.writeVarint(pairs.getSize());
                bytes.writeBytes(pairs.getBytes(), 0, pairs.getSize());
                pairs.clear();
            }
        }

        private void collectRetainedParts(List<Delta.Builder> builders) {
            retainedParts.clear();
            for (int index = 0; index < parts.size(); index++) {
                TableCounts.Part part = parts.get(index);
                if (!builders.get(index).isEmpty()) {
                    long watermark = part.deltas().stream()
                            .mapToLong(Delta::getWatermark)
                            .max()
                            .orElseThrow();
                    retainedParts.add(new TableCounts.Part(
                            part.pane(),
                            part.isSealed(),
                            List.of(builders.get(index).build(watermark))));
                }
            }
        }
    }
}
