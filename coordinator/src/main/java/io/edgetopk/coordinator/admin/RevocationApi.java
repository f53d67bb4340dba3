package io.edgetopk.coordinator.admin;

import io.edgetopk.coordinator.http.QueryParameters;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.CoordinatorProtocolDriver;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.Precondition;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.tls.NodeRole;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Revokes the TLS certificates of a site, with the rules of {@link AdminApi}. */
public record RevocationApi(
        RaftReplica replica, CoordinatorProtocolDriver driver, Supplier<AppliedState> appliedState) {
    public void addRoutes(Router router) {
        router.addAsyncRoute("POST", "/v1/admin/sites/{id}/revoke", AccessScope.ADMIN, this::revokeSite)
                .acceptParameters(List.of("discard"))
                .discardBody();
    }

    private CompletableFuture<Response> revokeSite(Request request) {
        String siteId = AdminApi.checkId(NodeRole.SITE, request.getPathParameter("id"));
        boolean discardsReports = QueryParameters.getFlag(request, "discard");
        Precondition precondition = PreconditionHeaders.parse(request);
        return AdminApi.runOperation(
                replica,
                request,
                () -> replica.submitCommand(Commands.addPrecondition(
                        Commands.revoke(siteId, getLatestIssueTimeMs(siteId) + 1, discardsReports), precondition)),
                () -> describeResult(siteId, discardsReports));
    }

    /** Returns the time of the last entry, or that of a certificate in use whose authority's clock was ahead. */
    private long getLatestIssueTimeMs(String siteId) {
        return driver.listCertificates()
                .filter(certificate -> certificate.identity().id().equals(siteId))
                .mapToLong(certificate -> certificate.issueTime().toEpochMilli())
                .reduce(appliedState.get().estimateTimeMs(), Math::max);
    }

    private String describeResult(String siteId, boolean discardsReports) {
        boolean isRegistered =
                appliedState.get().sites().stream().anyMatch(site -> site.id().equals(siteId));
        String result = "revoked the certificates of site " + siteId;
        return isRegistered
                ? result + (discardsReports ? " and discarded its reports" : "") + "; issue it a new one, or retire it"
                : result + ", which has never connected";
    }
}
