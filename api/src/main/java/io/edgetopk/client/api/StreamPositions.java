package io.edgetopk.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code POST /v1/positions}: how much of each stream, such as a file, the site's log has.
 *
 * @param processId new at each start of the site. Only a start can move a position back.
 * @param clockMs the monotonic clock of that process, for {@link SenderReport#clockMs}
 * @param keptLogs for each ended log of any site, the watermark up to which the cluster still counts it. A log that
 *     is absent has 0.
 * @param keptBeforeMs the time since the epoch before which one of those logs can have had this site's input, because the site was
 *     reset, or has received a merge. It is null if none can, and in release 0.5.
 * @param positions in the order of the request's streams
 */
public record StreamPositions(
        String site,
        String logId,
        String processId,
        long clockMs,
        Map<String, Long> keptLogs,
        @Nullable Long keptBeforeMs,
        List<Position> positions) {
    public static final int MAX_STREAM_COUNT = 1000;

    /** The request's body. */
    public record Query(List<String> streams) {}

    /** The log has the stream up to {@code offset}, since {@code watermark}. Both are 0 for an unknown stream. */
    public record Position(long offset, long watermark) {}
}
