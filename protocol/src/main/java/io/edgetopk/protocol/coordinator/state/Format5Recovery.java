package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.coordinator.log.Command.Open;
import io.edgetopk.protocol.coordinator.state.SiteLifecycle.Event;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.List;

/**
 * What an {@link Open} did in release 0.5, for {@link ReplayedState} alone. The entries that follow one depend on the era, the
 * catalog and the generations that it left, so this must keep that release's faults.
 */
record Format5Recovery(
        RankingRegistry rankings, SiteRegistry sites, RollbackCheck rollbackCheck, LifecycleRecovery recovery) {
    void applyOpen(Open open) {
        boolean isComparable = rollbackCheck.hasConnected(open.siteId()) && !rollbackCheck.isCompared(open.siteId());
        if (isComparable
                && (open.publishedVersion() > rollbackCheck.getMaxToldVersion(open.siteId())
                        || open.catalog().isNewerThan(rankings.catalog))) {
            rollbackCheck.rollBackInFormat5(open.versionEra());
        }
        SiteRecord known = sites.find(open.siteId());
        if (known == null || !known.hasJoined || open.versionEra() > sites.versionEra + 1) {
            sites.raiseVersionEra(open.versionEra());
        }
        RankingCatalog previous = rankings.catalog;
        List<SiteEntry> adopted = recovery.copyEntries(
                open.catalog(), entry -> entry.withRevocation(previous.getRevokedBeforeMs(entry.siteId())));
        adopted.forEach(this::restoreLogReplacement);
        adopted.forEach(this::restoreSite);
        boolean isRefused =
                sites.findMerge(open.logId()) != null || sites.isLogOfOtherSite(open.siteId(), open.logId());
        SiteRecord site = isRefused ? null : sites.open(open);
        if (site != null) {
            rankings.adoptNewerCatalog(open.catalog(), sites.getAll());
            sites.finishRejoin(site);
            rollbackCheck.handleEarlierSession(site);
        }
    }

    private void restoreLogReplacement(SiteEntry entry) {
        SiteRecord site = sites.find(entry.siteId());
        if (site == null || !site.hasJoined || site.isMerged() || site.logId == 0 || site.logId == entry.logId()) {
            return;
        } else if (entry.generation() <= site.generation || entry.lostBeforeMs() <= site.lostBeforeMs) {
            return;
        }
        sites.continueGeneration(site, entry.generation());
        if (rankings.catalog.sites().values().stream().anyMatch(holder -> holder.logId() == site.logId)) {
            sites.releaseLog(site);
        } else {
            sites.discardReports(site);
        }
        sites.applyEvent(site, Event.RESET);
    }

    private void restoreSite(SiteEntry entry) {
        boolean isOmitted = sites.find(entry.siteId()) == null;
        SiteRecord site = isOmitted && !entry.hasEnded() ? null : sites.register(entry.siteId(), SiteLifecycle.UNBOUND);
        if (site == null) {
            return;
        }
        boolean wasReset = site.hasJoined && entry.generation() > site.generation;
        sites.continueGeneration(site, entry.generation());
        site.lostBeforeMs = Math.max(site.lostBeforeMs, entry.lostBeforeMs());
        RegisteredMerge merge = entry.merge();
        if (merge != null) {
            recovery.restoreMerge(site, entry, merge);
        } else if (wasReset && !site.isMerged()) {
            sites.startGeneration(site);
            sites.applyEvent(site, Event.RESET);
        }
        boolean isSilent = site.hasJoined && !site.isAwaited() && !site.reachable;
        if (!site.isMerged() && (isOmitted || (entry.isRetired() && isSilent))) {
            recovery.restoreRetirement(site, entry);
        }
    }
}
