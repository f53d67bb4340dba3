package io.edgetopk.simulator.faults;

import java.util.List;
import java.util.random.RandomGenerator;

/** Distributions that {@link RandomGenerator} lacks. */
final class RandomChoices {
    private RandomChoices() {}

    static <T> T drawElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a value in {@code [min, max]} whose logarithm is uniform, so that every magnitude is equally likely. */
    static int drawLogUniform(RandomGenerator random, int min, int max) {
        return Math.min(max, (int) (min * Math.pow((max + 1.0) / min, random.nextDouble())));
    }

    static boolean drawChance(RandomGenerator random, double probability) {
        return random.nextDouble() < probability;
    }
}
