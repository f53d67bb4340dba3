package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.createRandomKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The tables of a site whose heap grows, as in a flood of single-use keys. */
final class HeapAccountingTest {
    private static final long LIMIT_BYTES = 400L << 20;
    private static final int BATCH_KEY_COUNT = 1000;
    private static final int KEY_LENGTH = 1000;

    @Test
    void tablesSpillAndReleaseTheirMemoryWhenTheHeapGrows() throws IOException {
        var heapBytes = new AtomicLong(64L << 20);
        StoreSettings settings = StoreSettings.forMemoryLimit(LIMIT_BYTES).withProcessHeap(heapBytes::get);
        var fixture = new StoreFixture(settings);
        fixture.store.close();
        var memory = new PageMemory();
        LoggedState logged =
                LoggedState.recover(new StoreDirectory(fixture.disk, fixture.tasks::add), memory, settings);
        fixture.store = SiteStore.promote(logged, settings, fixture.random);
        int batchCount = 0;
        while (memory.getSlabBytes() < 120L << 20) {
            fixture.commitKeys(createRandomKeys(batchCount++, BATCH_KEY_COUNT, KEY_LENGTH));
            fixture.finishTasks();
        }
        assertThat(fixture.store.getStatistics().spillCount()).isZero();

        heapBytes.set(140L << 20); // The tables' share falls from 176 to 100 MiB.
        for (int index = 0; index < 100; index++) {
            assertThat(fixture.commitKeys(createRandomKeys(batchCount++, BATCH_KEY_COUNT, KEY_LENGTH)))
                    .satisfiesAnyOf(
                            result -> assertThat(result).isInstanceOf(AppendResult.Saved.class),
                            result -> StoreFixture.assertRefused(result, AppendResult.Reason.OVERLOADED));
            fixture.finishTasks();
        }

        assertThat(memory.getSlabBytes()).isLessThanOrEqualTo(108L << 20);
        for (int seed : List.of(0, batchCount - 1)) {
            assertThat(fixture.getCount(createRandomKeys(seed, 1, KEY_LENGTH).get(0)))
                    .isOne();
        }
    }

    @Test
    void heapThatGrowsDuringASpillDoesNotStopIngestAndBringsTheNextSpillForward() throws IOException {
        var heapBytes = new AtomicLong(64L << 20);
        var fixture = new StoreFixture(StoreSettings.forMemoryLimit(LIMIT_BYTES).withProcessHeap(heapBytes::get));
        int firstBatchCount = commitUntilSpill(fixture, 1);

        heapBytes.set(140L << 20);
        for (int index = 0; index < 10; index++) {
            assertThat(fixture.store.hasCapacity()).isTrue();
            assertThat(commitNewKeys(fixture)).isInstanceOf(AppendResult.Saved.class);
        }
        fixture.finishTasks();
        heapBytes.set(64L << 20);

        assertThat(10 + commitUntilSpill(fixture, 2)).isLessThan(firstBatchCount * 2 / 3);
    }

    @Test
    void tablesKeepAQuarterOfTheLimit() {
        for (long limitBytes : List.of(16L << 20, 256L << 20, LIMIT_BYTES, 8L << 30)) {
            StoreSettings settings = StoreSettings.forMemoryLimit(limitBytes);
            assertThat(settings.getAvailablePageBytes()).isEqualTo(settings.tableBytes());
            assertThat(settings.withProcessHeap(() -> 64L << 30).getAvailablePageBytes())
                    .isEqualTo(limitBytes / 4);
        }
    }

    @Test
    void cachesFollowTheMemoryLimitAndGiveWayInANearlyFullHeap() {
        long maxHeapBytes = Runtime.getRuntime().maxMemory();
        StoreSettings settings = StoreSettings.forMemoryLimit(1L << 30);

        assertThat(settings.withProcessHeap(() -> maxHeapBytes / 2).getCacheHeapBytes())
                .isEqualTo(Math.min(maxHeapBytes, 1L << 30));
        assertThat(settings.withProcessHeap(() -> maxHeapBytes).getCacheHeapBytes())
                .isEqualTo(Math.min(maxHeapBytes, 1L << 30) / 4);
    }

    /** Returns the number of batches. The spill is left running. */
    private static int commitUntilSpill(StoreFixture fixture, int spillCount) {
        int batchCount = 0;
        for (; fixture.store.getStatistics().spillCount() < spillCount; batchCount++) {
            while (!fixture.tasks.isEmpty()) {
                fixture.tasks.remove().run();
            }
            commitNewKeys(fixture);
        }
        return batchCount;
    }

    private static AppendResult commitNewKeys(StoreFixture fixture) {
        return fixture.commitKeys(createRandomKeys(fixture.random.nextLong(), BATCH_KEY_COUNT, KEY_LENGTH));
    }
}
