package io.edgetopk.site.storage;

import static java.util.Objects.requireNonNull;

import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.retained.BackfillScan;
import io.edgetopk.site.storage.retained.BackfillStep;
import io.edgetopk.site.storage.retained.RetainedRecords;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills rankings from the retained records, from each one's first position backwards. Writer thread only.
 *
 * <p>A step adds the events of the positions just before {@code first}, and lowers that, in one log frame. So a ranking is exact over
 * its positions after every step, and the log is all that a restart, a mirror or a merge needs. One step is read in the background
 * while the previous one is saved.
 */
final class Backfills {
    /** The read of the step that ends before the position {@code end}. */
    private record Read(RankingCounts ranking, long end, BackgroundTask<BackfillStep> task) {}

    /** In production, a batch waits for about 500 lookups, a fraction of a millisecond. */
    private static final int STEP_BYTES_PER_LOOKUP = 1024;

    private final StoreState state;
    private final StoreDirectory directory;
    private final RetainedRecords retained;
    private final int stepBytes;

    /** A scan keeps its files open while it waits, so that they do not expire. */
    private final Map<RankingCounts, BackfillScan> scans = new LinkedHashMap<>();

    private @Nullable Read read;

    /** Its keys are being looked up. */
    private @Nullable Read finishedRead;

    /** The buffers of the last step that was appended. */
    private @Nullable BackfillStep spareStep;

    private boolean isRunning;

    Backfills(StoreState state, StoreDirectory directory, RetainedRecords retained, int stepBytes) {
        this.state = state;
        this.directory = directory;
        this.retained = retained;
        this.stepBytes = stepBytes;
        startScans();
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Follows the rankings. A window waits for its first start, and any ranking for a group that preceded its adoption. */
    void startScans() {
        List.copyOf(scans.keySet()).stream()
                .filter(ranking -> !ranking.needsBackfill())
                .forEach(this::endScan);
        isRunning = false;
        for (RankingCounts ranking : state.getCounts().getRankings()) {
            isRunning |= ranking.needsBackfill();
            if (ranking.needsBackfill()
                    && ranking.getFirst() <= state.getWatermark() + 1
                    && !isAwaitingWindowStart(ranking)
                    && !scans.containsKey(ranking)) {
                scans.put(ranking, retained.startBackfillScan(ranking.getDefinition(), ranking.getBackfillStartMs()));
            }
        }
        if (!isRunning) {
            read = null;
            finishedRead = null;
            spareStep = null;
        }
    }

    void failAll() {
        state.getCounts().getRankings().stream()
                .filter(RankingCounts::needsBackfill)
                .forEach(RankingCounts::markBackfillFailed);
        startScans();
    }

    /** Returns true if a step has been added to {@code group}. The lookups of its keys pause while {@code isBatchWaiting}. */
    boolean appendStep(CommitGroup group, BooleanSupplier isBatchWaiting, Runnable listener) throws IOException {
        if (finishedRead == null && read != null && read.task().isDone()) {
            finishedRead = read;
            read = null;
        }
        Read finished = finishedRead;
        if (finished == null || !acceptStep(finished)) {
            finishedRead = null;
            if (read == null) {
                startNextRead();
            }
            return false;
        }
        RankingCounts ranking = finished.ranking();
        BackfillStep step = finished.task().getResult();
        if (read == null
                && step.getFirst() > 1
                && step.getPriorTimeMs() >= ranking.getBackfillStartMs()
                && selectRanking() == ranking) {
            startRead(ranking, step.getFirst(), step.getPriorTimeMs());
        }
        while (!step.getCounts()
                .lookUpNextKeys(state.getCounts().getDictionary(), 1 + stepBytes / STEP_BYTES_PER_LOOKUP)) {
            if (isBatchWaiting.getAsBoolean()) {
                return false;
            }
        }
        group.addBackfillStep(ranking, step, result -> listener.run());
        finishedRead = null;
        spareStep = step;
        return true;
    }

    /** Returns false if the ranking has changed since the read, or if the step shows a gap, which ends the backfill. */
    private boolean acceptStep(Read finished) throws IOException {
        RankingCounts ranking = finished.ranking();
        BackfillStep step = finished.task().getResult();
        if (!ranking.needsBackfill() || ranking.getFirst() != finished.end()) {
            return false;
        } else if (step.getFirst() == finished.end()
                || step.getFirst() <= state.getBackfillLimit(ranking)
                || !ranking.canAddWeight(step.getTotal())) {
            ranking.markBackfillFailed();
            return false;
        }
        return true;
    }

    /** A window has no start until its first cut, and would count records of any age. A closing period has it in its definition. */
    private static boolean isAwaitingWindowStart(RankingCounts ranking) {
        return !ranking.getDefinition().window().isAllTime() && !ranking.isClosing() && ranking.getWindowStartMs() == 0;
    }

    private void startNextRead() {
        startScans();
        RankingCounts ranking = selectRanking();
        if (ranking != null) {
            startRead(ranking, ranking.getFirst(), ranking.getPriorTimeMs());
        }
    }

    /** Returns the ranking with the shortest remaining interval. */
    private @Nullable RankingCounts selectRanking() {
        return scans.keySet().stream()
                .min(Comparator.comparingLong(ranking -> ranking.getPriorTimeMs() - ranking.getBackfillStartMs()))
                .orElse(null);
    }

    private void startRead(RankingCounts ranking, long end, long priorTimeMs) {
        BackfillScan scan = requireNonNull(scans.get(ranking));
        BackfillStep step = spareStep == null ? new BackfillStep(stepBytes) : spareStep;
        spareStep = null;
        step.reset(end, priorTimeMs);
        var bounds = new BackfillScan.Bounds(
                state.getBackfillLimit(ranking),
                ranking.getBackfillStartMs(),
                ranking.getWindowStartMs(),
                ranking.getDefinition().window());
        read = new Read(ranking, end, directory.startTask(() -> scan.readStep(bounds, step)));
    }

    /** Closing the last handle of a deleted file frees its blocks, which can take long. */
    private void endScan(RankingCounts ranking) {
        directory.getExecutor().execute(requireNonNull(scans.remove(ranking))::close);
    }
}
