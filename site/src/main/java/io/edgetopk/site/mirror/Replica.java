package io.edgetopk.site.mirror;

import io.edgetopk.site.storage.Disk;
import io.edgetopk.site.storage.ReplicaStore;
import io.edgetopk.site.storage.ReplicatedLog.Point;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A data directory that receives a log: a mirror's, or that of a site which is starting. It may be empty.
 *
 * <p>Invariant: its log is only extended, or replaced by a log that contains it.
 */
public final class Replica implements Closeable {
    private final Disk disk;
    private final StoreSettings settings;
    private final Executor backgroundExecutor;
    private final Runnable garbageCollector;
    private final StagingArea staging;
    private @Nullable ReplicaStore store;

    private Replica(Disk disk, StoreSettings settings, Executor backgroundExecutor, Runnable garbageCollector) {
        this.disk = disk;
        this.settings = settings;
        this.backgroundExecutor = backgroundExecutor;
        this.garbageCollector = garbageCollector;
        staging = new StagingArea(disk);
    }

    /**
     * Recovers the log on {@code disk}, if there is one, without adding to it.
     *
     * @param garbageCollector frees the direct memory of a closed store, so that only one count table is resident
     * @throws IOException if the log is corrupt
     */
    public static Replica open(
            Disk disk, StoreSettings settings, Executor backgroundExecutor, Runnable garbageCollector)
            throws IOException {
        var replica = new Replica(disk, settings, backgroundExecutor, garbageCollector);
        replica.staging.recover();
        replica.openStore();
        return replica;
    }

    /** Returns nothing if no site has ever run on the log, which then holds no event. */
    Optional<ReplicaStore> getStore() {
        return Optional.ofNullable(store).filter(opened -> opened.getEnd().incarnationId() != 0);
    }

    Optional<Point> getEnd() {
        return getStore().map(ReplicaStore::getEnd);
    }

    long getWatermark() {
        return store == null ? 0 : store.getWatermark();
    }

    /** Returns true if this log equals or extends the log that ends at {@code end}, or if there is no such log. */
    boolean containsLog(Optional<Point> end) {
        return end.isEmpty() || (store != null && store.containsPoint(end.get()));
    }

    StagingArea getStagingArea() {
        return staging;
    }

    /** Replaces the log with the staged copy, if that is intact, ends at {@code expectedEnd} and contains the log. */
    void installCopy(Point expectedEnd) throws IOException, TransferException {
        Optional<Point> currentEnd = getEnd();
        releaseStore();
        try {
            openCopy(expectedEnd, currentEnd);
        } catch (TransferException e) {
            releaseStore();
            openStore();
            throw e;
        }
        staging.installCopy();
    }

    void maintain() throws IOException {
        if (store != null) {
            store.maintain();
        }
    }

    /** Starts a new incarnation on the log, or creates a log. The result takes over the files. */
    public SiteStore promote(RandomGenerator random) throws IOException {
        ReplicaStore recovered = store;
        store = null;
        return recovered == null
                ? SiteStore.open(disk, settings, backgroundExecutor, random)
                : recovered.promote(random);
    }

    @Override
    public void close() throws IOException {
        try (staging) {
            closeStore();
        }
    }

    private void openCopy(Point expectedEnd, Optional<Point> currentEnd) throws TransferException {
        try {
            store = ReplicaStore.open(staging.finishCopy(), settings, backgroundExecutor);
        } catch (IOException e) {
            throw new TransferException("cannot open the copy", e);
        }
        if (!store.getEnd().equals(expectedEnd)) {
            throw new TransferException("the copy ends at " + store.getEnd() + ", expected " + expectedEnd);
        } else if (!containsLog(currentEnd)) {
            throw new TransferException("the copy does not contain the log that it would replace");
        }
    }

    private void releaseStore() throws IOException {
        closeStore();
        garbageCollector.run();
    }

    private void openStore() throws IOException {
        store = ReplicaStore.exists(disk) ? ReplicaStore.open(disk, settings, backgroundExecutor) : null;
    }

    private void closeStore() throws IOException {
        ReplicaStore opened = store;
        store = null;
        if (opened != null) {
            opened.close();
        }
    }
}
