package io.edgetopk.site.storage;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.table.PaneCounts;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Checks a {@link MergeStep} against the state, and turns it into log records. It must be alone in its group. */
final class MergeEncoder {
    private static final String RETRY_ADVICE = ": run the merge again once the site is no longer stale";

    private final StoreState state;
    private final ByteWriter output;
    private final BatchEncoder encoder;

    MergeEncoder(StoreState state, ByteWriter output, BatchEncoder encoder) {
        this.encoder = encoder;
        this.state = state;
        this.output = output;
    }

    /** A result that is a duplicate means that every ranking has had the log merged before. */
    AppendResult writeStep(MergeStep step) {
        MergeState merges = state.getMerges();
        if (merges.getMergedLogs().containsAll(step.logs())
                && findRankingConflict(step).isEmpty()
                && step.windowStartsMs().keySet().stream()
                        .allMatch(id -> findTarget(step, id).isEmpty())) {
            return createResult(true);
        }
        long nextSequence = merges.getNextSequence(step.attemptId());
        if (step.sequence() < nextSequence) {
            return createResult(false);
        }
        Optional<String> conflict = step.sequence() > Math.max(1, nextSequence)
                ? Optional.of("another merge into this site has started: run one at a time")
                : findLogConflict(step).or(() -> findRankingConflict(step)).or(() -> findCountConflict(step));
        if (conflict.isPresent()) {
            return new AppendResult.Refused(AppendResult.Reason.MERGE_CONFLICT, conflict.get());
        }
        if (step.sequence() == 0 && step.counts() == null) {
            return createResult(false); // An attempt takes a number only with its second step, once it is registered.
        }
        for (long sequence = nextSequence; sequence <= step.sequence(); sequence++) {
            LogRecords.writeMergeStep(output, step.attemptId(), sequence);
        }
        long attemptNumber = getAttemptNumber(step);
        MergeStep.Chunk chunk = step.counts();
        if (chunk != null) {
            findTarget(step, chunk.rankingId()).ifPresent(ranking -> writeChunk(ranking, chunk, attemptNumber));
        }
        if (step.commit() != null) {
            Map<Integer, List<Coverage.MergedLog>> logsByNumber = new LinkedHashMap<>();
            for (MergeStep.RankingTotal total : step.commit()) {
                findTarget(step, total.rankingId()).ifPresent(ranking -> {
                    logsByNumber.put(ranking.getNumber(), total.logs());
                    WindowDamage damage = findDamage(ranking, total);
                    if (!damage.equals(WindowDamage.NONE)) {
                        LogRecords.writeWindowDamage(output, ranking.getNumber(), damage);
                    }
                });
            }
            LogRecords.writeMergeCommit(output, step.logs(), attemptNumber, logsByNumber);
            Set<String> knownIds = new HashSet<>();
            state.getReportingSenders().forEach(sender -> knownIds.add(sender.id()));
            for (SenderIdentity sender : step.senders()) {
                if (knownIds.add(sender.id())) {
                    LogRecords.writeSenderAddition(output, sender);
                }
            }
        }
        return createResult(false);
    }

    /** A directory that was cut off while the grace was raised has omitted events that a period should count. */
    private static WindowDamage findDamage(RankingCounts ranking, MergeStep.RankingTotal total) {
        MergeStep.ClosedPane closed = total.lastClosedPane();
        return closed != null
                        && ranking.getDefinition().window() instanceof Window.Closing closing
                        && closing.calendar().graceMs() > closed.graceMs()
                ? total.damage().add(new WindowDamage(0, closed.startMs(), 0), 0)
                : total.damage();
    }

    private Optional<String> findLogConflict(MergeStep step) {
        Registration registration = state.getHistory().getRegistration().orElse(null);
        if (registration == null || registration.clusterId() != step.clusterId()) {
            return Optional.of("the directory belongs to another cluster than this site");
        } else if (registration.versionEra() == 0) {
            return Optional.of("the coordinators must be upgraded first: format version 1 cannot state a merge");
        } else if (getAttemptNumber(step) > RankingCounts.MAX_MERGE_ATTEMPT) {
            return Optional.of(
                    "this site has had " + RankingCounts.MAX_MERGE_ATTEMPT + " merge attempts: use another site");
        } else if (state.getMerges().getMergedLogs().containsAll(step.logs())) {
            return Optional.empty(); // Release 0.2.0 merged only some of the rankings.
        }
        Set<Long> countedLogIds = new HashSet<>(Set.of(state.getLogId()));
        state.getMerges().getMergedLogs().forEach(log -> countedLogIds.add(log.logId()));
        return step.logs().stream()
                .filter(log -> countedLogIds.contains(log.logId()))
                .findFirst()
                .map(log -> "this site already counts another copy of log_id="
                        + HexFormat.of().toHexDigits(log.logId()));
    }

    /** A ranking that this site lacks is left out only if a later catalog has deleted it, or it is for other labels. */
    private Optional<String> findRankingConflict(MergeStep step) {
        RankingCatalog catalog =
                state.getHistory().getRegistration().map(Registration::catalog).orElse(RankingCatalog.INITIAL);
        for (Map.Entry<Integer, Long> start : step.windowStartsMs().entrySet()) {
            if (catalog.allEntries().stream().noneMatch(entry -> entry.getCountsId() == start.getKey())
                    && catalog.version() <= step.catalogVersion()) {
                return Optional.of("this site has not adopted every ranking of the directory" + RETRY_ADVICE);
            }
        }
        Set<Integer> ids = step.windowStartsMs().keySet();
        boolean hasOnlyLateWindows = state.getMerges().getMergedLogs().containsAll(step.logs())
                && ids.stream().anyMatch(id -> findUnmerged(step, id).isPresent())
                && ids.stream().allMatch(id -> findTarget(step, id).isEmpty());
        return hasOnlyLateWindows
                ? Optional.of(
                        "the other rankings are merged, but a window of this site starts before that of the directory"
                                + RETRY_ADVICE)
                : Optional.empty();
    }

    private Optional<String> findCountConflict(MergeStep step) {
        MergeStep.Chunk chunk = step.counts();
        if (chunk != null
                && findTarget(step, chunk.rankingId())
                        .filter(ranking -> exceedsLimit(step, ranking, chunk.counts()))
                        .isPresent()) {
            return Optional.of("the counts would take a ranking past the limit of its total");
        }
        long attemptNumber = getAttemptNumber(step);
        for (MergeStep.RankingTotal total : step.commit() == null ? List.<MergeStep.RankingTotal>of() : step.commit()) {
            RankingCounts ranking = findTarget(step, total.rankingId()).orElse(null);
            if (ranking != null && (!hasStaged(ranking, total, attemptNumber) || exceedsLimit(step, ranking))) {
                return Optional.of("the counts of a ranking have not all arrived within the limit of its total:"
                        + " run the merge again");
            }
        }
        return Optional.empty();
    }

    /** Panes that have expired during the merge are not compared. */
    private static boolean hasStaged(RankingCounts ranking, MergeStep.RankingTotal total, long attemptNumber) {
        var expected = new TreeMap<Long, Long>();
        total.paneTotals()
                .forEach((pane, sum) -> expected.merge(ranking.getMergePane(pane, attemptNumber), sum, Long::sum));
        return ranking.getStagedTotals().equals(expected.tailMap(ranking.getWindowStartMs()));
    }

    private long getAttemptNumber(MergeStep step) {
        return state.getMerges().getAttemptNumber(state.getMerges().getNextSequence(step.attemptId()));
    }

    /** The step that starts an attempt discards what an earlier one has staged. */
    private boolean exceedsLimit(MergeStep step, RankingCounts ranking, long... addedCounts) {
        long total = state.getMerges().getNextSequence(step.attemptId()) == 0
                ? ranking.getTotal()
                : ranking.getStagedTotals().values().stream().reduce(ranking.getTotal(), Long::sum);
        for (int index = 0; index < addedCounts.length && total <= Coverage.MAX_PROGRESS; index++) {
            total += addedCounts[index];
        }
        return total > Coverage.MAX_PROGRESS;
    }

    private void writeChunk(RankingCounts ranking, MergeStep.Chunk chunk, long attemptNumber) {
        var counts = new PaneCounts();
        for (int index = 0; index < chunk.keys().size(); index++) {
            byte[] key = chunk.keys().get(index);
            counts.addEntry(
                    key,
                    0,
                    key.length,
                    ranking.getMergePane(chunk.panes()[index], attemptNumber),
                    chunk.counts()[index]);
        }
        encoder.writeCounts(ranking, counts, EventCounts.ZERO);
    }

    /** Leaves out a window that starts earlier here, because the directory has dropped a part of it. */
    private Optional<RankingCounts> findTarget(MergeStep step, int rankingId) {
        long startMs = step.windowStartsMs().getOrDefault(rankingId, 0L);
        return findUnmerged(step, rankingId)
                .filter(ranking -> ranking.isClosing() || ranking.getWindowStartMs() >= startMs);
    }

    /** Returns nothing if the ranking is deleted, is for other labels, has stopped permanently, or has one of the step's logs already. */
    private Optional<RankingCounts> findUnmerged(MergeStep step, int rankingId) {
        return state.getCounts()
                .findById(rankingId)
                .filter(state::isSelectedBy)
                .filter(ranking -> !(ranking.isStopped()
                        && ranking.getDefinition().window().isAllTime()))
                .filter(ranking -> ranking.getMergedLogs().stream()
                        .noneMatch(merged -> step.logs().stream().anyMatch(log -> log.logId() == merged.logId())));
    }

    private AppendResult createResult(boolean wasMerged) {
        return new AppendResult.Saved(state.getWatermark() + 1, state.getWatermark(), wasMerged, 0, 0);
    }
}
