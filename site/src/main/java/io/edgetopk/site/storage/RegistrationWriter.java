package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.BackfillState;
import io.edgetopk.site.storage.count.Counts;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.retained.MistimedRecords;
import java.util.List;
import java.util.Map;

/**
 * Logs what a leader tells the site, its rankings and the error of its clock, with the times for which each window is
 * inexact as a result. The commit group must have no unwritten batch during a call.
 */
final class RegistrationWriter {
    private final StoreState state;
    private final Counts counts;
    private final CommitGroup group;
    private final FrameWriter frames;
    private final StoreMaintenance maintenance;

    private final long firstPositionOfProcess;

    /** What earlier processes have left for the first agreement of the clocks to judge. */
    private BatchTimes recoveredTimes;

    private ActiveProjections projections;

    RegistrationWriter(StoreState state, CommitGroup group, FrameWriter frames, StoreMaintenance maintenance) {
        this.state = state;
        this.group = group;
        this.frames = frames;
        this.maintenance = maintenance;
        counts = state.getCounts();
        projections = collectProjections();
        firstPositionOfProcess = state.getWatermark() + 1;
        recoveredTimes = state.getBatchTimes();
    }

    ActiveProjections getProjections() {
        return projections;
    }

    /** Returns the rankings and queries that the site reports, and the settings of its retained records. */
    RankingCatalog getCatalog() {
        return state.getHistory()
                .getRegistration()
                .map(Registration::getReportedRankings)
                .orElse(RankingCatalog.INITIAL);
    }

    /** One frame has the registration and its gaps, so that no crash leaves an incomplete ranking unmarked. */
    void saveRegistration(Registration registration, long toleranceMs) {
        List<RankingCounts> previous = List.copyOf(counts.getRankings());
        var adoption = new AdoptionGaps(state, group.getBatchTimes(), toleranceMs);
        Map<Integer, BackfillState> backfills =
                adoption.findBackfills(registration, state.widenPriorTime(group.getMaxEventTimeMs()));
        Map<Integer, WindowDamage> gaps = adoption.findGaps(registration);
        gaps.keySet().removeAll(backfills.keySet());
        boolean isSaved = frames.trySaveRecord(output -> {
            LogRecords.writeRegistration(output, registration, group.getEndWatermark() + 1);
            gaps.forEach((number, damage) -> LogRecords.writeWindowDamage(output, number, damage));
            backfills.forEach((number, backfill) -> LogRecords.writeBackfillStart(output, number, backfill));
        });
        if (!isSaved) {
            return;
        }
        projections = collectProjections();
        if (!counts.getRankings().containsAll(previous)) {
            maintenance.handleRankingDeleted();
        }
    }

    void saveClockCorrection(ClockCorrection received) {
        ClockCorrection correction = recoveredTimes.extendCorrection(received);
        long firstPosition = recoveredTimes.untilMs() == 0 ? firstPositionOfProcess : state.getFirstUncheckedPosition();
        recoveredTimes = BatchTimes.NONE;
        group.markClockChecked();
        // A group that waits for a mirror has its times already, and is not counted yet.
        boolean hasUnappliedBatch = group.getEndWatermark() > state.getWatermark();
        for (RankingCounts ranking : counts.getRankings()) {
            ranking.findDamage(correction, hasUnappliedBatch).ifPresent(damage -> {
                if (!frames.trySaveRecord(
                        output -> LogRecords.writeWindowDamage(output, ranking.getNumber(), damage))) {
                    ranking.addDamage(damage); // The next snapshot saves it.
                }
            });
        }
        if (correction.untilMs() > 0 && getCatalog().findRetention().isPresent()) {
            // The recovered times have an exclusive end.
            long untilMs = Math.max(received.untilMs(), correction.untilMs() - 1);
            var range = new MistimedRecords.Range(
                    firstPosition,
                    group.getEndWatermark(),
                    Math.max(0, correction.fromMs()),
                    untilMs,
                    correction.maxErrorMs());
            if (!frames.trySaveRecord(output -> LogRecords.writeMistimedPositions(output, range))) {
                state.markMistimed(range);
            }
        }
        BatchTimes judged = state.getBatchTimes().applyCorrection(correction);
        if (!judged.equals(state.getBatchTimes())) {
            frames.trySaveRecord(output -> LogRecords.writeBatchTimes(output, judged));
        }
    }

    private ActiveProjections collectProjections() {
        return ActiveProjections.collectFrom(counts.getRankings()).withRetention(getCatalog());
    }
}
