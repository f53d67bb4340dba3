package io.edgetopk.coordinator;

import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.ranking.Window;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores and finds the answers of calendar periods. A final answer is stored at its period's last millisecond, and any
 * other one millisecond before, so that the replicas' union by time keeps both.
 */
final class PeriodHistory {
    private final AnswerHistory history;

    PeriodHistory(AnswerHistory history) {
        this.history = history;
    }

    /** Completes once the answer is durable. */
    CompletableFuture<Void> addAnswer(PublishedRanking ranking, PeriodAnswer answer) {
        long timeMs = getStorageTime(answer.periodEnd(), answer.isFinal()).toEpochMilli();
        return history.addAnswer(ranking.getPeriodDirectory(), timeMs, answer::answer);
    }

    /** Stores a final answer unless a peer has another one, or may have. Completes once either is durable. */
    CompletableFuture<Void> addLateAnswer(PublishedRanking ranking, PeriodAnswer answer) {
        long timeMs = getStorageTime(answer.periodEnd(), true).toEpochMilli();
        return history.addLateAnswer(ranking.getPeriodDirectory(), timeMs, answer.answer());
    }

    /** Returns the period's stored answer, or else what is proved of it now, or else its last current view. */
    CompletableFuture<Optional<PeriodAnswer>> findAnswer(
            AppliedState state, PublishedRanking ranking, Window window, long timeMs) {
        Instant start = Instant.ofEpochMilli(window.getPaneStartMs(timeMs));
        Instant end = Instant.ofEpochMilli(window.getPaneEndMs(timeMs));
        return history.awaitWrites().thenCompose(ignored -> {
            // Evaluated before the files are read, because a copy can complete in between.
            boolean mayBeOnAbsentMember = isAnswerExpected(state, ranking, end)
                    && !history.isCopiedFromAllMembers(ranking.getPeriodDirectory());
            return findFirst(
                    findFirst(
                            findStoredAnswer(ranking, start, end, true),
                            () -> findStoredAnswer(ranking, start, end, false)),
                    () -> mayBeOnAbsentMember
                            ? Futures.failAsUnavailable(AnswerHistory.ABSENT_MEMBER_REASON)
                            : findUnstoredAnswer(state, ranking, start, end));
        });
    }

    /** Returns true if the period that ends at {@code end} has been closed, and is within the retention. */
    private boolean isAnswerExpected(AppliedState state, PublishedRanking ranking, Instant end) {
        ClosingPeriod closing = state.closings().get(ranking.name());
        long endMs = end.toEpochMilli();
        return closing != null
                && endMs <= closing.window().startMs()
                && endMs > Math.max(ranking.view().createdAtMs(), history.getOldestTimeMs());
    }

    private CompletableFuture<Optional<PeriodAnswer>> findStoredAnswer(
            PublishedRanking ranking, Instant start, Instant end, boolean isFinal) {
        Instant time = getStorageTime(end, isFinal);
        return history.findAnswer(ranking.getPeriodDirectory(), time, time)
                .thenApply(stored -> stored.map(answer -> new PeriodAnswer(answer, start, end, isFinal, List.of())));
    }

    private CompletableFuture<Optional<PeriodAnswer>> findUnstoredAnswer(
            AppliedState state, PublishedRanking ranking, Instant start, Instant end) {
        ClosingPeriod closing = state.closings().get(ranking.name());
        Optional<PeriodAnswer> oldest = Optional.ofNullable(closing).flatMap(period -> period.findAnswer(ranking));
        if (oldest.filter(proved -> proved.periodStart().equals(start)
                        && !proved.answer().sites().isEmpty())
                .isPresent()) {
            // A later proof of a final answer can differ from the first, which is the one that is stored.
            return oldest.get().isFinal()
                    ? Futures.failAsUnavailable("this replica has not stored the period's final answer yet")
                    : CompletableFuture.completedFuture(oldest);
        }
        boolean isClosed =
                closing == null || start.toEpochMilli() < closing.window().startMs();
        List<String> awaitedIds = closing == null || isClosed
                ? List.of()
                : oldest.map(PeriodAnswer::awaitedSites)
                        .filter(ids -> !ids.isEmpty()
                                && state.clock().estimateTimeMs()
                                        >= end.toEpochMilli()
                                                + closing.window().calendar().graceMs())
                        .orElseGet(() -> listActiveSites(state, ranking));
        return findLastView(ranking, start, end)
                .thenCompose(view -> isClosed && view.isPresent()
                        ? checkRetained(ranking, end).thenApply(isRetained -> view.filter(unused -> isRetained))
                        : CompletableFuture.completedFuture(view))
                .thenApply(view -> view.map(answer -> new PeriodAnswer(answer, start, end, false, awaitedIds)));
    }

    /**
     * Completes with false if the history begins at {@code end} or later. The period's final answer may then have expired,
     * while the sample at {@code end} is in the next hour's file.
     */
    private CompletableFuture<Boolean> checkRetained(PublishedRanking ranking, Instant end) {
        return history.findAnswer(ranking.getHistoryDirectory(), end.minusMillis(1))
                .thenApply(Optional::isPresent);
    }

    /** The sample at the period's end is its last view, unless the sites' clocks had passed the end by then. */
    private CompletableFuture<Optional<TopK>> findLastView(PublishedRanking ranking, Instant start, Instant end) {
        Optional<TopK> live = Optional.ofNullable(ranking.currentAnswer()).map(PublishedAnswer::getTopK);
        CompletableFuture<Optional<TopK>> view =
                CompletableFuture.completedFuture(live.filter(answer -> hasStart(answer, start)));
        for (Instant last : List.of(end, end.minusMillis(1))) {
            view = findFirst(
                    view,
                    () -> history.findAnswer(ranking.getHistoryDirectory(), start, last)
                            .thenApply(stored -> stored.filter(answer -> hasStart(answer, start))));
        }
        return view;
    }

    private static Instant getStorageTime(Instant end, boolean isFinal) {
        return end.minusMillis(isFinal ? 1 : 2);
    }

    private static <T> CompletableFuture<Optional<T>> findFirst(
            CompletableFuture<Optional<T>> first, Supplier<CompletableFuture<Optional<T>>> second) {
        return first.thenCompose(found -> found.isPresent() ? first : second.get());
    }

    /** Returns true if {@code start} is the latest start of a site's window. */
    private static boolean hasStart(TopK answer, Instant start) {
        return answer.sites().stream()
                .flatMap(site -> Optional.ofNullable(site.windowStart()).stream())
                .max(Instant::compareTo)
                .equals(Optional.of(start));
    }

    static List<String> listActiveSites(AppliedState state, PublishedRanking ranking) {
        // The answer also lists a site that has lost the labels, and one whose labels a rebuilt cluster does not know.
        Set<String> listedIds = Stream.of(
                        ranking.view().answer(), ranking.view().prefixAnswer())
                .filter(Objects::nonNull)
                .flatMap(answer -> answer.sites().stream())
                .filter(site -> site.state() != Answer.SiteState.RETIRED)
                .map(Answer.Site::id)
                .collect(Collectors.toSet());
        return state.sites().stream()
                .filter(site -> site.state() != Answer.SiteState.RETIRED)
                .filter(site -> ranking.view().definition().selectsSite(site.labels())
                        || listedIds.contains(site.id())
                        || (!site.hasLog() && !state.isCatalogKnown()))
                .map(RegisteredSite::id)
                .toList();
    }
}
