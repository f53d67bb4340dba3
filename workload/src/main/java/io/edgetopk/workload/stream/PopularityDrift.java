package io.edgetopk.workload.stream;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An Ornstein-Uhlenbeck walk of each popular key's log popularity, with one step a second, shared by all sites. It
 * starts at 0. Thread-safe.
 */
final class PopularityDrift {
    private static final double SIGMA = 0.5;
    private static final double TIME_CONSTANT_SECONDS = 600;
    private static final double DECAY = StrictMath.exp(-1 / TIME_CONSTANT_SECONDS);
    private static final double STEP_SIGMA = SIGMA * StrictMath.sqrt(1 - DECAY * DECAY);
    private static final int CACHE_SIZE = 256;

    @SuppressWarnings("ArrayRecordComponent") // Never compared, and the arrays are not modified.
    private record Step(int index, double[] logFactors, double[] factors) {}

    private final RandomSequence random;
    private final int keyCount;

    /** In access order, so that sites at different stream times each find their previous step. */
    private final Map<Integer, Step> cache = new LinkedHashMap<>(CACHE_SIZE, 0.75f, true);

    PopularityDrift(RandomSequence random, int keyCount) {
        this.random = random;
        this.keyCount = keyCount;
    }

    /** Returns a copy of {@code weights} with the first {@code keyCount} scaled as after {@code stepCount} steps. */
    double[] scaleWeights(double[] weights, int stepCount) {
        double[] scaled = weights.clone();
        if (stepCount > 0) {
            double[] factors = getStep(stepCount).factors();
            for (int key = 0; key < keyCount; key++) {
                scaled[key] *= factors[key];
            }
        }
        return scaled;
    }

    private synchronized Step getStep(int index) {
        Step step = cache.get(index);
        if (step == null) {
            step = computeStep(index);
            cache.put(index, step);
            if (cache.size() > CACHE_SIZE) {
                cache.remove(cache.keySet().iterator().next());
            }
        }
        return step;
    }

    private Step computeStep(int index) {
        Step earlier = cache.values().stream()
                .filter(step -> step.index() < index)
                .max(Comparator.comparingInt(Step::index))
                .orElseGet(() -> new Step(0, new double[keyCount], new double[0]));
        double[] logFactors = earlier.logFactors().clone();
        for (int step = earlier.index() + 1; step <= index; step++) {
            RandomSequence noise = random.derive(step);
            for (int key = 0; key < keyCount; key++) {
                logFactors[key] = DECAY * logFactors[key] + STEP_SIGMA * noise.getNormal(key);
            }
        }
        double[] factors = new double[keyCount];
        for (int key = 0; key < keyCount; key++) {
            factors[key] = StrictMath.exp(logFactors[key]);
        }
        return new Step(index, logFactors, factors);
    }
}
