package io.edgetopk.site.local;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.protocol.site.StoreTask;
import io.edgetopk.site.local.LocalRanking.SealedCut;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.transport.ThreadPools;
import io.edgetopk.transport.http.HttpException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the site's own top-k of each ranking that has had a reader lately. The writer thread calls all methods but {@link #requestRanking}.
 *
 * <p>The store has one cut a ranking, which in a session is that of the reports. A search reads it on another thread, just after a report has
 * read it, and so has a whole tick before the next report needs it. A search that a new cut overtakes is discarded: the writer never waits for one.
 * Without a session, this class seals the cuts itself.
 */
public final class LocalRankings {
    private static final Logger LOG = LoggerFactory.getLogger(LocalRankings.class);

    /** A ranking is kept current for this long after its last request. */
    private static final long DEMAND_MS = 30_000;

    /** Longer than a tick. Reports that stop for this long are held up, so no search can delay them. */
    private static final long MAX_BUILD_INTERVAL_MS = 1500;

    /** Longer than a failover, after which the reports continue best from their own last cut. */
    private static final long SESSION_GRACE_MS = 3000;

    private static final long SEAL_INTERVAL_MS = 500;

    /** A search is followed by a pause of this many times its duration, so that a costly one takes little of the ranking's time. */
    private static final int PAUSE_FACTOR = 9;

    private final String siteId;
    private final IntSupplier laggingSenderCount;
    private final LongSupplier clockMs;
    private final Runnable wakeWriter;
    private final Executor searcher = ThreadPools.createOnDemandPool("local-ranking", 1);
    private final Queue<Consumer<SiteStore>> finishedSearches = new ConcurrentLinkedQueue<>();
    private final Set<LocalRanking> requested = ConcurrentHashMap.newKeySet();
    private Map<Integer, LocalRanking> rankingsById = Map.of();

    /** Null until the site has registered. */
    private volatile @Nullable Map<String, LocalRanking> rankingsByName;

    private @Nullable Registration registration;
    private @Nullable SiteTime time;
    private long cutsInUseAtMs;

    public LocalRankings(String siteId, IntSupplier laggingSenderCount, LongSupplier clockMs, Runnable wakeWriter) {
        this.siteId = siteId;
        this.laggingSenderCount = laggingSenderCount;
        this.clockMs = clockMs;
        this.wakeWriter = wakeWriter;
    }

    /** Call it when a report has finished its read of {@code task}'s cut. */
    public void handleBuilt(StoreTask.BuildCertificate task) {
        LocalRanking ranking = rankingsById.get(task.getRankingId());
        if (ranking != null) {
            ranking.latest = new SealedCut(task.cut(), task.getSealedAtMs());
            ranking.builtAtMs = clockMs.getAsLong();
            ranking.hasNewBuild = true;
        }
    }

    /** Call it in each iteration of the writer. {@code maySeal} is false while the protocol uses the cuts, or may seal none. */
    public void runDueWork(SiteStore store, SiteTime siteTime, boolean maySeal) {
        time = siteTime;
        long nowMs = clockMs.getAsLong();
        cutsInUseAtMs = maySeal ? cutsInUseAtMs : nowMs;
        store.getRegistration().ifPresent(this::updateRankings);
        for (Consumer<SiteStore> finish = finishedSearches.poll(); finish != null; finish = finishedSearches.poll()) {
            finish.accept(store);
        }
        requested.removeIf(ranking ->
                nowMs - ranking.requestedAtMs > DEMAND_MS || !ranking.equals(rankingsById.get(ranking.entry.id())));
        for (LocalRanking ranking : requested) {
            if (!ranking.isSearching && nowMs >= ranking.nextSearchMs) {
                searchIfDue(ranking, store, nowMs);
            }
        }
    }

    /** Returns the ranking, and keeps it current from now on. Throws 404 or 503. Thread-safe. */
    LocalRanking requestRanking(String name) {
        Map<String, LocalRanking> rankings = rankingsByName;
        LocalRanking ranking = rankings == null ? null : rankings.get(name);
        if (rankings == null) {
            throw new HttpException(
                    503, "not_ready", "the site has not opened its log, or has never reached a coordinator");
        } else if (ranking == null) {
            throw new HttpException(
                    404,
                    "unknown_ranking",
                    "site " + siteId + " has no ranking '" + name + "'; its rankings are " + rankings.keySet());
        }
        ranking.requestedAtMs = clockMs.getAsLong();
        if (requested.add(ranking)) {
            wakeWriter.run();
        }
        return ranking;
    }

    long getNowMs() {
        return clockMs.getAsLong();
    }

    @SuppressWarnings(
            "ReferenceEquality") // A registration is immutable, and the store returns the same until it changes.
    private void updateRankings(Registration saved) {
        if (saved == registration) {
            return;
        }
        registration = saved;
        Map<Integer, LocalRanking> updated = new HashMap<>();
        for (RankingCatalog.Entry entry : saved.getCountedRankings().listRankings()) {
            LocalRanking ranking =
                    Objects.requireNonNullElseGet(rankingsById.get(entry.id()), () -> new LocalRanking(entry));
            ranking.entry = entry;
            ranking.discardResult();
            updated.put(entry.id(), ranking);
        }
        rankingsById = updated;
        rankingsByName = new TreeMap<>(updated.values().stream()
                .collect(Collectors.toMap(ranking -> ranking.entry.name(), ranking -> ranking)));
    }

    private void searchIfDue(LocalRanking ranking, SiteStore store, long nowMs) {
        boolean isJustBuilt = ranking.hasNewBuild && nowMs - ranking.builtAtMs < SEAL_INTERVAL_MS;
        if (nowMs - cutsInUseAtMs >= SESSION_GRACE_MS) {
            ranking.latest = new SealedCut(store.sealCut(ranking.entry.id(), Coverage.NO_WINDOW), nowMs);
        } else if (!isJustBuilt && nowMs - MAX_BUILD_INTERVAL_MS < ranking.builtAtMs) {
            return;
        }
        SealedCut source = ranking.latest;
        ranking.hasNewBuild = false;
        ranking.nextSearchMs = nowMs + SEAL_INTERVAL_MS;
        if (source != null) {
            ranking.findReusableResult(source.cut())
                    .ifPresentOrElse(
                            result -> publishAnswer(ranking, source, result), () -> startSearch(ranking, source));
        }
    }

    private void startSearch(LocalRanking ranking, SealedCut source) {
        ranking.isSearching = true;
        RankingCatalog.Entry entry = ranking.entry;
        long threshold = ranking.threshold;
        searcher.execute(() -> {
            long startMs = clockMs.getAsLong();
            Optional<LocalTopK> result = searchCut(source.cut(), entry, threshold);
            long endMs = clockMs.getAsLong();
            finishedSearches.add(store -> {
                ranking.isSearching = false;
                ranking.nextSearchMs = Math.max(ranking.nextSearchMs, endMs + PAUSE_FACTOR * (endMs - startMs));
                // The store drops the expired counts before it replaces the cut, so a search cannot notice that by
                // itself.
                boolean hasExpired = store.getWindowStarts().getOrDefault(entry.id(), Coverage.NO_WINDOW)
                        > source.cut().getCoverage().windowStartMs();
                if (result.isPresent() && !hasExpired && entry.equals(ranking.entry)) {
                    publishAnswer(ranking, source, result.get());
                }
            });
            wakeWriter.run();
        });
    }

    /** Returns nothing if a later cut has replaced {@code cut}, or the ranking was deleted. The reports detect a failed disk themselves. */
    private static Optional<LocalTopK> searchCut(Cut cut, RankingCatalog.Entry entry, long threshold) {
        try {
            return Optional.of(LocalTopK.search(cut, entry.definition().k(), threshold));
        } catch (RuntimeException e) {
            LOG.debug("Discarded a search of ranking {}", entry.name(), e);
            return Optional.empty();
        }
    }

    private void publishAnswer(LocalRanking ranking, SealedCut source, LocalTopK result) {
        Registration saved = Objects.requireNonNull(registration);
        var site = new LocalRanking.SiteFacts(
                siteId,
                saved.generation(),
                laggingSenderCount.getAsInt(),
                saved.catalog(),
                Objects.requireNonNull(time));
        ranking.publishAnswer(source, result, site, clockMs.getAsLong());
    }
}
