package io.edgetopk.benchmarks.replay;

import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Rewrites a log as if each site existed several times. Every answer keeps its order, and its counts are multiplied. */
final class SiteCopier {
    /** The leader proposes a batch as soon as it has this many updates. */
    private static final int MAX_BATCH_UPDATES = 500;

    private final int copyCount;
    private long batchNumber;

    SiteCopier(int copyCount) {
        this.copyCount = copyCount;
    }

    /** Returns the entries that replace {@code entry}, which must be the next of its log. The last one has the proofs. */
    List<RecordedEntry> copyEntry(RecordedEntry entry, RankingCatalog catalog) {
        List<RecordedEntry.Proof> proofs = entry.proofs().stream()
                .map(proof -> proof.multiplyCounts(copyCount))
                .toList();
        if (!(CommandCodec.decode(entry.command()) instanceof Batch batch)) {
            return List.of(new RecordedEntry(entry.stamp(), entry.command(), proofs));
        }
        List<Update> updates = new ArrayList<>();
        for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
            for (Update update : batch.updates()) {
                updates.add(copyUpdate(update, copyIndex));
            }
        }
        CoordinatorSettings settings =
                new CoordinatorSettings(batch.settings().k(), batch.settings().exactCounts(), (int)
                        Math.min(Integer.MAX_VALUE, (long) batch.settings().maxTrackedEntries() * copyCount));
        // A stale flag can have made a ranking due, which the first part would then verify in place of the last.
        Set<Integer> dueIds = new LinkedHashSet<>(batch.scheduledRankingIds());
        proofs.forEach(proof -> catalog.findEntry(proof.rankingName()).ifPresent(ranking -> dueIds.add(ranking.id())));
        List<RecordedEntry> entries = new ArrayList<>();
        for (int start = 0; start == 0 || start < updates.size(); start += MAX_BATCH_UPDATES) {
            boolean isLast = start + MAX_BATCH_UPDATES >= updates.size();
            Batch part = new Batch(
                    batch.term(),
                    ++batchNumber,
                    settings,
                    isLast ? List.copyOf(dueIds) : List.of(),
                    updates.subList(start, isLast ? updates.size() : start + MAX_BATCH_UPDATES));
            entries.add(new RecordedEntry(entry.stamp(), CommandCodec.encode(part), isLast ? proofs : List.of()));
        }
        return entries;
    }

    private static Update copyUpdate(Update update, int copyIndex) {
        String siteId = update.siteId() + "-" + copyIndex;
        if (update instanceof Command.Certify certify) {
            return new Command.Certify(siteId, certify.generation(), certify.certificates(), certify.diffs());
        } else if (update instanceof Command.SetStatus change) {
            return new Command.SetStatus(siteId, change.status());
        } else if (update instanceof Command.SetReachable change) {
            return new Command.SetReachable(siteId, change.reachable());
        } else if (update instanceof Command.MarkSilent silent) {
            return new Command.MarkSilent(siteId, silent.rankingId());
        } else if (update instanceof Command.ConfirmProcess process) {
            return new Command.ConfirmProcess(
                    siteId, process.generation(), process.incarnationId(), process.sequence());
        } else if (update instanceof Command.Open open) {
            return new Command.Open(
                    siteId,
                    open.clusterId(),
                    open.generation(),
                    open.logId() ^ ((long) copyIndex << Integer.SIZE),
                    open.versionEra(),
                    open.catalog(),
                    open.labels(),
                    open.retainedCountsIds(),
                    open.publishedVersion(),
                    open.isProcessConfirmed(),
                    open.issuedAtMs());
        }
        throw new IllegalArgumentException("update=" + update + " cannot be copied to another site");
    }
}
