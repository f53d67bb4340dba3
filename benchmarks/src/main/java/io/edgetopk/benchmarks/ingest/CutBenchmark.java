package io.edgetopk.benchmarks.ingest;

import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times the store's part of each tick, from an empty store in a new JVM: sealing a cut, finding its largest keys and
 * reading the count of each. Takes the events in a tick and the query's limit.
 */
public final class CutBenchmark {
    private static final int BATCH_SIZE = 4000;
    private static final int TICKS_PER_PHASE = 4;
    private static final int BORDER_RANK = 500;

    /** In a flash crowd, this many new keys share half of the events. */
    private static final int FLASH_KEY_COUNT = 500;

    private enum Phase {
        WITHOUT_BORDER,
        STEADY,
        FLASH_CROWD
    }

    private final Workload workload = IngestLoad.createWorkload(1, 5_000_000);
    private final SiteStream stream = workload.openStream(0);
    private final byte[] body = new byte[BATCH_SIZE * workload.getKeyFormat().getMaxWriteLength()];
    private final SiteStore store;

    private CutBenchmark(SiteStore store) {
        this.store = store;
    }

    public static void main(String[] args) throws IOException {
        StoreSettings settings = StoreSettings.forMemoryLimit(StoreSettings.DEFAULT_MEMORY_LIMIT_BYTES);
        try (SiteStore store = SiteStore.open(new MemoryDisk(), settings, Runnable::run, new SplittableRandom(1))) {
            new CutBenchmark(store).runPhases(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
        }
    }

    private void runPhases(int eventsPerTick, int limit) {
        long border = 0;
        for (Phase phase : Phase.values()) {
            List<Long> durationsMs = new ArrayList<>();
            for (int tick = 0; tick < TICKS_PER_PHASE; tick++) {
                for (int count = 0; count < eventsPerTick; count += BATCH_SIZE) {
                    commitBatch(phase);
                }
                long startNanos = System.nanoTime();
                List<KeyCount> largest = queryCut(phase == Phase.WITHOUT_BORDER ? 0 : border, limit);
                durationsMs.add((System.nanoTime() - startNanos) / 1_000_000);
                border = largest.get(Math.min(BORDER_RANK, largest.size() - 1)).count();
            }
            System.out.println(phase + " ms: " + durationsMs);
        }
    }

    private List<KeyCount> queryCut(long threshold, int limit) {
        Cut cut = store.sealCut();
        List<KeyCount> largest = cut.findLargest(threshold, limit);
        for (KeyCount entry : largest) {
            if (cut.getCount(entry.key()) != entry.count()) {
                throw new IllegalStateException("count=" + cut.getCount(entry.key()) + ", expected " + entry);
            }
        }
        return largest;
    }

    private void commitBatch(Phase phase) {
        int[] keyIds = new int[BATCH_SIZE];
        stream.readKeyIds(store.getWatermark(), keyIds, BATCH_SIZE);
        var batch = new EventBatch();
        batch.reset(body);
        for (int index = 0, offset = 0; index < BATCH_SIZE; index++) {
            boolean isFlashKey = phase == Phase.FLASH_CROWD && index % 2 == 0;
            int keyId = isFlashKey ? workload.getKeyIdLimit() + index / 2 % FLASH_KEY_COUNT : keyIds[index];
            int lineEnd = workload.getKeyFormat().writeLine(keyId, body, offset);
            batch.addKey(offset, lineEnd - offset - 1);
            offset = lineEnd;
        }
        store.append(batch, result -> {});
        store.commit();
    }
}
