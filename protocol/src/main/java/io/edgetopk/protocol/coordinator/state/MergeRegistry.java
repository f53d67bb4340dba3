package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.message.Message.MergeReply;
import io.edgetopk.protocol.message.Message.MergeReply.Outcome;
import io.edgetopk.protocol.message.Message.MergeRequest;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for {@link RankingCatalog#merges()}, from feature level 4 on. A registered log never reports again, keeps its
 * site's id, and has one receiver. Whether a ranking counts it follows from the certificates: see {@link MergedSites}.
 */
public final class MergeRegistry {
    /** A hello and a resume have all merges, and a frame has at most 4 MiB. */
    private static final int MAX_BYTES = 1 << 20;

    /** A site of an earlier wire version would stop the calendar rankings from closing their periods. */
    private static final int MIN_WIRE_VERSION = 3;

    private final RankingRegistry rankings;
    private final SiteRegistry sites;
    private final ClusterClock clock;

    /** True within an entry that may have changed which sites are merged. */
    boolean needsReconciliation;

    MergeRegistry(RankingRegistry rankings, SiteRegistry sites, ClusterClock clock) {
        this.rankings = rankings;
        this.sites = sites;
        this.clock = clock;
    }

    public boolean isMerged(long logId) {
        return getMerges().containsKey(logId);
    }

    /** Returns the reply to {@code receiver}, which is {@link Outcome#UNREGISTERED} if the leader must propose the merge. */
    public MergeReply answerRequest(SiteRecord receiver, MergeRequest request) {
        MergeSource source = request.source();
        if (request.isCommitted()) {
            return isCounted(source.log(), receiver)
                    ? new MergeReply(request.id(), Outcome.COMPLETED, "")
                    : new MergeReply(
                            request.id(),
                            Outcome.PENDING,
                            "site " + receiver.id + " has saved the merge, but has not reported it in every ranking");
        }
        SiteRecord site = findSite(source.log().logId());
        if (site == null) {
            return new MergeReply(
                    request.id(),
                    Outcome.REFUSED,
                    "no site is registered with the log of the directory, as after a reset or a rebuild:"
                            + " start a site on it once, and stop that again");
        }
        RegisteredMerge registered = getMerges().get(site.logId);
        if (registered != null
                && registered.receiverId().equals(receiver.id)
                && registered.log().equals(source.log())) {
            return new MergeReply(request.id(), Outcome.COMPLETED, "");
        } else if (site.reachable) {
            return new MergeReply(
                    request.id(), Outcome.PENDING, "site " + site.id + " is reporting: stop it before you merge it");
        }
        String refusal = findRefusal(site, receiver, source);
        return refusal == null
                ? new MergeReply(request.id(), Outcome.UNREGISTERED, "the coordinator has not committed the merge yet")
                : new MergeReply(request.id(), Outcome.REFUSED, refusal);
    }

    /** Returns since when {@code site} has no events, if it is merged, or else {@code nowMs}. A rebuild retires it anew. */
    long getEndTimeMs(SiteRecord site, long nowMs) {
        RegisteredMerge merge = getMerges().get(site.logId);
        return merge == null ? nowMs : Math.min(nowMs, merge.registeredAtMs());
    }

    /** Does nothing if an earlier update has made the request invalid. */
    void register(SiteRecord receiver, MergeSource source) {
        if (answerRequest(receiver, new MergeRequest(0, source, false)).outcome() == Outcome.UNREGISTERED) {
            putMerge(Objects.requireNonNull(findSite(source.log().logId())), receiver.id, source.log());
        }
    }

    /** Takes the merges that a site has saved and a rebuilt cluster lacks. */
    void adoptMerges(RankingCatalog saved) {
        Collection<RegisteredMerge> adopted = saved.findMergesNewerThan(rankings.catalog);
        rankings.catalog = rankings.catalog.withMerges(adopted);
        for (RegisteredMerge merge : adopted) {
            long logId = merge.log().logId();
            boolean hasRecord = sites.find(merge.siteId()) != null || sites.size() < SiteRegistry.MAX_SITES;
            SiteRecord site =
                    hasRecord && !sites.isLogOfOtherSite(merge.siteId(), logId) ? sites.register(merge.siteId()) : null;
            if (site != null && (site.logId == 0 || site.logId == logId)) {
                restoreSite(site, merge);
            }
        }
    }

    /**
     * Registers the merges that only certificates state, which a site of release 0.3 has received. Retires each site
     * that all rankings count through a receiver, so that no period closes without it.
     */
    void reconcile() {
        needsReconciliation = false;
        List<MergedSites.Merge> counted = new ArrayList<>();
        for (RankingCatalog.Entry entry : rankings.catalog.entries()) {
            for (MergedSites.Merge merge : MergedSites.find(
                            rankings.get(entry.id()).sites.values())
                    .merges()
                    .values()) {
                registerReported(entry, merge);
                counted.add(merge);
            }
        }
        for (MergedSites.Merge merge : counted) {
            SiteRecord site = merge.merged().site;
            LogSummary log = Objects.requireNonNull(getMerges().get(site.logId)).log();
            if (!site.isRetired() && isCounted(log, merge.receiver().site)) {
                retireSite(site);
            }
        }
        for (RegisteredMerge merge : List.copyOf(getMerges().values())) {
            SiteRecord site = sites.find(merge.siteId());
            if (site == null || site.logId != merge.log().logId()) {
                continue;
            }
            if (site.generation != merge.generation()) {
                putMerge(site, merge.receiverId(), merge.log());
            }
            if (!site.isRetired() && areRankingsDeleted(merge.log())) {
                retireSite(site);
            }
        }
    }

    private void retireSite(SiteRecord site) {
        if (sites.retire(site) == null) {
            rankings.invalidateAll();
        }
    }

    /** A rebuilt cluster can learn of more rankings while it awaits a site. */
    private boolean areRankingsDeleted(LogSummary log) {
        return rankings.catalog.allEntries().stream()
                        .noneMatch(entry -> log.rankings().containsKey(entry.getCountsId()))
                && sites.getAwaitedIds().isEmpty();
    }

    private void restoreSite(SiteRecord site, RegisteredMerge merge) {
        sites.setLogId(site, merge.log().logId());
        site.generation = Math.max(site.generation, merge.generation());
        site.wireVersion = Math.max(site.wireVersion, MIN_WIRE_VERSION);
        sites.setStatus(site, site.status.withLabels(merge.labels()), true);
        if (site.certifiedWatermark > merge.log().watermark()) {
            // It has connected before every site that knew of the merge, and has acknowledged events that the merge
            // lacks.
            sites.discardReports(site);
            site.generation++;
            site.forked = true;
        }
    }

    private void registerReported(RankingCatalog.Entry entry, MergedSites.Merge merge) {
        RegisteredMerge registered = getMerges().get(merge.log().logId());
        SortedMap<Integer, LogSummary.Ranking> known =
                registered == null ? new TreeMap<>() : registered.log().rankings();
        if (!known.containsKey(entry.getCountsId())) {
            SortedMap<Integer, LogSummary.Ranking> extended = new TreeMap<>(known);
            Stream.concat(Stream.of(entry), rankings.catalog.findClosingEntry(entry.name()).stream())
                    .forEach(moved -> extended.putIfAbsent(moved.getCountsId(), LogSummary.Ranking.UNKNOWN));
            putMerge(
                    merge.merged().site,
                    registered == null ? merge.receiver().getId() : registered.receiverId(),
                    new LogSummary(merge.log().logId(), merge.log().watermark(), extended));
        }
    }

    private void putMerge(SiteRecord site, String receiverId, LogSummary log) {
        RegisteredMerge previous = getMerges().get(log.logId());
        site.wireVersion = Math.max(site.wireVersion, MIN_WIRE_VERSION);
        rankings.catalog = rankings.catalog.withMerges(List.of(new RegisteredMerge(
                previous == null ? 0 : previous.revision() + 1,
                previous == null ? clock.getLatestTimeMs(sites.getAll()) : previous.registeredAtMs(),
                site.id,
                site.generation,
                new TreeMap<>(site.getLabels()),
                receiverId,
                log)));
    }

    private @Nullable String findRefusal(SiteRecord site, SiteRecord receiver, MergeSource source) {
        RegisteredMerge registered = getMerges().get(site.logId);
        String previousId = registered == null ? source.markedReceiverId() : registered.receiverId();
        if (!source.mayContainHistory(site.certifiedIncarnationId, site.certifiedWatermark)
                || (registered != null
                        && source.log().watermark() < registered.log().watermark())) {
            return "the directory lacks events that site " + site.id
                    + " has reported: merge its final directory, not a backup or a fork";
        } else if (!previousId.isEmpty() && !previousId.equals(receiver.id) && !mayReplace(previousId, receiver)) {
            return "site " + site.id + " is merged into site " + previousId + ", so its events would count twice:"
                    + " merge it into that site again, or retire and reset that site first";
        }
        var writer = new BitWriter();
        getMerges().values().forEach(merge -> merge.write(writer));
        return registered == null && writer.getByteCount() > MAX_BYTES
                ? "the cluster's registered merges have reached their limit of " + MAX_BYTES + " bytes"
                : null;
    }

    /** Returns true if an operator has given up the log of {@code previousId}, or {@code receiver} counts that log. */
    private boolean mayReplace(String previousId, SiteRecord receiver) {
        SiteRecord previous = sites.find(previousId);
        if (previous == null) {
            return false;
        }
        List<SiteRecord> holders = sites.listReceivers(previous);
        return holders.isEmpty()
                ? previous.state == SiteState.RETIRED && previous.certifiedIncarnationId == 0
                : holders.contains(receiver);
    }

    /** Returns true if {@code receiver} has reported {@code log} in each ranking to which it can add it. */
    private boolean isCounted(LogSummary log, SiteRecord receiver) {
        return rankings.catalog.entries().stream()
                .filter(entry -> log.rankings().containsKey(entry.getCountsId()))
                .map(entry -> rankings.get(entry.id()))
                .filter(ranking -> ranking.selectsSite(receiver))
                .map(ranking -> ranking.getSite(receiver.id).certificate.coverage())
                .filter(coverage -> !coverage.stopped() || coverage.hasWindow())
                .allMatch(coverage -> coverage.mergedLogs().stream()
                        .map(Coverage.MergedLog::logId)
                        .anyMatch(logId -> logId == log.logId()));
    }

    private @Nullable SiteRecord findSite(long logId) {
        return sites.getAll().stream()
                .filter(site -> site.logId == logId && logId != 0)
                .findFirst()
                .orElse(null);
    }

    private Map<Long, RegisteredMerge> getMerges() {
        return rankings.catalog.merges();
    }
}
