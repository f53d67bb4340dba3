package io.edgetopk.site.storage;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.table.KeyColumn;
import io.edgetopk.site.storage.table.KeyDictionary;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Checks a {@link MergeStep} against the state, and turns it into log records. It must be alone in its group. */
final class MergeEncoder {
    private final StoreState state;
    private final ByteWriter output;

    MergeEncoder(StoreState state, ByteWriter output) {
        this.state = state;
        this.output = output;
    }

    /** A result that is a duplicate means that the log has been merged before. */
    AppendResult writeStep(MergeStep step) {
        MergeState merges = state.getMerges();
        if (merges.getMergedLogs().containsAll(step.logs())) {
            return createResult(true);
        }
        long nextSequence = merges.getNextSequence(step.attemptId());
        if (step.sequence() < nextSequence) {
            return createResult(false);
        }
        Optional<String> conflict = step.sequence() > nextSequence
                ? Optional.of("another merge into this site has started: run one at a time")
                : findLogConflict(step).or(() -> findCountConflict(step));
        if (conflict.isPresent()) {
            return new AppendResult.Refused(AppendResult.Reason.MERGE_CONFLICT, conflict.get());
        }
        LogRecords.writeMergeStep(output, step.attemptId(), step.sequence());
        long pane = merges.getPane(step.sequence());
        MergeStep.Chunk chunk = step.counts();
        if (chunk != null) {
            findRanking(chunk.rankingId()).ifPresent(ranking -> writeChunk(ranking, chunk, pane));
        }
        if (step.commit() != null) {
            Map<Integer, List<Coverage.MergedLog>> logsByNumber = new LinkedHashMap<>();
            step.commit()
                    .forEach(total -> findRanking(total.rankingId())
                            .ifPresent(ranking -> logsByNumber.put(ranking.getNumber(), total.logs())));
            LogRecords.writeMergeCommit(output, step.logs(), pane, logsByNumber);
        }
        return createResult(false);
    }

    private Optional<String> findLogConflict(MergeStep step) {
        Registration registration = state.getHistory().getRegistration().orElse(null);
        if (registration == null || registration.clusterId() != step.clusterId()) {
            return Optional.of("the directory belongs to another cluster than this site");
        } else if (registration.versionEra() == 0) {
            return Optional.of("the coordinators must be upgraded first: format version 1 cannot state a merge");
        }
        Set<Long> countedLogIds = new HashSet<>(Set.of(state.getLogId()));
        state.getMerges().getMergedLogs().forEach(log -> countedLogIds.add(log.logId()));
        return step.logs().stream()
                .filter(log -> countedLogIds.contains(log.logId()))
                .findFirst()
                .map(log -> "this site already counts another copy of log_id="
                        + HexFormat.of().toHexDigits(log.logId()));
    }

    private Optional<String> findCountConflict(MergeStep step) {
        long pane = state.getMerges().getPane(step.sequence());
        MergeStep.Chunk chunk = step.counts();
        if (chunk != null
                && findRanking(chunk.rankingId())
                        .filter(ranking -> exceedsLimit(ranking, pane, chunk.counts()))
                        .isPresent()) {
            return Optional.of("the counts would take a ranking past the limit of its total");
        }
        for (MergeStep.RankingTotal total : step.commit() == null ? List.<MergeStep.RankingTotal>of() : step.commit()) {
            RankingCounts ranking = findRanking(total.rankingId()).orElse(null);
            if (ranking != null && (ranking.getPaneTotal(pane) != total.total() || exceedsLimit(ranking, pane))) {
                return Optional.of("the site has received total=" + ranking.getPaneTotal(pane)
                        + " of a ranking, expected " + total.total() + " within the limit: run the merge again");
            }
        }
        return Optional.empty();
    }

    private static boolean exceedsLimit(RankingCounts ranking, long pane, long... addedCounts) {
        long progress = ranking.getProgress() + ranking.getPaneTotal(pane);
        for (int index = 0; index < addedCounts.length && progress <= Coverage.MAX_PROGRESS; index++) {
            progress += addedCounts[index];
        }
        return progress > Coverage.MAX_PROGRESS;
    }

    private void writeChunk(RankingCounts ranking, MergeStep.Chunk chunk, long pane) {
        var bytes = new ByteWriter();
        chunk.keys().forEach(key -> bytes.writeBytes(key, 0, key.length));
        var keys = new KeyColumn();
        keys.reset(bytes.getBytes());
        var events = new RankingEvents();
        for (int index = 0, offset = 0; index < chunk.keys().size(); index++) {
            keys.addKey(offset, chunk.keys().get(index).length);
            offset += keys.getLength(index);
            events.addEvent(index, chunk.counts()[index], pane);
        }
        int[] ids = new int[keys.getSize()];
        KeyDictionary dictionary = state.getCounts().getDictionary();
        dictionary.resolveIds(keys, ids);
        LogRecords.writeKeyIds(output, ids, ids.length, dictionary.getKeyCount());
        LogRecords.writeRankingEvents(output, ranking.getNumber(), EventCounts.ZERO, events, ids.length);
    }

    /** A window needs no merge, because the retired site's events leave it. */
    private Optional<RankingCounts> findRanking(int rankingId) {
        return state.getCounts()
                .findById(rankingId)
                .filter(ranking -> ranking.getDefinition().window().isAllTime() && !ranking.isStopped());
    }

    private AppendResult createResult(boolean wasMerged) {
        return new AppendResult.Saved(state.getWatermark() + 1, state.getWatermark(), wasMerged, 0, 0);
    }
}
