package io.edgetopk.client.ship;

import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.ship.KafkaCluster.Range;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The last time at which one partition's high watermark was at an offset that is shipped now. */
final class KafkaLag {
    /** The partition's end was requested at {@code timeNs}, when it had been read up to {@code readOffset}. */
    private record Query(CompletableFuture<Range> range, long timeNs, long readOffset) {}

    private @Nullable Query query;

    /** The end of the partition at {@code awaitedAtNs}, until it is shipped. */
    private long awaitedOffset = Long.MAX_VALUE;

    private long awaitedAtNs;
    private long backlogCount;
    private OptionalLong completeAtNs = OptionalLong.empty();

    boolean hasQuery() {
        return query != null;
    }

    void setQuery(CompletableFuture<Range> range, long timeNs, long readOffset) {
        query = new Query(range, timeNs, readOffset);
    }

    /** Call it when the offsets have got another meaning. */
    void discardOffsets() {
        query = null;
        awaitedOffset = Long.MAX_VALUE;
    }

    /** Notes that the partition is shipped up to {@code shippedOffset}, and uses the answer to the query if it has arrived. */
    void updateLag(long shippedOffset) {
        if (shippedOffset >= awaitedOffset) {
            completeAtNs = OptionalLong.of(awaitedAtNs);
            awaitedOffset = Long.MAX_VALUE;
        }
        Query answered = query;
        if (answered == null || !answered.range().isDone()) {
            return;
        }
        query = null;
        long endOffset =
                KafkaTopic.findRange(answered.range()).map(Range::endOffset).orElse(-1L);
        if (endOffset < answered.readOffset()) {
            return; // A failure, or a truncation that the consumer has not noticed yet.
        }
        backlogCount = Math.max(0, endOffset - shippedOffset);
        if (shippedOffset >= endOffset) {
            completeAtNs = OptionalLong.of(answered.timeNs());
            awaitedOffset = Long.MAX_VALUE;
        } else if (awaitedOffset == Long.MAX_VALUE) {
            awaitedOffset = endOffset;
            awaitedAtNs = answered.timeNs();
        }
    }

    long getBacklogCount() {
        return backlogCount;
    }

    /** Returns {@link SenderReport#lagMs}. */
    @Nullable
    Long getLagMs(long nowNs) {
        return completeAtNs.isPresent() ? TimeUnit.NANOSECONDS.toMillis(nowNs - completeAtNs.getAsLong()) : null;
    }
}
