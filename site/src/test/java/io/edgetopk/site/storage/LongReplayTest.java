package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log that is long enough for its keys and its events to be replayed in the background. */
final class LongReplayTest {
    private static final int KEY_COUNT = 300_000;
    private static final int BATCH_COUNT = 120;
    private static final long START_MS = 1_800_000_000_000L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> keys = StoreFixture.createRandomKeys(1, KEY_COUNT, 24);
    private final long[] totals = new long[KEY_COUNT];
    private final long[] recentWeights = new long[KEY_COUNT];

    /** No background task runs before the restart unless a thread waits for it, so a spill is still in the log then. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void countsAreTheSameAfterTheReplay(boolean hasThreads, boolean spills) throws IOException {
        var site = new StoreFixture(StoreFixture.createSettings(spills ? 200_000 : 1 << 20, 1L << 30, 1 << 20));
        site.saveRankings(
                StoreFixture.createDefinition(RecordProjection.KEY, Window.ALL),
                StoreFixture.createDefinition(StoreModel.BYTES, new Window.Sliding(60_000, 20_000)));
        site.finishTasks();
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            commitBatch(site, batch);
            while (site.store.getStatistics().spillCount() == 0 && !site.tasks.isEmpty()) {
                site.tasks.remove().run();
            }
            site.store.sealCut(1, START_MS + batch * 1000L - 59_000);
        }
        assertThat(site.store.getStatistics().spillCount()).isEqualTo(spills ? 1 : 0);

        ExecutorService threads = Executors.newCachedThreadPool();
        try (SiteStore store =
                SiteStore.open(site.disk.losePower(random), site.settings, hasThreads ? threads : task -> {}, random)) {
            checkCounts(store.sealCut(0, 0), totals);
            checkCounts(store.sealCut(1, 0), recentWeights);
        } finally {
            threads.shutdown();
        }
    }

    private void commitBatch(StoreFixture site, int second) {
        int[] indexes = random.ints(10_000, 0, KEY_COUNT).toArray();
        long[] weights = random.ints(indexes.length, 1, 40)
                .mapToLong(bitCount -> random.nextLong(1L << bitCount))
                .toArray();
        for (int record = 0; record < indexes.length; record++) {
            totals[indexes[record]]++;
            recentWeights[indexes[record]] += second >= BATCH_COUNT - 60 ? weights[record] : 0;
        }
        EventBatch batch = StoreFixture.createBatch(
                Arrays.stream(indexes).mapToObj(keys::get).toList());
        batch.addProjection(StoreModel.BYTES, batch.getKeys(), weights);
        batch.setTimeMs(START_MS + second * 1000L);
        assertThat(site.commitGroup(batch).get(0)).isInstanceOf(AppendResult.Saved.class);
    }

    private void checkCounts(Cut cut, long[] expected) {
        long[] counts = cut.getCounts(keys.stream().map(Key::of).toList());
        assertThat(Arrays.mismatch(counts, expected)).isEqualTo(-1);
    }
}
