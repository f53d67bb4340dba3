package io.edgetopk.coordinator.read;

import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.SiteList;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.answer.EncodedJson;
import io.edgetopk.coordinator.answer.PublishedAnswer;
import io.edgetopk.coordinator.http.QueryParameters;
import io.edgetopk.coordinator.http.RankingRouter;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.PublishedRanking;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The current answers over HTTP. */
public final class ReadApi {
    private static final List<String> ANSWER_PARAMETERS = List.of("limit", "sites");

    private final RankingRouter router;
    private final StreamHub streams;
    private final Supplier<RankingCatalog> catalog;

    public ReadApi(RankingRouter router, StreamHub streams, Supplier<RankingCatalog> catalog) {
        this.catalog = catalog;
        this.router = router;
        this.streams = streams;
    }

    public void addRoutes() {
        router.addListingRoute("/v1/rankings", List.of(), ReadApi::listRankings);
        router.addRoute("/v1/sites", List.of(), this::listSites);
        router.addListingRoute("/metrics/rankings", List.of("limit", "ranking"), ReadApi::scrapeKeys);
        router.addRankingRoute("", ANSWER_PARAMETERS, request -> serveAnswer(request, PublishedRanking::answer));
        router.addRankingRoute(
                "/reachable", ANSWER_PARAMETERS, request -> serveAnswer(request, PublishedRanking::reachableAnswer));

        router.addRankingRoute(
                "/prefix", ANSWER_PARAMETERS, request -> serveAnswer(request, PublishedRanking::prefixAnswer));
        router.addRankingRoute(
                "/stream",
                List.of("limit", "sites", "changes"),
                request -> openStream(request, PublishedRanking::answer));
        router.addRankingRoute(
                "/current",
                List.of("limit", "sites", "rates"),
                request -> serveAnswer(request, selectCurrentAnswer(request)));
        router.addRankingRoute(
                "/current/stream",
                List.of("limit", "sites", "changes", "rates"),
                request -> openStream(request, selectCurrentAnswer(request)));
    }

    private static Function<AppliedState, Response> listRankings(Request request) {
        return state -> new EncodedJson(new RankingList(state.rankings().values().stream()
                        .map(PublishedRanking::createSummary)
                        .toList()))
                .getResponse(request);
    }

    /** It has no counts, so it shows the missing sites while the answers are withheld. */
    private CompletableFuture<Response> listSites(Request request) {
        return router.readState(request)
                .thenApply(state -> new SiteList(state.sites().stream()
                        .map(site -> new SiteList.Site(
                                site.id(),
                                site.labels(),
                                TopK.SiteState.valueOf(site.state().name()),
                                site.reachable(),
                                findRevocationTime(site.id())))
                        .toList()))
                .thenApply(list -> new EncodedJson(list).getResponse(request));
    }

    private @Nullable Instant findRevocationTime(String siteId) {
        long timeMs = catalog.get().getRevokedBeforeMs(siteId);
        return timeMs == SiteEntry.NOT_REVOKED ? null : Instant.ofEpochMilli(timeMs);
    }

    private static Function<AppliedState, Response> scrapeKeys(Request request) {
        int limit = request.getLimit();
        List<String> names = request.getQueryParameter("ranking")
                .map(text -> List.of(text.split(",", -1)))
                .orElse(null);
        return state -> Router.createScrapeResponse(KeyMetrics.createMetrics(state, names, limit));
    }

    private static Function<PublishedRanking, @Nullable PublishedAnswer> selectCurrentAnswer(Request request) {
        return QueryParameters.getFlag(request, "rates")
                ? PublishedRanking::currentAnswerWithRates
                : PublishedRanking::currentAnswer;
    }

    private static RankingRouter.Responder serveAnswer(
            Request request, Function<PublishedRanking, @Nullable PublishedAnswer> selector) {
        Function<PublishedAnswer, EncodedJson> encoder = createEncoder(request);
        return (state, ranking) -> CompletableFuture.completedFuture(
                encoder.apply(requireAnswer(state, selector.apply(ranking))).getResponse(request));
    }

    private static Function<PublishedAnswer, EncodedJson> createEncoder(Request request) {
        int limit = request.getLimit();
        boolean isSummary = QueryParameters.isSummaryRequested(request);
        return answer -> (isSummary ? answer.getSummary() : answer).getEncoding(limit);
    }

    private RankingRouter.Responder openStream(
            Request request, Function<PublishedRanking, @Nullable PublishedAnswer> selector) {
        int limit = request.getLimit();
        Function<PublishedAnswer, EncodedJson> encoder = createEncoder(request);
        boolean sendsChanges = QueryParameters.getFlag(request, "changes");
        long lastSeenVersion = request.getHeader("Last-Event-ID")
                .filter(text -> !text.isEmpty())
                .map(ReadApi::parseVersion)
                .orElse(Long.MIN_VALUE);
        return (state, ranking) -> {
            long version = requireAnswer(state, selector.apply(ranking)).getVersion();
            if (lastSeenVersion > version) {
                throw new HttpException(
                        409,
                        "version_ahead",
                        "Last-Event-ID=" + lastSeenVersion + " is above the current version=" + version
                                + ", so it is from another ranking or cluster: reconnect without it");
            }
            var subscription = sendsChanges
                    ? new StreamHub.Subscription(
                            ranking.name(), selector, new ChangeTracker(limit)::createEvent, Long.MIN_VALUE)
                    : new StreamHub.Subscription(
                            ranking.name(),
                            selector,
                            answer -> Optional.of(encoder.apply(answer).getEvent(answer.getVersion())),
                            lastSeenVersion);
            Response response = Response.ofEventStream(stream -> streams.addStream(stream, subscription));
            return CompletableFuture.completedFuture(request.acceptsGzip() ? response.withGzipEncoding() : response);
        };
    }

    private static PublishedAnswer requireAnswer(AppliedState state, @Nullable PublishedAnswer answer) {
        if (answer == null) {
            throw new HttpException(503, "no_answer", state.unavailableReason());
        }
        return answer;
    }

    private static long parseVersion(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw QueryParameters.createBadRequest("Last-Event-ID='" + text + "' must be a version number");
        }
    }
}
