package io.edgetopk.benchmarks.wan.traffic;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;

/**
 * An adversary that keeps the totals of 300 keys within 3 counts of a target just above rank k, so that they compete
 * for the last ranks in a new random order in every tick.
 *
 * <p>Such totals need coordination between sites, so the crowd advances in global steps: the first site that seals a
 * cut in a tick starts a step, and the cuts of the other sites in that tick include the same step.
 */
final class FlashCrowd {
    static final int KEY_COUNT = 300;
    private static final double CLIMB_SECONDS = 30;
    private static final int MAX_DISTANCE = 3;
    private static final double MAX_STEP_AGE_SECONDS = 0.5;

    private final TrafficSpec spec;
    private final Catalogue catalogue;
    private final SplittableRandom random;
    private final PoissonSampler poisson;
    private final long[][] counts;
    private final long[] totals = new long[KEY_COUNT];
    private final boolean[] hasCurrentStep;
    private double stepSeconds;

    FlashCrowd(TrafficSpec spec, Catalogue catalogue, SplittableRandom random) {
        this.spec = spec;
        this.catalogue = catalogue;
        this.random = random;
        this.poisson = new PoissonSampler(random);
        this.counts = new long[spec.siteCount][KEY_COUNT];
        this.hasCurrentStep = new boolean[spec.siteCount];
    }

    /** Returns the counts of the crowd's keys at {@code site}. {@code target} gives the total to aim at. */
    long[] getCounts(int site, double seconds, DoubleSupplier target) {
        double activeSeconds = seconds - spec.extraKeysStartSeconds;
        boolean active = activeSeconds > 0 && activeSeconds <= spec.extraKeysDurationSeconds;
        if (active && (hasCurrentStep[site] || seconds - stepSeconds > MAX_STEP_AGE_SECONDS)) {
            long total = (long) (target.getAsDouble() * Math.min(1, activeSeconds / CLIMB_SECONDS));
            for (int key = 0; key < KEY_COUNT; key++) {
                distribute(key, total + random.nextInt(MAX_DISTANCE + 1) - totals[key]);
            }
            Arrays.fill(hasCurrentStep, false);
            stepSeconds = seconds;
        }
        hasCurrentStep[site] = true;
        return counts[site];
    }

    /** Adds exactly {@code increment} events of {@code key}, with Poisson noise at each site. */
    private void distribute(int key, long increment) {
        if (increment <= 0) {
            return;
        }
        var weights = new double[spec.siteCount];
        Arrays.setAll(weights, site -> catalogue.getKeyRates(site)[spec.modelledKeyCount + key]);
        double scale = increment / Arrays.stream(weights).sum();
        var increments = new long[spec.siteCount];
        Arrays.setAll(increments, site -> poisson.draw(weights[site] * scale));
        for (long excess = Arrays.stream(increments).sum() - increment; excess != 0; ) {
            int site = random.nextInt(spec.siteCount);
            if (excess < 0 || increments[site] > 0) {
                increments[site] -= Long.signum(excess);
                excess -= Long.signum(excess);
            }
        }
        for (int site = 0; site < spec.siteCount; site++) {
            counts[site][key] += increments[site];
        }
        totals[key] += increment;
    }
}
