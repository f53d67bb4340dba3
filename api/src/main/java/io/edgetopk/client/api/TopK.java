package io.edgetopk.client.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/rankings/NAME}, and of its {@code /current}, {@code /reachable} and {@code /prefix}:
 * the exact, ordered top-k over the events up to the watermarks of {@code sites}.
 *
 * @param asOf the leader's wall clock when the ranking was proved
 * @param blockedReason null unless {@code status} is {@link Status#BLOCKED}
 * @param excludedSites empty, except in the ranking over reachable sites
 * @param scope null, except in the current view and in history
 * @param total the sum of all keys' counts over the same events; null in an answer that release 0.2 proved, and while
 *     the ranking is blocked by its total or by a merge conflict
 * @param createdAt null if release 0.2 or 0.1 created the ranking
 * @param eventRate the records per second at the fresh sites; null unless rates were requested and it is known
 * @param siteCount all sites of the ranking, with the excluded ones; null unless a summary was requested
 * @param siteSummary null unless it was requested. Then {@code sites} has only those with a {@link SiteCondition}, an excluded one
 *     with watermark 0, and {@code blockedBy} and {@code excludedSites} name none that the summary omits.
 * @param countedFrom every event from this time on is counted, unless its site has a {@code gapFirst}; null if that is {@code createdAt}
 */
public record TopK(
        long version,
        int k,
        Status status,
        Instant asOf,
        List<String> blockedBy,
        @Nullable BlockedReason blockedReason,
        List<Entry> ranking,
        List<Site> sites,
        List<String> excludedSites,
        @Nullable Scope scope,
        @Nullable BigInteger total,
        @Nullable Instant createdAt,
        @Nullable Rate eventRate,
        @Nullable Integer siteCount,
        @Nullable SiteSummary siteSummary,
        @Nullable Instant countedFrom) {
    public TopK {
        blockedBy = List.copyOf(blockedBy);
        ranking = List.copyOf(ranking);
        sites = List.copyOf(sites);
        excludedSites = excludedSites == null ? List.of() : List.copyOf(excludedSites);
    }

    /** Creates an answer that lists all of its sites, of a ranking without a backfill. */
    public TopK(
            long version,
            int k,
            Status status,
            Instant asOf,
            List<String> blockedBy,
            @Nullable BlockedReason blockedReason,
            List<Entry> ranking,
            List<Site> sites,
            List<String> excludedSites,
            @Nullable Scope scope,
            @Nullable BigInteger total,
            @Nullable Instant createdAt,
            @Nullable Rate eventRate) {
        this(
                version,
                k,
                status,
                asOf,
                blockedBy,
                blockedReason,
                ranking,
                sites,
                excludedSites,
                scope,
                total,
                createdAt,
                eventRate,
                null,
                null,
                null);
    }

    /** Creates an answer with only the fields of release 0.2. */
    public TopK(
            long version,
            int k,
            Status status,
            Instant asOf,
            List<String> blockedBy,
            @Nullable BlockedReason blockedReason,
            List<Entry> ranking,
            List<Site> sites,
            List<String> excludedSites) {
        this(version, k, status, asOf, blockedBy, blockedReason, ranking, sites, excludedSites, null, null, null, null);
    }

    /** Returns how an operator can end a block by retired sites, which no report will end, or else null. */
    @JsonProperty(value = "remedy", access = JsonProperty.Access.READ_ONLY)
    public @Nullable String findRemedy() {
        return sites.stream()
                .filter(site -> blockedReason == BlockedReason.UNREACHABLE_SITES
                        && site.state() == SiteState.RETIRED
                        && blockedBy.contains(site.id()))
                .findFirst()
                .map(site -> "merge the data directory of the retired site " + site.id()
                        + ", or discard its reported events with 'edgetopk sites reset " + site.id() + " --discard'")
                .orElse(null);
    }

    /** Returns the listed sites that have {@code condition}. In a summary, {@link #countSites(SiteCondition)} can be larger. */
    public List<String> listSiteIds(SiteCondition condition) {
        if (condition == SiteCondition.BLOCKING || condition == SiteCondition.EXCLUDED) {
            return condition == SiteCondition.BLOCKING ? blockedBy : excludedSites;
        }
        Set<String> excludedIds = Set.copyOf(excludedSites);
        return sites.stream()
                .filter(site -> condition.isShownBy(site) && !excludedIds.contains(site.id()))
                .map(Site::id)
                .toList();
    }

    /** Returns how many of the ranking's sites have {@code condition}, listed or not. */
    public int countSites(SiteCondition condition) {
        return siteSummary == null
                ? listSiteIds(condition).size()
                : siteSummary.counts().getOrDefault(condition.getKey(), 0);
    }

    /** Returns the number of the ranking's sites, with the excluded ones. */
    public int countSites() {
        return Objects.requireNonNullElse(siteCount, sites.size() + excludedSites.size());
    }

    /** Returns {@link #siteSummary}, or else the same sums over {@link #sites}, without counts. */
    public SiteSummary sumSites() {
        return siteSummary == null ? SiteSummary.sumSites(sites) : siteSummary;
    }

    /** Returns a copy with only the first {@code keyCount} keys of the ranking. */
    public TopK limitRanking(int keyCount) {
        return withRanking(ranking.subList(0, Math.min(keyCount, ranking.size())), eventRate);
    }

    public TopK withRanking(List<Entry> newRanking, @Nullable Rate newEventRate) {
        return new TopK(
                version,
                k,
                status,
                asOf,
                blockedBy,
                blockedReason,
                newRanking,
                sites,
                excludedSites,
                scope,
                total,
                createdAt,
                newEventRate,
                siteCount,
                siteSummary,
                countedFrom);
    }

    /** Returns the time from which the ranking counts: {@link #countedFrom}, or else {@link #createdAt}. */
    public @Nullable Instant findStartTime() {
        return countedFrom == null ? createdAt : countedFrom;
    }

    /** Returns {@code ranking} with each lower bound raised to that of the next rank, which is one too. */
    public static List<Entry> raiseLowerBounds(List<Entry> ranking) {
        List<Entry> raised = new ArrayList<>(ranking);
        long countMin = 0;
        for (int index = ranking.size() - 1; index >= 0; index--) {
            Entry entry = ranking.get(index);
            countMin = Math.max(countMin, entry.countMin());
            raised.set(index, new Entry(entry.rank(), entry.key(), countMin, entry.countMax(), entry.rate()));
        }
        return raised;
    }

    /** Returns a lower bound on the share of a count in the total, from 0 to 1, unless the total is unknown or 0. */
    public OptionalDouble findShare(Number countMin) {
        return total == null || total.signum() == 0
                ? OptionalDouble.empty()
                : OptionalDouble.of(countMin.doubleValue() / total.doubleValue());
    }

    /** What the current view covers. */
    public enum Scope {
        /** The ranking over all sites. */
        ALL,
        /** The ranking without the events of {@code excludedSites}. */
        REACHABLE,
        /** The leading ranks that are proved over all sites, stale ones included. */
        PREFIX
    }

    /** Bounds on a mean rate per second. */
    public record Rate(double min, double max) {}

    public enum Status {
        LIVE,
        /** Some site is stale, and the others advance. */
        DEGRADED,
        /** The order cannot be proved at newer watermarks. */
        BLOCKED
    }

    public enum BlockedReason {
        /** The proof needs counts from sites that do not report. */
        UNREACHABLE_SITES,
        /** Reachable sites are still sending the counts that the proof needs. */
        RESOLVING,
        /** The proof needs more entries than the coordinator may hold. */
        STATE_LIMIT,
        /** The proof needs every key, and new ones arrive faster than the links can carry them. */
        LINK_LIMIT,
        /** A site's total has reached 2^60, or the sum of one key has passed 2^61. */
        TOTAL_LIMIT,
        /** A log was merged into two sites, or has more events than its merged copy. */
        MERGE_CONFLICT
    }

    public enum SiteState {
        ACTIVE,
        /** The site returned with an empty or rolled-back log. Its last certificate is still counted. */
        LOG_LOST,
        /** An operator retired the site, or it has neither the labels nor the counts of the ranking. Its last certificate is still counted. */
        RETIRED
    }

    /**
     * A key whose true count is in {@code [countMin, countMax]}. {@code rank} starts at 1.
     *
     * @param rate the count's increase at the fresh sites; null unless rates were requested and it is known
     */
    public record Entry(
            int rank,
            String key,
            long countMin,
            long countMax,
            @Nullable Rate rate) {
        public Entry(int rank, String key, long countMin, long countMax) {
            this(rank, key, countMin, countMax, null);
        }
    }

    /**
     * One site's part of the answer.
     *
     * @param stale whether {@code watermark} may omit events acknowledged more than 2 s ago
     * @param lagMs upper bound on the age of the watermark when the version was made, or -1 if it is unknown
     * @param first the position of the first event that the ranking covers, starting at 1
     * @param windowStart earlier events are not counted; null for a ranking over all time
     * @param mergedInto the site that has taken over the counts of this retired site, or null
     * @param forked true if a second process of the site has acknowledged events that are not counted; otherwise null
     * @param clockOffsetMs the site's wall clock minus the leader's, or null unless they differ by over 0.25 s beyond what the round trip explains
     * @param laggingSenders the {@code ship --follow} processes that have stopped, or are more than 10 s behind
     * @param lostBefore events that the site saved before this time may be missing, because an operator has reset it; null
     *     if the answer covers no such time
     * @param gapFirst the site's uncounted events from this position to before {@code first} may belong to the ranking, because it was
     *     unreachable at the creation, or its backfill is running or has found a gap. For a retired site with watermark 0, that is all its
     *     events. Otherwise null.
     */
    public record Site(
            String id,
            int generation,
            long watermark,
            boolean stale,
            boolean reachable,
            SiteState state,
            long lagMs,
            long first,
            @Nullable Instant windowStart,
            @Nullable String mergedInto,
            @Nullable Boolean forked,
            @Nullable Long clockOffsetMs,
            int laggingSenders,
            @Nullable Long gapFirst,
            @Nullable Instant lostBefore) {

        public Site {
            first = Math.max(first, 1); // A 0.1 coordinator omits the field.
        }

        /** Returns true if the answer may lack events of this site. A retired site saves no new ones, so only its earlier ones count. */
        public boolean lacksEvents() {
            boolean lacksEarlierEvents = gapFirst != null || lostBefore != null || Boolean.TRUE.equals(forked);
            return lacksEarlierEvents
                    || (state != SiteState.RETIRED && (stale || laggingSenders > 0 || clockOffsetMs != null));
        }

        /** Creates a site's part with only the fields of release 0.4. */
        public Site(
                String id,
                int generation,
                long watermark,
                boolean stale,
                boolean reachable,
                SiteState state,
                long lagMs,
                long first,
                @Nullable Instant windowStart,
                @Nullable String mergedInto,
                @Nullable Boolean forked,
                @Nullable Long clockOffsetMs,
                int laggingSenders) {
            this(
                    id,
                    generation,
                    watermark,
                    stale,
                    reachable,
                    state,
                    lagMs,
                    first,
                    windowStart,
                    mergedInto,
                    forked,
                    clockOffsetMs,
                    laggingSenders,
                    null,
                    null);
        }

        /** Creates a site's part with only the fields of release 0.2. */
        public Site(
                String id,
                int generation,
                long watermark,
                boolean stale,
                boolean reachable,
                SiteState state,
                long lagMs,
                long first,
                @Nullable Instant windowStart,
                @Nullable String mergedInto,
                @Nullable Boolean forked,
                @Nullable Long clockOffsetMs) {
            this(
                    id,
                    generation,
                    watermark,
                    stale,
                    reachable,
                    state,
                    lagMs,
                    first,
                    windowStart,
                    mergedInto,
                    forked,
                    clockOffsetMs,
                    0);
        }

        /** Creates a site's part of a ranking over all its events. */
        public Site(
                String id,
                int generation,
                long watermark,
                boolean stale,
                boolean reachable,
                SiteState state,
                long lagMs) {
            this(id, generation, watermark, stale, reachable, state, lagMs, 1, null, null, null, null);
        }
    }
}
