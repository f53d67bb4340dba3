package io.edgetopk.workload.stream;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The number of events of one site in each second of stream time, and how many of them are the flash crowd's. */
public final class SiteSchedule {
    private static final int MS_PER_SECOND = 1000;
    private static final double LOAD_NOISE_SIGMA = 0.05;

    /** Above the crowd's global share, so that a site can make up for rounding and noise. */
    private static final double MAX_CROWD_SHARE = 0.75;

    private final Workload workload;
    private final double siteShare;
    private final RandomSequence loadNoise;
    private final RandomSequence burstRotations;

    /** The number of events before each second. */
    private final LongArrayList startPositions = LongArrayList.of(0);

    /** The number of the flash crowd's events before each second. */
    private final LongArrayList crowdStartPositions = LongArrayList.of(0);

    SiteSchedule(Workload workload, int siteIndex, RandomSequence random) {
        this.workload = workload;
        this.siteShare = workload.getSiteShare(siteIndex);
        loadNoise = random.derive("load noise");
        burstRotations = random.derive("burst rotation");
    }

    /** Returns the number of events that are due within {@code timeMs} of the start of the stream. */
    public long getPositionAt(long timeMs) {
        int second = Math.toIntExact(timeMs / MS_PER_SECOND);
        long start = getStartPosition(second);
        return start + (getStartPosition(second + 1) - start) * (timeMs % MS_PER_SECOND) / MS_PER_SECOND;
    }

    /** Returns how many of the events before {@code position} are the flash crowd's. */
    public long getCrowdPosition(long position) {
        int second = findSecond(position);
        long crowdStart = getCrowdStartPosition(second);
        long crowdEnd = getCrowdStartPosition(second + 1);
        if (crowdEnd == crowdStart) {
            return crowdStart;
        }
        long offset = position - getStartPosition(second);
        long spacing = getBurstSpacing(second);
        int crowdSize = workload.getCrowdSize();
        return Math.min(crowdEnd, crowdStart + offset / spacing * crowdSize + Math.min(crowdSize, offset % spacing));
    }

    /** Returns which of the flash crowd's keys, from 0, its event at {@code crowdPosition} has. */
    public int getCrowdKeyIndex(long crowdPosition) {
        int crowdSize = workload.getCrowdSize();
        return (int) ((crowdPosition + burstRotations.getInt(crowdPosition / crowdSize, crowdSize)) % crowdSize);
    }

    /** Returns the number of the flash crowd's bursts in {@code second}. The last may be incomplete. */
    long getBurstCount(int second) {
        long crowdEventCount = getCrowdStartPosition(second + 1) - getCrowdStartPosition(second);
        return (crowdEventCount + workload.getCrowdSize() - 1) / workload.getCrowdSize();
    }

    /** Returns the distance between the first positions of two bursts, in a {@code second} that has any. */
    long getBurstSpacing(int second) {
        return (getStartPosition(second + 1) - getStartPosition(second)) / getBurstCount(second);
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
