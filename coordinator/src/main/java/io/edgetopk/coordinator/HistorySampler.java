package io.edgetopk.coordinator;

import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.Window;
import java.time.Duration;
import java.util.stream.Collectors;

/** Chooses the answers to store. The choice depends on the log alone, so that all replicas store the same ones. */
final class HistorySampler {
    private static final long INTERVAL_MS = Duration.ofMinutes(1).toMillis();

    interface SampleConsumer {
        void acceptSample(PublishedRanking ranking, long timeMs, PublishedAnswer answer);
    }

    private HistorySampler() {}

    static void sampleAnswers(AppliedState previous, AppliedState current, AnswerHistory history) {
        if (current.clusterId() != null && !current.isFromSnapshot()) {
            history.setRankings(
                    current.rankings().values().stream()
                            .map(PublishedRanking::getHistoryDirectory)
                            .collect(Collectors.toSet()),
                    current.epochMs(),
                    current.featureLevel());
        }
        // Only a peer has the samples that a snapshot skips, and knows whether the entry after it began a minute.
        if (previous.isFromSnapshot() || current.isFromSnapshot()) {
            history.markIncomplete();
            return;
        }
        forEachSample(previous, current, (ranking, timeMs, answer) -> {
            var unused = history.addAnswer(ranking.getHistoryDirectory(), timeMs, answer::getTopK);
        });
    }

    /** Selects each ranking's first answer, its answer at the first entry of each minute, and the last of each calendar period. */
    static void forEachSample(AppliedState previous, AppliedState current, SampleConsumer consumer) {
        boolean isNewMinute = previous.epochMs() / INTERVAL_MS != current.epochMs() / INTERVAL_MS;
        for (PublishedRanking ranking : current.rankings().values()) {
            PublishedAnswer answer = ranking.answer();
            PublishedRanking before = previous.rankings().get(ranking.name());
            if (before != null
                    && before.answer() != null
                    && ranking.view().definition().window() instanceof Window.Calendar) {
                long startMs = getWindowStartMs(ranking);
                long previousStartMs = getWindowStartMs(before);
                if (startMs > previousStartMs && previousStartMs != Coverage.NO_WINDOW) {
                    consumer.acceptSample(ranking, startMs - 1, before.answer());
                }
            }
            if (answer != null && (isNewMinute || before == null || before.answer() == null)) {
                consumer.acceptSample(ranking, current.epochMs(), answer);
            }
        }
    }

    /** Returns the latest start among the sites. */
    private static long getWindowStartMs(PublishedRanking ranking) {
        return ranking.findAnswer().stream()
                .flatMap(answer -> answer.sites().stream())
                .mapToLong(Answer.Site::windowStartMs)
                .max()
                .orElse(Coverage.NO_WINDOW);
    }
}
