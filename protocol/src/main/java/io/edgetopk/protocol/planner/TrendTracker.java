package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import io.edgetopk.protocol.certificate.VerificationResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Sums the certificates into one {@link Trend} a key, and measures how fast popularity changes. Velocities come from
 * the certified slopes, never from differences of bounds, which jump when a guard or a border changes.
 */
final class TrendTracker {
    private static final double SMOOTHING = 0.1;
    private static final long MIN_SAMPLE_INTERVAL_MS = 900;

    /** A watched key's share of all events at the last sample, and the mean square of its relative change. */
    private record History(double share, double volatility) {}

    private Map<Key, History> histories = new HashMap<>();
    private double medianVolatility;
    private long sampledAtMs = Long.MIN_VALUE;
    private int sampledSiteCount;

    Map<Key, Trend> update(PlannerInput input) {
        Map<Key, Trend> trends = new HashMap<>();
        for (VerificationResult result : List.of(input.result(), input.reachableResult())) {
            result.candidates().forEach(bounds -> trends.computeIfAbsent(bounds.key(), Trend::new));
        }
        Trend borders = new Trend(Key.of("borders"));
        double progressPerTick = 0;
        int siteCount = 0;
        for (PlannerInput.Site site : input.sites()) {
            if (site.reachable()) {
                addReachableSite(site.certificate(), trends, borders);
                progressPerTick += (double) site.certificate().progressPerTick();
                siteCount++;
            } else {
                addLostSite(site.certificate(), trends, borders);
            }
        }
        if (progressPerTick > 0 && input.nowMs() - MIN_SAMPLE_INTERVAL_MS >= sampledAtMs) {
            sampleVolatility(input.reachableResult(), trends, progressPerTick, siteCount == sampledSiteCount);
            sampledAtMs = input.nowMs();
            sampledSiteCount = siteCount;
        }
        for (Trend trend : trends.values()) {
            trend.untracked = Math.max(0, trend.untracked + borders.untracked);
            trend.untrackedVelocity = Math.max(0, trend.untrackedVelocity + borders.untrackedVelocity);
            trend.unwatchedUpper += borders.untracked;
            trend.lostUpper += borders.lostUpper;
            History history = histories.get(trend.key);
            double volatility = history == null ? medianVolatility : (history.volatility() + medianVolatility) / 2;
            trend.accelerationVariance = volatility * trend.velocity * trend.velocity;
        }
        return trends;
    }

    /** Each key gets every border in the end, so an entry subtracts that of its site. */
    private static void addReachableSite(Certificate certificate, Map<Key, Trend> trends, Trend borders) {
        double border = (double) certificate.getBorder();
        double borderVelocity =
                FixedPointRatio.toDouble(certificate.limits().borderShare()) * certificate.progressPerTick();
        borders.untracked += border;
        borders.untrackedVelocity += borderVelocity;
        for (Entry entry : certificate.entries()) {
            Trend trend = trends.get(entry.key());
            if (trend == null) {
                continue;
            }
            double estimate = (double) certificate.getEstimate(entry);
            double deviation = certificate.getDeviation(entry);
            trend.estimate += estimate;
            trend.trackingSiteCount++;
            trend.velocity += certificate.getGrowthPerTick(entry);
            trend.deviationSum += deviation;
            trend.untracked -= border;
            trend.untrackedVelocity -= borderVelocity;
            trend.unwatchedUpper += Math.max(0, estimate + certificate.getUnwatchedGuardWidth(entry) - border);
        }
    }

    private static void addLostSite(Certificate certificate, Map<Key, Trend> trends, Trend borders) {
        long border = certificate.getBorder();
        borders.lostUpper += (double) border;
        for (Entry entry : certificate.entries()) {
            Trend trend = trends.get(entry.key());
            if (trend == null) {
                continue;
            }
            trend.lostLower += (double) certificate.getLowerBound(entry);
            trend.lostUpper += (double) (certificate.getUpperBound(entry) - border);
        }
    }

    /** Shares are comparable with the last sample's only over the same sites. */
    private void sampleVolatility(
            VerificationResult result, Map<Key, Trend> trends, double progressPerTick, boolean comparable) {
        Map<Key, History> updated = new HashMap<>();
        for (VerificationResult.Bounds bounds : result.candidates()) {
            Trend trend = trends.get(bounds.key());
            if (trend == null || trend.velocity == 0 || updated.size() > 4 * result.k() + 1000) {
                continue;
            }
            double share = trend.velocity / progressPerTick;
            History history = histories.getOrDefault(trend.key, new History(share, medianVolatility));
            double change = (share - history.share()) / Math.max(share, history.share());
            double weight = comparable ? SMOOTHING : 0;
            updated.put(
                    trend.key,
                    new History(share, history.volatility() + weight * (change * change - history.volatility())));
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
