package io.edgetopk.coordinator.admin;

import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.Json;
import io.edgetopk.coordinator.http.HttpFailures;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.state.CoordinatorProtocolDriver;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The revisions of the rankings and the sites, which the commands of {@link AdminApi} take in {@code If-Match}. */
public record RevisionApi(RaftReplica replica, CoordinatorProtocolDriver driver) {
    public void addRoutes(Router router) {
        router.addAsyncRoute("GET", "/v1/admin/rankings/{name}", AccessScope.ADMIN, this::getRankingRevision)
                .addAsyncRoute("GET", "/v1/admin/sites/{id}", AccessScope.ADMIN, this::getSiteRevision);
    }

    private CompletableFuture<Response> getRankingRevision(Request request) {
        String name = request.getPathParameter("name");
        return readRevision(
                protocol -> protocol.findRankingRevision(name),
                "unknown_ranking",
                "ranking " + name + " does not exist");
    }

    private CompletableFuture<Response> getSiteRevision(Request request) {
        String siteId = request.getPathParameter("id");
        return readRevision(
                protocol -> protocol.findSiteRevision(siteId), "unknown_site", "site " + siteId + " is not registered");
    }

    private CompletableFuture<Response> readRevision(
            Function<CoordinatorProtocol, Optional<String>> query, String errorCode, String errorMessage) {
        return HttpFailures.mapNotCurrent(replica.awaitBarrier())
                .thenCompose(ignored -> driver.readProtocol(query))
                .thenApply(revision -> revision.orElseThrow(() -> new HttpException(404, errorCode, errorMessage)))
                .thenApply(revision -> Response.ofJson(200, Json.toBytes(new Admin.Revision(revision)))
                        .withHeader("ETag", '"' + revision + '"'));
    }
}
