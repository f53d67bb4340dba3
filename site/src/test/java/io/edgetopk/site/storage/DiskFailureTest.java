package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.DEFAULT_SETTINGS;
import static io.edgetopk.site.storage.StoreFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DiskFailureTest {
    @Test
    void fullDiskRefusesUntilSpaceReturns() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        fixture.commitKeys("a");
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + 100);
        for (int i = 0; i < 3; i++) {
            StoreFixture.assertRefused(fixture.commitKeys(createKeys(i + "/", 100_000)), AppendResult.Reason.DISK_FULL);
        }
        assertThat(fixture.store.getStatistics().diskFull()).isTrue();
        assertThat(fixture.store.getWriteRefusal()).isPresent();
        assertThat(fixture.store.getStatistics().memoryKeyCount()).isEqualTo(100_001);
        assertThat(StoreFixture.findLargest(fixture.store.sealCut(), 0, 10)).hasSize(1);

        fixture.disk.setCapacityBytes(Long.MAX_VALUE);
        fixture.store.maintain();
        assertThat(fixture.store.getStatistics().diskFull()).isFalse();
        assertThat(fixture.store.getWriteRefusal()).isEmpty();
        assertThat(fixture.commitKeys("0/7", "b")).isEqualTo(new AppendResult.Saved(2, 3, false, 0, 0));
        fixture.restartAfterPowerLoss();
        assertThat(StoreFixture.findLargest(fixture.store.sealCut(), 0, 10).stream()
                        .map(entry -> entry.key() + "=" + entry.count()))
                .containsExactlyInAnyOrder("a=1", "0/7=1", "b=1");
    }

    @Test
    void spillWaitsForSpaceWithinTheMemoryLimit() throws IOException {
        var fixture = new StoreFixture(StoreSettings.forMemoryLimit(StoreSettings.MIN_MEMORY_LIMIT_BYTES));
        fixture.disk.setCapacityBytes(5 << 20);
        int batchCount = 0;
        while (fixture.commitKeys(createKeys(batchCount + "/".repeat(200), 100)) instanceof AppendResult.Saved) {
            assertThat(fixture.store.getWriteRefusal().isPresent())
                    .isEqualTo(fixture.store.getStatistics().tableBytes() >= fixture.settings.tableBytes());
            batchCount++;
            fixture.finishTasks();
        }
        StoreFixture.assertRefused(fixture.commitKeys("a"), AppendResult.Reason.DISK_FULL);
        assertThat(fixture.store.getStatistics().coldEntryCount()).isZero();

        fixture.disk.setCapacityBytes(Long.MAX_VALUE);
        fixture.finishTasks();
        assertThat(fixture.store.getStatistics().coldEntryCount()).isPositive();
        assertThat(fixture.commitKeys("a")).isInstanceOf(AppendResult.Saved.class);
        assertThat(StoreFixture.findLargest(fixture.store.sealCut(), 0, Integer.MAX_VALUE))
                .hasSize(100 * batchCount + 1);
    }

    @Test
    void failedSyncThrowsWithoutAnAcknowledgement() throws IOException {
        var fixture = new StoreFixture(DEFAULT_SETTINGS);
        List<AppendResult> results = new ArrayList<>();
        fixture.store.append(StoreFixture.createBatch(List.of("a")), results::add);
        fixture.disk.setSyncFailing(true);

        assertThatThrownBy(fixture.store::commit)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("cannot sync the log");
        assertThatThrownBy(fixture.store::apply).isInstanceOf(IllegalStateException.class);
        assertThat(results).isEmpty();
        assertThat(fixture.store.sealCut().getWatermark()).isZero();
    }
}
