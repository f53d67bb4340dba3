package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster of an earlier format leaves to this one. It has no times of a leader's clock and no sessions: every site is
 * unreachable and stale until it reports.
 *
 * @param rankings by id, for each of the catalog's {@link RankingCatalog#entries()}
 */
public record ImportedState(
        long clusterId,
        int versionEra,
        long maxDeletedVersion,
        RankingCatalog catalog,
        CoordinatorSettings options,
        List<Site> sites,
        Map<Integer, Ranking> rankings) {
    /**
     * A registered site.
     *
     * @param logId 0 until a log connects
     * @param isAwaited true for a site on the roster of a rebuilt cluster, until it reports
     * @param isAbsentSinceRebuild true for a site that was retired or reset while it was awaited, until it connects
     * @param isBeforeFormat4 true if its log was last run by release 0.3 or older
     * @param receiverId the site that its log is registered to be merged into
     */
    public record Site(
            String id,
            int generation,
            long logId,
            long certifiedIncarnationId,
            long certifiedWatermark,
            Answer.SiteState state,
            boolean isAwaited,
            boolean isAbsentSinceRebuild,
            boolean isForked,
            boolean isBeforeFormat4,
            @Nullable String receiverId,
            SiteStatus status,
            Set<Integer> retainedCountsIds) {}

    /** A ranking's certificates by site id, and the last version of each of its answers. Later versions continue from those. */
    public record Ranking(
            int entryShare,
            Map<String, Stream> streams,
            DormantKeys dormantKeys,
            @Nullable Answer answer,
            @Nullable Answer reachableAnswer,
            @Nullable Answer prefixAnswer,
            @Nullable Answer currentAnswer) {}

    /** A site's last certificate in one ranking, and its {@link RankedSite#getRetiredAtMs()}. */
    public record Stream(StreamId id, long sequence, Certificate certificate, long retiredAtMs) {}

    /** Returns a snapshot of the state that continues this one, in consecutive chunks. */
    public List<byte[]> encodeSnapshot() {
        ReplicatedState state = new ReplicatedState();
        state.setClusterId(clusterId, Locators.MAX_BIT_COUNT);
        state.sites.versionEra = versionEra;
        state.rankings.maxDeletedVersion = maxDeletedVersion;
        state.rankings.options = options;
        state.rankings.setCatalog(catalog, List.of());
        sites.forEach(site -> restoreSite(state, site));
        rankings.forEach((id, ranking) -> restoreRanking(state, state.rankings.get(id), ranking));
        catalog.sites().values().forEach(entry -> restoreMerge(state, entry));
        state.rollbackCheck.handleImport();
        state.sites.hasChanges = true; // The first entry dates the retirements, and finishes the merges.
        return SnapshotCodec.startEncoding(state).toList();
    }

    private static void restoreSite(ReplicatedState state, Site imported) {
        var site = new SiteRecord(imported.id());
        site.lifecycle = getLifecycle(imported);
        site.generation = imported.generation();
        site.logId = imported.logId();
        while (state.sites.findByLog(site.logId) != null) {
            site.logId++; // Release 0.1 has registered a copied log. The second site keeps its reports, and is refused.
        }
        site.hasJoined = site.logId != 0 || !(imported.isAwaited() || imported.isAbsentSinceRebuild());
        site.certifiedIncarnationId = imported.certifiedIncarnationId();
        site.certifiedWatermark = imported.certifiedWatermark();
        site.forked = imported.isForked();
        site.upgradedAtMs = imported.isBeforeFormat4() ? Long.MAX_VALUE : Long.MIN_VALUE;
        site.status = imported.status();
        if (site.hasJoined && site.hasUnknownLabels()) {
            site.status = site.status.withLabels(Labels.NONE);
        }
        site.retainedCountsIds = imported.retainedCountsIds();
        state.sites.add(site);
        if (site.logId != 0) {
            state.rollbackCheck.handleUntoldSite(site);
        }
    }

    private static SiteLifecycle getLifecycle(Site site) {
        boolean hasLog = site.logId() != 0;
        if (site.state() == Answer.SiteState.RETIRED) {
            return hasLog ? SiteLifecycle.RETIRED : SiteLifecycle.RETIRED_UNBOUND;
        } else if (site.state() == Answer.SiteState.LOG_LOST && (hasLog || site.isAwaited())) {
            return site.isAwaited() ? SiteLifecycle.AWAITED_LOG_LOST : SiteLifecycle.LOG_LOST;
        } else if (site.isAwaited()) {
            return hasLog ? SiteLifecycle.REJOINING : SiteLifecycle.AWAITED;
        }
        return hasLog ? SiteLifecycle.ACTIVE : SiteLifecycle.UNBOUND;
    }

    private void restoreMerge(ReplicatedState state, SiteEntry entry) {
        SiteRecord site = state.sites.findOrAddHolder(entry.logId());
        RegisteredMerge merge = entry.merge();
        if (site != null && merge != null) {
            site.endedAtMs = Math.min(site.endedAtMs, entry.endedAtMs());
            site.hasJoined = state.sites.getAwaitedIds().isEmpty();
            state.sites.setMerge(
                    site, new RegisteredMerge(findReceiverLogId(state, site), merge.receiverLabels(), merge.log()));
        }
    }

    /** Returns 0 unless the registered receiver lists the log, because it can have another log than at the registration. */
    private long findReceiverLogId(ReplicatedState state, SiteRecord merged) {
        return sites.stream()
                .filter(site -> site.id().equals(merged.id) && site.receiverId() != null)
                .map(site -> state.sites.find(Objects.requireNonNull(site.receiverId())))
                .filter(receiver -> receiver != null
                        && state.rankings.getAll().stream()
                                .flatMap(ranking -> ranking.getMergedLogs(receiver).stream())
                                .anyMatch(log -> log.logId() == merged.logId))
                .mapToLong(SiteRecord::getLogId)
                .findAny()
                .orElse(0);
    }

    private static void restoreRanking(ReplicatedState state, RankingState ranking, Ranking imported) {
        List.copyOf(ranking.sites.keySet()).forEach(ranking::removeSite);
        for (SiteRecord site : state.sites.getAll()) {
            Stream stream = imported.streams().get(site.id);
            if (stream != null) {
                RankedSite ranked = ranking.addSite(site);
                ranked.streamId = stream.id();
                ranked.sequence = stream.sequence();
                ranked.retiredAtMs = stream.retiredAtMs();
                ranking.setCertificate(ranked, stream.certificate());
                if (site.isRetired() && stream.retiredAtMs() != RankedSite.NOT_RETIRED) {
                    // The site can have left another ranking earlier, by losing its labels.
                    long knownMs = site.endedAtMs == SiteEntry.NOT_ENDED ? Long.MIN_VALUE : site.endedAtMs;
                    site.endedAtMs = Math.max(knownMs, stream.retiredAtMs());
                }
            }
        }
        ranking.entryShare = imported.entryShare();
        ranking.restoreDormantKeys(imported.dormantKeys());
        ranking.needsVerification = true;
        ranking.publication.importAnswer(imported.answer());
        ranking.reachablePublication.importAnswer(imported.reachableAnswer());
        ranking.prefixPublication.importAnswer(imported.prefixAnswer());
        ranking.currentView.importAnswer(imported.currentAnswer());
    }
}
