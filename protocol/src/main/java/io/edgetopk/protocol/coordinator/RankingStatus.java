package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.coordinator.state.BackfillProgress;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import org.jspecify.annotations.Nullable;

/**
 * One ranking as readers see it. An answer is null until its first version.
 *
 * @param id tells the ranking from a deleted one of the same name
 * @param createdAtMs {@link RankingCatalog#UNKNOWN_TIME} if an old release has created it
 * @param eventCounts summed over the sites, each up to five seconds old
 * @param adopted true once every reachable site that can report this ranking has done so
 * @param backfill null if the ranking counts from its creation
 */
public record RankingStatus(
        int id,
        RankingDefinition definition,
        long createdAtMs,
        @Nullable Answer answer,
        @Nullable Answer reachableAnswer,
        @Nullable Answer prefixAnswer,
        @Nullable Answer currentAnswer,
        EventCounts eventCounts,
        boolean adopted,
        @Nullable BackfillProgress backfill) {

    /** Creates the status of a ranking without a backfill. */
    public RankingStatus(
            int id,
            RankingDefinition definition,
            long createdAtMs,
            @Nullable Answer answer,
            @Nullable Answer reachableAnswer,
            @Nullable Answer prefixAnswer,
            @Nullable Answer currentAnswer,
            EventCounts eventCounts,
            boolean adopted) {
        this(
                id,
                definition,
                createdAtMs,
                answer,
                reachableAnswer,
                prefixAnswer,
                currentAnswer,
                eventCounts,
                adopted,
                null);
    }

    public long getCountedFromMs() {
        return backfill == null ? createdAtMs : backfill.countedFromMs();
    }

    static RankingStatus capture(RankingState ranking, RankingDefinition definition, RankingCatalog.Entry entry) {
        return new RankingStatus(
                ranking.id,
                definition,
                entry.createdAtMs(),
                ranking.publication.getAnswer(),
                ranking.reachablePublication.getAnswer(),
                ranking.prefixPublication.getAnswer(),
                ranking.currentView.getAnswer(),
                ranking.sumEventCounts(),
                ranking.isAdopted(),
                ranking.getBackfillProgress());
    }

    RankingStatus withoutAnswers() {
        return new RankingStatus(id, definition, createdAtMs, null, null, null, null, eventCounts, adopted, backfill);
    }
}
