package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import io.edgetopk.protocol.certificate.KeyTable;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.codec.Doubles;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Sums the certificates into one {@link Trend} a key, and measures how fast popularity changes. Velocities come from
 * the certified slopes, never from differences of bounds, which jump when a guard or a border changes.
 */
final class TrendTracker {
    /** A key's volatility is the mean of about ten samples. */
    private static final double SMOOTHING = 0.1;

    /** Less than the shortest tick, so that each tick is sampled once and its rounds are not. */
    private static final long MIN_SAMPLE_INTERVAL_MS = 900;

    /** Keys further below rank k than this have no history, and take the median volatility. */
    private static final int MAX_HISTORIES_BELOW_K = 1300;

    /** The offsets of a key get this part of its distance from rank k. The rest is for the sites at which it is reactivated. */
    private static final double HEADROOM_SHARE = 0.5;

    /** A key is inactive if its headroom lasts for this part of the counts' age. A steady key near rank k never is. */
    private static final double MIN_DORMANT_AGE_SHARE = 0.25;

    /** One task sums this many sites. The sums are rounded, so the division must not depend on the threads. */
    private static final int SITES_PER_TASK = 500;

    /** A key's share of all progress at the last sample, and the mean square of its relative change. */
    private record History(double share, double volatility) {}

    private Map<Key, History> histories = new HashMap<>();
    private double medianVolatility;
    private long sampledAtMs = Long.MIN_VALUE;
    private int sampledSiteCount;
    private final Consumer<List<Runnable>> runner;

    TrendTracker(Consumer<List<Runnable>> runner) {
        this.runner = runner;
    }

    /** {@code allowsDormancy} is true if a key without events would become dormant once it is not watched. */
    Map<Key, Trend> update(PlannerInput input, boolean allowsDormancy) {
        Map<Key, Trend> trends = new HashMap<>();
        for (VerificationResult result : List.of(input.result(), input.reachableResult())) {
            long kthCount = estimateKthCount(result);
            for (Bounds bounds : result.candidates()) {
                Trend trend = trends.computeIfAbsent(bounds.key(), Trend::new);
                trend.headroom = Math.min(trend.headroom, HEADROOM_SHARE * (kthCount - bounds.upper()));
            }
        }
        Trend[] trendsById = new Trend[input.keys().getIdLimit()];
        for (Trend trend : trends.values()) {
            int id = input.keys().findId(trend.key);
            if (id != KeyTable.NO_ID) {
                trendsById[id] = trend;
            }
        }
        Map<Trend, Trend> locatorTrends = findLocatorTrends(input.keys(), trendsById);
        addSites(input.sites(), trendsById);
        double progressPerTick = 0;
        double borderVelocity = 0;
        double lostBorderSum = 0;
        int siteCount = 0;
        for (PlannerInput.Site site : input.sites()) {
            Certificate certificate = site.certificate();
            if (site.reachable()) {

                progressPerTick += (double) certificate.progressPerTick();
                borderVelocity += getBorderVelocity(certificate);
                siteCount++;
            } else {

                lostBorderSum += (double) certificate.getBorder();
            }
        }
        addLocators(input, locatorTrends, siteCount);
        if (progressPerTick > 0 && input.nowMs() - MIN_SAMPLE_INTERVAL_MS >= sampledAtMs) {
            sampleVolatility(input.reachableResult(), trends, progressPerTick, siteCount == sampledSiteCount);
            sampledAtMs = input.nowMs();
            sampledSiteCount = siteCount;
        }
        double borderSum = input.getReachableBorderSum();

        double minDormantTicks = MIN_DORMANT_AGE_SHARE * input.getAgeTicks();
        for (Trend trend : trends.values()) {
            // Only a key with rare events can become dormant, and only such events cause headroom.
            boolean hasRareEvents = trend.growth > 0 && trend.growth < trend.trackingSiteCount * trend.getDispersion();
            trend.siteHeadroom = allowsDormancy && hasRareEvents ? trend.siteHeadroom : 0;
            trend.isInactive = allowsDormancy && trend.growth * minDormantTicks <= Math.max(0, trend.headroom);
            trend.untracked = Math.max(0, trend.untracked + borderSum);
            trend.untrackedVelocity = Math.max(0, trend.untrackedVelocity + borderVelocity);
            trend.lostUpper = Math.max(trend.lostLower, trend.lostUpper + lostBorderSum);
            trend.unwatchedSlack = allowsDormancy && trend.growth == 0 ? 0 : trend.unwatchedSlack;

            History history = histories.get(trend.key);
            trend.volatility = history == null ? medianVolatility : (history.volatility() + medianVolatility) / 2;
        }
        input.reachableResult()
                .candidates()
                .forEach(bounds -> addOffsets(bounds, Objects.requireNonNull(trends.get(bounds.key()))));
        for (Bounds bounds : input.result().candidates()) {
            Trend trend = Objects.requireNonNull(trends.get(bounds.key()));
            trend.hasLostOffsets =
                    bounds.dormantTotal() > 0 && trend.trackingSiteCount == siteCount && !trend.isDormant;
            if (trend.hasLostOffsets) {
                trend.lostUpper = (double) bounds.upper() - trend.entryUpper; // An offset replaces its site's border.
            }
        }
        return trends;
    }

    /** Returns the trend of the locator of each name in {@code trendsById} that has one, and adds those to the array. */
    private static Map<Trend, Trend> findLocatorTrends(KeyTable keys, Trend[] trendsById) {
        Map<Trend, Trend> locatorTrends = new HashMap<>();
        for (int id = 0; id < trendsById.length; id++) {
            int locatorId = trendsById[id] == null ? KeyTable.NO_ID : keys.findLocatorId(id);
            if (locatorId != KeyTable.NO_ID) {
                if (trendsById[locatorId] == null) {
                    trendsById[locatorId] = new Trend(trendsById[id].key);
                }
                locatorTrends.put(trendsById[id], trendsById[locatorId]);
            }
        }
        return locatorTrends;
    }

    /** A locator's entries count for a name only at the sites that lack its own. The verifier's estimate shows which part that is. */
    private static void addLocators(PlannerInput input, Map<Trend, Trend> locatorTrends, int siteCount) {
        Map<Key, Long> estimates = new HashMap<>();
        if (!locatorTrends.isEmpty()) {
            input.reachableResult()
                    .candidates()
                    .forEach(bounds -> estimates.put(bounds.key(), bounds.estimate() - bounds.dormantTotal()));
        }
        locatorTrends.forEach((trend, locator) -> {
            Long estimate = estimates.get(trend.key);
            double share =
                    estimate == null || locator.estimate == 0 ? 1 : (estimate - trend.estimate) / locator.estimate;
            trend.addLocator(locator, Math.max(0, Math.min(1, share)), siteCount);
        });
    }

    /** Leaves the offsets out. They can lift the k-th estimate above every count, and new offsets would then get above rank k too. */
    private static long estimateKthCount(VerificationResult result) {
        return result.getRanking().stream().allMatch(bounds -> bounds.dormantTotal() == 0)
                ? result.getKthEstimate()
                : result.candidates().stream()
                        .map(bounds -> bounds.estimate() - bounds.dormantTotal())
                        .sorted(Comparator.reverseOrder())
                        .skip(result.k() - 1L)
                        .findFirst()
                        .orElse(0L);
    }

    private void addSites(List<PlannerInput.Site> sites, Trend[] trendsById) {
        int[] ids = IntStream.range(0, trendsById.length)
                .filter(id -> trendsById[id] != null)
                .toArray();
        Trend[][] parts = new Trend[(sites.size() + SITES_PER_TASK - 1) / SITES_PER_TASK][];
        runner.accept(IntStream.range(0, parts.length)
                .<Runnable>mapToObj(index -> () -> {
                    parts[index] = index == 0 ? trendsById : createEmptyTrends(trendsById, ids);
                    sites.subList(SITES_PER_TASK * index, Math.min(sites.size(), SITES_PER_TASK * (index + 1)))
                            .forEach(site -> addSite(site, parts[index]));
                })
                .toList());
        for (int index = 1; index < parts.length; index++) {
            for (int id : ids) {
                addSums(trendsById[id], parts[index][id]);
            }
        }
    }

    private static Trend[] createEmptyTrends(Trend[] trendsById, int[] ids) {
        Trend[] trends = new Trend[trendsById.length];
        for (int id : ids) {
            trends[id] = new Trend(trendsById[id].key);
        }
        return trends;
    }

    private static void addSite(PlannerInput.Site site, Trend[] trends) {
        if (site.reachable()) {
            addReachableSite(site.certificate(), site.indexed().keyIds(), trends);
        } else {
            addLostSite(site.certificate(), site.indexed().keyIds(), trends);
        }
    }

    /** Adds every field that {@link #addSite} changes. */
    private static void addSums(Trend trend, Trend part) {
        trend.estimate += part.estimate;
        trend.entryUpper += part.entryUpper;
        trend.trackingSiteCount += part.trackingSiteCount;
        trend.growth += part.growth;
        trend.variance += part.variance;
        trend.expiry += part.expiry;
        trend.deviationSum += part.deviationSum;
        trend.untracked += part.untracked;
        trend.siteHeadroom += part.siteHeadroom;
        trend.untrackedVelocity += part.untrackedVelocity;
        trend.unwatchedSlack += part.unwatchedSlack;
        trend.lostLower += part.lostLower;
        trend.lostUpper += part.lostUpper;
    }

    /** The caller adds all borders to each key, so an entry subtracts that of its site. */
    private static void addReachableSite(Certificate certificate, int[] keyIds, Trend[] trends) {
        double border = (double) certificate.getBorder();
        double borderVelocity = getBorderVelocity(certificate);
        Entry entry = certificate.createEntryView();
        for (int index = 0; index < keyIds.length; index++) {
            Trend trend = trends[keyIds[index]];
            if (trend == null) {
                continue;
            }
            long estimate = certificate.getEstimate(entry.moveTo(index));
            double deviation = certificate.getDeviation(entry);
            trend.estimate += (double) estimate;
            trend.entryUpper += (double) certificate.getUpperBound(estimate, certificate.getGuardWidth(entry));
            trend.trackingSiteCount++;
            trend.growth += certificate.getGrowthPerTick(entry);
            trend.variance += deviation * deviation;
            if (certificate.coverage().hasWindow()) {
                trend.expiry += certificate.getExpiryShare(entry) * certificate.progressPerTick();
            }
            trend.deviationSum += deviation;
            trend.untracked -= border;
            trend.siteHeadroom += Limits.MAX_HEADROOM_BORDER_RATIO * border;
            trend.untrackedVelocity -= borderVelocity;
            trend.unwatchedSlack +=
                    Doubles.max(border - (double) estimate, (double) certificate.getUnwatchedGuardWidth(entry));
        }
    }

    private static void addLostSite(Certificate certificate, int[] keyIds, Trend[] trends) {
        Entry entry = certificate.createEntryView();
        long border = certificate.getBorder();
        for (int index = 0; index < keyIds.length; index++) {
            Trend trend = trends[keyIds[index]];
            if (trend != null) {
                entry.moveTo(index);
                trend.lostLower += (double) certificate.getLowerBound(entry);
                trend.lostUpper += (double) (certificate.getUpperBound(entry) - border);
            }
        }
    }

    /** An offset takes the place of its site's border. */
    private static void addOffsets(Bounds bounds, Trend trend) {
        if (bounds.dormantTotal() > 0) {
            double untracked = Math.max(0, (double) (bounds.upper() - bounds.dormantTotal()) - trend.entryUpper);
            trend.untrackedVelocity *= untracked / Math.max(1, trend.untracked);
            trend.untracked = untracked;
            trend.isDormant = true;
            trend.estimate += (double) bounds.dormantTotal();
        }
    }

    private static double getBorderVelocity(Certificate certificate) {
        return FixedPointRatio.toDouble(certificate.limits().borderShare()) * certificate.progressPerTick();
    }

    /** Shares are comparable with the last sample's only over the same sites. */
    private void sampleVolatility(
            VerificationResult result, Map<Key, Trend> trends, double progressPerTick, boolean comparable) {
        Map<Key, History> updated = new HashMap<>();
        for (Bounds bounds : result.candidates()) {
            Trend trend = trends.get(bounds.key());
            if (trend == null || trend.growth == 0 || updated.size() > result.k() + MAX_HISTORIES_BELOW_K) {
                continue;
            }
            double share = trend.growth / progressPerTick;
            History history = histories.getOrDefault(trend.key, new History(share, medianVolatility));
            double change = (share - history.share()) / Math.max(share, history.share());
            double gain = comparable ? SMOOTHING : 0;
            updated.put(
                    trend.key,
                    new History(share, history.volatility() + gain * (change * change - history.volatility())));
        }
        histories = updated;
        double[] ranked = result.getRanking().stream()
                .map(bounds -> updated.get(bounds.key()))
                .filter(Objects::nonNull)
                .mapToDouble(History::volatility)
                .sorted()
                .toArray();
        medianVolatility = ranked.length == 0 ? 0 : ranked[ranked.length / 2];
    }
}
