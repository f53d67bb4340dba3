package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.coordinator.log.Command.Open;
import io.edgetopk.protocol.coordinator.state.SiteLifecycle.Event;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated records of the sites. It takes each through its {@link SiteLifecycle}, and copies the result to the catalog. */
public final class SiteRegistry {
    /** Each site takes a link of every replica, and all of them report to one leader. */
    public static final int MAX_SITES = 16_000;

    /** A {@link SiteRecord#lostBeforeMs} until {@link #finishChanges} has the time of the entry. */
    private static final long UNDATED_LOSS = Long.MAX_VALUE;

    private final SortedMap<String, SiteRecord> sites = new TreeMap<>();

    /** The same, for each report: among thousands of ids, a search of the tree takes microseconds. */
    private final Map<String, SiteRecord> sitesById = new HashMap<>();

    private final Map<Long, SiteRecord> sitesByLogId = new HashMap<>();
    private final SortedSet<String> awaitedIds = new TreeSet<>();
    private final RankingRegistry rankings;

    /** The result of {@link #describeAll}, until a site changes. */
    private @Nullable List<RegisteredSite> descriptions;

    /** The {@link VersionEra} of the versions that are published now. */
    int versionEra;

    /** True after an import, and within an entry that has changed a site, so that {@link #finishChanges} is due. */
    boolean hasChanges;

    SiteRegistry(RankingRegistry rankings) {
        this.rankings = rankings;
    }

    /** Returns the sites in order of id. */
    public Collection<SiteRecord> getAll() {
        return sites.values();
    }

    public int size() {
        return sites.size();
    }

    public @Nullable SiteRecord find(String siteId) {
        return sitesById.get(siteId);
    }

    public @Nullable SiteRecord findByLog(long logId) {
        return sitesByLogId.get(logId);
    }

    public @Nullable RegisteredMerge findMerge(long logId) {
        SiteRecord site = findByLog(logId);
        return site == null ? null : site.merge;
    }

    /** Returns the sites for which a rebuilt cluster still waits, in order of id. */
    public List<String> getAwaitedIds() {
        return List.copyOf(awaitedIds);
    }

    /** Returns the sites in order of id, for any thread. */
    public List<RegisteredSite> describeAll() {
        if (descriptions == null) {
            descriptions = getAll().stream().map(SiteRecord::describe).toList();
        }
        return descriptions;
    }

    /** Call after a change of any number of records. {@link #setStatus} and {@link #setReachable} need no call. */
    void markAllChanged() {
        descriptions = null;
        rankings.getAll().forEach(RankingState::markAllChanged);
    }

    /** Throws {@link IllegalStateException} if a derived value differs from the records. It reads every site. */
    void checkInvariants() {
        if (!describeAll().equals(getAll().stream().map(SiteRecord::describe).toList())
                || getAll().stream().anyMatch(site -> site.isAwaited() != awaitedIds.contains(site.id))) {
            throw new IllegalStateException(
                    "the descriptions or awaitedIds=" + awaitedIds + " lack a change of a site");
        }
    }

    void setReachable(SiteRecord site, boolean isReachable) {
        site.reachable = isReachable;
        descriptions = null;
        for (RankingState ranking : rankings.getAll()) {
            Optional.ofNullable(ranking.findSite(site.id)).ifPresent(ranking::markChanged);
            if (!isReachable) {
                ranking.markSilent(site.id);
            }
        }
        rankings.invalidateAll();
    }

    /** Returns the sites of a rebuild's roster that have not connected. Each may be the only one that has saved a merge. */
    public List<SiteRecord> listUnconnected() {
        return awaitedIds.stream()
                .map(sitesById::get)
                .filter(site -> site.lifecycle == SiteLifecycle.AWAITED)
                .toList();
    }

    public boolean isLogOfOtherSite(String siteId, long logId) {
        SiteRecord holder = findByLog(logId);
        return holder != null && !holder.id.equals(siteId);
    }

    void setLogId(SiteRecord site, long logId) {
        sitesByLogId.remove(site.logId, site);
        site.logId = logId;
        if (logId != 0 && sitesByLogId.put(logId, site) != null) {
            throw new IllegalStateException("logId=" + logId + " of site=" + site.id + " belongs to another site");
        }
    }

    /** Adds a stored record, and leaves its rankings to the caller. */
    void add(SiteRecord site) {
        site.checkInvariants();
        sites.put(site.id, site);
        sitesById.put(site.id, site);
        setLifecycle(site, site.lifecycle);
        setLogId(site, site.logId);
    }

    /** Returns the record of {@code siteId}, which starts in {@code initial} if it is new, or null at the limit of sites. */
    @Nullable
    SiteRecord register(String siteId, SiteLifecycle initial) {
        if (!sites.containsKey(siteId) && sites.size() < MAX_SITES) {
            var site = new SiteRecord(siteId);
            SiteEntry entry = rankings.catalog.sites().get(siteId);
            setLifecycle(site, initial);
            site.generation = entry == null ? 1 : entry.generation();
            site.lostBeforeMs = entry == null ? SiteEntry.NO_LOSS : entry.lostBeforeMs();
            sites.put(siteId, site);
            sitesById.put(siteId, site);
            rankings.getAll().forEach(ranking -> ranking.resetSite(site));
            recordChange();
        }
        return sites.get(siteId);
    }

    /** Returns the site that has {@code logId}. If none has, it adds {@code log-ID}, so that a listed watermark covers the events. */
    @Nullable
    SiteRecord findOrAddHolder(long logId) {
        SiteRecord site = findByLog(logId);
        return site != null ? site : register("log-" + HexFormat.of().toHexDigits(logId), SiteLifecycle.UNBOUND);
    }

    /** Returns the site's record if the log that has connected is its registered one, and otherwise null. */
    @Nullable
    SiteRecord open(Open open) {
        SiteRecord site = register(open.siteId(), SiteLifecycle.UNBOUND);
        if (site == null) {
            return null;
        }
        // A rebuilt cluster expects the intact log that the site had.
        boolean takesLog = site.isAwaited() ? site.logId == 0 && open.generation() != 0 : site.lifecycle.isUnbound();
        if (!takesLog && site.logId != open.logId()) {
            applyEvent(site, Event.LOSE_LOG);
            return null;
        } else if (takesLog && site.hasJoined && site.logId != 0) {
            // A log that returns replaces its own reports, which would otherwise count twice.
            if (site.logId == open.logId()) {
                discardReports(site);
            } else {
                releaseLog(site);
            }
            recordLoss(site);
        } else if (takesLog && open.generation() == 0 && site.generation > 1) {
            recordLoss(site);
        }
        if (!site.hasJoined
                && site.generation > Math.max(1, open.generation())
                && site.generation < VersionEra.getMinGeneration(versionEra)) {
            startGeneration(site); // The log is older than the last generation that an earlier cluster published.
        } else if (!site.hasJoined) {
            continueGeneration(site, open.generation());
        }
        hasChanges |= !open.labels().equals(site.status.labels()); // They select the rankings that a merge must reach.
        Optional.ofNullable(site.status.labels())
                .filter(previous -> !previous.equals(open.labels()))
                .ifPresent(site.formerLabels::addLabels);
        site.hasJoined = true;
        site.retainedCountsIds = open.retainedCountsIds();
        setLogId(site, open.logId());
        setStatus(site, site.status.withLabels(open.labels()));
        applyEvent(site, Event.OPEN_LOG);
        return site;
    }

    /** Null labels are unchanged. So are the event counts that a status omits. */
    void setStatus(SiteRecord site, SiteStatus status) {
        SiteStatus previous = site.status;
        site.status = status.labels() == null ? status.withLabels(previous.labels()) : status;
        if (status.clockOffsetMs() != previous.clockOffsetMs()
                || !Objects.equals(site.status.labels(), previous.labels())) {
            descriptions = null;
        }
        SortedMap<Integer, EventCounts> eventCounts = new TreeMap<>(status.eventCounts());
        for (RankingState ranking : rankings.getAll()) {
            ranking.applyLabels(site, previous.labels() == null);
            ranking.needsVerification |=
                    (!ranking.isGlobal() && !Objects.equals(site.status.labels(), previous.labels()))
                            || status.clockOffsetMs() != previous.clockOffsetMs()
                            || status.laggingSenders() != previous.laggingSenders();
            if (previous.eventCounts().containsKey(ranking.id)) {
                eventCounts.putIfAbsent(ranking.id, previous.eventCounts().get(ranking.id));
            }
        }
        site.status = new SiteStatus(
                status.clockOffsetMs(),
                status.laggingSenders(),
                eventCounts,
                status.retainedBytes(),
                site.status.labels());
    }

    /** Records a certificate that a ranking has accepted. */
    void handleCertified(SiteRecord site, long incarnationId, long watermark) {
        site.certifiedIncarnationId = incarnationId;
        site.certifiedWatermark = Math.max(site.certifiedWatermark, watermark);
        applyEvent(site, Event.CERTIFY);
        finishRejoin(site);
    }

    /** A rebuilt cluster waits for a site's certificate in every ranking, so that no watermark goes back. */
    void finishRejoin(SiteRecord site) {
        if (site.lifecycle == SiteLifecycle.REJOINING
                && rankings.getAll().stream()
                        .map(ranking -> ranking.sites.get(site.id))
                        .allMatch(ranked -> ranked == null || !ranked.isSelected() || ranked.sequence > 0)) {
            applyEvent(site, Event.FINISH_REJOIN);
        }
    }

    void setFromBackup(boolean isFromBackup) {
        getAll().forEach(site -> site.isFromBackup = isFromBackup);
        recordChange();
    }

    /** Makes every site that has a log and has not ended report again, as in a rebuild. Its certificates stay, in case it is retired instead. */
    void awaitAllSites() {
        getAll().forEach(site -> applyEvent(site, Event.ROLL_BACK));
        rankings.getAll().forEach(ranking -> ranking.sites.values().forEach(RankedSite::endStream));
    }

    /** Returns why the command is refused, or null. */
    @Nullable
    String retire(SiteRecord site) {
        if (site.reachable) {
            return "site " + site.id + " is reporting: stop it before you retire it";
        } else if (site.isAwaited()) {
            startGeneration(site); // The rebuild has lost what the site had reported.
        }
        applyEvent(site, Event.RETIRE);
        // Retiring a merged site after its receiver ends the wait of the periods for it.
        for (MergedSites.Merge merge : listCountedMerges(site)) {
            if (merge.receiver().site.isRetired()) {
                merge.merged().retiredAtMs = merge.receiver().retiredAtMs;
                applyEvent(site, Event.ABANDON_MERGE);
            }
        }
        return null;
    }

    /** Takes back a retirement that a lost entry has ended, so that any later one gets its own date. */
    void cancelRetirement(SiteRecord site) {
        site.endedAtMs = SiteEntry.NOT_ENDED;
        for (RankingState ranking : rankings.getAll()) {
            Optional.ofNullable(ranking.findSite(site.id))
                    .ifPresent(ranked -> ranked.retiredAtMs = RankedSite.NOT_RETIRED);
        }
        applyEvent(site, Event.RESTORE_RETURN);
    }

    /** Returns why the command is refused, or null. No listed site would cover the events that a receiver counts. */
    @Nullable
    String reset(SiteRecord site, boolean discardsReports) {
        List<MergedSites.Merge> merges = listCountedMerges(site);
        if (!merges.isEmpty() && !site.forked) {
            return "site " + site.id + " is merged into site "
                    + merges.get(0).receiver().getId() + ", which counts its events: give a new site another id";
        } else if (site.isMerged() && !site.forked && !discardsReports) {
            return "site " + site.id + " is merged, so it takes no other log: give a new site another id";
        } else if (merges.isEmpty() && (discardsReports || site.isAwaited())) {
            discardReports(site);
            setLogId(site, site.isMerged() ? site.logId : 0); // A receiver can still report a merged log.
        }
        site.forked = false;
        applyEvent(site, Event.RESET);
        recordLoss(site);
        return null;
    }

    /** Moves the site's log, with its certificates, to the retired site {@code log-ID}, and starts the site's next generation. */
    void releaseLog(SiteRecord site) {
        long logId = site.logId;
        boolean hasReports = site.certifiedWatermark > 0
                || rankings.getAll().stream()
                        .anyMatch(ranking -> !ranking.getMergedLogs(site).isEmpty());
        setLogId(site, 0);
        SiteRecord holder = hasReports ? findOrAddHolder(logId) : null;
        if (holder != null) {
            holder.hasJoined = true;
            holder.certifiedIncarnationId = site.certifiedIncarnationId;
            holder.certifiedWatermark = site.certifiedWatermark;
            holder.retainedCountsIds = site.retainedCountsIds;
            holder.endedAtMs = site.endedAtMs;
            holder.upgradedAtMs = site.upgradedAtMs;
            setLogId(holder, logId);
            setStatus(holder, new SiteStatus(0, 0, site.status.eventCounts(), site.status.labels()));
            rankings.getAll().forEach(ranking -> ranking.moveCertificate(site, holder));
            applyEvent(holder, Event.OPEN_LOG);
            applyEvent(holder, Event.RETIRE);
        }
        discardReports(site);
    }

    /** Ends the log of {@code site}. If the site has certified events that {@code merge} lacks, it is forked. */
    void setMerge(SiteRecord site, RegisteredMerge merge) {
        if (site.certifiedWatermark > merge.log().watermark()) {
            discardReports(site);
            site.forked = true;
        }
        Set<Integer> countsIds = new HashSet<>(site.retainedCountsIds);
        countsIds.addAll(merge.log().rankings().keySet());
        site.retainedCountsIds = countsIds;
        site.merge = merge;
        setLogId(site, merge.log().logId());
        setStatus(site, site.status.withLabels(site.hasUnknownLabels() ? Labels.NONE : null));
        applyEvent(site, Event.REGISTER_MERGE);
        recordChange();
    }

    /**
     * Gives up the events of the sites whose {@code logs} a receiver no longer lists in {@code ranking}. They count again if a
     * receiver returns with them. Until then, or until an operator retires those sites, the answer is degraded.
     */
    void handleMergesLost(RankingState ranking, List<Coverage.MergedLog> logs) {
        ranking.discardMergedSites(logs).forEach(this::handleMergeLost);
    }

    /** Removes the site's certificates from all rankings, with the logs that they list. */
    void discardReports(SiteRecord site) {
        rankings.getAll().stream()
                .flatMap(ranking -> ranking.discardMergedSites(ranking.getMergedLogs(site)).stream())
                .distinct()
                .forEach(this::handleMergeLost);
        rankings.getAll().forEach(ranking -> ranking.resetSite(site));
        site.certifiedIncarnationId = 0;
        site.certifiedWatermark = 0;
        site.status = SiteStatus.DEFAULT.withLabels(site.status.labels());
        startGeneration(site);
    }

    /** Allows the site's watermarks and windows to go back. Before it has joined, only the era bounds its earlier generations. */
    void startGeneration(SiteRecord site) {
        continueGeneration(
                site, Math.max(site.generation + 1, site.hasJoined ? 0 : VersionEra.getMinGeneration(versionEra)));
    }

    /** Takes a generation that an earlier cluster has started. */
    void continueGeneration(SiteRecord site, int generation) {
        site.generation = Math.max(site.generation, generation);
        recordChange();
    }

    /** In a rebuild, the generations that were derived from a lower era follow it. */
    void raiseVersionEra(int era) {
        for (SiteRecord site : era > versionEra ? getAll() : List.<SiteRecord>of()) {
            if (site.generation >= VersionEra.getMinGeneration(versionEra)) {
                continueGeneration(site, VersionEra.getMinGeneration(era));
            }
        }
        versionEra = Math.max(versionEra, era);
    }

    void applyEvent(SiteRecord site, Event event) {
        SiteLifecycle next = site.lifecycle.getNext(event);
        if (next != site.lifecycle) {
            setLifecycle(site, next);
            recordChange();
        }
    }

    /** Dates the ends and the losses, checks every record, and updates the catalog's entries. */
    void finishChanges(long nowMs, int formatVersion) {
        // A new revision would hide an entry that an unconnected site has saved.
        boolean hasSavedEntries = versionEra > 0 && listUnconnected().isEmpty();
        List<SiteEntry> changed = new ArrayList<>();
        for (SiteRecord site : getAll()) {
            // An end is dated once. A later entry's clock can be behind, and an earlier date would hide missing events.
            long endMs = site.endedAtMs == SiteEntry.NOT_ENDED ? nowMs : site.endedAtMs;
            site.endedAtMs = site.isRetired() || site.isMerged() ? endMs : SiteEntry.NOT_ENDED;
            SiteEntry saved = rankings.catalog.sites().get(site.id);
            if (site.lostBeforeMs == UNDATED_LOSS) {
                site.lostBeforeMs = Math.max(
                        saved == null ? SiteEntry.NO_LOSS : saved.lostBeforeMs(),
                        site.endedAtMs == SiteEntry.NOT_ENDED ? nowMs : site.endedAtMs);
            }
            site.formerLabels.dateLabels(nowMs);
            site.checkInvariants();
            int revision = saved == null ? 0 : saved.revision();
            long revokedBeforeMs = rankings.catalog.getRevokedBeforeMs(site.id);
            SiteEntry entry = site.toEntry(revision, revokedBeforeMs, formatVersion);
            boolean isChanged = saved == null
                    ? entry.hasEnded() || entry.generation() > 1 || entry.isForked()
                    : !entry.equals(saved);
            // Until a restored cluster has every site's catalog, only an operator's command may supersede a lost entry.
            SiteEntry previous = rankings.catalog.getSite(site.id);
            boolean isDeferred = site.isFromBackup
                    && entry.lostBeforeMs() == previous.lostBeforeMs()
                    && (!entry.hasEnded() || entry.endedAtMs() == previous.endedAtMs());
            if (isChanged && !isDeferred && !site.isAwaited() && (site.hasJoined || hasSavedEntries)) {
                changed.add(site.toEntry(
                        Math.max(revision + 1, VersionEra.getMinCatalogVersion(versionEra)),
                        revokedBeforeMs,
                        formatVersion));
            }
        }
        rankings.catalog = rankings.catalog.withSites(changed);
        hasChanges = false;
        markAllChanged();
    }

    /** Returns how each ranking counts the log of {@code site} through a receiver, if it does. */
    List<MergedSites.Merge> listCountedMerges(SiteRecord site) {
        return rankings.getAll().stream()
                .flatMap(ranking -> Stream.ofNullable(
                        MergedSites.find(ranking.sites.values()).merges().get(site.id)))
                .toList();
    }

    private void handleMergeLost(SiteRecord site) {
        startGeneration(site);
        if (site.isMerged()) {
            applyEvent(site, Event.LOSE_MERGE);
        }
    }

    private void recordLoss(SiteRecord site) {
        site.lostBeforeMs = UNDATED_LOSS;
        recordChange();
    }

    private void recordChange() {
        hasChanges = true;
        markAllChanged();
        rankings.invalidateAll();
    }

    private void setLifecycle(SiteRecord site, SiteLifecycle lifecycle) {
        site.lifecycle = lifecycle;
        if (site.isAwaited()) {
            awaitedIds.add(site.id);
        } else {
            awaitedIds.remove(site.id);
        }
    }
}
