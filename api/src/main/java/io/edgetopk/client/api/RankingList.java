package io.edgetopk.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/rankings}, in name order. */
public record RankingList(List<Ranking> rankings) {
    /**
     * One ranking. {@code status} and {@code version} are null before its first answer.
     *
     * @param counted the events that it has counted
     * @param skipped the events with a missing or invalid field
     * @param tooOld the events that were older than the window when they arrived
     * @param scope that of the current view
     * @param createdAt null if release 0.2 or 0.1 created the ranking
     * @param backfill null if the ranking counts from its creation
     */
    public record Ranking(
            String name,
            RankingSpec definition,
            TopK.@Nullable Status status,
            TopK.@Nullable BlockedReason blockedReason,
            @Nullable Long version,
            long counted,
            long skipped,
            long tooOld,
            TopK.@Nullable Scope scope,
            @Nullable Instant createdAt,
            @Nullable Backfill backfill) {}

    /**
     * How far the sites have filled a ranking from their retained records.
     *
     * @param countedFrom see {@link TopK}
     * @param progress from 0 to 1, which it is once no site is running
     * @param incompleteSites those that lack a part of the interval, and are unreachable or have not retained it
     */
    public record Backfill(Instant countedFrom, double progress, int runningSites, int incompleteSites) {}
}
