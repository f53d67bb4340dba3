package io.edgetopk.workload.stream;

/**
 * The keys that appear during a run: live video segments, objects that replace popular ones, and single-use keys.
 * Segments and new objects take alternate IDs from {@code firstKeyId} on, in order of appearance. Immutable.
 */
public final class NewContent {
    public static final int OBJECT_LIFETIME_SECONDS = 600;

    private static final double CDN_VIDEO_SHARE = 0.1;
    private static final double CHANNELS_VIDEO_SHARE = 0.5;
    private static final double REPLAY_SHARE = 0.015;

    /** Shares are compared with this many random bits. */
    private static final int SHARE_BITS = 24;

    private static final int SHARE_SCALE = 1 << SHARE_BITS;

    private final RandomSequence replacementPhases;
    private final int firstKeyId;
    private final LiveChannels channels;
    private final int replacedRankCount;
    private final long singleUseLimit;
    private final long replayLimit;
    private final long videoLimit;

    /** @param headCount the number of most popular keys */
    NewContent(WorkloadSettings settings, RandomSequence replacementPhases, int firstKeyId, int headCount) {
        this.replacementPhases = replacementPhases;
        this.firstKeyId = firstKeyId;
        WorkloadKind kind = settings.kind();
        double videoShare = switch (kind) {
            case VIDEO, REPLAY -> 1;
            case CDN, CDN_CROWD -> CDN_VIDEO_SHARE;
            case CHANNELS -> CHANNELS_VIDEO_SHARE;
            default -> 0;
        };
        channels = new LiveChannels(
                videoShare > 0 ? settings.segmentsPerSecond() * LiveChannels.SEGMENT_SECONDS : 0,
                kind == WorkloadKind.CHANNELS,
                replacementPhases.derive("channel"));
        replacedRankCount = kind.isCdn() ? headCount : 0;
        singleUseLimit = Math.round(settings.singleUseShare() * SHARE_SCALE);
        long videoDrawCount = Math.round(videoShare * (SHARE_SCALE - singleUseLimit));
        replayLimit = singleUseLimit + (kind == WorkloadKind.REPLAY ? Math.round(REPLAY_SHARE * videoDrawCount) : 0);
        videoLimit = singleUseLimit + videoDrawCount;
    }

    public LiveChannels getChannels() {
        return channels;
    }

    /** Returns the share of the events, outside the flash crowd, that are for a segment that is playing. */
    public double getLiveShare() {
        return (double) (videoLimit - replayLimit) / SHARE_SCALE;
    }

    /** As {@link #getLiveShare()}, for any of the segments that {@link LiveChannels#getStartedSegmentCount} counts. */
    public double getReplayShare() {
        return (double) (replayLimit - singleUseLimit) / SHARE_SCALE;
    }

    /** As {@link #getLiveShare()}, for the Zipf catalogue. */
    public double getObjectShare() {
        return (double) (SHARE_SCALE - videoLimit) / SHARE_SCALE;
    }

    /** Returns whether the objects of the most popular ranks are replaced. */
    public boolean replacesObjects() {
        return replacedRankCount > 0;
    }

    /** Returns the age at stream time 0 of the first object of {@code rank}. */
    public int getInitialAgeSeconds(int rank) {
        return replacementPhases.getInt(rank, OBJECT_LIFETIME_SECONDS);
    }

    /** Returns the key ID of the object that has {@code rank} after {@code generation} replacements. */
    public int getObjectKeyId(int rank, long generation) {
        return generation == 0 ? rank : (int) (firstKeyId + 2 * ((generation - 1) * replacedRankCount + rank) + 1);
    }

    public int getSegmentKeyId(long segment) {
        return (int) (firstKeyId + 2 * segment);
    }

    boolean isEmpty() {
        return videoLimit == 0;
    }

    /** Returns the exclusive upper bound of all key IDs up to the end of {@code second}. */
    int getKeyIdLimit(int second) {
        long segmentCount = (second / LiveChannels.SEGMENT_SECONDS + 2L) * channels.getChannelCount();
        long objectCount = (second / OBJECT_LIFETIME_SECONDS + 1L) * replacedRankCount;
        return Math.toIntExact(firstKeyId + 2 * Math.max(segmentCount, objectCount));
    }

    /** Returns the key of an event at the stream time {@code timeMs} that would otherwise have the key {@code rank}. */
    int selectKey(int siteIndex, int rank, long timeMs, long randomBits) {
        long draw = randomBits >>> (Long.SIZE - SHARE_BITS);
        if (draw < singleUseLimit) {
            return SiteStream.SINGLE_USE;
        } else if (draw < videoLimit) {
            double uniform = Integer.toUnsignedLong((int) randomBits) * 0x1p-32;
            return getSegmentKeyId(
                    draw < replayLimit
                            ? (long) (uniform * (double) channels.getStartedSegmentCount(timeMs))
                            : channels.getSegment(channels.selectChannel(siteIndex, uniform), timeMs));
        } else if (rank >= replacedRankCount) {
            return rank;
        }
        return getObjectKeyId(rank, getGeneration(rank, timeMs / 1000));
    }

    /** Returns how often the object of {@code rank} has been replaced by the start of {@code second}. */
    long getGeneration(int rank, long second) {
        return rank < replacedRankCount ? (second + getInitialAgeSeconds(rank)) / OBJECT_LIFETIME_SECONDS : 0;
    }
}
