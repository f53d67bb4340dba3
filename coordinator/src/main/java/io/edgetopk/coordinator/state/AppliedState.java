package io.edgetopk.coordinator.state;

import io.edgetopk.client.api.CoordinatorStatus.Statistics;
import io.edgetopk.coordinator.answer.RankingTrend;
import io.edgetopk.coordinator.replication.LeaderTime;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.ProtocolStatistics;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.period.ClockReading;
import io.edgetopk.protocol.coordinator.period.PeriodState;
import io.edgetopk.protocol.coordinator.query.QueryView;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What other threads may know of the protocol's state, as of the entry at {@code logIndex}. Immutable.
 *
 * @param isFromSnapshot true if the entries before this state were skipped
 * @param rankings by name, and empty before initialization
 * @param isCatalogKnown false while the cluster may still recover more rankings from its sites
 * @param isWithholdingAnswers true after a start of the whole group, until enough sites have reported
 * @param unavailableReason why a ranking has no answer
 * @param clusterId in hexadecimal, or null before initialization
 * @param expiry when the next stale flag is due
 */
public record AppliedState(
        long logIndex,
        boolean isFromSnapshot,
        SortedMap<String, PublishedRanking> rankings,
        boolean isCatalogKnown,
        boolean isWithholdingAnswers,
        String unavailableReason,
        @Nullable String clusterId,
        Statistics statistics,
        LeaderTime expiry,
        List<RegisteredSite> sites,
        int catalogVersion,
        PeriodState periods,
        QueryView queries) {

    public static final AppliedState INITIAL = new AppliedState(
            -1,
            true,
            Collections.emptySortedMap(),
            false,
            false,
            "no log entry is applied yet",
            null,
            new Statistics(0, 0, 0, 0, 0),
            new LeaderTime(0, 0),
            List.of(),
            0,
            PeriodState.INITIAL,
            QueryView.EMPTY);

    public ClockReading clock() {
        return periods.clock();
    }

    /** Returns the time of the entry, or this replica's while that is unknown. It must change no stored data. */
    public long estimateTimeMs() {
        return clock().timeMs().orElseGet(System::currentTimeMillis);
    }

    /** Returns whether the stale flags are still true at {@code time}. Clocks of different terms do not compare. */
    boolean isValidAt(LeaderTime time) {
        return time.term() == expiry.term() && time.monotonicMs() < expiry.monotonicMs();
    }

    /** Returns why no ranking can be read, or empty. A group that withholds its answers is ready, so that its sites get started. */
    public Optional<String> findNotReadyReason() {
        boolean isReady = (rankings.isEmpty() || isWithholdingAnswers)
                ? clusterId != null
                : rankings.values().stream()
                        .anyMatch(ranking -> ranking.answer() != null || ranking.currentAnswer() != null);
        return isReady ? Optional.empty() : Optional.of(unavailableReason);
    }

    /** Returns the version of each answer that has a stream. */
    public List<Long> collectVersions() {
        return rankings.values().stream()
                .flatMap(ranking -> Stream.concat(ranking.findAnswer().stream(), ranking.findCurrentAnswer().stream()))
                .map(Answer::version)
                .toList();
    }

    /** Returns the state for a reader that may see only the rankings in {@code names}. Its reason names no site. */
    public AppliedState selectRankings(Set<String> names) {
        var selected = new TreeMap<>(rankings);
        selected.keySet().retainAll(names);
        return new AppliedState(
                logIndex,
                isFromSnapshot,
                selected,
                isCatalogKnown,
                isWithholdingAnswers,
                "the cluster has no answer yet",
                clusterId,
                statistics,
                expiry,
                sites,
                catalogVersion,
                periods,
                queries);
    }

    public Set<Integer> collectRankingIds() {
        return rankings.values().stream().map(ranking -> ranking.view().id()).collect(Collectors.toSet());
    }

    public Optional<Answer> findAnswer(String rankingName) {
        return Optional.ofNullable(rankings.get(rankingName)).flatMap(PublishedRanking::findAnswer);
    }

    /**
     * Returns the current state of {@code protocol}.
     *
     * @param stamp of the last applied entry, or null after a snapshot
     * @param restoredTrends those of that snapshot, by the ranking's name
     */
    AppliedState captureNext(
            CoordinatorProtocol protocol,
            long nextLogIndex,
            @Nullable Stamp stamp,
            Map<String, RankingTrend> restoredTrends) {
        OptionalLong id = protocol.getClusterId();
        var nextRankings = new TreeMap<String, PublishedRanking>();
        Map<String, RankingStatus> views = id.isPresent() ? protocol.getRankings() : Map.of();
        if (id.isPresent()) {
            views.forEach((name, view) -> nextRankings.put(
                    name,
                    stamp == null
                            ? PublishedRanking.capture(name, view, rankings.get(name))
                            : PublishedRanking.capture(name, view, rankings.get(name), stamp)));
            restoredTrends.forEach((name, trend) ->
                    nextRankings.computeIfPresent(name, (unused, ranking) -> ranking.withTrend(trend)));
        }
        PeriodState nextPeriods = protocol.getPeriods(views);
        ProtocolStatistics next = protocol.getStatistics();
        return new AppliedState(
                nextLogIndex,
                stamp == null,
                nextRankings,
                protocol.isCatalogKnown(),
                protocol.isWithholdingAnswers(),
                protocol.getUnavailableReason(),
                id.isPresent() ? HexFormat.of().toHexDigits(id.getAsLong()) : null,
                new Statistics(next.tickMs(), next.trackedEntries(), next.watchedKeys(), next.rounds(), next.plans()),
                new LeaderTime(stamp == null ? 0 : stamp.term(), protocol.getAnswerExpiryMs()),
                nextPeriods.sites(),
                protocol.getCatalog().version(),
                nextPeriods,
                protocol.getQueries().captureView());
    }
}
