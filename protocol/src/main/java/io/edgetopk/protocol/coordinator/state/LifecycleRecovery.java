package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.coordinator.state.SiteLifecycle.Event;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Gives each site of a rebuilt or restored cluster the state of its newest entry, from the catalogs that sites have saved. */
record LifecycleRecovery(RankingRegistry rankings, SiteRegistry sites, RollbackCheck rollbackCheck) {
    /** Takes the entries of {@code saved} that are newer than the cluster's. */
    void adoptEntries(RankingCatalog saved) {
        RankingCatalog known = rankings.catalog;
        List<SiteEntry> adopted = copyEntries(saved, entry -> entry.asSuccessorOf(known.getSite(entry.siteId())));
        // Another entry can name the log that a reset has released, so the resets come first.
        adopted.forEach(entry -> replaceOutdatedState(known.getSite(entry.siteId()), entry));
        adopted.forEach(this::restoreSite);
    }

    /** Copies the newer entries and revocations of {@code saved} to the catalog, and returns those entries after {@code converter}. */
    List<SiteEntry> copyEntries(RankingCatalog saved, UnaryOperator<SiteEntry> converter) {
        List<SiteEntry> adopted = saved.sites().values().stream()
                .filter(rankings.catalog::isOutdatedBy)
                .map(converter)
                .toList();
        rankings.catalog = rankings.catalog.withSites(adopted);
        new SiteRevocations(rankings, sites).adoptRevocations(saved);
        return adopted;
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

    /** Removes the retirement and the log that the site has by the entry {@code outdated}, as far as {@code entry} has ended them. */
    private void replaceOutdatedState(SiteEntry outdated, SiteEntry entry) {
        SiteRecord site = sites.find(entry.siteId());
        if (site == null || site.isMerged()) {
            return;
        }
        if (outdated.hasEnded()
                && site.endedAtMs == outdated.endedAtMs()
                && entry.endedAtMs() != outdated.endedAtMs()) {
            sites.cancelRetirement(site);
        }
        boolean hasOtherLog = site.logId != 0 && entry.logId() != 0 && entry.logId() != site.logId;
        boolean isBackup = site.hasJoined && !rollbackCheck.hasConnected(site.id);
        if (site.hasJoined
                && (entry.lostBeforeMs() > site.lostBeforeMs || (isBackup && hasOtherLog && !site.isUnbound()))) {
            repeatReset(site, entry, isBackup);
        }
    }

    /** The reports stay only if the lost cluster kept them, because senders have repeated the rest. */
    private void repeatReset(SiteRecord site, SiteEntry entry, boolean isBackup) {
        boolean keepsLog = site.logId == entry.logId() && (entry.isUnbound() || entry.hasEnded());
        boolean hasHolder = site.logId != entry.logId()
                && rankings.catalog.sites().values().stream().anyMatch(holder -> holder.logId() == site.logId);
        if (site.logId != 0 && hasHolder) {
            sites.releaseLog(site);
        } else if (site.logId != 0 && !keepsLog) {
            sites.discardReports(site);
            // A log that has connected is older than the reset. Its id makes its next hello record that loss.
            sites.setLogId(site, isBackup ? 0 : site.logId);
        }
        sites.applyEvent(site, Event.RESET);
    }

    private void restoreSite(SiteEntry entry) {
        boolean isOmitted = sites.find(entry.siteId()) == null;
        // An entry of revision 0 only revokes the certificates of a site that has never connected.
        SiteRecord site = isOmitted && entry.revision() == 0 && !entry.hasEnded()
                ? null
                : sites.register(entry.siteId(), SiteLifecycle.UNBOUND);
        if (site == null) {
            return;
        }
        boolean hasConnected = rollbackCheck.hasConnected(site.id);
        boolean isResetSinceLoss = site.lostBeforeMs > entry.lostBeforeMs();
        boolean isGenerationPublished = site.hasJoined
                && entry.generation() > site.generation
                && (hasConnected || !rollbackCheck.isRecovering());
        sites.continueGeneration(site, entry.generation());
        site.lostBeforeMs = Math.max(site.lostBeforeMs, entry.lostBeforeMs());
        if (!isResetSinceLoss) {
            site.forked = entry.isForked() || (site.forked && !site.isFromBackup);
        }
        if (site.isFromBackup && !hasConnected) {
            sites.setStatus(site, site.status.withLabels(entry.labels()));
        }
        RegisteredMerge merge = entry.merge();
        if (merge != null) {
            restoreMerge(site, entry, merge);
        } else if (isGenerationPublished && !site.isMerged()) {
            sites.startGeneration(site); // An earlier cluster has published other watermarks under this one.
        }
        if (site.isMerged()) {
            return;
        }
        boolean isSilent = hasConnected
                ? !site.isAwaited() && !site.reachable
                : site.hasJoined || (site.isUnbound() && !isResetSinceLoss);
        if (entry.hasEnded() && (isOmitted || (entry.isRetired() && isSilent))) {
            restoreRetirement(site, entry);
        } else if (!entry.hasEnded() && rollbackCheck.isRecovering() && !hasConnected && !isResetSinceLoss) {
            awaitSavedLog(site, entry);
        } else if (!entry.hasEnded()
                && site.lifecycle == SiteLifecycle.UNBOUND
                && !site.hasJoined
                && !isResetSinceLoss) {
            restoreOmittedSite(site, entry);
        }
    }

    /** Makes a restored cluster wait for a site that has joined, returned or taken another log since the backup. */
    private void awaitSavedLog(SiteRecord site, SiteEntry entry) {
        SiteRecord holder = sites.findByLog(entry.logId());
        boolean mayTakeLog = holder == null ? site.logId == 0 : holder.equals(site);
        if (site.lifecycle == SiteLifecycle.UNBOUND && !entry.isUnbound() && entry.logId() != 0 && mayTakeLog) {
            site.hasJoined = true;
            sites.setLogId(site, entry.logId());
            sites.applyEvent(site, Event.OPEN_LOG);
        }
        sites.applyEvent(site, Event.ROLL_BACK);
    }

    /** To leave a site off the roster retires it. A revoked one only waits for a certificate, so periods wait for it too. */
    private void restoreOmittedSite(SiteRecord site, SiteEntry entry) {
        sites.startGeneration(site); // The rebuild has lost what the site had reported.
        if (entry.revokedBeforeMs() == SiteEntry.NOT_REVOKED) {
            sites.applyEvent(site, Event.RETIRE);
        }
    }

    /** The merge belongs to the site that has the entry's log, which need not be {@code named}. */
    void restoreMerge(SiteRecord named, SiteEntry entry, RegisteredMerge merge) {
        boolean takesLog = named.logId == 0 && sites.findByLog(entry.logId()) == null;
        SiteRecord site = takesLog ? named : sites.findOrAddHolder(entry.logId());
        if (site == null) {
            return;
        }
        site.hasJoined &= !site.isAwaited(); // Its receiver has yet to restore its watermark.
        restoreEnd(site, entry);
        sites.setMerge(site, merge);
        if (entry.isRetired()) {
            sites.applyEvent(site, Event.RETIRE);
        }
    }

    void restoreRetirement(SiteRecord site, SiteEntry entry) {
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
