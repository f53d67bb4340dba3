package io.edgetopk.coordinator;

import io.edgetopk.coordinator.history.AnswerHistory;
import java.time.Duration;
import java.util.stream.Collectors;

/** Chooses the answers to store. The choice depends on the log alone, so that all replicas store the same ones. */
final class HistorySampler {
    private static final long INTERVAL_MS = Duration.ofMinutes(1).toMillis();

    private HistorySampler() {}

    /** Stores each ranking's first answer, and its answer at the first entry of each minute. */
    static void sampleAnswers(AppliedState previous, AppliedState current, AnswerHistory history) {
        if (current.clusterId() != null && !current.isFromSnapshot()) {
            history.setRankings(
                    current.rankings().values().stream()
                            .map(PublishedRanking::getHistoryDirectory)
                            .collect(Collectors.toSet()),
                    current.epochMs());
        }
        // Only a peer has the samples that a snapshot skips, and knows whether the entry after it began a minute.
        if (previous.isFromSnapshot() || current.isFromSnapshot()) {
            history.markIncomplete();
            return;
        }
        boolean isNewMinute = previous.epochMs() / INTERVAL_MS != current.epochMs() / INTERVAL_MS;
        for (PublishedRanking ranking : current.rankings().values()) {
            PublishedAnswer answer = ranking.answer();
            PublishedRanking before = previous.rankings().get(ranking.name());
            if (answer != null && (isNewMinute || before == null || before.answer() == null)) {
                history.addAnswer(ranking.getHistoryDirectory(), current.epochMs(), answer::getTopK);
            }
        }
    }
}
