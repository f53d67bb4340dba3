package io.edgetopk.coordinator.http;

import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.ConsistentReader;
import io.edgetopk.coordinator.state.PublishedRanking;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Adds the resources of a ranking under {@code /v1/rankings/NAME}, and for {@code default} also under {@code /v1/topk}. */
public final class RankingRouter {
    /** Validates a request, and returns what serves it. */
    public interface Resource {
        Responder parseRequest(Request request);
    }

    /** Runs on the request's I/O thread, with the result of a linearizable read. */
    public interface Responder {
        CompletableFuture<Response> createResponse(AppliedState state, PublishedRanking ranking);

        /** Returns true if {@code state} is too old for the request, which then gets the state after a new entry. */
        default boolean needsLaterEntry(AppliedState state) {
            return false;
        }
    }

    private final Router router;
    private final ConsistentReader reader;

    public RankingRouter(Router router, ConsistentReader reader) {
        this.router = router;
        this.reader = reader;
    }

    public void addRankingRoute(String suffix, List<String> parameters, Resource resource) {
        addRoute(
                "/v1/topk" + suffix,
                parameters,
                request -> serveRanking(request, RankingDefinition.DEFAULT_NAME, resource));
        router.admitLimitedTokens((rankings, path) -> rankings.contains(RankingDefinition.DEFAULT_NAME));
        addRoute(
                "/v1/rankings/{name}" + suffix,
                parameters,
                request -> serveRanking(request, request.getPathParameter("name"), resource));
        router.admitLimitedTokens((rankings, path) -> rankings.contains(path.get("name")));
    }

    /** Adds a resource that shows only {@link AppliedState#rankings}. For a limited token, that state has only its rankings. */
    public void addListingRoute(
            String path, List<String> parameters, Function<Request, Function<AppliedState, Response>> resource) {
        addRoute(path, parameters, request -> {
            Function<AppliedState, Response> responder = resource.apply(request);
            return readCounts(request).thenApply(responder);
        });
        router.admitLimitedTokens((rankings, pathParameters) -> true);
    }

    /** Adds a resource of the whole cluster, which a limited token may not read. */
    public void addRoute(String path, List<String> parameters, Router.Handler handler) {
        router.addAsyncRoute("GET", path, AccessScope.READ, handler).acceptParameters(parameters);
    }

    /** The read may complete on the thread that applies log entries, so the result continues on the request's thread. */
    public CompletableFuture<AppliedState> readState(Request request) {
        return continueRead(request, reader.readState());
    }

    /** Reads the state for a response with the rankings' counts. */
    public CompletableFuture<AppliedState> readCounts(Request request) {
        return readState(request).thenApply(RankingRouter::checkNotWithheld);
    }

    /** Throws 503 while the rankings and their counts may be those of a backup. */
    public static AppliedState checkNotWithheld(AppliedState state) {
        if (state.isWithholdingAnswers()) {
            throw new HttpException(503, "not_current", state.unavailableReason());
        }
        return state;
    }

    private static CompletableFuture<AppliedState> continueRead(Request request, CompletableFuture<AppliedState> read) {
        return HttpFailures.mapNotCurrent(read)
                .thenApplyAsync(
                        whole -> {
                            AppliedState state = request.getRankingLimit()
                                    .map(whole::selectRankings)
                                    .orElse(whole);
                            if (state.clusterId() == null) {
                                throw new HttpException(503, "not_initialized", state.unavailableReason());
                            }
                            return state;
                        },
                        request.getExecutor());
    }

    private CompletableFuture<Response> serveRanking(Request request, String name, Resource resource) {
        Responder responder = resource.parseRequest(request);
        CompletableFuture<AppliedState> read = readState(request)
                .thenCompose(state -> responder.needsLaterEntry(state)
                        ? continueRead(request, reader.readStateAfterBarrier())
                        : CompletableFuture.completedFuture(state));
        return read.thenCompose(state -> {
            PublishedRanking ranking = checkNotWithheld(state).rankings().get(name);
            if (ranking == null) {
                throw createUnknownRankingError(state, name);
            }
            return HttpFailures.mapNotCurrent(responder.createResponse(state, ranking));
        });
    }

    public static HttpException createUnknownRankingError(AppliedState state, String name) {
        return state.isCatalogKnown()
                ? new HttpException(
                        404,
                        "unknown_ranking",
                        "there is no ranking '" + name + "'; the rankings are "
                                + state.rankings().keySet())
                : new HttpException(503, "no_answer", state.unavailableReason());
    }
}
