package io.edgetopk.coordinator.state;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.answer.AnswerConverter;
import io.edgetopk.coordinator.answer.PublishedAnswer;
import io.edgetopk.coordinator.answer.RankingTrend;
import io.edgetopk.coordinator.history.PeriodHistory;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.ranking.Window;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One ranking as of an applied entry, with the encodings of its answers. An answer is null until its first version.
 *
 * @param currentAnswerWithRates the version of {@code currentAnswer}, with what {@code trend} adds to it
 */
public record PublishedRanking(
        String name,
        RankingStatus view,
        @Nullable PublishedAnswer answer,
        @Nullable PublishedAnswer reachableAnswer,
        @Nullable PublishedAnswer prefixAnswer,
        @Nullable PublishedAnswer currentAnswer,
        @Nullable PublishedAnswer currentAnswerWithRates,
        RankingTrend trend) {

    /** Returns the ranking as of a snapshot, which has no stamp. */
    public static PublishedRanking capture(String name, RankingStatus view, @Nullable PublishedRanking previous) {
        return capture(name, view, previous, new Stamp(RankingTrend.NO_TERM, 0, 0));
    }

    /** An answer that is unchanged since {@code previous} keeps its encodings. */
    public static PublishedRanking capture(
            String name, RankingStatus view, @Nullable PublishedRanking previous, Stamp stamp) {
        PublishedRanking base =
                previous != null && previous.view.id() == view.id() && previous.view.createdAtMs() == view.createdAtMs()
                        ? previous
                        : new PublishedRanking(name, view, null, null, null, null, null, RankingTrend.EMPTY);
        PublishedAnswer current = reuseOrPublish(base.currentAnswer, view.currentAnswer(), view);
        boolean isNew = current != null && !current.equals(base.currentAnswer);
        RankingTrend trend = current != null && isNew ? base.trend.withAnswer(current.getAnswer(), stamp) : base.trend;
        return new PublishedRanking(
                name,
                view,
                reuseOrPublish(base.answer, view.answer(), view),
                reuseOrPublish(base.reachableAnswer, view.reachableAnswer(), view),
                reuseOrPublish(base.prefixAnswer, view.prefixAnswer(), view),
                current,
                current == null ? null : isNew ? addRates(view, current, trend) : base.currentAnswerWithRates,
                trend);
    }

    /** {@code restored} ends with the current answer, if there is one. */
    PublishedRanking withTrend(RankingTrend restored) {
        PublishedAnswer withRates = currentAnswer == null ? null : addRates(view, currentAnswer, restored);
        return new PublishedRanking(
                name, view, answer, reachableAnswer, prefixAnswer, currentAnswer, withRates, restored);
    }

    public Optional<Answer> findCurrentAnswer() {
        return Optional.ofNullable(currentAnswer).map(PublishedAnswer::getAnswer);
    }

    public Optional<Answer> findAnswer() {
        return Optional.ofNullable(answer).map(PublishedAnswer::getAnswer);
    }

    public String getHistoryDirectory() {
        return PeriodHistory.getSampleDirectory(name, view.id());
    }

    /** Returns the history's directory for the answers of whole calendar periods. */
    public String getPeriodDirectory() {
        return PeriodHistory.getPeriodDirectory(name, view.id());
    }

    public RankingList.Ranking createSummary() {
        Optional<Answer> current = findAnswer();
        return new RankingList.Ranking(
                name,
                Json.MAPPER.convertValue(view.definition().toFields(), RankingSpec.class),
                current.map(Answer::status)
                        .map(status -> TopK.Status.valueOf(status.name()))
                        .orElse(null),
                current.map(Answer::blockedReason)
                        .map(reason -> TopK.BlockedReason.valueOf(reason.name()))
                        .orElse(null),
                current.map(Answer::version).orElse(null),
                view.eventCounts().counted(),
                view.eventCounts().skipped(),
                view.eventCounts().tooOld(),
                findCurrentAnswer()
                        .map(Answer::scope)
                        .map(scope -> TopK.Scope.valueOf(scope.name()))
                        .orElse(null),
                AnswerConverter.convertCreationTime(view.createdAtMs()),
                Optional.ofNullable(view.backfill())
                        .map(backfill -> new RankingList.Backfill(
                                Instant.ofEpochMilli(backfill.countedFromMs()),
                                backfill.share(),
                                backfill.runningSiteCount(),
                                backfill.incompleteSiteCount()))
                        .orElse(null));
    }

    private static PublishedAnswer addRates(RankingStatus view, PublishedAnswer current, RankingTrend trend) {
        // A sliding window steps too often for an interval without expiry.
        boolean hasKeyRates = !(view.definition().window() instanceof Window.Sliding);
        boolean isWeighted = view.definition().projection().weightField() != null;
        return new PublishedAnswer(
                current.getAnswer(),
                () -> trend.addRates(current.getTopK(), hasKeyRates, isWeighted),
                () -> trend.addRates(current.getSummary().getTopK(), hasKeyRates, isWeighted));
    }

    private static @Nullable PublishedAnswer reuseOrPublish(
            @Nullable PublishedAnswer previous, @Nullable Answer next, RankingStatus view) {
        if (next == null) {
            return null;
        }
        long createdAtMs = view.createdAtMs();
        long countedFromMs = view.getCountedFromMs();
        return previous != null && previous.getVersion() == next.version()
                ? previous
                : new PublishedAnswer(
                        next,
                        () -> AnswerConverter.convertAnswer(next, createdAtMs, countedFromMs),
                        () -> AnswerConverter.summarizeAnswer(next, createdAtMs, countedFromMs));
    }
}
