package io.edgetopk.protocol.coordinator.period;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.state.LateAdoptions;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import io.edgetopk.protocol.coordinator.state.SiteRegistry;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RegisteredMerge;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A calendar ranking's oldest period that is not closed, as of an applied entry. The collections are empty until it is due.
 *
 * @param id that of the internal ranking which proves the answer
 * @param ranking the calendar ranking itself
 * @param status that of the internal ranking; null until the period is due
 * @param mistimedSiteIds the sites at which a wrong clock, or release 0.3, may have moved events into or out of the period
 * @param incompleteSiteIds the sites that lack a sender's events of the period
 * @param gapFirsts by site id, the first position of each gap that can have events of the period
 * @param retirementTimesMs by site id
 * @param mergedSites by id, the sites that another's certificate of the period includes
 * @param retiredSiteIds the sites that are retired in the cluster, unlike those that have only lost the ranking's labels
 */
public record ClosingPeriod(
        int id,
        Window.Closing window,
        RankingStatus ranking,
        @Nullable RankingStatus status,
        Set<String> mistimedSiteIds,
        Set<String> incompleteSiteIds,
        Map<String, Long> gapFirsts,
        Map<String, Long> retirementTimesMs,
        Map<String, MergedSite> mergedSites,
        Set<String> retiredSiteIds) {

    /** The events after {@code watermark} came too late for the period, or belong to later ones. */
    public record MergedSite(String receiverId, long watermark) {}

    /** {@code entry} is the closing entry of {@code ranking}. {@code status} is null unless that is due. */
    public static ClosingPeriod capture(
            ReplicatedState state, RankingCatalog.Entry entry, RankingStatus ranking, @Nullable RankingStatus status) {
        var window = (Window.Closing) entry.definition().window();
        var period = new ClosingPeriod(
                entry.id(),
                window,
                ranking,
                status,
                new HashSet<>(),
                new HashSet<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashSet<>());
        if (status != null) {
            for (RankedSite site : state.rankings.get(ranking.id()).sites.values()) {
                RankedSite closing = state.rankings.get(entry.id()).sites.get(site.getId());
                long gapFirst = site.findGapFirst(
                        (closing == null ? site : closing).getCertificate().coverage(), window.startMs());
                if (gapFirst != LateAdoptions.NO_GAP) {
                    period.gapFirsts.put(site.getId(), gapFirst);
                }
                if (site.getRetiredAtMs() != RankedSite.NOT_RETIRED) {
                    period.retirementTimesMs.put(site.getId(), site.getRetiredAtMs());
                }
                if (site.site.getState() == Answer.SiteState.RETIRED) {
                    period.retiredSiteIds.add(site.getId());
                }
            }
            for (RankedSite site : state.rankings.get(entry.id()).sites.values()) {
                Coverage coverage = site.getCertificate().coverage();
                period.addCoverage(site.getId(), coverage, state.sites);
                if (coverage.windowStartMs() == window.startMs() && window.startMs() < site.site.getUpgradedAtMs()) {
                    period.mistimedSiteIds.add(site.getId());
                }
            }
        }
        return period;
    }

    private void addCoverage(String siteId, Coverage coverage, SiteRegistry sites) {
        if (coverage.windowEndMs() > window.getEndMs()) {
            mistimedSiteIds.add(siteId);
        }
        if (coverage.lacksInput()) {
            incompleteSiteIds.add(siteId);
        }
        for (Coverage.MergedLog log : coverage.mergedLogs()) {
            SiteRecord merged = sites.findByLog(log.logId());
            RegisteredMerge merge = sites.findMerge(log.logId());
            if (merged != null && merge != null) {
                Long closedWatermark = merge.log()
                        .rankings()
                        .getOrDefault(window.countsId(), LogSummary.Ranking.UNKNOWN)
                        .closedWatermarks()
                        .get(window.startMs());
                mergedSites.put(
                        merged.id, new MergedSite(siteId, closedWatermark == null ? log.watermark() : closedWatermark));
                if (closedWatermark != null) {
                    incompleteSiteIds.add(merged.id);
                }
            }
        }
    }

    public AnswerId getFinalId() {
        return AnswerId.forPeriod(ranking.id(), window.getEndMs(), true);
    }

    List<AnswerId> listAnswerIds() {
        return PeriodLedger.listIds(ranking.id(), window);
    }

    /**
     * Returns the proved answer that awaits the fewest sites, and of those the one that covers the most. A site that has not reported past the grace has an empty
     * certificate, so the answer is exact without it.
     */
    public Optional<PeriodProof> findProof() {
        Answer live = ranking.prefixAnswer();
        if (status == null || live == null) {
            return Optional.empty();
        }
        Set<String> activeIds = live.sites().stream()
                .filter(site -> site.state() != Answer.SiteState.RETIRED)
                .map(Answer.Site::id)
                .collect(Collectors.toSet());
        Function<Answer, PeriodProof> converter = proved -> createProof(proved, live.sites());
        Answer reachable = status.reachableAnswer();
        boolean hasUnblockedProof = reachable != null && !isBlockedByLostSites(reachable);
        return Stream.of(status.answer(), reachable)
                .filter(Objects::nonNull)
                // A blocked proof lacks sites that have reported since, and would name those as the awaited ones.
                .filter(proved -> !(hasUnblockedProof && isBlockedByLostSites(proved))
                        || converter.apply(proved).isComplete())
                .max(Comparator.<Answer>comparingLong(answer -> countReported(answer, activeIds::contains))
                        .thenComparing(answer -> !isBlockedByLostSites(answer))
                        .thenComparingLong(answer -> countReported(answer, id -> true)))
                .map(converter);
    }

    /** Such a proof does not advance while those sites are away. */
    private static boolean isBlockedByLostSites(Answer proved) {
        return proved.blockedReason() == Answer.BlockedReason.UNREACHABLE_SITES;
    }

    /** {@code liveSites} are all sites of the calendar ranking itself. */
    private PeriodProof createProof(Answer proved, List<Answer.Site> liveSites) {
        Map<String, Answer.Site> reported = proved.sites().stream()
                .filter(this::isReported)
                .collect(Collectors.toMap(Answer.Site::id, site -> site));
        List<Answer.Site> sites = new ArrayList<>();
        List<String> excludedIds = new ArrayList<>();
        List<String> awaitedIds = new ArrayList<>();
        for (Answer.Site live : liveSites) {
            boolean isRetired = live.state() == Answer.SiteState.RETIRED;
            Answer.Site site = reported.getOrDefault(live.id(), isRetired && hasLeftBefore(live) ? live : null);
            if (site != null) {
                sites.add(removeLiveFlags(site));
            } else {
                excludedIds.add(live.id());
                if (!isRetired
                        || isMergeUnproved(live, reported.keySet())
                        || hasLostReceiver(live, reported.keySet())) {
                    awaitedIds.add(live.id());
                }
            }
        }
        var answer = new Answer(
                proved.version(),
                proved.k(),
                awaitedIds.isEmpty()
                                && sites.stream()
                                        .noneMatch(site -> site.stale()
                                                || site.forked()
                                                || site.lostBeforeMs() != SiteEntry.NO_LOSS)
                        ? Answer.Status.LIVE
                        : Answer.Status.DEGRADED,
                proved.asOfEpochMs(),
                List.of(),
                null,
                proved.ranking(),
                sites,
                excludedIds,
                proved.total(),
                excludedIds.isEmpty() ? Answer.Scope.ALL : Answer.Scope.REACHABLE);
        return new PeriodProof(answer, window, ranking.createdAtMs(), ranking.getCountedFromMs(), awaitedIds);
    }

    /** The receiver's certificate has the site's events, and is newer than the last proof. */
    private boolean isMergeUnproved(Answer.Site retired, Set<String> reportedIds) {
        MergedSite merged = mergedSites.get(retired.id());
        return merged != null && reportedIds.contains(merged.receiverId());
    }

    /** The site's directory can still go to another receiver. Retiring the site after its receiver gives its events up. */
    private boolean hasLostReceiver(Answer.Site retired, Set<String> reportedIds) {
        String receiverId = retired.mergedInto();
        return receiverId != null
                && retiredSiteIds.contains(receiverId)
                && !reportedIds.contains(receiverId)
                && retirementTimesMs.getOrDefault(retired.id(), Long.MIN_VALUE)
                        < retirementTimesMs.getOrDefault(receiverId, Long.MAX_VALUE);
    }

    /** A site that was cut off can have events of any period before its retirement, whatever it has reported. */
    private boolean hasLeftBefore(Answer.Site retired) {
        long retiredAtMs = retirementTimesMs.getOrDefault(retired.id(), Long.MAX_VALUE);
        // Those times can be from a wrong clock. A window that the site has itself reached shows that it was still
        // there.
        boolean hasOutlastedStart = retired.mergedInto() == null
                && retired.watermark() >= retired.first()
                && retired.windowStartMs() > window.startMs();
        return !hasOutlastedStart && retiredAtMs <= Math.max(window.startMs(), ranking.getCountedFromMs());
    }

    private long countReported(Answer answer, Predicate<String> siteIds) {
        return answer.sites().stream()
                .filter(site -> isReported(site) && siteIds.test(site.id()))
                .count();
    }

    private boolean isReported(Answer.Site site) {
        return site.windowStartMs() == window.startMs();
    }

    /** A closed period gets no more events, so its flags are those of the period, and not of the present. */
    private Answer.Site removeLiveFlags(Answer.Site site) {
        MergedSite merged = mergedSites.get(site.id());
        long watermark = merged == null ? site.watermark() : Math.min(site.watermark(), merged.watermark());
        long first = Math.min(site.first(), watermark + 1);
        long gapFirst = gapFirsts.getOrDefault(site.id(), LateAdoptions.NO_GAP);
        return new Answer.Site(
                site.id(),
                site.generation(),
                watermark,
                mistimedSiteIds.contains(site.id()),
                site.reachable(),
                site.state(),
                -1,
                site.forked(),
                site.clockOffsetMs(),
                first,
                site.windowStartMs(),
                site.mergedInto(),
                incompleteSiteIds.contains(site.id()) ? Math.max(1, site.laggingSenders()) : 0,
                gapFirst < first ? gapFirst : LateAdoptions.NO_GAP,
                site.lostBeforeMs());
    }
}
