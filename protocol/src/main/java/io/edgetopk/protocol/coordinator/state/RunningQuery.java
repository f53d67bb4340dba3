package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.query.QueryResult;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A query without a result. It decides when the proof of its internal ranking is final. All times are {@link QueryRegistry}'s. */
final class RunningQuery {
    /** Covers a failover, or the restart of a site. */
    private static final long LOST_SITE_TIMEOUT_MS = 10_000;

    /** Rounds take seconds, unless the counts are too flat to be proved within the limits. */
    private static final long PROOF_TIMEOUT_MS = 60_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final long startedAtMs;
    /** The sites that were unreachable at the start, for which the query does not wait. */
    private final List<String> absentIds;
    /** Since when every reachable site has finished its scan. */
    private long scannedAtMs;

    private RunningQuery(long startedAtMs, List<String> absentIds, long scannedAtMs) {
        this.startedAtMs = startedAtMs;
        this.absentIds = absentIds;
        this.scannedAtMs = scannedAtMs;
    }

    static RunningQuery start(RankingState ranking, long nowMs) {
        List<String> absentIds = ranking.sites.values().stream()
                .filter(site -> !site.isReachable())
                .map(RankedSite::getId)
                .toList();
        return new RunningQuery(nowMs, absentIds, NEVER);
    }

    static double computeProgress(RankingState ranking, Window.Past window) {
        double sum = 0;
        int count = 0;
        for (RankedSite site : ranking.sites.values()) {
            if (site.isReachable()) {
                sum += Math.max(
                                window.fromMs(),
                                site.getCertificate().coverage().windowEndMs())
                        - window.fromMs();
                count++;
            }
        }
        return count == 0 ? 0 : sum / count / (window.toMs() - window.fromMs());
    }

    /** Returns the result if the query ends now. {@code ranking} must need no verification. */
    @Nullable
    QueryResult tryEnd(RankingState ranking, Window.Past window, long nowMs, long epochMs) {
        boolean isScanned =
                ranking.sites.values().stream().allMatch(site -> !site.isReachable() || hasScanned(site, window));
        scannedAtMs = isScanned ? Math.min(scannedAtMs, nowMs) : NEVER;
        boolean isTimedOut =
                nowMs - scannedAtMs >= PROOF_TIMEOUT_MS || nowMs - startedAtMs >= QueryRegistry.QUERY_TIMEOUT_MS;
        RankingScope scope = ranking.getAllScope().isProved() ? ranking.getAllScope() : ranking.getReachableScope();
        if (!isTimedOut && !(isScanned && (scope.isProved() || scope.result().limitReached()))) {
            return null;
        }
        QueryResult result = createResult(ranking, scope, window, epochMs);
        boolean awaitsSite = result.sites().isEmpty()
                ? !result.excludedSites().isEmpty()
                : !Set.copyOf(absentIds).containsAll(result.excludedSites());
        return awaitsSite && !isTimedOut && nowMs - scannedAtMs < LOST_SITE_TIMEOUT_MS ? null : result;
    }

    void write(BitWriter writer) {
        writer.writeLong(startedAtMs);
        writer.writeList(absentIds, writer::writeString);
        writer.writeLong(scannedAtMs);
    }

    static RunningQuery read(BitReader reader) {
        return new RunningQuery(reader.readLong(), reader.readList(reader::readString), reader.readLong());
    }

    /** A site that has not finished has an empty certificate, so the proof is exact without it. */
    private static QueryResult createResult(
            RankingState ranking, RankingScope scope, Window.Past window, long epochMs) {
        Set<RankedSite> proved = new HashSet<>(scope.sites());
        List<QueryResult.Site> sites = new ArrayList<>();
        List<String> excludedIds = new ArrayList<>();
        for (RankedSite ranked : ranking.sites.values()) {
            SiteRecord site = ranked.site;
            Coverage coverage = ranked.getCertificate().coverage();
            if (proved.contains(ranked) && hasScanned(ranked, window)) {
                sites.add(new QueryResult.Site(
                        site.id,
                        site.generation,
                        coverage.watermark(),
                        coverage.gaps(),
                        site.forked,
                        site.status.clockOffsetMs(),
                        site.status.laggingSenders(),
                        site.lostBeforeMs > window.fromMs() ? site.lostBeforeMs : SiteEntry.NO_LOSS));
            } else if (ranked.isReachable() || site.endedAtMs > window.fromMs()) {
                excludedIds.add(site.id);
            }
        }
        Answer.BlockedReason reason = null;
        if (!scope.isProved()) {
            reason = scope.explainBlockage(ranking.getTable()).reason();
        } else if (sites.isEmpty() && !excludedIds.isEmpty()) {
            reason = Answer.BlockedReason.UNREACHABLE_SITES;
        }
        List<KeyCount> keys = scope.getProvedPrefix().stream()
                .map(bounds -> new KeyCount(bounds.key(), bounds.lower()))
                .toList();
        return new QueryResult(epochMs, reason, keys, scope.total(), sites, excludedIds);
    }

    private static boolean hasScanned(RankedSite site, Window.Past window) {
        return site.getCertificate().coverage().windowEndMs() == window.toMs();
    }
}
