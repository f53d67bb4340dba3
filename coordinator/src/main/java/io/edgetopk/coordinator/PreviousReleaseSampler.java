package io.edgetopk.coordinator;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.Window;

/**
 * Chooses the answers that release 0.2 stores. It applies when the entries of that release are replayed, so that
 * its stored history stays as it is.
 */
final class PreviousReleaseSampler {
    private PreviousReleaseSampler() {}

    /** Selects each ranking's first answer, its answer at the first entry of each minute, and the last of each calendar period. */
    static void forEachSample(AppliedState previous, AppliedState current, HistorySampler.SampleConsumer consumer) {
        if (previous.isFromSnapshot() || current.isFromSnapshot()) {
            return;
        }
        long nowMs = current.clock().getLeaderTimeMs();
        boolean isNewMinute =
                previous.clock().getLeaderTimeMs() / HistorySampler.INTERVAL_MS != nowMs / HistorySampler.INTERVAL_MS;
        for (PublishedRanking ranking : current.rankings().values()) {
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
            if (ranking.answer() != null && (isNewMinute || before == null || before.answer() == null)) {
                consumer.acceptSample(ranking, nowMs, ranking.answer());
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
