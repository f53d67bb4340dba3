package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.simulator.disk.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Cuts are read on other threads while the writer commits and spills, and scans run in the background. */
final class ConcurrentReadTest {
    private static final Window WINDOW = new Window.Sliding(20_000, 1000);

    @Test
    @Tag("system")
    void cutsStayExactWhileTheWriterSpills() throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        var random = new SplittableRandom(1);
        var fixture = new StoreFixture(StoreFixture.createSettings(20_000, 1 << 18, 1 << 20));
        fixture.store = SiteStore.open(new MemoryDisk(), fixture.settings, threads, random);
        try (SiteStore store = fixture.store) {
            fixture.saveRankings(
                    StoreFixture.createDefinition(RecordProjection.KEY, Window.ALL),
                    StoreFixture.createDefinition(StoreModel.BYTES, WINDOW));
            var model = new StoreModel();
            List<Future<?>> reads = new ArrayList<>(Collections.nCopies(2, CompletableFuture.completedFuture(null)));
            Map<Integer, Long> startsById = new HashMap<>();
            for (long nowMs = 100_000; nowMs < 200_000; nowMs += 500) {
                var request = new StoreModel.Request(createEvents(random, nowMs), null, 0, null, 0);
                assertThat(fixture.commitGroup(request.toBatch(nowMs)))
                        .containsExactly(model.save(request, nowMs, startsById));
                for (RankingCatalog.Entry ranking :
                        store.getRegistration().orElseThrow().catalog().entries()) {
                    if (reads.get(ranking.id()).isDone() || nowMs % 10_000 == 0) {
                        reads.get(ranking.id()).get();
                        Cut cut = store.sealCut(ranking.id(), WINDOW.getStartMs(nowMs));
                        startsById.put(ranking.id(), cut.getCoverage().windowStartMs());
                        StoreModel saved = model.copy();
                        reads.set(ranking.id(), threads.submit(() -> checkCut(cut, saved.countKeys(ranking, cut))));
                    }
                }
            }
            for (Future<?> read : reads) {
                read.get();
            }
            assertThat(store.getStatistics().spillCount()).isGreaterThan(3);
        } finally {
            threads.shutdown();
        }
    }

    @Test
    void floodIsAnsweredWithABoundAtOnceAndExactlyAfterItsEnd() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(50_000, 1 << 20, 1 << 20));
        for (int index = 10; index < 27; index++) {
            fixture.commitKeys(StoreFixture.createKeys(index + "/", 10_000));
            fixture.commitKeys("popular", "popular");
            fixture.finishTasks();
        }
        fixture.commitKeys("12/345");

        Cut.LargestKeys bounded = fixture.store.sealCut().findLargest(0, 4, Long.MAX_VALUE);
        assertThat(bounded.keys()).containsExactly(new KeyCount(Key.of("popular"), 34));
        assertThat(bounded.maxOmittedCount()).isBetween(2L, 4L);

        fixture.commitKeys("11/7");
        fixture.store.sealCut();
        fixture.finishTasks();
        fixture.commitKeys("popular", "10/5");
        assertThat(fixture.store.sealCut().findLargest(0, 5, Long.MAX_VALUE))
                .isEqualTo(new Cut.LargestKeys(
                        List.of(
                                new KeyCount(Key.of("popular"), 35),
                                new KeyCount(Key.of("10/5"), 2),
                                new KeyCount(Key.of("11/7"), 2),
                                new KeyCount(Key.of("12/345"), 2),
                                new KeyCount(Key.of("10/0"), 1)),
                        1,
                        true));
        assertThat(fixture.store.getStatistics().coldScanCount()).isEqualTo(1);
    }

    private static List<StoreModel.Event> createEvents(SplittableRandom random, long nowMs) {
        return IntStream.range(0, 1500)
                .mapToObj(index -> new StoreModel.Event(
                        "key" + (int) (1e7 * Math.pow(random.nextDouble(), 6)),
                        null,
                        random.nextInt(100_000),
                        nowMs - random.nextInt(3000)))
                .toList();
    }

    /** Whatever bound the cut returns, it must have every key above it. */
    private static void checkCut(Cut cut, Map<Key, Long> counts) {
        for (int limit : List.of(10, 3000)) {
            Cut.LargestKeys largest = cut.findLargest(0, limit, Long.MAX_VALUE);
            assertThat(largest.keys()).allMatch(entry -> counts.get(entry.key()) == entry.count());
            assertThat(largest.keys().stream()
                            .filter(entry -> entry.count() > largest.maxOmittedCount())
                            .count())
                    .isEqualTo(counts.values().stream()
                            .filter(count -> count > largest.maxOmittedCount())
                            .count());
        }
        counts.entrySet().stream()
                .limit(300)
                .forEach(entry -> assertThat(cut.getCount(entry.getKey())).isEqualTo(entry.getValue()));
    }
}
