package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.SlackLevel;
import java.util.Map;

/** Rough costs in wire bits for an average site, with which the planner compares its options (journal/quantized-counts.md). */
final class CostModel {
    /** A level that changes takes 7 bits, and often changes back. */
    static final double LEVEL_CHANGE_BITS = 10;

    static final double ASSIGNMENT_BITS = 16;

    /** An estimate for each byte of a name that a site has not sent before. */
    static final double NAME_BITS_PER_BYTE = 4;

    /** A datagram takes 440 bits with its headers and retransmissions. The rest is a charge on the number of messages. */
    private static final double MESSAGE_BITS = 600;

    /** A round takes 1,500 bits. The rest is a charge on its delay. */
    private static final double ROUND_BITS = 10_000;

    /**
     * That charge is added again for each so many sites, up to the second number. With more sites, a round more often waits for a
     * lost packet, and late reports give a tick several verifications, each of which can meet a near-tie.
     */
    private static final double SITES_PER_ROUND_CHARGE = 60;

    private static final int MAX_CHARGED_SITES = 400;

    /** The charge on the leader's work for a plan. It grows with the square of the certificates, up to this many. */
    private static final double MAX_LEADER_BITS = 1600;

    private static final double MAX_LEADER_CERTIFICATES = 24_000;

    /** A round costs the leader as much as this many plans: it also commits, decodes and verifies the replies. */
    private static final double PLANS_PER_ROUND = 4;

    /** An index, a sign and a cell. */
    private static final double REPAIR_BITS = 10;

    /** The error of the slope adds this part to the variance of a residual. */
    private static final double SLOPE_ERROR_VARIANCE = 0.15;

    /** A slope lags behind a drifting rate. The variance of that error is this multiple of the variance of its change. */
    private static final double DRIFT_VARIANCE = 6;

    /** What a rounded count takes beyond its entropy, because rounding disturbs the slope, with a charge for decoding it in every tick. */
    private static final double ROUNDED_EXTRA_BITS = 0.7;

    /** What a rare event takes beyond the logarithm of its mean interval. */
    private static final double RARE_EVENT_EXTRA_BITS = 2.3;

    /** A step level saves nothing unless it rounds the count of an average site by this much. */
    private static final double MIN_USEFUL_ERROR = 0.7;

    /** A random walk that is sampled once a tick leaves a guard of m deviations after about (m + 0.6)^2 ticks. */
    private static final double GUARD_OVERSHOOT = 0.6;

    /** The error of the slope makes such exits this much more frequent. */
    private static final double SLOPE_ERROR_EXITS = 1.3;

    /** A key with fewer than one event in this many ticks needs proportionally fewer repairs. */
    private static final double RARE_KEY_TICKS = 4;

    private final int siteCount;
    private final Map<Key, Integer> sharedLevels;
    private final double planBits;
    private final double roundBits;

    CostModel(PlannerInput input) {
        siteCount = Math.max(1, input.getReachableCertificates().size());
        sharedLevels = input.sharedLevels();
        double load = Math.min(1, (double) siteCount * input.rankingCount() / MAX_LEADER_CERTIFICATES);
        double leaderBits = MAX_LEADER_BITS * load * load;

        planBits = MESSAGE_BITS + leaderBits;
        roundBits = ROUND_BITS * (1 + Math.min(siteCount, MAX_CHARGED_SITES) / SITES_PER_ROUND_CHARGE)
                + PLANS_PER_ROUND * leaderBits;
    }

    int getSiteCount() {
        return siteCount;
    }

    /** Returns the cost of a plan without its rules. */
    double getPlanBits() {
        return planBits;
    }

    double getRoundBits() {
        return roundBits;
    }

    /** Returns false if {@code level} is a step that rounds too little to shorten the key's reports. */
    boolean isUseful(Trend trend, int level) {
        return level == SlackLevel.EXACT || level > SlackLevel.MAX_STEP || getError(trend, level) > 0;
    }

    /** Returns the expected report bits a tick for a key at {@code level}. */
    double estimateReportBits(Trend trend, int level) {
        double deviation = trend.deviationSum / siteCount;
        double dispersion = trend.getDispersion();
        double eventsPerTick = (deviation / dispersion) * (deviation / dispersion);
        if (level > SlackLevel.MAX_STEP) {
            return REPAIR_BITS * estimateExitRate(trend, level) * Math.min(1, eventsPerTick * RARE_KEY_TICKS);
        }
        double error = getError(trend, level);
        double variance = deviation * deviation * (1 + SLOPE_ERROR_VARIANCE)
                + DRIFT_VARIANCE * trend.getAccelerationVariance() / siteCount / siteCount;
        Integer sharedLevel = sharedLevels.get(trend.key);
        if (sharedLevel != null) {
            variance = Math.min(variance, 2 * getRoundingVariance(getError(trend, sharedLevel)));
        }
        double step = 2 * error + 1;
        double bits =
                computeLog2(1 + 2 * Math.PI * Math.E * (variance + getRoundingVariance(error)) / (step * step)) / 2;
        // Where most ticks have no event, a count takes about the entropy of its events.
        return dispersion == 1 && eventsPerTick < 1 && eventsPerTick > 0
                ? Math.min(bits, eventsPerTick * (RARE_EVENT_EXTRA_BITS - computeLog2(eventsPerTick)))
                : bits + (error > 0 ? ROUNDED_EXTRA_BITS : 0);
    }

    /** Returns by how much a step level rounds the count of an average site. */
    private double getError(Trend trend, int level) {
        double error = trend.getWidth(level) / siteCount;
        return error < MIN_USEFUL_ERROR || trend.deviationSum < SlackLevel.MIN_ROUNDED_DEVIATION * siteCount
                ? 0
                : error;
    }

    private static double getRoundingVariance(double error) {
        return error * (error + 1) / 3;
    }

    /** Returns how often in a tick a site's count leaves a guard, by noise or by a change of rate. */
    private static double estimateExitRate(Trend trend, int level) {
        double multiple = SlackLevel.getMultiple(level);
        double noiseExits = SLOPE_ERROR_EXITS / ((multiple + GUARD_OVERSHOOT) * (multiple + GUARD_OVERSHOOT));
        double width = trend.getWidth(level);
        double driftExits = width == 0 ? 0 : Math.cbrt(trend.getAccelerationVariance() / (width * width));
        return Math.min(1, Math.max(noiseExits, driftExits));
    }

    private static double computeLog2(double value) {
        return Math.log(value) / Math.log(2);
    }
}
