package io.edgetopk.coordinator.read;

import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.answer.AnswerConverter;
import io.edgetopk.coordinator.answer.EncodedJson;
import io.edgetopk.coordinator.answer.PublishedAnswer;
import io.edgetopk.coordinator.answer.SiteSummarizer;
import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.coordinator.history.PeriodHistory;
import io.edgetopk.coordinator.http.QueryParameters;
import io.edgetopk.coordinator.http.RankingRouter;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.HistorySampler;
import io.edgetopk.coordinator.state.PublishedRanking;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** The stored answers over HTTP. */
public final class HistoryApi {
    private static final Duration DEFAULT_RANGE = Duration.ofDays(1);

    /** A range that ends this shortly before the latest entry was meant to end now. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(2);

    /** A client's clock may be this far ahead. A later time asks for the latest stored answer. */
    private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(1);

    /** Answers about {@code time}. The log's time advances only with its entries, so it needs one after that. */
    private record TimedResponder(Instant time, RankingRouter.Responder responder) implements RankingRouter.Responder {
        @Override
        public boolean needsLaterEntry(AppliedState state) {
            return state.clock().timeMs().stream()
                    .noneMatch(nowMs -> Instant.ofEpochMilli(nowMs).isAfter(time));
        }

        @Override
        public CompletableFuture<Response> createResponse(AppliedState state, PublishedRanking ranking) {
            return responder.createResponse(state, ranking);
        }
    }

    private final AnswerHistory history;
    private final PeriodHistory periods;

    public HistoryApi(AnswerHistory history, PeriodHistory periods) {
        this.periods = periods;
        this.history = history;
    }

    public void addRoutes(RankingRouter router) {
        router.addRankingRoute("/history", List.of("at", "period", "limit", "sites", "key", "from", "to"), request -> {
            var names = new TreeSet<String>();
            request.getQueryParameterNames().forEach(names::add);
            if (names.contains("at") && Set.of("at", "limit", "sites").containsAll(names)) {
                return serveAnswer(request);
            } else if (names.contains("period")
                    && Set.of("period", "limit", "sites").containsAll(names)) {
                return servePeriod(request);
            } else if (names.contains("key") && Set.of("key", "from", "to").containsAll(names)) {
                return serveKey(request);
            }
            throw QueryParameters.createBadRequest("the parameters are " + names
                    + ", expected at=TIME or period=TIME (with limit and sites), or key=KEY (with from and to)");
        });
    }

    private RankingRouter.Responder serveAnswer(Request request) {
        Instant time = QueryParameters.getTime(request, "at").orElseThrow();
        UnaryOperator<TopK> reducer = createReducer(request);
        return new TimedResponder(
                time,
                (state, ranking) -> awaitSample(state, ranking, time)
                        .thenCompose(ignored -> history.findAnswer(ranking.getHistoryDirectory(), time))
                        .thenApply(found -> found.orElseThrow(() -> new HttpException(
                                404,
                                "no_history",
                                "ranking " + ranking.name() + " has no stored answer at or before " + time)))
                        .thenApply(answer -> new EncodedJson(reducer.apply(answer)).getResponse(request)));
    }

    private static UnaryOperator<TopK> createReducer(Request request) {
        int limit = request.getLimit();
        boolean isSummary = QueryParameters.isSummaryRequested(request);
        return answer -> (isSummary ? SiteSummarizer.summarize(answer) : answer).limitRanking(limit);
    }

    /** Completes once no later sample can become the answer at {@code time}. */
    private CompletableFuture<?> awaitSample(AppliedState state, PublishedRanking ranking, Instant time) {
        Instant boundary = Instant.ofEpochMilli(HistorySampler.getBoundaryMs(ranking, time.toEpochMilli()));
        if (state.clock().timeMs().isEmpty()) {
            return history.awaitWrites()
                    .thenCompose(ignored -> history.findAnswer(
                            ranking.getHistoryDirectory(), boundary, Instant.ofEpochMilli(Long.MAX_VALUE)))
                    .thenApply(later -> later.orElseThrow(HistoryApi::createUnknownTimeError));
        }
        Instant now = Instant.ofEpochMilli(state.clock().timeMs().getAsLong());
        if (boundary.isAfter(now) && !boundary.isAfter(now.plus(MAX_CLOCK_LEAD))) {
            throw new HttpException(
                    503, "not_current", "at=" + time + " is in the future: the cluster's time is " + now);
        }
        return history.awaitWrites();
    }

    private static HttpException createUnknownTimeError() {
        return new HttpException(
                503, "not_current", "the time is unknown until the sites have compared their clocks with the leader's");
    }

    private RankingRouter.Responder servePeriod(Request request) {
        Optional<Instant> time =
                request.getQueryParameter("period").orElseThrow().equalsIgnoreCase("last")
                        ? Optional.empty()
                        : QueryParameters.getTime(request, "period");
        UnaryOperator<TopK> reducer = createReducer(request);
        RankingRouter.Responder responder = (state, ranking) -> {
            if (!(ranking.view().definition().window() instanceof Window.Calendar defined)) {
                throw QueryParameters.createBadRequest(
                        "period needs a ranking with the window hour, day, week or month, which " + ranking.name()
                                + " is not");
            }
            Window calendar = defined.resolveZone()
                    .orElseThrow(() -> new HttpException(
                            503, "not_current", "this replica's JDK lacks time_zone=" + defined.zoneId()));
            Instant included = time.orElseGet(() -> Instant.ofEpochMilli(
                    calendar.getStartMs(state.clock().timeMs().orElseThrow(HistoryApi::createUnknownTimeError)) - 1));
            return periods.findAnswer(
                            state.periods(),
                            ranking.name(),
                            ranking.view(),
                            calendar,
                            included.toEpochMilli(),
                            state.estimateTimeMs())
                    .thenApply(found -> found.orElseThrow(() -> new HttpException(
                            404,
                            "no_history",
                            "ranking " + ranking.name() + " has no answer of the period that contains " + included)))
                    .thenApply(answer ->
                            new EncodedJson(answer.withAnswer(reducer.apply(answer.answer()))).getResponse(request));
        };
        return time.isPresent() ? responder : new TimedResponder(Instant.MAX, responder);
    }

    private RankingRouter.Responder serveKey(Request request) {
        String key = QueryParameters.getKey(request).toString();
        Optional<Instant> requestedTo = QueryParameters.getTime(request, "to");
        Optional<Instant> requestedFrom = QueryParameters.getTime(request, "from");
        return new TimedResponder(requestedTo.orElse(Instant.MAX), (state, ranking) -> {
            Instant now = Instant.ofEpochMilli(state.estimateTimeMs());
            // The client's clock can be ahead.
            Instant to = requestedTo.orElse(requestedFrom.filter(now::isBefore).orElse(now));
            Instant from = requestedFrom.orElse(to.minus(DEFAULT_RANGE));
            if (from.isAfter(to)) {
                throw QueryParameters.createBadRequest("from=" + from + " must not be after to=" + to);
            }
            boolean includesNow = !now.isBefore(from) && !now.isAfter(to.plus(CLOCK_TOLERANCE));
            return history.awaitWrites()
                    .thenCompose(ignored -> history.readKeyHistory(ranking.getHistoryDirectory(), key, from, to))
                    .thenApply(stored ->
                            includesNow ? appendCurrentPoint(stored, ranking, to.isBefore(now) ? to : now) : stored)
                    .thenApply(points -> new EncodedJson(points).getResponse(request));
        });
    }

    /** A key that has entered the ranking since the last stored answer is in the current view only. */
    private static KeyHistory appendCurrentPoint(KeyHistory stored, PublishedRanking ranking, Instant time) {
        PublishedAnswer current = ranking.currentAnswer();
        List<KeyHistory.Point> points = new ArrayList<>(stored.points());
        if (current != null
                && (points.isEmpty() || points.get(points.size() - 1).time().isBefore(time))) {
            TopK answer = current.getSummary().getTopK();
            TopK.Entry ranked = answer.ranking().stream()
                    .filter(entry -> entry.key().equals(stored.key()))
                    .findAny()
                    .orElse(null);
            long incompleteCount = current.getAnswer().sites().listStaleOrFlaggedSites().stream()
                    .map(AnswerConverter::convertSite)
                    .filter(TopK.Site::lacksEvents)
                    .count();
            KeyHistory.Point.create(time, answer, (int) incompleteCount, ranked).ifPresent(points::add);
        }
        return new KeyHistory(stored.key(), points);
    }
}
