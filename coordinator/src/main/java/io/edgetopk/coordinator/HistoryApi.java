package io.edgetopk.coordinator;

import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The stored answers over HTTP. */
final class HistoryApi {
    private static final Duration DEFAULT_RANGE = Duration.ofDays(1);

    /** A range that ends this shortly before the latest entry was meant to end now. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(2);

    private final AnswerHistory history;

    HistoryApi(AnswerHistory history) {
        this.history = history;
    }

    void addRoutes(RankingRouter router) {
        router.addRankingRoute("/history", List.of("at", "period", "limit", "key", "from", "to"), request -> {
            var names = new TreeSet<String>();
            request.getQueryParameterNames().forEach(names::add);
            if (names.contains("at") && Set.of("at", "limit").containsAll(names)) {
                return serveAnswer(request);
            } else if (names.contains("period") && Set.of("period", "limit").containsAll(names)) {
                return servePeriod(request);
            } else if (names.contains("key") && Set.of("key", "from", "to").containsAll(names)) {
                return serveKey(request);
            }
            throw QueryParameters.createBadRequest("the parameters are " + names
                    + ", expected at=TIME or period=TIME (with limit), or key=KEY (with from and to)");
        });
    }

    private RankingRouter.Responder serveAnswer(Request request) {
        Instant time = QueryParameters.getTime(request, "at").orElseThrow();
        int limit = QueryParameters.getLimit(request);
        return (state, ranking) -> history.findAnswer(ranking.getHistoryDirectory(), time)
                .thenApply(found -> found.orElseThrow(() -> new HttpException(
                        404, "no_history", "ranking " + ranking.name() + " has no stored answer at or before " + time)))
                .thenApply(answer -> new EncodedJson(answer.limitRanking(limit)).getResponse(request));
    }

    private RankingRouter.Responder servePeriod(Request request) {
        Optional<Instant> time =
                request.getQueryParameter("period").orElseThrow().equalsIgnoreCase("last")
                        ? Optional.empty()
                        : QueryParameters.getTime(request, "period");
        int limit = QueryParameters.getLimit(request);
        return (state, ranking) -> {
            if (!(ranking.view().definition().window() instanceof Window.Calendar defined)) {
                throw QueryParameters.createBadRequest(
                        "period needs a ranking with the window hour or day, which " + ranking.name() + " is not");
            }
            Window calendar = defined.resolveZone()
                    .orElseThrow(() -> new HttpException(
                            503, "not_current", "this replica's JDK lacks time_zone=" + defined.zoneId()));
            Instant included = time.orElseGet(
                    () -> Instant.ofEpochMilli(calendar.getStartMs(state.clock().estimateTimeMs()) - 1));
            return new PeriodHistory(history)
                    .findAnswer(state, ranking, calendar, included.toEpochMilli())
                    .thenApply(found -> found.orElseThrow(() -> new HttpException(
                            404,
                            "no_history",
                            "ranking " + ranking.name() + " has no answer of the period that contains " + included)))
                    .thenApply(answer -> new EncodedJson(answer.limitRanking(limit)).getResponse(request));
        };
    }

    private RankingRouter.Responder serveKey(Request request) {
        String key = QueryParameters.getKey(request).toString();
        Optional<Instant> requestedTo = QueryParameters.getTime(request, "to");
        Optional<Instant> requestedFrom = QueryParameters.getTime(request, "from");
        return (state, ranking) -> {
            Instant now = Instant.ofEpochMilli(state.clock().estimateTimeMs());
            // The latest entry can be older than the request.
            Instant to = requestedTo.orElse(requestedFrom.filter(now::isBefore).orElse(now));
            Instant from = requestedFrom.orElse(to.minus(DEFAULT_RANGE));
            if (from.isAfter(to)) {
                throw QueryParameters.createBadRequest("from=" + from + " must not be after to=" + to);
            }
            boolean includesNow = !now.isBefore(from) && !now.isAfter(to.plus(CLOCK_TOLERANCE));
            return history.readKeyHistory(ranking.getHistoryDirectory(), key, from, to)
                    .thenApply(stored ->
                            includesNow ? appendCurrentPoint(stored, ranking, to.isBefore(now) ? to : now) : stored)
                    .thenApply(points -> new EncodedJson(points).getResponse(request));
        };
    }

    /** A key that has entered the ranking since the last stored answer is in the current view only. */
    private static KeyHistory appendCurrentPoint(KeyHistory stored, PublishedRanking ranking, Instant time) {
        PublishedAnswer current = ranking.currentAnswer();
        List<KeyHistory.Point> points = new ArrayList<>(stored.points());
        if (current != null
                && (points.isEmpty() || points.get(points.size() - 1).time().isBefore(time))) {
            TopK.Entry ranked = current.getTopK().ranking().stream()
                    .filter(entry -> entry.key().equals(stored.key()))
                    .findAny()
                    .orElse(null);
            KeyHistory.Point.create(time, current.getTopK().scope(), ranked).ifPresent(points::add);
        }
        return new KeyHistory(stored.key(), points);
    }
}
