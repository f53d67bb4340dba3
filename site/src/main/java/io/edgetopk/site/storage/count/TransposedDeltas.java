package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Parts of frozen tables, transposed for random access by key id. For each id it has the length in bytes of what follows,
 * and then a pair of part index and amount for each part that counts the key. The retained keys are set apart.
 */
final class TransposedDeltas {
    /** One offset for this many ids keeps the index small, and their counts still share a cache line. */
    private static final int IDS_PER_OFFSET = 4;

    private final ByteWriter bytes = new ByteWriter();
    private final int[] offsets;
    private final List<Delta.Builder> retained;

    /** Keeps the compiler from removing the loads of {@link #prefetchPairs}. */
    @SuppressWarnings("unused")
    private int prefetchSum;

    TransposedDeltas(List<TableCounts.Part> parts, int keyCount, int[] retainedIds) {
        offsets = new int[keyCount / IDS_PER_OFFSET + 1];
        // Growing by steps would leave several times the size as garbage in the old generation.
        bytes.ensureCapacity(Math.toIntExact(keyCount
                + parts.stream()
                        .mapToLong(part -> Delta.sumBytes(part.deltas()))
                        .sum()));
        var isRetained = new BitSet();
        Arrays.stream(retainedIds).forEach(isRetained::set);
        retained = parts.stream().map(part -> new Delta.Builder()).toList();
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
                        retained.get(partIndex).addEntry(Arrays.binarySearch(retainedIds, id), amount);
                    } else {
                        block[id % DeltaMerger.BLOCK_SIZE].writeVarintPair(partIndex, amount);
                    }
                });
            }
            appendBlock(block, startId, Math.min(keyCount, startId + DeltaMerger.BLOCK_SIZE));
        }
    }

    /** Returns, for each part, the counts of the retained keys under their ids in the next table. */
    List<Delta.Builder> getRetained() {
        return retained;
    }

    void prefetchPairs(int[] ids) {
        int sum = 0;
        for (int id : ids) {
            sum += bytes.getBytes()[offsets[id / IDS_PER_OFFSET]];
        }
        prefetchSum = sum;
    }

    /** Returns the pairs of {@code id}, by ascending part. */
    ByteReader readPairs(int id) {
        int offset = offsets[id / IDS_PER_OFFSET];
        var input = new ByteReader(bytes.getBytes(), offset, bytes.getSize() - offset);
        for (int skipped = 0; skipped < id % IDS_PER_OFFSET; skipped++) {
            input.skip(input.readVarintAsInt());
        }
        int length = input.readVarintAsInt();
        return new ByteReader(bytes.getBytes(), input.skip(length), length);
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
}
