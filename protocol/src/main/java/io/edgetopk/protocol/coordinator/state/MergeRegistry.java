package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.state.SiteLifecycle.Event;
import io.edgetopk.protocol.message.Message.MergeReply;
import io.edgetopk.protocol.message.Message.MergeReply.Outcome;
import io.edgetopk.protocol.message.Message.MergeRequest;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for merged logs. The {@link RegisteredMerge} of a log names its one receiver, and only the certificates decide
 * whether a ranking counts it: see {@link MergedSites}.
 *
 * <p>Invariant: a site that is not merged lists in its certificates only logs that it {@link #mayCount}. So the receiver
 * can change whenever no certificate lists the log, and the earlier one then drops the counts.
 */
public final class MergeRegistry {
    /** A hello and a resume have all merges, and a frame has at most 4 MiB. */
    private static final int MAX_BYTES = 1 << 20;

    /** The certificate of {@code holder} in the ranking {@code entry} includes {@code log}. */
    private record Listing(RankingCatalog.Entry entry, SiteRecord holder, Coverage.MergedLog log) {}

    private final RankingRegistry rankings;
    private final SiteRegistry sites;

    MergeRegistry(RankingRegistry rankings, SiteRegistry sites) {
        this.rankings = rankings;
        this.sites = sites;
    }

    /** Returns the reply to {@code receiver}, which is {@link Outcome#UNREGISTERED} if the leader must propose the merge. */
    public MergeReply answerRequest(SiteRecord receiver, MergeRequest request) {
        MergeSource source = request.source();
        SiteRecord site = findSourceSite(source);
        if (request.isCommitted()) {
            return isCounted(source.log(), receiver, receiver.getLabels())
                    ? new MergeReply(request.id(), Outcome.COMPLETED, "")
                    : new MergeReply(
                            request.id(),
                            Outcome.PENDING,
                            "site " + receiver.id + " has saved the merge, but has not reported it in every ranking");
        } else if (site != null
                && createMerge(receiver, source.log()).equals(site.merge)
                && listStrayNestedSites(source).isEmpty()) {
            return new MergeReply(request.id(), Outcome.COMPLETED, "");
        } else if (site != null && site.reachable) {
            return new MergeReply(
                    request.id(), Outcome.PENDING, "site " + site.id + " is reporting: stop it before you merge it");
        }
        String refusal = findRefusal(site, receiver, source);
        return refusal == null
                ? new MergeReply(request.id(), Outcome.UNREGISTERED, "the coordinator has not committed the merge yet")
                : new MergeReply(request.id(), Outcome.REFUSED, refusal);
    }

    /** Does nothing if an earlier update has made the request invalid. */
    void register(SiteRecord receiver, MergeSource source) {
        if (receiver.lifecycle.acceptsReports()
                && answerRequest(receiver, new MergeRequest(0, source, false)).outcome() == Outcome.UNREGISTERED) {
            SiteRecord named = findSourceSite(source);
            if (named != null && named.lifecycle == SiteLifecycle.UNBOUND) {
                sites.releaseLog(named); // An operator has reset the site, so its id stays free for the next log.
                named = null;
            }
            SiteRecord site = Objects.requireNonNull(
                    named != null ? named : sites.findOrAddHolder(source.log().logId()));
            site.hasJoined |= !site.isMerged(); // No receiver has an earlier watermark of it to restore.
            if (!site.isMerged()
                    && source.log().watermark() > site.certifiedWatermark
                    && source.log().latestTimeMs() > site.endedAtMs) {
                site.endedAtMs = SiteEntry.NOT_ENDED; // It has saved events after its retirement, so the merge ends it.
            }
            sites.setMerge(site, createMerge(receiver, source.log()));
            site.mergeSource = source;
            for (SiteRecord nested : listStrayNestedSites(source)) {
                sites.setMerge(nested, createMerge(site, getMerge(nested).log()));
            }
        }
    }

    /** Returns true if a certificate of {@code holder} may list {@code logs}. */
    boolean mayCount(SiteRecord holder, List<Coverage.MergedLog> logs) {
        return logs.isEmpty()
                || RegisteredMerge.mayCount(
                        holder.logId,
                        logs.stream().map(Coverage.MergedLog::logId).toList(),
                        sites::findMerge);
    }

    /** Restores the invariant after a rebuild has adopted a receiver, and finishes the merges that all rankings count. */
    void reconcile() {
        listCertifiedLogs().forEach(this::registerListing);
        listCertifiedLogs().stream()
                .filter(listing -> !listing.holder().isMerged() && !mayCount(listing.holder(), List.of(listing.log())))
                .map(Listing::holder)
                .distinct()
                .forEach(sites::discardReports);
        for (RankingState ranking : rankings.getAll()) {
            MergedSites.find(ranking.sites.values()).merges().values().stream()
                    .filter(this::isFinished)
                    .forEach(merge -> sites.applyEvent(merge.merged().site, Event.FINISH_MERGE));
        }
        // A rebuilt cluster learns of more rankings and certificates while it awaits a site.
        for (SiteRecord site : sites.getAwaitedIds().isEmpty() ? sites.getAll() : List.<SiteRecord>of()) {
            if (site.isMerged() && !site.hasJoined) {
                site.hasJoined = true;
                if (isMissingInAnyRanking(site)) {
                    sites.startGeneration(site);
                }
            }
            if (site.lifecycle == SiteLifecycle.MERGING && areMovedRankingsDeleted(getMerge(site))) {
                sites.applyEvent(site, Event.FINISH_MERGE);
            }
        }
    }

    /** Registers what only a certificate states: a merge of release 0.3, or one that was lost with the coordinators' disks. */
    private void registerListing(Listing listing) {
        long logId = listing.log().logId();
        SiteRecord site = logId == listing.holder().logId ? null : sites.findOrAddHolder(logId);
        RegisteredMerge known = site == null ? null : site.merge;
        int countsId = listing.entry().getCountsId();
        boolean hasReceiver = known != null && known.receiverLogId() != 0;
        if (site == null || (hasReceiver && getMerge(site).log().rankings().containsKey(countsId))) {
            return;
        }
        SortedMap<Integer, LogSummary.Ranking> moved =
                new TreeMap<>(known == null ? Map.of() : known.log().rankings());
        Stream.concat(
                        Stream.of(listing.entry()),
                        rankings.catalog.findClosingEntry(listing.entry().name()).stream())
                .forEach(entry -> moved.putIfAbsent(entry.getCountsId(), LogSummary.Ranking.UNKNOWN));
        long watermark = known == null ? listing.log().watermark() : known.log().watermark();
        var log = new LogSummary(
                logId,
                watermark,
                moved,
                known == null ? LogSummary.UNKNOWN_TIME : known.log().latestTimeMs());
        sites.setMerge(
                site,
                known != null && hasReceiver
                        ? new RegisteredMerge(known.receiverLogId(), known.receiverLabels(), log)
                        : createMerge(listing.holder(), log));
    }

    /** A site that an operator has retired after its receiver stays in that state. */
    private boolean isFinished(MergedSites.Merge counted) {
        SiteRecord site = counted.merged().site;
        SiteRecord holder = counted.receiver().site;
        return site.merge != null
                && site.lifecycle != SiteLifecycle.MERGED
                && !(site.isRetired() && holder.isRetired())
                && isCounted(site.merge.log(), holder, site.merge.receiverLabels());
    }

    /** Returns true if no receiver counts the log of {@code site} in a ranking that it had. */
    private boolean isMissingInAnyRanking(SiteRecord site) {
        return streamMovableRankings(getMerge(site).log())
                .map(entry -> MergedSites.find(rankings.get(entry.id()).sites.values()))
                .anyMatch(counted -> !counted.merges().containsKey(site.id));
    }

    private boolean areMovedRankingsDeleted(RegisteredMerge merge) {
        return streamMovableRankings(merge.log())
                .noneMatch(entry -> entry.definition().selectsSite(merge.receiverLabels()));
    }

    /** Returns the site that has the source's log, or else the one that it names if that is retired without a log. */
    private @Nullable SiteRecord findSourceSite(MergeSource source) {
        SiteRecord holder = sites.findByLog(source.log().logId());
        SiteRecord named = sites.find(source.siteId());
        return holder == null && named != null && named.isRetired() && named.logId == 0 ? named : holder;
    }

    /** Returns the sites whose counts the source has, although they have got a receiver outside it since. */
    private List<SiteRecord> listStrayNestedSites(MergeSource source) {
        Set<Long> logIds = source.listLogIds();
        return sites.getAll().stream()
                .filter(site -> site.logId != source.log().logId() && logIds.contains(site.logId))
                .filter(site -> site.merge != null && !logIds.contains(site.merge.receiverLogId()))
                .toList();
    }

    private @Nullable String findRefusal(@Nullable SiteRecord site, SiteRecord receiver, MergeSource source) {
        List<SiteRecord> unconnected = sites.listUnconnected();
        if (site == null && !unconnected.isEmpty()) {
            return "the directory may be that of site " + unconnected.get(0).id
                    + ", which has not connected since the rebuild: start or retire that site first";
        } else if ((site == null || site.lifecycle == SiteLifecycle.UNBOUND)
                && (source.log().logId() == 0 || sites.size() >= SiteRegistry.MAX_SITES)) {
            return "the log of the directory needs a site of its own, and none can be added";
        } else if (source.listLogIds().contains(receiver.logId)) {
            return "the directory has the events of site " + receiver.id + ", so they would count twice";
        } else if (site != null && lacksReportedEvents(site, source)) {
            return "the directory lacks events that site " + site.id
                    + " has reported: merge its final directory, not a backup or a fork";
        }
        List<SiteRecord> moved = new ArrayList<>(listStrayNestedSites(source));
        if (site != null && site.merge != null) {
            moved.add(site);
            SiteRecord previous = sites.findByLog(site.merge.receiverLogId());
            if (previous != null && previous.lifecycle == SiteLifecycle.MERGING) {
                return "site " + site.id + " is merged into site " + previous.id
                        + ": merge the directory of that site, which has its events, or retire that site first";
            }
        }
        for (Listing listing : listCertifiedLogs()) {
            SiteRecord listed = sites.findByLog(listing.log().logId());
            if (listed != null && moved.contains(listed) && !listing.holder().equals(receiver)) {
                return "site " + listed.id + " is merged into site " + listing.holder().id
                        + ", which counts it in ranking " + listing.entry().name()
                        + ", so its events would count twice: merge the directory of that site,"
                        + " or discard its reports with 'sites reset --discard' first";
            }
        }
        var writer = new BitWriter();
        rankings.catalog.sites().values().forEach(entry -> entry.write(writer));
        return (site == null || !site.isMerged()) && writer.getByteCount() > MAX_BYTES
                ? "the cluster's registered merges have reached their limit of " + MAX_BYTES + " bytes"
                : null;
    }

    private boolean lacksReportedEvents(SiteRecord site, MergeSource source) {
        return !source.mayContainHistory(site.certifiedIncarnationId, site.certifiedWatermark)
                || (site.merge != null
                        && source.log().watermark() < site.merge.log().watermark())
                || listCertifiedLogs().stream()
                        .filter(listing -> listing.holder().equals(site))
                        .anyMatch(listing -> source.lacksNestedLog(
                                listing.entry().getCountsId(), listing.log().logId()));
    }

    /** Returns true if {@code receiver} has reported {@code log} in each ranking to which it can add it, and that selects {@code labels}. */
    private boolean isCounted(LogSummary log, SiteRecord receiver, Map<String, String> labels) {
        return streamMovableRankings(log)
                .filter(entry -> entry.definition().selectsSite(labels))
                .filter(entry -> entry.definition().selectsSite(receiver.getLabels()))
                .map(entry -> rankings.get(entry.id())
                        .getSite(receiver.id)
                        .certificate
                        .coverage())
                .filter(coverage -> !coverage.stopped() || coverage.hasWindow())
                .allMatch(coverage -> coverage.mergedLogs().stream().anyMatch(listed -> listed.logId() == log.logId()));
    }

    private Stream<RankingCatalog.Entry> streamMovableRankings(LogSummary log) {
        return rankings.catalog.entries().stream()
                .filter(entry -> log.rankings().containsKey(entry.getCountsId()));
    }

    private List<Listing> listCertifiedLogs() {
        List<Listing> listings = new ArrayList<>();
        for (RankingCatalog.Entry entry : rankings.catalog.entries()) {
            for (RankedSite holder : rankings.get(entry.id()).sites.values()) {
                holder.certificate
                        .coverage()
                        .mergedLogs()
                        .forEach(log -> listings.add(new Listing(entry, holder.site, log)));
            }
        }
        return listings;
    }

    private static RegisteredMerge createMerge(SiteRecord receiver, LogSummary log) {
        return new RegisteredMerge(receiver.logId, new TreeMap<>(receiver.getLabels()), log);
    }

    private static RegisteredMerge getMerge(SiteRecord site) {
        return Objects.requireNonNull(site.merge, site.id);
    }
}
