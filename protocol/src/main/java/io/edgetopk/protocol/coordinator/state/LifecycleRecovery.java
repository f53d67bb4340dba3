package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.coordinator.state.SiteLifecycle.Event;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.List;
import java.util.Objects;

/** Repeats the resets, retirements, merges and revocations that a rebuilt or restored cluster has lost, from the catalogs that sites have saved. */
record LifecycleRecovery(RankingRegistry rankings, SiteRegistry sites) {
    /** Takes the entries of {@code saved} that are newer than the cluster's. */
    void adoptEntries(RankingCatalog saved) {
        RankingCatalog known = rankings.catalog;
        List<SiteEntry> adopted = saved.sites().values().stream()
                .filter(known::isOutdatedBy)
                .map(entry -> entry.withRevocation(known.getRevokedBeforeMs(entry.siteId())))
                .toList();
        rankings.catalog = known.withSites(adopted);
        new SiteRevocations(rankings, sites).adoptRevocations(saved);
        adopted.forEach(this::restoreLogReplacement); // First, because another entry can name the released log.
        adopted.forEach(this::restoreSite);
    }

    /**
     * Retires the unconnected sites of the roster once the catalog says that all of them have ended. Until then another
     * can bring a newer entry, by which a site has returned.
     */
    void restoreRetirements() {
        List<SiteRecord> unconnected = sites.listUnconnected();
        if (unconnected.stream()
                .map(site -> rankings.catalog.sites().get(site.id))
                .allMatch(entry -> entry != null && entry.hasEnded())) {
            unconnected.forEach(site -> restoreRetirement(
                    site, Objects.requireNonNull(rankings.catalog.sites().get(site.id))));
        }
    }

    /** Repeats a reset that has ended the site's log. Its reports stay only if the lost cluster kept them, because senders have repeated the rest. */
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
            boolean takesLog = site.logId == 0 && sites.findByLog(entry.logId()) == null;
            SiteRecord holder = takesLog ? site : sites.findOrAddHolder(entry.logId());
            if (holder != null) {
                restoreMerge(holder, entry, merge);
            }
        } else if (wasReset && !site.isMerged()) {
            sites.startGeneration(site); // An earlier cluster has published other watermarks under this one.
            sites.applyEvent(site, Event.RESET);
        }
        boolean isSilent = site.hasJoined && !site.isAwaited() && !site.reachable;
        if (!site.isMerged() && (isOmitted || (entry.isRetired() && isSilent))) {
            restoreRetirement(site, entry);
        }
    }

    private void restoreMerge(SiteRecord site, SiteEntry entry, RegisteredMerge merge) {
        site.hasJoined &= !site.isAwaited(); // Its receiver has yet to restore its watermark.
        restoreEnd(site, entry);
        sites.setMerge(site, merge);
        if (entry.isRetired()) {
            sites.applyEvent(site, Event.RETIRE);
        }
    }

    private void restoreRetirement(SiteRecord site, SiteEntry entry) {
        if (!site.hasJoined) {
            sites.startGeneration(site); // The rebuild has lost what the site had reported.
        }
        sites.applyEvent(site, Event.RETIRE);
        restoreEnd(site, entry);
        if (site.logId == 0 && sites.findByLog(entry.logId()) == null) {
            sites.setLogId(site, entry.logId());
        }
    }

    private void restoreEnd(SiteRecord site, SiteEntry entry) {
        site.endedAtMs = Math.min(site.endedAtMs, entry.endedAtMs());
        if (site.hasUnknownLabels()) {
            sites.setStatus(site, site.status.withLabels(entry.labels()));
        }
    }
}
