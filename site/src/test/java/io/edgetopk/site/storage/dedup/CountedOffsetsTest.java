package io.edgetopk.site.storage.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.run.RunWriter;
import io.edgetopk.site.storage.table.KeyHasher;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CountedOffsetsTest {
    private static final Sender SOURCE = Sender.forSource("a.log");
    private static final int SMALL_PAGE_RANGES = 16;

    private final StoreDirectory directory = new StoreDirectory(new MemoryDisk(), Runnable::run);
    private final SenderTable table = new SenderTable(directory, "senders-", new KeyHasher(1));

    /** Small pages give three levels. Ranges overlap and span pages, and pages and increments move to disk and merge there. */
    @ParameterizedTest
    @CsvSource({"300, 4, 0", "100000, 4, 0", "100000, 4, 20000", "100000, 3000, 0"})
    void offsetsMatchABitSet(int maxOffset, int rareLength, long maxLoadingBytes) throws IOException {
        var random = new SplittableRandom(1);
        var covered = new BitSet();
        for (int batch = 0; batch < 150; batch++) {
            var offsets = new CountedOffsets(table, SOURCE, SMALL_PAGE_RANGES, maxLoadingBytes);
            var added = new OffsetRanges();
            for (int index = random.nextInt(2 + maxOffset / 500); index >= 0; index--) {
                int start = random.nextInt(maxOffset);
                int end = start + 1 + random.nextInt(random.nextInt(1000) == 0 ? rareLength : 2);
                boolean isNew = offsets.findOffset(start) == CountedOffsets.Result.NEW && added.addIfNew(start, end);
                assertThat(isNew).as("offset %d is new", start).isEqualTo(!covered.get(start));
                covered.set(start, isNew ? end : start);
            }
            offsets.addRanges(added.toArray());
            if (random.nextInt(4) == 0) {
                evictSenders(random.nextInt(2) * table.getUsedBytes() / 2);
            }
        }
        var offsets = new CountedOffsets(table, SOURCE, SMALL_PAGE_RANGES, maxLoadingBytes);
        for (int offset = 0; offset < maxOffset; offset++) {
            assertThat(offsets.findOffset(offset) == CountedOffsets.Result.REPEATED)
                    .isEqualTo(covered.get(offset));
        }
    }

    /** Without the pages between, no lookup can have passed them. */
    @Test
    void lookupReadsNoPageBetweenTheNewestAndItsOwn() throws IOException {
        createOffsets().addRanges(createEvenOffsets(0, 40_000));
        breakPagesAfterTheFirst(40_000);

        assertThat(createOffsets().findOffset(2)).isEqualTo(CountedOffsets.Result.REPEATED);
        assertThat(createOffsets().findOffset(3)).isEqualTo(CountedOffsets.Result.NEW);
    }

    @Test
    void pagesOfEarlierReleasesAreFoundAndThenListed() throws IOException {
        long floor = 0;
        for (long first = 0; first < 40_000; first += SMALL_PAGE_RANGES) {
            long[] state = LongStream.concat(LongStream.of(floor), LongStream.range(first, first + SMALL_PAGE_RANGES))
                    .toArray();
            floor = first + SMALL_PAGE_RANGES - 1;
            table.putState(new Sender("r" + floor + "sa.log"), state);
        }
        table.putState(SOURCE, new long[] {floor, 40_000, 40_001});
        evictSenders(0);

        assertThat(createOffsets().findOffset(30_000)).isEqualTo(CountedOffsets.Result.REPEATED);
        createOffsets().addRanges(new long[] {5, 6});
        breakPagesAfterTheFirst(40_000);

        assertThat(createOffsets().findOffset(5)).isEqualTo(CountedOffsets.Result.REPEATED);
        assertThat(createOffsets().findOffset(3)).isEqualTo(CountedOffsets.Result.NEW);
    }

    /** The pages take 16 MB. */
    @Test
    void rangesThatAreSpreadOverOldPagesLoadNone() throws IOException {
        new CountedOffsets(table, SOURCE).addRanges(createEvenOffsets(0, 2_000_000));
        evictSenders(0);

        new CountedOffsets(table, SOURCE)
                .addRanges(LongStream.range(0, 500)
                        .flatMap(index -> LongStream.of(4000 * index + 1, 4000 * index + 2))
                        .toArray());

        assertThat(table.getUsedBytes()).isLessThan(200_000);
        assertThat(new CountedOffsets(table, SOURCE).findOffset(8001)).isEqualTo(CountedOffsets.Result.REPEATED);
        assertThat(new CountedOffsets(table, SOURCE).findOffset(8003)).isEqualTo(CountedOffsets.Result.NEW);
    }

    private CountedOffsets createOffsets() {
        return new CountedOffsets(table, SOURCE, SMALL_PAGE_RANGES, 0);
    }

    private static long[] createEvenOffsets(long start, long end) {
        return LongStream.range(start, end).toArray();
    }

    /** Makes each of those pages look dropped. */
    private void breakPagesAfterTheFirst(long endOffset) {
        for (long end = 2 * SMALL_PAGE_RANGES - 1; end < endOffset; end += SMALL_PAGE_RANGES) {
            table.putState(Sender.forPage(SOURCE, 0, end), new long[1]);
        }
    }

    private void evictSenders(long maxBytes) throws IOException {
        Map<Sender, long[]> evicted = table.partitionSenders(maxBytes).evicted();
        if (!evicted.isEmpty()) {
            RunWriter.writeAndSync(directory, table.getRuns().getNextSpillName(), table.openCursor(evicted), 0, 0);
            table.finishEviction(evicted);
            table.getRuns().startMergeIfDue(RunSet.Retention.ALL);
            table.getRuns().collectMerges();
        }
    }
}
