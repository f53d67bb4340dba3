package io.edgetopk.benchmarks.wan.baseline;

/** Another way to get the exact, ordered top-k of one ranking in every tick. It pays for its messages on {@link Links}. */
interface Baseline {
    /** Exchanges the messages of one tick on the current counts, and returns the ranking as key indexes. */
    int[] runTick();
}
