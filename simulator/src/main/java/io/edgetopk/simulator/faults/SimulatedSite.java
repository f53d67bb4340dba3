package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.Draws.drawChance;
import static io.edgetopk.simulator.faults.Draws.drawLogUniform;

import io.edgetopk.simulator.check.Ledger;
import io.edgetopk.simulator.cluster.SiteNode;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.CorruptDataException;
import io.edgetopk.site.storage.MemoryDisk;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A site with the production store on a simulated disk, and its producer.
 *
 * <p>The write, the sync and the apply of a commit are separate events, so cuts and crashes fall between them.
 */
final class SimulatedSite {
    private static final long TABLE_BYTES = 4L << 20;
    private static final long SENDER_BYTES = 1L << 20;
    private static final long MAX_COMMIT_STEP_US = 20 * MILLISECOND_US;
    private static final int MAX_BACKGROUND_DELAY_US = 2_000_000;
    private static final double RESPONSE_LOSS_RATE = 0.05;

    private final SiteNode node;
    private final int index;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final EventStreams streams;
    private final StoreFactory storeFactory;
    private final Ledger ledger;
    private final Producer producer;
    private final long maxBatchIntervalUs;
    private final int maxBatchSize;
    private MemoryDisk disk;
    private boolean diskFull;
    private boolean diskReplaced;
    private boolean producing = true;

    SimulatedSite(SiteNode node, int index, RandomGenerator random, EventStreams streams, StoreFactory storeFactory) {
        this.node = node;
        this.index = index;
        this.scheduler = node.getProcess().getScheduler();
        this.random = random;
        this.streams = streams;
        this.storeFactory = storeFactory;
        ledger = new Ledger(node.getId());
        producer = new Producer(ledger, streams.getKeys());
        maxBatchIntervalUs = drawLogUniform(random, 200, 3_000) * MILLISECOND_US;
        maxBatchSize = drawChance(random, 0.05) ? 0 : drawLogUniform(random, 1, 300);
        disk = new MemoryDisk();
    }

    SiteNode getNode() {
        return node;
    }

    Ledger getLedger() {
        return ledger;
    }

    MemoryDisk getDisk() {
        return disk;
    }

    /** Stops or resumes the creation of batches. Pending ones are resent either way. */
    void setProducing(boolean producing) {
        this.producing = producing;
    }

    boolean hasPendingBatches() {
        return !producer.getPendingRequests().isEmpty();
    }

    /** Starts the process unless it is running. It can fail to start on a full disk, or crash while it recovers. */
    void start() {
        if (node.getProcess().isAlive()) {
            return;
        }
        SimulatedProcess process = node.startProcess();
        process.setFailureHandler(this::handleFailure);
        process.execute(() -> run(process));
    }

    private void run(SimulatedProcess process) {
        Executor background = task -> process.schedule(drawLogUniform(random, 1, MAX_BACKGROUND_DELAY_US), task);
        SiteStore store;
        try {
            store = storeFactory.open(disk, drawSettings(), background, random);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (diskReplaced) {
            diskReplaced = false;
            ledger.startBranch(store.getWatermark(), scheduler.getNowUs());
            producer.restart();
        }
        ledger.checkRecovery(store.getWatermark());
        node.runProtocol(new ObservedLog(store, cut -> ledger.recordCut(cut.getWatermark())));
        scheduleCommit(process, store);
        scheduleMaintenance(process, store);
    }

    /** Kills the process, if any. With {@code powerLoss}, unsynced writes are lost or torn. */
    void crash(boolean powerLoss) {
        node.kill(powerLoss);
        disk = powerLoss ? disk.losePower(random) : disk.killProcess();
    }

    /** Kills the process. The next one finds {@code replacement}, which is empty or an earlier copy. */
    void replaceDisk(MemoryDisk replacement) {
        node.kill(random.nextBoolean());
        disk = replacement;
        diskFull = false;
        diskReplaced = true;
    }

    /** A full disk has room for a few more bytes at most. */
    void setDiskFull(boolean full) {
        diskFull = full;
        disk.setCapacityBytes(full ? disk.getUsedBytes() + drawLogUniform(random, 1, 2_000) - 1 : Long.MAX_VALUE);
    }

    /** An injected crash ends the process, and so may a full disk. Any other exception is a bug. */
    private void handleFailure(RuntimeException failure) {
        if (failure instanceof MemoryDisk.CrashException) {
            crash(drawChance(random, 0.7));
        } else if (failure instanceof UncheckedIOException
                && diskFull
                && !(failure.getCause() instanceof CorruptDataException)) {
            crash(false);
        } else {
            throw failure;
        }
    }

    /** Limits that are low enough for snapshots and spills to happen. They change from start to start. */
    private StoreSettings drawSettings() {
        int maxKeysInMemory = drawChance(random, 0.3) ? drawLogUniform(random, 8, 500) : 1 << 20;
        return new StoreSettings(TABLE_BYTES, maxKeysInMemory, drawLogUniform(random, 500, 1 << 20), SENDER_BYTES);
    }

    private void scheduleMaintenance(SimulatedProcess process, SiteStore store) {
        process.schedule(SECOND_US, () -> {
            store.maintain();
            scheduleMaintenance(process, store);
        });
    }

    private void scheduleCommit(SimulatedProcess process, SiteStore store) {
        process.schedule(random.nextLong(maxBatchIntervalUs), () -> {
            for (int i = producing && maxBatchSize > 0 ? random.nextInt(1, 3) : 0; i > 0; i--) {
                producer.addBatch(
                        random.nextInt(1, maxBatchSize + 1), () -> streams.drawKeyId(index, scheduler.getNowUs()));
            }
            if (hasPendingBatches() && node.getIngestRefusal().isEmpty() && store.hasCapacity()) {
                commit(process, store, producer.getPendingRequests());
            } else {
                scheduleCommit(process, store);
            }
        });
    }

    private void commit(SimulatedProcess process, SiteStore store, List<Producer.Request> requests) {
        List<AppendResult> results = new ArrayList<>();
        requests.forEach(request -> store.append(producer.encode(request), results::add));
        store.write();
        process.schedule(random.nextLong(MAX_COMMIT_STEP_US), () -> {
            store.sync();
            process.schedule(random.nextLong(MAX_COMMIT_STEP_US), () -> {
                store.apply();
                boolean delivered = !drawChance(random, RESPONSE_LOSS_RATE);
                producer.handleResults(requests, results, delivered, scheduler.getNowUs());
                scheduleCommit(process, store);
            });
        });
    }
}
