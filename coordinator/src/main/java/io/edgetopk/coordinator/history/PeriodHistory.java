package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.answer.AnswerConverter;
import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.period.AnswerId;
import io.edgetopk.protocol.coordinator.period.AnswerPart;
import io.edgetopk.protocol.coordinator.period.ClosingPeriod;
import io.edgetopk.protocol.coordinator.period.PeriodProof;
import io.edgetopk.protocol.coordinator.period.PeriodState;
import io.edgetopk.protocol.ranking.Window;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Copies the answers of closed periods from the replicated state to the history, and finds the answer of any period. */
public final class PeriodHistory {
    private static final long RETRY_INTERVAL_MS = 5000;
    private static final String PERIOD_SUFFIX = ".periods";

    private record Write(CompletableFuture<Void> result, long startedAtMs) {
        boolean isDurable() {
            return result.isDone() && !result.isCompletedExceptionally();
        }
    }

    private final AnswerHistory history;

    /** Of the closed answers in the replicated state. */
    private final Map<AnswerId, Write> writes = new ConcurrentHashMap<>();

    public PeriodHistory(AnswerHistory history) {
        this.history = history;
    }

    /** Returns the history's directory for the samples of a ranking. It differs for each creation of a name. */
    public static String getSampleDirectory(String name, int rankingId) {
        return name + "." + rankingId;
    }

    /** Returns the directory for the answers of a ranking's closed periods. */
    public static String getPeriodDirectory(String name, int rankingId) {
        return getSampleDirectory(name, rankingId) + PERIOD_SUFFIX;
    }

    /** A directory of samples ends with a number. */
    static boolean isPeriodDirectory(String directory) {
        return directory.endsWith(PERIOD_SUFFIX);
    }

    /** Returns the period directories by ranking id. */
    static Map<Integer, String> collectDirectories(PeriodState state) {
        Map<Integer, String> directories = new HashMap<>();
        state.closings()
                .forEach((name, closing) -> directories.put(
                        closing.ranking().id(),
                        getPeriodDirectory(name, closing.ranking().id())));
        return directories;
    }

    /**
     * Starts the writes that are due after an entry. Call it on one thread, before any read of {@code current}. An answer that leaves
     * the state gets a last attempt, whose failure makes the history merge the files of the peers that have stored it.
     */
    public void storeAnswers(PeriodState previous, PeriodState current, long nowMs) {
        List<AnswerPart> closed = current.listClosedAnswers();
        Set<AnswerId> closedIds = closed.stream().map(AnswerPart::id).collect(Collectors.toSet());
        for (AnswerPart answer : previous.listClosedAnswers()) {
            Write write = writes.get(answer.id());
            if (!closedIds.contains(answer.id()) && (write == null || !write.isDurable())) {
                startWrite(current, answer, nowMs);
            }
        }
        writes.keySet().retainAll(closedIds);
        for (AnswerPart answer : closed) {
            Write write = writes.get(answer.id());
            if (write == null
                    || (write.result().isCompletedExceptionally()
                            && nowMs >= write.startedAtMs() + RETRY_INTERVAL_MS)) {
                startWrite(current, answer, nowMs);
            }
        }
    }

    /**
     * Returns the closed answer of the period at {@code timeMs}, or else what is proved of it now, or else its last current view.
     *
     * @param calendar the ranking's window
     * @param clusterTimeMs only selects the sites that an answer which is not final names
     */
    public CompletableFuture<Optional<PeriodAnswer>> findAnswer(
            PeriodState state, String name, RankingStatus ranking, Window calendar, long timeMs, long clusterTimeMs) {
        var query = new Query(
                state,
                name,
                ranking,
                Instant.ofEpochMilli(calendar.getPaneStartMs(timeMs)),
                Instant.ofEpochMilli(calendar.getPaneEndMs(timeMs)));
        ClosingPeriod closing = state.closings().get(name);
        if (closing != null && query.end.toEpochMilli() > closing.window().startMs()) {
            return query.findOpenAnswer(closing, clusterTimeMs);
        }
        return findFirst(
                findFirst(query.findClosedAnswer(true), () -> query.findClosedAnswer(false)), query::findRetainedView);
    }

    AnswerHistory getHistory() {
        return history;
    }

    Set<AnswerId> collectStoredIds() {
        return writes.entrySet().stream()
                .filter(write -> write.getValue().isDurable())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private void startWrite(PeriodState state, AnswerPart answer, long nowMs) {
        AnswerId id = answer.id();
        String directory = collectDirectories(state).get(id.rankingId());
        if (directory != null) {
            writes.put(
                    id,
                    new Write(
                            history.submitWrite(
                                    directory, id.timeMs(), () -> HistoryArchive.decodeAnswer(id, answer.bytes())),
                            nowMs));
        }
    }

    private static <T> CompletableFuture<Optional<T>> findFirst(
            CompletableFuture<Optional<T>> first, Supplier<CompletableFuture<Optional<T>>> second) {
        return first.thenCompose(found -> found.isPresent() ? first : second.get());
    }

    /** One request for the period from {@code start} to {@code end}. */
    private final class Query {
        private final PeriodState state;
        private final String name;
        private final RankingStatus ranking;
        private final Instant start;
        private final Instant end;

        Query(PeriodState state, String name, RankingStatus ranking, Instant start, Instant end) {
            this.state = state;
            this.name = name;
            this.ranking = ranking;
            this.start = start;
            this.end = end;
        }

        CompletableFuture<Optional<PeriodAnswer>> findClosedAnswer(boolean isFinal) {
            var id = AnswerId.forPeriod(ranking.id(), end.toEpochMilli(), isFinal);
            Instant time = Instant.ofEpochMilli(id.timeMs());
            return state.listClosedAnswers().stream()
                    .filter(answer -> answer.id().equals(id))
                    .findAny()
                    .map(answer ->
                            history.submitRead(() -> Optional.of(HistoryArchive.decodeAnswer(id, answer.bytes()))))
                    .orElseGet(() -> history.awaitWrites()
                            .thenCompose(
                                    ignored -> history.findAnswer(getPeriodDirectory(name, ranking.id()), time, time)))
                    .thenApply(found -> found.map(answer -> new PeriodAnswer(answer, start, end, isFinal, List.of())));
        }

        /** No awaited site would mean that the answer is never final, so one that waits for its copies names them all. */
        CompletableFuture<Optional<PeriodAnswer>> findOpenAnswer(ClosingPeriod closing, long clusterTimeMs) {
            Optional<PeriodProof> oldest = closing.findProof();
            boolean hasGraceEnded = clusterTimeMs
                    >= end.toEpochMilli() + closing.window().calendar().graceMs();
            Optional<PeriodProof> own = oldest.filter(proof -> proof.window().startMs() == start.toEpochMilli()
                    && !proof.answer().sites().isEmpty());
            List<String> awaitedIds = oldest.map(PeriodProof::awaitedSiteIds)
                    .filter(ids -> !ids.isEmpty() && (hasGraceEnded || own.isPresent()))
                    .orElseGet(() -> state.listActiveSites(ranking));
            return findFirst(
                            CompletableFuture.completedFuture(own.map(proof -> AnswerConverter.convertAnswer(
                                    proof.answer(), proof.createdAtMs(), proof.countedFromMs()))),
                            this::findLastView)
                    .thenCompose(view -> view.isPresent() && awaitedIds.isEmpty()
                            ? Futures.failAsUnavailable(
                                    own.isPresent()
                                            ? "the period's final answer is being decided and copied"
                                            : "the period is still open, and the ranking has no active site")
                            : CompletableFuture.completedFuture(
                                    view.map(answer -> new PeriodAnswer(answer, start, end, false, awaitedIds))));
        }

        /**
         * Finds nothing if the history begins at {@code end} or later. The period's final answer may then have expired, while the
         * sample at {@code end} is in the next hour's file.
         */
        CompletableFuture<Optional<PeriodAnswer>> findRetainedView() {
            return findLastView()
                    .thenCombine(
                            history.findAnswer(getSampleDirectory(name, ranking.id()), end.minusMillis(1)),
                            (view, earlier) -> view.filter(unused -> earlier.isPresent())
                                    .map(answer -> new PeriodAnswer(answer, start, end, false, List.of())));
        }

        /** The sample at the period's end is its last view, unless the sites' clocks had passed the end by then. */
        private CompletableFuture<Optional<TopK>> findLastView() {
            CompletableFuture<Optional<TopK>> view =
                    CompletableFuture.completedFuture(Optional.ofNullable(ranking.currentAnswer())
                            .map(answer -> AnswerConverter.convertAnswer(
                                    answer, ranking.createdAtMs(), ranking.getCountedFromMs()))
                            .filter(this::hasStart));
            for (Instant last : List.of(end, end.minusMillis(1))) {
                view = findFirst(
                        view,
                        () -> history.awaitWrites()
                                .thenCompose(ignored ->
                                        history.findAnswer(getSampleDirectory(name, ranking.id()), start, last))
                                .thenApply(stored -> stored.filter(this::hasStart)));
            }
            return view;
        }

        /** Returns true if {@link #start} is the latest start of a site's window. */
        private boolean hasStart(TopK answer) {
            return answer.sites().stream()
                    .flatMap(site -> Optional.ofNullable(site.windowStart()).stream())
                    .max(Instant::compareTo)
                    .equals(Optional.of(start));
        }
    }
}
