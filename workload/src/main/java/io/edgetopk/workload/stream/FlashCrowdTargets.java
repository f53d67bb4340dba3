package io.edgetopk.workload.stream;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.stream.DoubleStream;

/**
 * The global count that each key of the flash crowd should have at each second. Thread-safe.
 *
 * <p>The count climbs to the expected count of an ordinary key a little above rank k, and then follows it, so the k-th
 * rank falls inside the crowd. The climb takes 30 s, or longer if the crowd would otherwise exceed 60% of the traffic.
 */
final class FlashCrowdTargets {
    private static final int CLIMB_SECONDS = 30;
    private static final double MAX_TRAFFIC_SHARE = 0.6;

    private final Workload workload;
    private final int targetRank;
    private final double[] globalWeights;

    /** The expected global counts of the most popular ordinary keys after {@code targetCounts.size()} seconds. */
    private final double[] expectedCounts;

    /** The final counts of the objects that have been replaced. Video segments are left out: each lasts only seconds. */
    private final DoubleArrayList replacedCounts = new DoubleArrayList();

    private final DoubleArrayList targetCounts = new DoubleArrayList();

    FlashCrowdTargets(Workload workload) {
        this.workload = workload;
        expectedCounts = new double[workload.getBuckets().getHeadCount()];
        int k = workload.getK();
        targetRank = Math.min(k - Math.min(k / 5, workload.getCrowdSize() / 3), expectedCounts.length);
        globalWeights = new double[workload.getBuckets().copyWeights().length];
        for (int site = 0; site < workload.getSiteCount(); site++) {
            addShares(workload.createWeights(site), workload.getSiteShare(site), globalWeights);
        }
    }

    /** Returns the count of each key of the crowd, summed over all sites, at the end of {@code second}. */
    synchronized double getTargetCount(int second) {
        while (targetCounts.size() <= second) {
            appendSecond();
        }
        return targetCounts.getDouble(second);
    }

    private void appendSecond() {
        int second = targetCounts.size();
        double eventCount = workload.getGlobalRate(second);
        double previous = second == 0 ? 0 : targetCounts.getDouble(second - 1);
        double target = 0;
        int elapsedSeconds = second + 1 - workload.getSettings().flashStartSeconds();
        if (elapsedSeconds > 0) {
            double[] sorted = DoubleStream.concat(DoubleStream.of(expectedCounts), replacedCounts.doubleStream())
                    .sorted()
                    .toArray();
            double climbed = sorted[sorted.length - targetRank] * Math.min(1, (double) elapsedSeconds / CLIMB_SECONDS);
            target = Math.min(climbed, previous + MAX_TRAFFIC_SHARE * eventCount / workload.getCrowdSize());
        }
        targetCounts.add(target);
        double ordinaryEventCount = eventCount - (target - previous) * workload.getCrowdSize();
        NewContent content = workload.getNewContent();
        addShares(
                workload.applyDrift(globalWeights, second),
                ordinaryEventCount * content.getObjectShare(),
                expectedCounts);
        for (int rank = 0; rank < expectedCounts.length; rank++) {
            if (content.getGeneration(rank, second + 1) != content.getGeneration(rank, second)) {
                replacedCounts.add(expectedCounts[rank]);
                expectedCounts[rank] = 0;
            }
        }
    }

    /** Divides {@code amount} in proportion to {@code weights}, and adds the leading shares to {@code sums}. */
    private static void addShares(double[] weights, double amount, double[] sums) {
        double totalWeight = 0;
        for (double weight : weights) {
            totalWeight += weight;
        }
        for (int index = 0; index < sums.length; index++) {
            sums[index] += amount * weights[index] / totalWeight;
        }
    }
}
