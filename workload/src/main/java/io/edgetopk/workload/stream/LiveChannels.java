package io.edgetopk.workload.stream;

import java.util.Arrays;

/**
 * The channels of live video and their audiences. Each channel starts a segment every 6 s, and the starts are evenly
 * staggered. A segment's number is its index in the channel times the number of channels, plus the channel. Immutable.
 */
public final class LiveChannels {
    static final int SEGMENT_SECONDS = 6;
    public static final long SEGMENT_MS = SEGMENT_SECONDS * 1000L;

    private static final double REGIONAL_AUDIENCE_SPREAD = 100;

    /** If channels are regional, one in this many is still watched everywhere. */
    private static final int GLOBAL_CHANNEL_INTERVAL = 5;

    private final int channelCount;

    /** For each region, the share of its viewers that watch the channels up to each index. Empty unless regional. */
    private final double[][] cumulativeShares;

    LiveChannels(int channelCount, boolean isRegional, RandomSequence random) {
        this.channelCount = channelCount;
        cumulativeShares = new double[isRegional ? Workload.REGION_COUNT : 0][];
        Arrays.setAll(cumulativeShares, region -> computeCumulativeShares(region, random));
    }

    public int getChannelCount() {
        return channelCount;
    }

    /** Returns the share of the live requests at site {@code siteIndex} that are for {@code channel}. */
    public double getShare(int siteIndex, int channel) {
        if (cumulativeShares.length == 0) {
            return (1 + (2.0 * channel + 1) / channelCount) / (2.0 * channelCount);
        }
        double[] shares = cumulativeShares[siteIndex % Workload.REGION_COUNT];
        return shares[channel] - (channel == 0 ? 0 : shares[channel - 1]);
    }

    /** Returns the number of the segment that {@code channel} plays at the stream time {@code timeMs}. */
    public long getSegment(int channel, long timeMs) {
        return (timeMs + getLeadMs(channel)) / SEGMENT_MS * channelCount + channel;
    }

    /** Returns the stream time at which the channel of {@code segment} starts its next one. */
    public long getSegmentEndMs(long segment) {
        return (segment / channelCount + 1) * SEGMENT_MS - getLeadMs((int) (segment % channelCount));
    }

    /** Returns a number below which every segment has started at {@code timeMs}. */
    public long getStartedSegmentCount(long timeMs) {
        return (timeMs / SEGMENT_MS + 1) * channelCount;
    }

    /** Inverts the distribution function. Unless regional, the audience grows linearly from 1 to 3 with the channel. */
    int selectChannel(int siteIndex, double uniform) {
        if (cumulativeShares.length == 0) {
            return (int) (channelCount * (Math.sqrt(1 + 8 * uniform) - 1) / 2);
        }
        int index = Arrays.binarySearch(cumulativeShares[siteIndex % Workload.REGION_COUNT], uniform);
        return index >= 0 ? index : -index - 1;
    }

    private long getLeadMs(int channel) {
        return channel * SEGMENT_MS / channelCount;
    }

    /** A regional channel has the same total audience as a global one, so it has more viewers at each of its sites. */
    private double[] computeCumulativeShares(int region, RandomSequence random) {
        double[] shares = new double[channelCount];
        double sum = 0;
        for (int channel = 0; channel < channelCount; channel++) {
            double exponent = (double) random.getInt(2L * channel, Integer.MAX_VALUE) / Integer.MAX_VALUE;
            double audience = StrictMath.pow(REGIONAL_AUDIENCE_SPREAD, exponent);
            if (channel % GLOBAL_CHANNEL_INTERVAL == 0) {
                sum += audience;
            } else if (random.getInt(2L * channel + 1, Workload.REGION_COUNT) == region) {
                sum += audience * Workload.REGION_COUNT;
            }
            shares[channel] = sum;
        }
        for (int channel = 0; channel < channelCount; channel++) {
            shares[channel] /= sum;
        }
        return shares;
    }
}
