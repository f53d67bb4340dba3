package io.edgetopk.coordinator.admin;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.QueryAnswer;
import io.edgetopk.client.api.RecordRetention;
import io.edgetopk.coordinator.answer.EncodedJson;
import io.edgetopk.coordinator.http.HttpFailures;
import io.edgetopk.coordinator.http.RankingRouter;
import io.edgetopk.coordinator.http.RequestBodies;
import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.CoordinatorProtocolDriver;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.coordinator.query.QueryResult;
import io.edgetopk.protocol.coordinator.query.QueryStatus;
import io.edgetopk.protocol.coordinator.state.QueryRegistry;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queries and the retention of records over HTTP. Any replica serves them, and as in {@link AdminApi} a 503 means "not executed". */
public final class QueryApi {
    private static final Logger LOG = LoggerFactory.getLogger(QueryApi.class);

    /** Covers a failover, and the time for which a query awaits a site that is lost meanwhile. */
    private static final long CONFIRMATION_TIMEOUT_MS = 20_000;

    private final RaftReplica replica;
    private final CoordinatorProtocolDriver driver;
    private final RankingRouter reader;
    private final Supplier<AppliedState> appliedState;
    private final SecureRandom random = new SecureRandom();

    public QueryApi(
            RaftReplica replica,
            CoordinatorProtocolDriver driver,
            RankingRouter reader,
            Supplier<AppliedState> appliedState) {
        this.replica = replica;
        this.driver = driver;
        this.reader = reader;
        this.appliedState = appliedState;
    }

    public void addRoutes(Router router) {
        router.addAsyncRoute("GET", "/v1/admin/records", AccessScope.QUERY, this::getRetention)
                .addAsyncRoute("PUT", "/v1/admin/records", AccessScope.ADMIN, this::retainRecords)
                .addAsyncRoute("DELETE", "/v1/admin/records", AccessScope.ADMIN, this::purgeRecords)
                .addAsyncRoute("POST", "/v1/queries", AccessScope.QUERY, this::startQuery)
                .addAsyncRoute("GET", "/v1/queries/{id}", AccessScope.QUERY, this::getAnswer)
                .addAsyncRoute("DELETE", "/v1/queries/{id}", AccessScope.QUERY, this::cancelQuery);
    }

    private CompletableFuture<Response> getRetention(Request request) {
        return reader.readCounts(request)
                .thenApply(state -> QueryRequests.convertRetention(
                        requireRetention(state.queries().catalog(), 404)))
                .thenCompose(retention -> driver.readProtocol(CoordinatorProtocol::getRetainedBytes)
                        .thenApplyAsync(retention::withSiteBytes, request.getExecutor()))
                .thenApply(retention -> Response.ofJson(200, Json.toBytes(retention)));
    }

    private CompletableFuture<Response> retainRecords(Request request) {
        RecordRetention requested = RequestBodies.parseBody(request, RecordRetention.class);
        String queryId = createQueryId();
        return runCommand(
                        request,
                        catalog -> QueryRequests.parseRetention(
                                queryId, requested, catalog.findRetention().map(QueryRequests::convertRetention)))
                .thenCompose(ignored -> confirmCommand(queryId, "set the retention of records"));
    }

    private CompletableFuture<Response> purgeRecords(Request request) {
        String queryId = createQueryId();
        return runCommand(request, catalog -> QueryCommand.ofPurge(queryId))
                .thenCompose(ignored -> confirmCommand(queryId, "purged the retained records"));
    }

    private CompletableFuture<Response> startQuery(Request request) {
        Map<String, Object> fields = RequestBodies.parseFields(request);
        String queryId = createQueryId();
        return runCommand(request, catalog -> {
                    // The barrier's time is that of the request, on the cluster's clock.
                    long nowMs = appliedState.get().estimateTimeMs();
                    return QueryCommand.ofStart(
                            queryId, QueryRequests.parseQuery(fields, requireRetention(catalog, 409), nowMs));
                })
                .thenApply(ignored -> Response.ofJson(200, Json.toBytes(new QueryAnswer.Started(queryId))));
    }

    private CompletableFuture<Response> getAnswer(Request request) {
        String queryId = request.getPathParameter("id");
        return reader.readCounts(request)
                .thenApply(state -> state.queries().findStatus(queryId))
                .thenApply(status -> status.orElseThrow(() -> new HttpException(
                        404,
                        "unknown_query",
                        "there is no query '" + queryId + "': it was cancelled, or its answer has expired")))
                .thenApply(
                        status -> new EncodedJson(QueryRequests.convertAnswer(queryId, status)).getResponse(request));
    }

    private CompletableFuture<Response> cancelQuery(Request request) {
        String queryId = request.getPathParameter("id");
        return runCommand(request, catalog -> QueryCommand.ofCancel(queryId))
                .thenApply(ignored -> AdminApi.createResponse("cancelled the query"));
    }

    /** {@code commandFactory} gets the catalog after a barrier. */
    private CompletableFuture<?> runCommand(Request request, Function<RankingCatalog, QueryCommand> commandFactory) {
        return HttpFailures.mapNotCurrent(replica.awaitBarrier())
                .thenCompose(ignored -> reader.readCounts(request))
                .thenApply(state -> state.queries().catalog())
                .thenCompose(catalog ->
                        AdminApi.checkClientIsWaiting(request).thenApply(ignored -> commandFactory.apply(catalog)))
                .thenCompose(command -> HttpFailures.mapUnavailable(
                        replica.submitCommand(Commands.updateQueries(command)), 504, "outcome_unknown"))
                .thenAccept(result -> {
                    String refusal = result.refusal();
                    if (refusal != null) {
                        throw refusal.equals(QueryRegistry.LIMIT_REFUSAL)
                                ? new HttpException(429, "rate_limited", refusal)
                                : new HttpException(409, "refused", refusal);
                    }
                });
    }

    /** Waits for the empty query that follows the command at every site, and names the sites that it lacks. */
    private CompletableFuture<Response> confirmCommand(String queryId, String action) {
        LOG.info("An operator {}", action);
        Supplier<CompletableFuture<QueryResult>> poll = () -> driver.readProtocol(protocol -> protocol.getQueries()
                .findStatus(queryId)
                .map(QueryStatus::result)
                .orElseThrow());
        return Futures.retryOnFailure(poll, CONFIRMATION_TIMEOUT_MS).handle((result, timeout) -> {
            if (timeout != null) {
                throw new HttpException(
                        504,
                        "not_adopted",
                        "the command is committed, but not every reachable site has confirmed it: repeat it");
            }
            String absence = result.excludedSites().isEmpty()
                    ? ""
                    : "; these follow when they are reachable: " + String.join(", ", result.excludedSites());
            return AdminApi.createResponse(action + " at " + result.sites().size() + " of "
                    + (result.sites().size() + result.excludedSites().size()) + " sites" + absence);
        });
    }

    private String createQueryId() {
        return HexFormat.of().toHexDigits(random.nextLong());
    }

    private static RankingCatalog.Entry requireRetention(RankingCatalog catalog, int status) {
        return catalog.findRetention()
                .orElseThrow(() -> new HttpException(
                        status, "not_retained", "the sites retain no records: run 'edgetopk records retain' first"));
    }
}
