package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rankings that each select one host's share of the records. */
final class ManyRankingsTest {
    private static final int HOST_COUNT = 200;
    private static final long TIME_MS = 1_800_000_000_000L;

    /** More than one log record has. */
    private static final int BATCH_SIZE = 10_000;

    private static final List<RecordProjection> PROJECTIONS = IntStream.range(0, HOST_COUNT)
            .mapToObj(host -> new RecordProjection(
                    List.of("key"), "", List.of(Condition.parse("host=h" + host)), host % 2 == 0 ? null : "bytes"))
            .toList();

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Map<Key, Long>> expectedCounts =
            Stream.<Map<Key, Long>>generate(HashMap::new).limit(HOST_COUNT).toList();
    private final long[] eventCounts = new long[HOST_COUNT];

    @Test
    void countsAreExactAcrossSpillsAndRestarts() throws IOException {
        StoreFixture site = createSite(StoreFixture.createSettings(25_000, 1 << 20, 1 << 20));
        for (int batch = 0; batch < 10; batch++) {
            commitBatch(site, random.ints(BATCH_SIZE, 0, 100_000).toArray());
            site.finishTasks();
        }
        assertThat(site.store.getStatistics().spillCount()).isGreaterThan(1);
        checkCounts(site);

        site.restartAfterPowerLoss();

        checkCounts(site);
    }

    @Test
    void memoryAndLogFollowTheEventsThatEachRankingCounts() throws IOException {
        StoreFixture site = createSite(StoreFixture.DEFAULT_SETTINGS);
        int keyCount = 50 * BATCH_SIZE;
        for (int start = 0; start < keyCount; start += BATCH_SIZE) {
            commitBatch(site, IntStream.range(start, start + BATCH_SIZE).toArray());
        }
        long unreadBytes = site.store.getStatistics().tableBytes();
        long logPosition = site.store.getEnd().position();

        commitBatch(site, random.ints(BATCH_SIZE, 0, keyCount).toArray());
        checkCounts(site);

        // A byte for each key in each ranking would be 200 bytes a key, and a bit for each event 25 an event.
        assertThat(site.store.getStatistics().tableBytes() - unreadBytes).isLessThan(50L * keyCount);
        assertThat(site.store.getEnd().position() - logPosition).isLessThan(10L * BATCH_SIZE);
    }

    private static StoreFixture createSite(StoreSettings settings) throws IOException {
        var site = new StoreFixture(settings);
        site.saveRankings(IntStream.range(0, HOST_COUNT)
                .mapToObj(host -> StoreFixture.createDefinition(
                        PROJECTIONS.get(host), host % 3 == 0 ? Window.ALL : Window.Sliding.withDefaultStep(60_000)))
                .toArray(RankingDefinition[]::new));
        site.finishTasks();
        return site;
    }

    /** Host 1 has a quarter of the objects, and the last host has none. */
    private void commitBatch(StoreFixture site, int[] objects) {
        EventBatch batch = StoreFixture.createBatch(
                IntStream.of(objects).mapToObj(object -> "/" + object).toList());
        List<ProjectedColumn> columns = PROJECTIONS.stream()
                .map(projection -> new ProjectedColumn(batch.getKeys()))
                .toList();
        long[] sizes = random.longs(objects.length, 0, 4).toArray();
        for (int record = 0; record < objects.length; record++) {
            int host = objects[record] % 4 == 0 ? 1 : objects[record] % (HOST_COUNT - 1);
            columns.get(host).getCounted().set(record);
            eventCounts[host]++;
            if (host % 2 == 0 || sizes[record] > 0) {
                expectedCounts
                        .get(host)
                        .merge(Key.of("/" + objects[record]), host % 2 == 0 ? 1 : sizes[record], Long::sum);
            }
        }
        for (int host = 0; host < HOST_COUNT; host++) {
            if (host % 2 == 1) {
                columns.get(host).setWeights(sizes);
            }
            batch.addProjection(PROJECTIONS.get(host), columns.get(host));
        }
        batch.setTimeMs(TIME_MS);
        assertThat(site.commitGroup(batch).get(0)).isInstanceOf(AppendResult.Saved.class);
    }

    private void checkCounts(StoreFixture site) {
        for (int host = 0; host < HOST_COUNT; host++) {
            Cut cut = site.store.sealCut(host, 0);
            List<KeyCount> expected = expectedCounts.get(host).entrySet().stream()
                    .map(entry -> new KeyCount(entry.getKey(), entry.getValue()))
                    .sorted(KeyCount.RANKING_ORDER)
                    .limit(200)
                    .toList();
            assertThat(cut.getEventCounts()).isEqualTo(new EventCounts(eventCounts[host], 0, 0));
            assertThat(StoreFixture.findLargest(cut, 0, 200))
                    .as("host=%d", host)
                    .isEqualTo(expected);
        }
    }
}
