package io.edgetopk.workload.stream;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The number of events of one site in each second of stream time, and how many of them are the flash crowd's. */
final class SiteSchedule {
    private static final double LOAD_NOISE_SIGMA = 0.05;

    /** Above the crowd's global share, so that a site can make up for rounding and noise. */
    private static final double MAX_CROWD_SHARE = 0.75;

    private final Workload workload;
    private final double siteShare;
    private final RandomSequence loadNoise;

    /** The number of events before each second. */
    private final LongArrayList startPositions = LongArrayList.of(0);

    /** The number of the flash crowd's events before each second. */
    private final LongArrayList crowdStartPositions = LongArrayList.of(0);

    SiteSchedule(Workload workload, int siteIndex, RandomSequence loadNoise) {
        this.workload = workload;
        this.siteShare = workload.getSiteShare(siteIndex);
        this.loadNoise = loadNoise;
    }

    long getStartPosition(int second) {
        extendTo(second);
        return startPositions.getLong(second);
    }

    long getCrowdStartPosition(int second) {
        extendTo(second);
        return crowdStartPositions.getLong(second);
    }

    /** Returns the second that holds the event at the zero-based {@code position}. */
    int findSecond(long position) {
        while (startPositions.getLong(startPositions.size() - 1) <= position) {
            appendSecond();
        }
        int index = Arrays.binarySearch(startPositions.elements(), 0, startPositions.size(), position);
        return index >= 0 ? index : -index - 2;
    }

    private void extendTo(int second) {
        while (startPositions.size() <= second) {
            appendSecond();
        }
    }

    private void appendSecond() {
        int second = startPositions.size() - 1;
        double rate = siteShare * workload.getGlobalRate(second) * loadNoise.getLogNormal(second, LOAD_NOISE_SIGMA);
        long eventCount = Math.max(1, Math.round(rate));
        startPositions.add(startPositions.getLong(second) + eventCount);

        int crowdSize = workload.getCrowdSize();
        long crowdStart = crowdStartPositions.getLong(second);
        long crowdTarget = crowdSize * Math.round(siteShare * workload.getCrowdTargetCount(second));
        long maxCrowdEventCount = (long) (MAX_CROWD_SHARE * eventCount);
        if (crowdSize > 0 && maxCrowdEventCount >= crowdSize) {
            maxCrowdEventCount -= maxCrowdEventCount % crowdSize;
        }
        crowdStartPositions.add(Math.min(crowdTarget, crowdStart + maxCrowdEventCount));
    }
}
