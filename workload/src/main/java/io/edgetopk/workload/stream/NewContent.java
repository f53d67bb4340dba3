package io.edgetopk.workload.stream;

/**
 * The keys that appear during a run: live video segments, objects that replace popular ones, and single-use keys.
 * Segments and new objects take alternate IDs from {@code firstKeyId} on, in order of appearance. Immutable.
 */
final class NewContent {
    private static final int SEGMENT_SECONDS = 6;
    private static final long SEGMENT_MS = SEGMENT_SECONDS * 1000L;
    private static final int OBJECT_LIFETIME_SECONDS = 600;
    private static final double CDN_VIDEO_SHARE = 0.1;

    /** Shares are compared with this many random bits. */
    private static final int SHARE_BITS = 24;

    private final RandomSequence replacementPhases;
    private final int firstKeyId;
    private final int channelCount;
    private final int replacedRankCount;
    private final long singleUseLimit;
    private final long videoLimit;

    /** @param headCount the number of most popular keys */
    NewContent(WorkloadSettings settings, RandomSequence replacementPhases, int firstKeyId, int headCount) {
        this.replacementPhases = replacementPhases;
        this.firstKeyId = firstKeyId;
        double videoShare = switch (settings.kind()) {
            case VIDEO -> 1;
            case CDN -> CDN_VIDEO_SHARE;
            default -> 0;
        };
        channelCount = videoShare > 0 ? settings.segmentsPerSecond() * SEGMENT_SECONDS : 0;
        replacedRankCount = settings.kind() == WorkloadKind.CDN ? headCount : 0;
        singleUseLimit = Math.round(settings.singleUseShare() * (1 << SHARE_BITS));
        videoLimit = singleUseLimit + Math.round(videoShare * ((1 << SHARE_BITS) - singleUseLimit));
    }

    boolean isEmpty() {
        return videoLimit == 0;
    }

    /** Returns the exclusive upper bound of all key IDs up to the end of {@code second}. */
    int getKeyIdLimit(int second) {
        long segmentCount = (second / SEGMENT_SECONDS + 2L) * channelCount;
        long objectCount = (second / OBJECT_LIFETIME_SECONDS + 1L) * replacedRankCount;
        return Math.toIntExact(firstKeyId + 2 * Math.max(segmentCount, objectCount));
    }

    /** Returns the key of an event at the stream time {@code timeMs} that would otherwise have the key {@code rank}. */
    int selectKey(int rank, long timeMs, long randomBits) {
        long draw = randomBits >>> (Long.SIZE - SHARE_BITS);
        if (draw < singleUseLimit) {
            return SiteStream.SINGLE_USE;
        } else if (draw < videoLimit) {
            return selectSegment(timeMs, (int) randomBits);
        } else if (rank >= replacedRankCount) {
            return rank;
        }
        long generation =
                (timeMs / 1000 + replacementPhases.getInt(rank, OBJECT_LIFETIME_SECONDS)) / OBJECT_LIFETIME_SECONDS;
        return generation == 0 ? rank : (int) (firstKeyId + 2 * ((generation - 1) * replacedRankCount + rank) + 1);
    }

    /** The audience grows linearly from 1 to 3 with the channel's number, whose distribution function is inverted. */
    private int selectSegment(long timeMs, int randomBits) {
        double uniform = Integer.toUnsignedLong(randomBits) * 0x1p-32;
        int channel = (int) (channelCount * (Math.sqrt(1 + 8 * uniform) - 1) / 2);
        long segment = (timeMs + channel * SEGMENT_MS / channelCount) / SEGMENT_MS;
        return (int) (firstKeyId + 2 * (segment * channelCount + channel));
    }
}
