package io.edgetopk.benchmarks.wan;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** The delays from the acknowledgement of events to the first answer that counts them. Times are seconds of the run. */
public final class DelayRecorder {
    static final double PROMISED_SECONDS = 2;

    /** For each site, the time up to which its events have appeared; infinite if it is not measured. */
    private final double[] visibleUntilSeconds;

    private final int histogramStartSecond;
    private final DelayHistogram histogram = new DelayHistogram();

    /** The longest delay of the events that were acknowledged in each second. */
    private final DoubleArrayList maxDelays = new DoubleArrayList();

    /**
     * Measures the events of {@code sites} from {@code startSeconds} on. The histogram has those from {@code
     * histogramStartSecond} on.
     */
    public DelayRecorder(BitSet sites, double startSeconds, int histogramStartSecond) {
        visibleUntilSeconds = new double[sites.length()];
        Arrays.setAll(visibleUntilSeconds, site -> sites.get(site) ? startSeconds : Double.POSITIVE_INFINITY);
        this.histogramStartSecond = histogramStartSecond;
    }

    /** Records that the events of {@code site} up to {@code untilSeconds} are visible at {@code nowSeconds}. */
    void addEvents(int site, double untilSeconds, double nowSeconds) {
        if (site >= visibleUntilSeconds.length || untilSeconds <= visibleUntilSeconds[site]) {
            return;
        }
        double fromSeconds = visibleUntilSeconds[site];
        visibleUntilSeconds[site] = untilSeconds;
        maxDelays.size(Math.max(maxDelays.size(), (int) untilSeconds + 1));
        for (int second = (int) fromSeconds; second < untilSeconds; second++) {
            maxDelays.set(second, Math.max(maxDelays.getDouble(second), nowSeconds - Math.max(second, fromSeconds)));
        }
        if (untilSeconds > histogramStartSecond) {
            histogram.addUniform(nowSeconds - untilSeconds, nowSeconds - Math.max(fromSeconds, histogramStartSecond));
        }
    }

    /** Records the events that are late and still not visible, with their delay until {@code nowSeconds}. */
    public void addOverdueEvents(double nowSeconds) {
        for (int site = 0; site < visibleUntilSeconds.length; site++) {
            addEvents(site, nowSeconds - PROMISED_SECONDS, nowSeconds);
        }
    }

    /** Returns the longest delay of the events that were acknowledged in {@code [fromSecond, toSecond)}. */
    public double getMaxSeconds(int fromSecond, int toSecond) {
        return maxDelays.doubleStream().limit(toSecond).skip(fromSecond).max().orElse(0);
    }

    /** Returns how many seconds from {@code fromSecond} on had an event that was late. */
    long countLateSeconds(int fromSecond) {
        return maxDelays
                .doubleStream()
                .skip(fromSecond)
                .filter(delay -> delay > PROMISED_SECONDS)
                .count();
    }

    double getQuantileSeconds(double quantile) {
        return histogram.getQuantileSeconds(quantile);
    }
}
