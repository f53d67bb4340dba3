package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.createKeys;
import static io.edgetopk.site.storage.StoreFixture.createRandomKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.table.KeyDictionary;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Spills must keep the ranked keys in memory, or each query needs a scan of the runs. */
final class SpillRetentionTest {
    @Test
    void rankedKeysStayInATableThatManyRankingsShare() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(20_000, 16 << 20, 1 << 20));
        var definition = new RankingDefinition(RecordProjection.KEY, Window.ALL, 1000, false);
        fixture.saveRankings(Collections.nCopies(5, definition).toArray(RankingDefinition[]::new));
        List<String> rankedKeys = createKeys("hot", 1000);
        for (int round = 0; round < 3; round++) {
            fixture.commitKeys(rankedKeys);
        }
        fixture.commitKeys(createKeys("cold", 19_000));
        fixture.finishTasks();

        assertThat(fixture.store.getStatistics().spillCount()).isEqualTo(1);
        assertThat(fixture.store.getStatistics().coldEntryCount()).isEqualTo(5 * 19_000);
    }

    @Test
    void tableThatAQueryStillReadsCausesNoFurtherSpill() throws IOException {
        var fixture = new StoreFixture(StoreSettings.forMemoryLimit(StoreSettings.MIN_MEMORY_LIMIT_BYTES));
        var replica = (LoggedState)
                ReplicaStore.open(fixture.disk.killProcess(), fixture.settings, new PageMemory(), fixture.tasks::add);
        KeyDictionary queried = replica.getState().getCounts().getDictionary();
        queried.retain();
        fixture.store = SiteStore.promote(replica, fixture.settings, fixture.random);

        fixture.commitKeys(createRandomKeys(1, 15_000, 200));
        for (int step = 0; step < 100; step++) {
            fixture.store.maintain();
            Optional.ofNullable(fixture.tasks.poll()).ifPresent(Runnable::run);
        }
        assertThat(fixture.store.getStatistics().spillCount()).isEqualTo(1);

        queried.release();
        fixture.commitKeys(createRandomKeys(2, 15_000, 200));
        fixture.finishTasks();
        assertThat(fixture.store.getStatistics().spillCount()).isEqualTo(2);
    }
}
