package io.edgetopk.coordinator;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One ranking as of an applied entry, with the encodings of its answers. An answer is null until its first version. */
record PublishedRanking(
        String name,
        RankingStatus view,
        @Nullable PublishedAnswer answer,
        @Nullable PublishedAnswer reachableAnswer,
        @Nullable PublishedAnswer prefixAnswer) {

    /** An answer that is unchanged since {@code previous} keeps its encodings. */
    static PublishedRanking capture(String name, RankingStatus view, @Nullable PublishedRanking previous) {
        PublishedRanking base = previous != null && previous.view.id() == view.id()
                ? previous
                : new PublishedRanking(name, view, null, null, null);
        return new PublishedRanking(
                name,
                view,
                reuseOrPublish(base.answer, view.answer()),
                reuseOrPublish(base.reachableAnswer, view.reachableAnswer()),
                reuseOrPublish(base.prefixAnswer, view.prefixAnswer()));
    }

    Optional<Answer> findAnswer() {
        return Optional.ofNullable(answer).map(PublishedAnswer::getAnswer);
    }

    String getHistoryDirectory() {
        return name + "." + view.id();
    }

    RankingList.Ranking createSummary() {
        Optional<TopK> current = Optional.ofNullable(answer).map(PublishedAnswer::getTopK);
        return new RankingList.Ranking(
                name,
                Json.MAPPER.convertValue(view.definition().toFields(), RankingSpec.class),
                current.map(TopK::status).orElse(null),
                current.map(TopK::blockedReason).orElse(null),
                current.map(TopK::version).orElse(null),
                view.eventCounts().counted(),
                view.eventCounts().skipped(),
                view.eventCounts().tooOld(),
                null,
                null);
    }

    private static @Nullable PublishedAnswer reuseOrPublish(@Nullable PublishedAnswer previous, @Nullable Answer next) {
        if (next == null) {
            return null;
        }
        return previous != null && previous.getVersion() == next.version() ? previous : new PublishedAnswer(next);
    }
}
