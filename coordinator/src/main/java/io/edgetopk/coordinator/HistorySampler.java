package io.edgetopk.coordinator;

import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.protocol.ranking.Window;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the answers to store. The choice depends on the log alone, so that all replicas store the same ones. */
final class HistorySampler {
    static final long INTERVAL_MS = Duration.ofMinutes(1).toMillis();

    interface SampleConsumer {
        void acceptSample(PublishedRanking ranking, long timeMs, PublishedAnswer answer);
    }

    /** The latest state whose time was known. */
    private @Nullable AppliedState timed;

    void sampleAnswers(AppliedState previous, AppliedState current, AnswerHistory history) {
        if (current.clusterId() != null && !current.isFromSnapshot()) {
            history.setRankings(
                    current.rankings().values().stream()
                            .flatMap(ranking -> Stream.of(ranking.getHistoryDirectory(), ranking.getPeriodDirectory()))
                            .collect(Collectors.toSet()),
                    current.clock().getExpiryTimeMs(),
                    current.featureLevel());
        }
        // Only a peer has the samples that a snapshot skips, or that fall between it and the first known time.
        boolean isFirstTime = timed == null && current.clock().findTimeMs().isPresent();
        if (current.isFromSnapshot() || previous.isFromSnapshot() || isFirstTime) {
            history.markIncomplete();
        }
        forEachSample(previous, current, (ranking, timeMs, answer) -> {
            var unused = history.addAnswer(ranking.getHistoryDirectory(), timeMs, answer::getTopK);
        });
    }

    /**
     * Selects each ranking's current view as it stood when a minute or its period began. A first answer, and the first after a minute
     * without entries, are stored at their own times.
     */
    void forEachSample(AppliedState previous, AppliedState current, SampleConsumer consumer) {
        AppliedState before = current.isFromSnapshot() ? null : timed;
        OptionalLong time = current.clock().findTimeMs();
        timed = time.isPresent() ? current : before;
        if (current.featureLevel() < 3) {
            PreviousReleaseSampler.forEachSample(previous, current, consumer);
            return;
        }
        if (before == null || time.isEmpty()) {
            return;
        }
        long nowMs = time.getAsLong();
        long beforeMs = before.clock().findTimeMs().orElseThrow();
        long minuteMs = nowMs - Math.floorMod(nowMs, INTERVAL_MS);
        for (PublishedRanking ranking : current.rankings().values()) {
            PublishedAnswer earlier = Optional.ofNullable(before.rankings().get(ranking.name()))
                    .filter(old -> old.view().id() == ranking.view().id())
                    .map(PublishedRanking::currentAnswer)
                    .orElse(null);
            // An offset from UTC can have seconds.
            long boundaryMs = ranking.view().definition().window() instanceof Window.Calendar calendar
                    ? Math.max(minuteMs, calendar.getStartMs(nowMs))
                    : minuteMs;
            if (earlier == null || nowMs - beforeMs > INTERVAL_MS) {
                Optional.ofNullable(ranking.currentAnswer())
                        .ifPresent(answer -> consumer.acceptSample(ranking, nowMs, answer));
            } else if (beforeMs < boundaryMs) {
                consumer.acceptSample(ranking, boundaryMs, earlier);
            }
        }
    }
}
