package io.edgetopk.site.storage;

import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.disk.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Starts and collects a site's snapshots, spills and merges, and tells when memory or disk space is short. */
final class StoreMaintenance {
    private final StoreSettings settings;
    private final LoggedState logged;
    private final Counts counts;
    private final DiskReserve reserve;
    private final FrameWriter frames;
    private final SpillPolicy spillPolicy;

    /** How many calls of {@link #maintain} have found the current group written and not applied. */
    private int unappliedMaintenanceCount;

    private long spillCount;

    StoreMaintenance(StoreSettings settings, LoggedState logged, FrameWriter frames) {
        this.settings = settings;
        this.logged = logged;
        this.frames = frames;
        counts = logged.getState().getCounts();
        reserve = logged.getReserve();
        spillPolicy = new SpillPolicy(settings, counts);
    }

    /**
     * See {@link SiteStore#maintain}.
     *
     * @param canSnapshot true if the state has counted every record of the current group
     */
    void maintain(boolean isGroupWritten, boolean canSnapshot) {
        unappliedMaintenanceCount += isGroupWritten ? 1 : 0;
        runTasks(true, canSnapshot);
    }

    void handleGroupApplied() {
        runTasks(false, true);
        unappliedMaintenanceCount = 0;
    }

    void handleRankingDeleted() {
        spillPolicy.handleRankingDeleted();
    }

    long getSpillCount() {
        return spillCount;
    }

    /** See {@link SiteStore#hasCapacity}. */
    boolean hasCapacity() {
        boolean isAheadOfSpill =
                spillPolicy.isAheadOfSpill(logged.getSnapshotter().getSpillProgress());
        return !(isAtMemoryLimit() || isAheadOfSpill) || isDiskFull();
    }

    /** Returns true if counts can be added without taking the memory that batches need during a spill. */
    boolean hasSpareCapacity() {
        return hasCapacity()
                && spillPolicy.allowsBackfillStep(logged.getSnapshotter().getSpillProgress());
    }

    boolean isAtMemoryLimit() {
        return spillPolicy.isAtMemoryLimit()
                || logged.getState().getSenders().getUsedBytes() > 2 * settings.senderBytes();
    }

    boolean isDiskFull() {
        return frames.hasFailed()
                || reserve.isInUse()
                || logged.getSnapshotter().isWaitingForSpace();
    }

    /** Retries are left to {@link #maintain}, so that a failing disk is not tried at every commit. */
    private void runTasks(boolean withRetries, boolean canSnapshot) {
        try {
            logged.collectTasks();
            if (withRetries) {
                if (isDiskFull() || isDeletionDelayed()) {
                    logged.freeDiskSpace();
                }
                logged.retryTasks();
                reserve.restore();
                if (settings.getAvailablePageBytes() < settings.tableBytes()) {
                    counts.getMemory().releaseSlabsAbove(settings.getAvailablePageBytes());
                }
            }
            if (canSnapshot) {
                if (frames.hasFailed() && withRetries && !reserve.isInUse()) {
                    frames.tryWriteFrame(new ByteWriter());
                }
                if (!frames.hasFailed() || withRetries) {
                    startSnapshotIfDue();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("background work on the data directory failed", e);
        }
    }

    /** A spill needs no logged keys but those that have counts, and drops the others. */
    private void startSnapshotIfDue() throws IOException {
        spillPolicy.recordHeapSize();
        Snapshotter snapshotter = logged.getSnapshotter();
        if (snapshotter.isBusy()) {
            return;
        }
        if (frames.hasFailed() && areRefusedKeysBlocking()) {
            spillPolicy.requestSpill();
        }
        // A mirror that is short of space confirms one group after a deletion or an expiry, so the spill must precede
        // the next.
        boolean isExpiryDelayed = isGroupDelayed() && spillPolicy.requestDeadKeyCount();
        int[] retainedIds = spillPolicy
                .pollSpill(/* waitsForPlan= */ isExpiryDelayed || isDeletionDelayed())
                .orElse(null);
        if (retainedIds == null) {
            if (!frames.hasUnloggedKeys() && !spillPolicy.isPlanning()) {
                snapshotter.startSnapshotIfDue();
            }
        } else if (frames.trySaveRecord(output -> LogRecords.writeSpill(output, retainedIds))) {
            frames.markKeysLogged();
            spillCount++;
        } else {
            spillPolicy.handleSpillFailed();
        }
    }

    /** Returns true if the keys of refused batches, which precede any later batch, are all that the disk cannot take. */
    private boolean areRefusedKeysBlocking() throws IOException {
        return frames.getUnloggedKeyBytes() > settings.getReserveBytes()
                && !reserve.isInUse()
                && logged.getDirectory().hasSpaceFor(settings.getReserveBytes());
    }

    /** Returns true if the group has waited for a mirror from one maintenance to the next. */
    private boolean isGroupDelayed() {
        return unappliedMaintenanceCount > 1;
    }

    private boolean isDeletionDelayed() {
        return isGroupDelayed() && counts.hasDeletedRankings();
    }
}
