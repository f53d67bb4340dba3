package io.edgetopk.benchmarks.wan.traffic;

import java.util.Arrays;
import java.util.SplittableRandom;

/** How the rate of each key changes with time: a factor that is constant for one second and the same at all sites. */
final class Popularity {
    private static final double DRIFT_TIME_CONSTANT_SECONDS = 600;
    private static final double SEGMENT_DECAY_SECONDS = 3;

    private final TrafficSpec spec;
    private final SplittableRandom random;
    private final MeanRevertingWalk[] walks;
    private final double[] factors;
    private final double[] integralsAtStep;
    private double stepSeconds;
    private double[] latestIntegrals;
    private double latestSeconds;

    Popularity(TrafficSpec spec, int keyCount, SplittableRandom random) {
        this.spec = spec;
        this.random = random;
        walks = new MeanRevertingWalk[spec.driftSigma > 0 ? spec.modelledKeyCount : 0];
        Arrays.setAll(walks, key -> new MeanRevertingWalk(spec.driftSigma, DRIFT_TIME_CONSTANT_SECONDS, random));
        factors = new double[keyCount];
        boolean crowd = spec.extraKeys == TrafficSpec.ExtraKeys.FLASH_CROWD;
        Arrays.fill(factors, 0, crowd ? spec.modelledKeyCount : keyCount, 1);
        integralsAtStep = new double[keyCount];
        stepSeconds = -spec.initialAgeSeconds;
        latestIntegrals = new double[keyCount];
        latestSeconds = stepSeconds;
        updateFactors();
    }

    /** Returns each factor's integral from the first event to {@code seconds}, which must not decrease. Immutable. */
    double[] integrateTo(double seconds) {
        if (seconds > latestSeconds) {
            for (; stepSeconds + 1 <= seconds; updateFactors()) {
                Arrays.setAll(integralsAtStep, key -> integralsAtStep[key] + factors[key]);
                stepSeconds++;
            }
            latestIntegrals = new double[factors.length];
            for (int key = 0; key < factors.length; key++) {
                latestIntegrals[key] = integralsAtStep[key] + factors[key] * (seconds - stepSeconds);
            }
            latestSeconds = seconds;
        }
        return latestIntegrals;
    }

    private void updateFactors() {
        for (int key = 0; key < walks.length; key++) {
            factors[key] = walks[key].advance(1, random);
        }
        if (spec.extraKeys == TrafficSpec.ExtraKeys.LIVE_SEGMENTS) {
            // A segment receives in a few seconds what a constant key has received when the segments start.
            double integral = spec.initialAgeSeconds + spec.extraKeysStartSeconds;
            double decay = Math.exp(-1 / SEGMENT_DECAY_SECONDS);
            for (int key = spec.modelledKeyCount; key < factors.length; key++) {
                double ageSeconds = stepSeconds - spec.extraKeysStartSeconds - (key - spec.modelledKeyCount);
                factors[key] = ageSeconds < 0 ? 0 : integral * (1 - decay) * Math.pow(decay, ageSeconds);
            }
        }
    }
}
