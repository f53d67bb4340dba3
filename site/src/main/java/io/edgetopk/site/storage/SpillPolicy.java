package io.edgetopk.site.storage;

import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.count.SpillPlan;
import io.edgetopk.site.storage.disk.BackgroundTask;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** Decides when the tables spill, and slows ingest while they do. */
final class SpillPolicy {
    /** The fractions of the free memory that the new table may take at the start and at the end of a spill. */
    private static final double FIRST_SPILL_ALLOWANCE = 0.5;

    private static final double LAST_SPILL_ALLOWANCE = 0.9;

    /** The fraction that the old table may still take while the spill is planned. */
    private static final double PLAN_ALLOWANCE = 0.25;

    /** A backfill may take this part of those allowances. Batches have the rest, however fast it reads. */
    private static final double BACKFILL_SHARE = 0.25;

    /** The tables also spill when this fraction of the keys is in no ranking any more, which is how those leave. */
    private static final double DEAD_KEY_FRACTION = 0.25;

    private static final long MAX_DELTA_BYTES =
            Counts.computeMaxDeltaBytes(Runtime.getRuntime().maxMemory());

    private final StoreSettings settings;
    private final Counts counts;
    private @Nullable BackgroundTask<SpillPlan> planTask;

    /** How many dead keys make the running plan a spill. */
    private double minDeadKeyCount;

    /** The least that the heap has left since the latest spill began. It is largest during a spill, so the next one allows for that. */
    private long minAvailablePageBytes;

    private long usedBytesAtPlan;

    private long droppedEntryCount;
    private boolean hasDeletedRanking;

    SpillPolicy(StoreSettings settings, Counts counts) {
        this.settings = settings;
        this.counts = counts;
        minAvailablePageBytes = settings.tableBytes();
        hasDeletedRanking = counts.hasDeletionSinceSpill();
    }

    /** Makes the keys of a deleted ranking leave with the next spill, however few they are. */
    void handleRankingDeleted() {
        hasDeletedRanking = true;
        planTask = null; // It may retain them.
    }

    /** Makes the keys that no ranking counts leave with the next spill, unless one is being planned. */
    void requestSpill() {
        hasDeletedRanking |= planTask == null;
    }

    /** Makes the next poll count the dead keys, if any entry has expired since the previous plan. Returns true if it will. */
    boolean requestDeadKeyCount() {
        if (droppedEntryCount + counts.takeDroppedEntryCount() == 0) {
            return false;
        }
        hasDeletedRanking |= planTask != null && counts.hasDeletionSinceSpill();
        planTask = null; // It may be from before the expiry.
        droppedEntryCount = counts.getDictionary().getKeyCount();
        return true;
    }

    /** Makes the plan of a spill that could not be logged be made again. */
    void handleSpillFailed() {
        hasDeletedRanking = counts.hasDeletionSinceSpill();
        droppedEntryCount = counts.getDictionary().getKeyCount();
    }

    /** Call it before each {@link #pollSpill}, and also while a spill is running. */
    void recordHeapSize() {
        counts.limitCaches(settings.getCacheHeapBytes());
        minAvailablePageBytes = Math.min(minAvailablePageBytes, settings.getAvailablePageBytes());
    }

    /** Each spill starts a new allowance, so a backfill advances also while one spill follows another. */
    boolean allowsBackfillStep(OptionalDouble progress) {
        return !(isFull() || counts.hasFrozenTables())
                || (!exceedsAllowance(progress, BACKFILL_SHARE)
                        && counts.getHeapBytes() < (1 + BACKFILL_SHARE) * MAX_DELTA_BYTES);
    }

    boolean isPlanning() {
        return planTask != null;
    }

    /** Returns the ids to retain if the tables must spill now. Call it only while no spill is running. */
    Optional<int[]> pollSpill(boolean waitsForPlan) throws IOException {
        if (planTask == null) {
            startPlanIfDue();
        }
        if (planTask == null || !(waitsForPlan || planTask.isDone())) {
            return Optional.empty();
        }
        SpillPlan plan = planTask.getResult();
        planTask = null;
        if (!isFull() && plan.deadKeyCount() < minDeadKeyCount) {
            return Optional.empty();
        }
        minAvailablePageBytes = settings.getAvailablePageBytes();
        return Optional.of(plan.retainedIds());
    }

    boolean isAtMemoryLimit() {
        long maxNextTableBytes = settings.isHeapNearlyFull() ? MAX_DELTA_BYTES / 4 : MAX_DELTA_BYTES;
        return counts.getUsedBytes() >= getTableBytes() || counts.getHeapBytes() >= MAX_DELTA_BYTES + maxNextTableBytes;
    }

    /** Pacing the new table by the spill's progress turns one long wait at the memory limit into many short ones. */
    boolean isAheadOfSpill(OptionalDouble progress) {
        return (progress.isPresent() || planTask != null) && exceedsAllowance(progress, 1);
    }

    private boolean exceedsAllowance(OptionalDouble progress, double share) {
        double allowance = progress.isEmpty()
                ? PLAN_ALLOWANCE
                : FIRST_SPILL_ALLOWANCE + (LAST_SPILL_ALLOWANCE - FIRST_SPILL_ALLOWANCE) * progress.getAsDouble();
        long startBytes =
                progress.isPresent() ? counts.getUsedBytesAtSpill() : Math.max(usedBytesAtPlan, getSpillBytes());
        return counts.getUsedBytes() - startBytes > share * allowance * (getTableBytes() - startBytes);
    }

    /**
     * For a replica, which does not know when its site's tables are full: returns true if the site would spill to drop dead
     * keys. The next true result needs as many expired entries again. Call it only while no spill is running.
     */
    boolean pollDeadKeys() throws IOException {
        droppedEntryCount += counts.takeDroppedEntryCount();
        if (droppedEntryCount < getDeadKeyLimit()) {
            return false;
        }
        droppedEntryCount = 0;
        return counts.startSpillPlan().getResult().deadKeyCount() >= getDeadKeyLimit();
    }

    /** Returns how far a site lets the next table grow during the current spill, if full tables have caused that. */
    static long estimateMaxGrowthBytes(Counts counts) {
        return (long) (LAST_SPILL_ALLOWANCE * counts.getUsedBytesAtSpill() * (1 / getSpillFraction(counts) - 1));
    }

    private void startPlanIfDue() {
        droppedEntryCount += counts.takeDroppedEntryCount();
        double deadKeyLimit = getDeadKeyLimit();
        if (isFull() || hasDeletedRanking || droppedEntryCount >= deadKeyLimit) {
            minDeadKeyCount = hasDeletedRanking ? 1 : deadKeyLimit;
            hasDeletedRanking = false;
            droppedEntryCount = 0;
            usedBytesAtPlan = counts.getUsedBytes();
            planTask = counts.startSpillPlan();
        }
    }

    private double getDeadKeyLimit() {
        return Math.max(1, DEAD_KEY_FRACTION * counts.getDictionary().getKeyCount());
    }

    /** The rest of the memory takes the new tables until the frozen ones are on disk, which takes longer for several. */
    private static double getSpillFraction(Counts counts) {
        return counts.getRankings().size() > 1 ? 2.0 / 3 : 0.75;
    }

    /**
     * Returns the limit of {@link Counts#getUsedBytes}. A spill keeps the room that it needs for the next table: no memory is freed
     * before its end, so a lower limit would only stop ingest until then.
     */
    private long getTableBytes() {
        long spillLimitBytes =
                planTask != null || counts.hasFrozenTables() ? (long) (usedBytesAtPlan / getSpillFraction(counts)) : 0;
        return Math.max(
                computeShareBytes(settings.getAvailablePageBytes()), Math.min(settings.tableBytes(), spillLimitBytes));
    }

    /** Returns the tables' share, which is lower while queries or requests have grown the heap. */
    private long computeShareBytes(long availablePageBytes) {
        return Math.min(settings.tableBytes(), availablePageBytes + counts.getChargedHeapBytes());
    }

    private long getSpillBytes() {
        return (long) (computeShareBytes(minAvailablePageBytes) * getSpillFraction(counts));
    }

    private boolean isFull() {
        // A spill cannot free a table that a query still reads, and one of a nearly empty table would drop the hot
        // keys.
        return (counts.getUsedBytes() >= getSpillBytes() && !counts.isSpilledTableInUse())
                || counts.getHeapBytes() >= MAX_DELTA_BYTES
                || counts.getDictionary().getKeyCount() >= settings.maxKeysInMemory();
    }
}
