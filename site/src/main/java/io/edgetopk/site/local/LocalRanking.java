package io.edgetopk.site.local;

import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.SiteTime;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One ranking as the site's own readers see it. The writer thread owns the fields that are not volatile. */
final class LocalRanking {
    /** The age at which the leader, too, flags a site as stale. */
    private static final long MAX_AGE_MS = 2000;

    /** Two ticks, and below a reader's request timeout. */
    private static final long WAIT_TIMEOUT_MS = 2700;

    /** A cut, and when it was sealed. */
    record SealedCut(Cut cut, long sealedAtMs) {}

    /** What every answer of the site states about it. {@code catalog} names the sites whose logs it has merged. */
    record SiteFacts(String id, int generation, int laggingSenders, RankingCatalog catalog, SiteTime time) {}

    private record Published(TopK answer, long sealedAtMs) {}

    RankingCatalog.Entry entry;

    /** Null until the first is sealed. */
    @Nullable
    SealedCut latest;

    /** When a report last finished its read, and whether a search has begun since. */
    long builtAtMs = Long.MIN_VALUE;

    boolean hasNewBuild;
    boolean isSearching;
    long nextSearchMs = Long.MIN_VALUE;
    long threshold = LocalTopK.UNKNOWN;
    volatile long requestedAtMs;

    private @Nullable Coverage searchedCoverage;
    private @Nullable LocalTopK topK;
    private volatile @Nullable Published published;
    private @Nullable CompletableFuture<TopK> next;

    LocalRanking(RankingCatalog.Entry entry) {
        this.entry = entry;
    }

    /** Thread-safe. */
    Optional<TopK> findFreshAnswer(long nowMs) {
        return Optional.ofNullable(published)
                .filter(last -> nowMs - last.sealedAtMs() <= MAX_AGE_MS)
                .map(Published::answer);
    }

    /** Completes with the next {@link #publishAnswer}, or fails after a timeout. Thread-safe. */
    synchronized CompletableFuture<TopK> awaitNextAnswer() {
        if (next == null || next.isDone()) {
            next = new CompletableFuture<TopK>().orTimeout(WAIT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        }
        return next;
    }

    /** Returns the last search's result if {@code cut} has the same counts. */
    Optional<LocalTopK> findReusableResult(Cut cut) {
        return Optional.ofNullable(topK)
                .filter(last -> last.isComplete() && cut.getCoverage().equals(searchedCoverage));
    }

    /** Call it when the entry's k may have changed. */
    void discardResult() {
        topK = null;
    }

    /** The version changes only with the answer. */
    void publishAnswer(SealedCut source, LocalTopK result, SiteFacts site, long nowMs) {
        Coverage coverage = source.cut().getCoverage();
        long ageMs = nowMs - source.sealedAtMs();
        boolean isStale = ageMs > MAX_AGE_MS
                || coverage.stopped()
                || source.cut().isMistimed()
                || !site.time().isWindowCurrent(entry.definition().window(), coverage.windowStartMs());
        Published previous = published;
        boolean isUnchanged = previous != null
                && result.equals(topK)
                && coverage.equals(searchedCoverage)
                && previous.answer().sites().get(0).stale() == isStale
                && previous.answer().sites().get(0).laggingSenders() == site.laggingSenders();
        TopK answer = previous != null && isUnchanged
                ? previous.answer()
                : createAnswer(
                        result,
                        coverage,
                        site,
                        isStale,
                        ageMs,
                        previous == null ? 0 : previous.answer().version());
        topK = result;
        searchedCoverage = coverage;
        threshold = result.nextThreshold();
        published = new Published(answer, source.sealedAtMs());
        awaitNextAnswer().complete(answer);
    }

    private TopK createAnswer(
            LocalTopK result, Coverage coverage, SiteFacts site, boolean isStale, long ageMs, long previousVersion) {
        List<TopK.Entry> ranking = new ArrayList<>();
        result.keys()
                .forEach(key -> ranking.add(
                        new TopK.Entry(ranking.size() + 1, key.key().toString(), key.count(), key.count())));
        var coveredSite = new TopK.Site(
                site.id(),
                site.generation(),
                coverage.watermark(),
                isStale,
                true,
                TopK.SiteState.ACTIVE,
                ageMs,
                coverage.first(),
                coverage.hasWindow() ? Instant.ofEpochMilli(coverage.windowStartMs()) : null,
                null,
                null,
                null,
                site.laggingSenders(),
                findGapFirst(coverage, site.id()),
                findLossTime(coverage, site));
        List<TopK.Site> sites = new ArrayList<>(List.of(coveredSite));
        coverage.mergedLogs().forEach(log -> sites.add(describeMergedLog(log, coveredSite, site.catalog())));
        // As at a coordinator, a loss leaves the status as it is, because the input is complete again.
        boolean isDegraded = isStale || site.laggingSenders() > 0 || coveredSite.gapFirst() != null;
        Instant now = Instant.now();
        return new TopK(
                Math.max(previousVersion + 1, now.toEpochMilli()),
                entry.definition().k(),
                isDegraded ? TopK.Status.DEGRADED : TopK.Status.LIVE,
                now,
                List.of(),
                null,
                ranking,
                sites,
                List.of(),
                result.isComplete() ? TopK.Scope.ALL : TopK.Scope.PREFIX,
                BigInteger.valueOf(coverage.total()),
                entry.createdAtMs() == RankingCatalog.UNKNOWN_TIME ? null : Instant.ofEpochMilli(entry.createdAtMs()),
                null,
                null,
                null,
                entry.hasBackfill() ? Instant.ofEpochMilli(entry.countedFromMs()) : null);
    }

    /** A backfill bounds the times of the positions that it lacks. Without one, only the catalog shows a late adoption. */
    private @Nullable Long findGapFirst(Coverage coverage, String siteId) {
        if (!coverage.gaps().isEmpty()) {
            return coverage.first() > 1 && coverage.gaps().get(0).untilMs() >= getStartMs(coverage) ? 1L : null;
        }
        Long absentWatermark =
                coverage.hasWindow() ? null : entry.absentWatermarks().get(siteId);
        return absentWatermark != null && absentWatermark + 1 < coverage.first() ? absentWatermark + 1 : null;
    }

    private @Nullable Instant findLossTime(Coverage coverage, SiteFacts site) {
        SiteEntry own = site.catalog().sites().get(site.id());
        return own != null && own.lostBeforeMs() > Math.max(SiteEntry.NO_LOSS, getStartMs(coverage))
                ? Instant.ofEpochMilli(own.lostBeforeMs())
                : null;
    }

    private long getStartMs(Coverage coverage) {
        return Math.max(coverage.windowStartMs(), entry.countedFromMs());
    }

    /** As in a coordinator's answer, a log whose site is unknown is named by its id. */
    private static TopK.Site describeMergedLog(Coverage.MergedLog log, TopK.Site receiver, RankingCatalog catalog) {
        SiteEntry source = catalog.sites().values().stream()
                .filter(candidate -> candidate.logId() == log.logId())
                .findAny()
                .orElseGet(() -> SiteEntry.createEmpty("log-" + HexFormat.of().toHexDigits(log.logId())));
        return new TopK.Site(
                source.siteId(),
                source.generation(),
                log.watermark(),
                /* stale= */ true,
                /* reachable= */ false,
                TopK.SiteState.RETIRED,
                /* lagMs= */ -1,
                log.first(),
                receiver.windowStart(),
                receiver.id(),
                null,
                null,
                0);
    }
}
