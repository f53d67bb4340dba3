package io.edgetopk.site.storage;

import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a snapshot is due, runs one at a time in the background, and deletes what it makes obsolete. */
final class Snapshotter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Snapshotter.class);

    /** What the estimate of a snapshot lacks: headers, and the rounding of its files to blocks. */
    private static final int FILE_OVERHEAD_BYTES = 32 << 10;

    private final StoreDirectory directory;
    private final StoreSettings settings;
    private final StoreState state;
    private final WriteAheadLog log;
    private long savedPosition;
    private long savedFileBytes;
    /** The table's key bytes at the latest capture. */
    private long capturedKeyBytes;

    private long snapshotCount;
    private long purgePosition;

    /** True if the latest snapshot that drops keys could not end their segment, as none can during a replay. */
    private boolean hasUnpurgedSegment;
    /** Captured and not saved yet. Without a task, it waits for disk space. */
    private @Nullable Snapshot pending;

    private @Nullable BackgroundTask<Snapshot> task;

    Snapshotter(StoreDirectory directory, StoreSettings settings, StoreState state, WriteAheadLog log) {
        this.directory = directory;
        this.settings = settings;
        this.state = state;
        this.log = log;
        this.savedPosition = log.getEndPosition();
        this.capturedKeyBytes = getKeyBytes();
    }

    long getSavedPosition() {
        return savedPosition;
    }

    long getSnapshotCount() {
        return snapshotCount;
    }

    /** See {@link SiteStore#getPurgePosition}. */
    long getPurgePosition() {
        return purgePosition;
    }

    /** Returns true if a spill must wait. It replaces a snapshot without a spill that only waits for space. */
    boolean isBusy() {
        return task != null || getSpillProgress().isPresent();
    }

    /** Returns the usable disk space that the pending snapshot waits for, or 0. */
    long getAwaitedBytes() {
        return pending == null || task != null
                ? 0
                : StoreDirectory.addHeadroom(pending.estimateBytes()) + FILE_OVERHEAD_BYTES;
    }

    /** Frees what needs no snapshot to be freed. */
    void discardObsoleteRuns() throws IOException {
        if (task == null) {
            state.getCounts().discardObsoleteRuns();
        }
    }

    /** See {@link Snapshot#getSpillProgress}. */
    OptionalDouble getSpillProgress() {
        return pending == null ? OptionalDouble.empty() : pending.getSpillProgress();
    }

    boolean isWaitingForSpace() {
        return pending != null && task == null;
    }

    /**
     * Returns true if the events in the log take half as much as a snapshot, if senders must move to disk, or if data
     * waits to be deleted. New keys do not count as log growth, because a snapshot would hold the same bytes.
     */
    private boolean isDue() {
        long logBytes = log.getEndPosition() - savedPosition;
        long eventBytes = logBytes - (getKeyBytes() - capturedKeyBytes);
        Counts counts = state.getCounts();
        long snapshotBytes = Math.max(getKeyBytes(), savedFileBytes);
        return pending == null
                && logBytes > 0
                && (eventBytes >= Math.max(settings.minSnapshotLogBytes(), snapshotBytes / 2)
                        || state.hasDataToErase()
                        || hasUnpurgedSegment
                        || counts.getExpiredRunBytes() > snapshotBytes
                        || state.getSenders().getUsedBytes() > settings.senderBytes());
    }

    /** The log must be applied. */
    void startSnapshotIfDue() throws IOException {
        if (isDue()) {
            log.sync();
            startSnapshot();
        }
    }

    /** Captures the state at the end of the log, which must be synced and applied. */
    void startSnapshot() throws IOException {
        pending = new Snapshot(state, log.getEndPosition(), settings.senderBytes());
        if (pending.getSpillProgress().isPresent() || state.hasDataToErase() || hasUnpurgedSegment) {
            log.tryStartSegment(); // The last segment can hold expired and deleted keys.
            hasUnpurgedSegment = log.isInsideSegment(log.getEndPosition());
        }
        purgePosition = state.hasDataToErase() ? log.getEndPosition() : purgePosition;
        state.handleSnapshotStarted();
        capturedKeyBytes = getKeyBytes();
        startTaskIfSpace();
    }

    void startTaskIfSpace() throws IOException {
        if (pending != null && task == null && directory.hasSpaceFor(pending.estimateBytes())) {
            startTask(pending);
        }
    }

    /** Installs the snapshot if it has been written. Returns true if it did. */
    boolean collectTask() throws IOException {
        if (task == null || !task.isDone()) {
            return false;
        }
        Snapshot saved;
        try {
            saved = task.getResult();
        } catch (IOException e) {
            LOGGER.warn("cannot write a snapshot, will retry: {}", e.getMessage());
            task = null;
            return false;
        }
        install(saved);
        return true;
    }

    /** Waits for the pending snapshot. Returns false if a spill must still wait. */
    boolean finishPending() throws IOException {
        startTaskIfSpace();
        if (task != null) {
            task.waitUntilDone();
            collectTask();
        }
        return !isBusy();
    }

    /** Deletes the segments that the saved snapshot replaces, once they are no longer retained for a mirror. */
    void deleteObsoleteSegments() {
        directory.deleteInBackground(log.removeSegmentsBefore(savedPosition));
    }

    private void startTask(Snapshot snapshot) {
        task = directory.startTask(() -> {
            snapshot.writeAndSync(directory);
            return snapshot;
        });
    }

    private void install(Snapshot saved) throws IOException {
        saved.installRuns();
        List<String> obsoleteNames = new ArrayList<>(log.removeSegmentsBefore(saved.getPosition()));
        obsoleteNames.add(Snapshot.getFileName(savedPosition));
        directory.deleteInBackground(obsoleteNames);
        savedPosition = saved.getPosition();
        savedFileBytes = saved.getFileBytes();
        pending = null;
        task = null;
        snapshotCount++;
    }

    private long getKeyBytes() {
        return state.getCounts().getDictionary().getKeyBytes();
    }
}
