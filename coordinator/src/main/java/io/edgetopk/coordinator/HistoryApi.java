package io.edgetopk.coordinator;

import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The stored answers over HTTP. */
final class HistoryApi {
    private static final Duration DEFAULT_RANGE = Duration.ofDays(1);

    private final AnswerHistory history;

    HistoryApi(AnswerHistory history) {
        this.history = history;
    }

    void addRoutes(RankingRouter router) {
        router.addRankingRoute("/history", List.of("at", "limit", "key", "from", "to"), request -> {
            var names = new TreeSet<String>();
            request.getQueryParameterNames().forEach(names::add);
            if (names.contains("at") && Set.of("at", "limit").containsAll(names)) {
                return serveAnswer(request);
            } else if (names.contains("key") && Set.of("key", "from", "to").containsAll(names)) {
                return serveKey(request);
            }
            throw QueryParameters.createBadRequest(
                    "the parameters are " + names + ", expected at=TIME (with limit) or key=KEY (with from and to)");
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

    private RankingRouter.Responder serveKey(Request request) {
        String key = QueryParameters.getKey(request).toString();
        Instant to = QueryParameters.getTime(request, "to").orElseGet(Instant::now);
        Instant from = QueryParameters.getTime(request, "from").orElse(to.minus(DEFAULT_RANGE));
        if (from.isAfter(to)) {
            throw QueryParameters.createBadRequest("from=" + from + " must not be after to=" + to);
        }
        return (state, ranking) -> history.readKeyHistory(ranking.getHistoryDirectory(), key, from, to)
                .thenApply(points -> new EncodedJson(points).getResponse(request));
    }
}
