package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parts of frozen tables, transposed for random access by key id. For each spilled id it has the length in bytes of what follows,
 * and then its {@link SpilledPairs}. The retained keys are set apart.
 */
final class TransposedDeltas {
    /** One offset for this many ids keeps the index small, and their counts still share a cache line. */
    private static final int IDS_PER_OFFSET = 4;

    /** A page ends after 256 KiB. The collector moves no large array, so one for all could fail in a half-empty heap. */
    private static final int PAGE_SHIFT = 18;

    /** A buffer of {@link #block} that has grown beyond this is not reused. */
    private static final int MAX_REUSED_BYTES = 1024;

    private final List<byte[]> pages = new ArrayList<>();
    private final ByteWriter openPage = new ByteWriter();

    /** The index of a page in the high bits, and an offset in it in the low {@link #PAGE_SHIFT}. */
    private final int[] offsets;

    private final List<Delta.@Nullable Builder> retained = new ArrayList<>();
    private final int[] retainedIds;
    private final SpilledIds spilledIds;
    private final List<Source> sources = new ArrayList<>();
    private final DeltaMerger merger = new DeltaMerger();
    private final long[] pairs;

    // For each spilled id of the current block: its pairs, the latest amount among them, and the ranking of that.
    private final ByteWriter[] block;
    private final long[] lastAmounts = new long[DeltaMerger.BLOCK_SIZE];
    private final int[] lastFirstPartIndexes = new int[DeltaMerger.BLOCK_SIZE];

    /** The index of the current block's first id in {@link #spilledIds}. */
    private int blockStart;

    /** Keeps the compiler from removing the loads of {@link #prefetchPairs}. */
    @SuppressWarnings("unused")
    private int prefetchSum;

    /** {@code spilledIds} has every id of {@code rankings} that {@code spill} does not retain. */
    TransposedDeltas(List<RankingSpill> rankings, SpilledIds spilledIds, Counts.Spill spill) {
        this.spilledIds = spilledIds;
        retainedIds = spill.retainedIds();
        int keyCount = spill.keys().getKeyCount();
        offsets = new int[spilledIds.getCount() / IDS_PER_OFFSET + 1];
        block = new ByteWriter[Math.min(spilledIds.getCount(), DeltaMerger.BLOCK_SIZE)];
        Arrays.setAll(block, index -> new ByteWriter());
        rankings.forEach(ranking -> sources.add(new Source(ranking)));
        pairs = new long[2 * retained.size()];
        for (int startId = 0; startId < keyCount; startId += DeltaMerger.BLOCK_SIZE) {
            for (Source source : sources) {
                source.readBlock(startId);
            }
            appendBlock(spilledIds.getIndex(Math.min(keyCount, startId + DeltaMerger.BLOCK_SIZE)));
        }
        endPage();
    }

    /** Returns, for each part, the counts of the retained keys under their ids in the next table, or null for none. */
    List<Delta.@Nullable Builder> getRetained() {
        return retained;
    }

    /** Returns how many keys that are not retained have a count in the ranking at {@code index}. */
    long getEntryCount(int index) {
        return sources.get(index).entryCount;
    }

    /** Returns the newest pane of those counts, or 0 if they never expire. */
    long getNewestPane(int index) {
        Source source = sources.get(index);
        return source.ranking.getRanking().getDefinition().window().isAllTime() ? 0 : source.newestPane;
    }

    void prefetchPairs(int[] ids) {
        int sum = 0;
        for (int id : ids) {
            int offset = offsets[spilledIds.getIndex(id) / IDS_PER_OFFSET];
            byte[] page = pages.get(offset >>> PAGE_SHIFT);
            sum += page[getOffsetInPage(offset)];
        }
        prefetchSum = sum;
    }

    /** Returns the pairs of {@code id}, by ascending part. */
    long[] readPairs(int id) {
        int index = spilledIds.getIndex(id);
        int offset = offsets[index / IDS_PER_OFFSET];
        byte[] page = pages.get(offset >>> PAGE_SHIFT);
        var input = new ByteReader(page, getOffsetInPage(offset), page.length - getOffsetInPage(offset));
        for (int skipped = 0; skipped < index % IDS_PER_OFFSET; skipped++) {
            input.skip(input.readVarintAsInt());
        }
        int length = input.readVarintAsInt();
        int count = 0;
        for (int endRemainingBytes = input.getRemainingBytes() - length;
                input.getRemainingBytes() > endRemainingBytes; ) {
            pairs[count++] = input.readVarint();
        }
        return Arrays.copyOf(pairs, count);
    }

    private void appendBlock(int blockEnd) {
        for (int index = blockStart; index < blockEnd; index++) {
            if (index % IDS_PER_OFFSET == 0) {
                if (openPage.getSize() >= 1 << PAGE_SHIFT) {
                    endPage();
                }
                offsets[index / IDS_PER_OFFSET] =
                        Math.multiplyExact(pages.size(), 1 << PAGE_SHIFT) + openPage.getSize();
            }
            ByteWriter encoded = block[index - blockStart];
            openPage.writeVarint(encoded.getSize());
            openPage.writeBytes(encoded.getBytes(), 0, encoded.getSize());
            if (encoded.getSize() > MAX_REUSED_BYTES) {
                block[index - blockStart] = new ByteWriter();
            }
            encoded.clear();
        }
        blockStart = blockEnd;
    }

    private void endPage() {
        pages.add(openPage.toByteArray());
        openPage.clear();
    }

    private static int getOffsetInPage(int offset) {
        return offset & ((1 << PAGE_SHIFT) - 1);
    }

    /** Reads the parts of one ranking. */
    private final class Source {
        final RankingSpill ranking;
        final int firstPartIndex = retained.size();
        final List<List<Delta.Cursor>> cursors = new ArrayList<>();
        long entryCount;
        long newestPane;

        Source(RankingSpill ranking) {
            this.ranking = ranking;
            for (TableCounts.Part part : ranking.getParts()) {
                cursors.add(part.deltas().stream().map(Delta::openCursor).toList());
                retained.add(null);
            }
        }

        void readBlock(int startId) {
            for (int index = 0; index < cursors.size(); index++) {
                int partIndex = firstPartIndex + index;
                long pane = ranking.getParts().get(index).pane();
                merger.visitBlock(cursors.get(index), startId, (id, amount) -> addEntry(partIndex, pane, id, amount));
            }
        }

        private void addEntry(int partIndex, long pane, int id, long amount) {
            if (!spilledIds.contains(id)) {
                Delta.Builder builder = retained.get(partIndex);
                if (builder == null) {
                    builder = new Delta.Builder();
                    retained.set(partIndex, builder);
                }
                builder.addEntry(Arrays.binarySearch(retainedIds, id), amount);
                return;
            }
            int index = spilledIds.getIndex(id) - blockStart;
            entryCount += block[index].getSize() == 0 || lastFirstPartIndexes[index] != firstPartIndex ? 1 : 0;
            lastFirstPartIndexes[index] = firstPartIndex;
            block[index].writeVarintPair(
                    partIndex, amount == lastAmounts[index] && block[index].getSize() > 0 ? 0 : amount);
            lastAmounts[index] = amount;

            newestPane = Math.max(newestPane, pane);
        }
    }
}
