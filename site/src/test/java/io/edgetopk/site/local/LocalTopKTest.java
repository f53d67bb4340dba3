package io.edgetopk.site.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreFixture;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalTopKTest {
    private static final int K = 20;

    /** The tables hold 500 keys, so most counts are on disk. An exponent of 1 gives flat traffic with many ties. */
    @ParameterizedTest
    @CsvSource({"10,1", "5000,1", "5000,6", "200000,1"})
    void findsTheLeadingKeysOfARecountInEveryCut(int keyCount, int exponent) throws IOException {
        var random = new SplittableRandom(keyCount);
        Queue<Runnable> tasks = new ArrayDeque<>();
        Map<String, Long> counts = new HashMap<>();
        try (SiteStore store = SiteStore.open(
                new MemoryDisk(), StoreFixture.createSettings(500, 1 << 20, 1 << 20), tasks::add, random)) {
            long threshold = LocalTopK.UNKNOWN;
            for (int round = 0; round < 25; round++) {
                List<String> keys = Stream.generate(
                                () -> "/" + (int) (keyCount * Math.pow(random.nextDouble(), exponent)))
                        .limit(400)
                        .toList();
                keys.forEach(key -> counts.merge(key, 1L, Long::sum));
                store.append(
                        StoreFixture.createBatch(keys),
                        result -> assertThat(result).isInstanceOf(AppendResult.Saved.class));
                store.commit();
                for (store.maintain(); !tasks.isEmpty(); store.maintain()) {
                    tasks.remove().run();
                }

                LocalTopK found = LocalTopK.search(store.sealCut(), K, threshold);

                assertThat(found.isComplete()).isTrue();
                assertThat(found.keys())
                        .isEqualTo(counts.entrySet().stream()
                                .map(entry -> new KeyCount(Key.of(entry.getKey()), entry.getValue()))
                                .sorted(KeyCount.RANKING_ORDER)
                                .limit(K)
                                .toList());
                threshold = found.nextThreshold();
            }
        }
    }

    @Test
    void keysThatTieWithAnUnseenOneAreLeftOut() {
        List<KeyCount> keys = List.of(new KeyCount(Key.of("a"), 9), new KeyCount(Key.of("z"), 5));
        Cut cut = new Cut() {
            @Override
            public long getWatermark() {
                return 100;
            }

            @Override
            public long getCount(Key key) {
                throw new UnsupportedOperationException();
            }

            @Override
            public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
                return new LargestKeys(keys, 5, /* tiesInKeyOrder= */ false);
            }
        };

        assertThat(LocalTopK.search(cut, 2, 1))
                .returns(keys.subList(0, 1), LocalTopK::keys)
                .returns(false, LocalTopK::isComplete);
    }
}
