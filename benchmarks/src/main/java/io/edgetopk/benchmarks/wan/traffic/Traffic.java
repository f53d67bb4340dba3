package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.workload.stream.Workload;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The traffic of {@code edgetopk load} at all sites, sampled by interval instead of by event. Cuts may be found and read on
 * any thread, and each site may seal them on its own. For all else, callers on several threads synchronize on this object.
 */
public final class Traffic {
    /** Popularity is constant within one sampled interval. Only the history before the run has such long ones. */
    static final long MAX_INTERVAL_MS = 20_000;

    /** Divided by k, about a third of the share that a border has in Zipf traffic. */
    private static final double MIN_TAIL_SHARE_TIMES_K = 0.01;

    /** The tables at which a site spills, with the memory limit of 1 GiB for one ranking and of 2 GiB for several. */
    private static final long SPILL_BYTES = 600L << 20;

    private static final long SHARED_SPILL_BYTES = 1216L << 20;
    private static final int TABLE_BYTES_PER_KEY = 26;

    /** At most this part of the events has a recurring key that is not in memory. */
    private static final double NEW_KEY_SHARE = 0.25;

    private final TrafficSpec spec;
    private final long startEpochMs;
    private final ModelledKeys keys;
    private final SplittableRandom random;
    private final List<SiteTraffic> sites;

    /**
     * Samples the events up to {@code startEpochMs}, which is time 0 of the run.
     *
     * @param initialRankings by name, the rankings that count from the first event
     */
    public Traffic(TrafficSpec spec, long seed, long startEpochMs, Map<String, RankingDefinition> initialRankings) {
        this.spec = spec;
        this.startEpochMs = startEpochMs;
        Workload workload = spec.createWorkload(seed);
        keys = new ModelledKeys(workload, spec);
        random = new SplittableRandom(seed);
        List<IntervalSampler> samplers = Stream.generate(() -> new IntervalSampler(workload, keys, random.split()))
                .limit(spec.samplerCount)
                .toList();
        sites = IntStream.range(0, spec.siteCount)
                .mapToObj(site -> new SiteTraffic(this, site, samplers.get(site % samplers.size())))
                .toList();
        initialRankings.forEach(
                (name, definition) -> sites.forEach(site -> site.addRanking(name, definition, getOriginEpochMs())));
        // All sites advance together, because the workload caches only the latest steps of its drift.
        for (long epochMs = getOriginEpochMs(); epochMs < startEpochMs; ) {
            epochMs = Math.min(startEpochMs, epochMs + MAX_INTERVAL_MS);
            advanceSites(epochMs, spec.isSamplerUsed);
        }
    }

    /** Samples the events of the selected samplers' sites up to {@code epochMs}. No site may seal a cut meanwhile. */
    public void advanceSites(long epochMs, IntPredicate isSamplerSelected) {
        IntStream.range(0, spec.samplerCount)
                .filter(isSamplerSelected)
                .parallel()
                .forEach(samplerIndex -> {
                    for (int site = samplerIndex; site < sites.size(); site += spec.samplerCount) {
                        sites.get(site).advanceTo(epochMs);
                    }
                });
    }

    public static String getSiteId(int siteIndex) {
        return "s" + (siteIndex + 1);
    }

    public static int getSiteIndex(String siteId) {
        return Integer.parseInt(siteId, 1, siteId.length(), 10) - 1;
    }

    public List<SiteTraffic> getSites() {
        return sites;
    }

    public KeyTable getKeyTable() {
        return keys.table;
    }

    /** Adds the recurring keys that occur until {@code epochMs} to the key table now, so that its size is known. */
    public void reserveKeys(long epochMs) {
        keys.reserveKeys(epochMs - getOriginEpochMs());
    }

    public long getStartEpochMs() {
        return startEpochMs;
    }

    /** Returns the seconds from the start of the run to {@code epochMs}. */
    public double toRunSeconds(long epochMs) {
        return (double) (epochMs - startEpochMs) / 1000;
    }

    /** Returns the time of the first event. */
    long getOriginEpochMs() {
        return startEpochMs - 1000L * spec.ageSeconds;
    }

    TrafficSpec.CutListener getCutListener() {
        return spec.cutListener;
    }

    /** Returns true if a site with {@code rankingCount} rankings spills after {@code eventCount} events. */
    boolean fillsMemory(long eventCount, int rankingCount) {
        double keyCount = spec.singleUseShare * (double) eventCount
                + Math.min(spec.keyCount, NEW_KEY_SHARE * (double) eventCount);
        return keyCount * (spec.keyBytes + TABLE_BYTES_PER_KEY + rankingCount)
                > (rankingCount > 1 ? SHARED_SPILL_BYTES : SPILL_BYTES);
    }

    double getMinTailShare() {
        return MIN_TAIL_SHARE_TIMES_K / spec.k;
    }

    int getRetainedCutCount() {
        return spec.retainedCutCount;
    }

    boolean followsSearchThreshold() {
        return spec.followsSearchThreshold;
    }

    ProjectionCounter createCounter(Projection projection) {
        return new ProjectionCounter(projection, keys.table, random.split());
    }
}
