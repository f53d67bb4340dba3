package io.edgetopk.site;

import static io.edgetopk.site.storage.StoreFixture.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SenderProgress;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.ingest.SenderMonitor;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.MergeStep;
import io.edgetopk.site.storage.SenderIdentity;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreFixture;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.transport.http.HttpException;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class IngestQueueTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final IngestQueue queue = new IngestQueue(new WakeupSignal());
    private SiteStore store;

    @BeforeEach
    void openStore() throws IOException {
        StoreSettings settings = StoreSettings.forMemoryLimit(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES);
        store = SiteStore.open(disk, settings, Runnable::run, new SplittableRandom(1));
        queue.setRefusal(Optional.empty());
    }

    @Test
    void onlyAWrittenBatchHasAnUnknownOutcome() {
        EventBatch dryRun = createBatch(List.of("dry run"));
        dryRun.markDryRun();
        EventBatch afterGap = createBatch(List.of("refused"));
        afterGap.setProducer("p", 2, 0);
        List<CompletableFuture<AppendResult>> results = List.of(
                queue.submitBatch(afterGap),
                queue.submitBatch(createBatch(List.of("saved"))),
                queue.submitBatch(dryRun));

        writeGroupAndTimeOut();

        assertThat(results)
                .map(IngestQueueTest::getErrorCode)
                .containsExactly("503 not_ready", "503 outcome_unknown", "503 not_ready");
        store.apply();
        assertThat(store.getWatermark()).isEqualTo(1);
    }

    @Test
    void senderOfAMergedSiteLagsOnceTheMergeIsCommitted() {
        store.saveRegistrationAndSync(new Registration(1, 1, false, 1, RankingCatalog.INITIAL));
        var monitor = new SenderMonitor(() -> 0);
        var step = new MergeStep(
                5,
                1,
                1,
                0,
                Map.of(RankingCatalog.BUILT_IN_ID, 0L),
                List.of(new MergeStep.Log(77, 0)),
                null,
                List.of(),
                null,
                List.of(new SenderIdentity("a", "edge1:/a", "p1")));

        CompletableFuture<AppendResult> result = queue.submitMergeStep(step, monitor);
        queue.appendGroup(store, () -> 0);
        assertThat(monitor.getProgress()).isEqualTo(SenderProgress.NONE);
        store.commit();

        assertThat(result.join()).isInstanceOf(AppendResult.Saved.class);
        assertThat(monitor.getProgress().maxLagMs()).isEqualTo(SenderProgress.UNKNOWN_LAG_MS);
    }

    @Test
    void batchOfAFailedWriteCanBeSentAgain() {
        CompletableFuture<AppendResult> result =
                queue.submitBatch(createBatch(StoreFixture.createRandomKeys(1, 50, 8000)));
        disk.setCapacityBytes(disk.getUsedBytes());

        writeGroupAndTimeOut();

        assertThat(getErrorCode(result)).isEqualTo("503 not_ready");
        store.apply();
        assertThat(store.getWatermark()).isZero();
    }

    @Test
    void batchWithOver64MbOfNewKeysIsRefusedWith413() {
        List<String> keys = StoreFixture.createRandomKeys(1, 8100, 8000);

        CompletableFuture<AppendResult> result = commitBatch(keys);

        assertThat(getErrorCode(result)).isEqualTo("413 body_too_large");
        assertThat(store.getStatistics().memoryKeyCount()).isZero();
        assertThat(commitBatch(Collections.nCopies(8100, keys.get(0))))
                .isCompletedWithValue(new AppendResult.Saved(1, 8100, false, 0, 0));
        assertThat(commitBatch(keys.subList(0, 200))).isCompleted();
        assertThat(commitBatch(keys)).isCompletedWithValue(new AppendResult.Saved(8301, 16_400, false, 0, 0));
    }

    private CompletableFuture<AppendResult> commitBatch(List<String> keys) {
        CompletableFuture<AppendResult> result = queue.submitBatch(createBatch(keys));
        assertThat(queue.appendGroup(store, () -> 0)).isTrue();
        store.commit();
        return result;
    }

    /** Leaves the group as it is while no mirror confirms it. */
    private void writeGroupAndTimeOut() {
        assertThat(queue.appendGroup(store, () -> 0)).isTrue();
        store.write();
        store.sync();
        queue.refuseWaiting(store, "no mirror has confirmed the log");
    }

    private static String getErrorCode(CompletableFuture<AppendResult> result) {
        return result.handle((saved, failure) ->
                        failure instanceof HttpException error ? error.getStatus() + " " + error.getCode() : "no error")
                .getNow("no result");
    }
}
