package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawLogUniform;
import static java.util.Objects.requireNonNull;

import io.edgetopk.simulator.cluster.Node;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.site.storage.disk.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A machine that keeps a log on a simulated disk, and the faults of that disk: a site or one of its mirrors. */
abstract class StorageServer {
    private static final long TABLE_BYTES = 4L << 20;
    private static final long SENDER_BYTES = 1L << 20;
    private static final int MAX_BACKGROUND_DELAY_US = 2_000_000;
    private static final int MAX_OPERATIONS_UNTIL_CRASH = 150;
    private static final int MAX_RESTART_DELAY_US = 1_000_000;
    private static final double SETTINGS_CHANGE_PROBABILITY = 0.3;

    /** Work on a store. */
    interface StorageTask {
        void run() throws IOException;
    }

    final RandomGenerator random;
    private final Node node;
    private MemoryDisk disk = new MemoryDisk();
    private @Nullable StoreSettings settings;
    private boolean diskFull;
    private boolean crashing;
    private boolean isRemoved;

    StorageServer(Node node, RandomGenerator random) {
        this.node = node;
        this.random = random;
    }

    /** Runs the program in a new process. */
    abstract void run(SimulatedProcess process, MemoryDisk currentDisk) throws IOException;

    Node getNode() {
        return node;
    }

    /** Starts the process unless it is running. It can fail to start on a full disk, or crash while it recovers. */
    final void start() {
        if (!node.getProcess().isAlive() && !isRemoved) {
            SimulatedProcess process = node.startProcess();
            process.setFailureHandler(this::handleFailure);
            scheduleCrash();
            process.execute(toRunnable(() -> run(process, disk)));
        }
    }

    /** Kills the process, if any. With {@code powerLoss}, unsynced writes are lost or torn. */
    void crash(boolean powerLoss) {
        node.kill(powerLoss);
        disk = powerLoss ? disk.losePower(random) : disk.killProcess();
    }

    /** Kills the process, and starts none again. */
    final void remove() {
        isRemoved = true;
        crash(random.nextBoolean());
    }

    final boolean isRemoved() {
        return isRemoved;
    }

    /** Kills the process. The next one finds {@code replacement}, which is empty or an earlier copy. */
    void replaceDisk(MemoryDisk replacement) {
        crash(random.nextBoolean());
        disk = replacement;
        diskFull = false;
    }

    final MemoryDisk copyDisk() {
        return disk.copy();
    }

    /** A full disk has room for a few more bytes at most. */
    final void setDiskFull(boolean full) {
        diskFull = full;
        disk.setCapacityBytes(full ? disk.getUsedBytes() + drawLogUniform(random, 1, 2_000) - 1 : Long.MAX_VALUE);
    }

    /** While set, each process crashes after a few disk operations, in its recovery too, and is started again. */
    final void setCrashing(boolean crashing) {
        this.crashing = crashing;
        if (crashing) {
            scheduleCrash();
        } else {
            crash(false); // A pending crash cannot be cancelled, and must not happen later.
        }
        start();
    }

    /** Crashes the process in its next sync, when the most data is at risk. Returns the action that ends the fault. */
    final Runnable crashInNextSync() {
        disk.crashInNextSync();
        return () -> {
            crash(false); // As in setCrashing.
            start();
        };
    }

    /** Limits that are low enough for snapshots, spills and new log segments. Some starts change them. */
    final StoreSettings drawSettings() {
        if (settings == null || drawChance(random, SETTINGS_CHANGE_PROBABILITY)) {
            int maxKeysInMemory = drawChance(random, 0.3) ? drawLogUniform(random, 8, 500) : 1 << 20;
            settings =
                    new StoreSettings(TABLE_BYTES, maxKeysInMemory, drawLogUniform(random, 100, 1 << 20), SENDER_BYTES);
        }
        return settings;
    }

    final long getQueryTableBytes() {
        return requireNonNull(settings).getQueryTableBytes();
    }

    final Executor createBackgroundExecutor(SimulatedProcess process) {
        return task -> process.schedule(drawLogUniform(random, 1, MAX_BACKGROUND_DELAY_US), task);
    }

    static Runnable toRunnable(StorageTask task) {
        return () -> {
            try {
                task.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    private void scheduleCrash() {
        if (crashing) {
            disk.crashAfterOperations(drawLogUniform(random, 1, MAX_OPERATIONS_UNTIL_CRASH) - 1);
        }
    }

    /** An injected crash ends the process, and so may a full disk. Any other exception is a bug. */
    private void handleFailure(RuntimeException failure) {
        if (failure instanceof MemoryDisk.CrashException) {
            crash(random.nextBoolean());
            node.getProcess().getScheduler().schedule(drawLogUniform(random, 1_000, MAX_RESTART_DELAY_US), this::start);
        } else if (failure instanceof UncheckedIOException
                && diskFull
                && !(failure.getCause() instanceof CorruptDataException)) {
            crash(false);
        } else {
            throw failure;
        }
    }
}
