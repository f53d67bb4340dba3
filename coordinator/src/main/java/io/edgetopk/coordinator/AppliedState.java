package io.edgetopk.coordinator;

import io.edgetopk.client.api.CoordinatorStatus.Statistics;
import io.edgetopk.coordinator.replication.LeaderTime;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.ProtocolStatistics;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What other threads may know of the protocol's state, as of the last applied entry. Immutable.
 *
 * @param unavailableReason why an answer is null
 * @param clusterId in hexadecimal, or null before initialization
 * @param expiry when the next stale flag is due
 */
record AppliedState(
        @Nullable PublishedAnswer answer,
        @Nullable PublishedAnswer reachableAnswer,
        String unavailableReason,
        @Nullable String clusterId,
        Statistics statistics,
        LeaderTime expiry) {

    static final AppliedState INITIAL = new AppliedState(
            null, null, "no log entry is applied yet", null, new Statistics(0, 0, 0, 0, 0), new LeaderTime(0, 0));

    /** Returns whether the stale flags are still true at {@code time}. Clocks of different terms do not compare. */
    boolean isValidAt(LeaderTime time) {
        return time.term() == expiry.term() && time.monotonicMs() < expiry.monotonicMs();
    }

    /**
     * Returns the current state of {@code protocol}. An unchanged answer keeps its encodings.
     *
     * @param term of the last applied entry, or 0 if it is unknown
     */
    AppliedState captureNext(CoordinatorProtocol protocol, long term) {
        PublishedAnswer nextAnswer = reuseOrPublish(answer, protocol.getAnswer());
        PublishedAnswer nextReachableAnswer = reuseOrPublish(reachableAnswer, protocol.getReachableAnswer());
        OptionalLong id = protocol.getClusterId();
        ProtocolStatistics statistics = protocol.getStatistics();
        return new AppliedState(
                nextAnswer,
                nextReachableAnswer,
                nextAnswer == null || nextReachableAnswer == null ? protocol.getUnavailableReason() : "",
                id.isPresent() ? HexFormat.of().toHexDigits(id.getAsLong()) : null,
                new Statistics(
                        statistics.tickMs(),
                        statistics.trackedEntries(),
                        statistics.watchedKeys(),
                        statistics.rounds(),
                        statistics.plans()),
                new LeaderTime(term, protocol.getAnswerExpiryMs()));
    }

    private static @Nullable PublishedAnswer reuseOrPublish(@Nullable PublishedAnswer previous, Optional<Answer> next) {
        return next.map(value -> previous != null && previous.getVersion() == value.version()
                        ? previous
                        : new PublishedAnswer(value))
                .orElse(null);
    }
}
