package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.createDefinition;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

final class BatchLimitsTest {
    @Test
    void eventBytesCountEachKeyColumnWeightAndWindowedProjectionOnce() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.saveRankings(
                createDefinition(RecordProjection.KEY, Window.ALL),
                createDefinition(StoreModel.CLIENT, Window.ALL),
                createDefinition(StoreModel.BYTES, Window.ALL),
                createDefinition(StoreModel.BYTES, new Window.Sliding(60_000, 2000)),
                createDefinition(StoreModel.BYTES, new Window.Sliding(120_000, 2000)));
        var events = Collections.nCopies(100, new StoreModel.Event("key", "client", 1, 1000));
        EventBatch batch = new StoreModel.Request(events, null, 0, null, 0).toBatch(1000);
        long expectedBytes = 100 * (2 * 4 + 6 + 3);

        try (var logged = (LoggedState)
                ReplicaStore.open(fixture.disk.copy(), fixture.settings, new PageMemory(), Runnable::run)) {
            Counts counts = logged.getState().getCounts();
            assertThat(BatchLimits.findExcess(batch, counts, expectedBytes)).isEmpty();
            assertThat(BatchLimits.findExcess(batch, counts, expectedBytes - 1).orElseThrow())
                    .contains(expectedBytes + " bytes in the log", "send smaller batches");
        }
    }
}
