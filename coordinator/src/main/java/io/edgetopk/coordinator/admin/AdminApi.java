package io.edgetopk.coordinator.admin;

import static io.edgetopk.coordinator.http.RequestBodies.createBadRequest;
import static io.edgetopk.coordinator.http.RequestBodies.parseBody;
import static io.edgetopk.coordinator.http.RequestBodies.parseFields;

import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.Json;
import io.edgetopk.coordinator.http.HttpFailures;
import io.edgetopk.coordinator.http.QueryParameters;
import io.edgetopk.coordinator.http.RankingRouter;
import io.edgetopk.coordinator.replication.CommitResult;
import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.replication.ReplicaReport;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.CoordinatorProtocolDriver;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.Precondition;
import io.edgetopk.protocol.ranking.OmittedSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's commands over HTTP. Any replica takes them. A barrier precedes each one, so that 503 always means
 * "not executed"; a failure after that is 504, and the command may or may not have taken effect.
 */
public final class AdminApi {
    private static final Logger LOG = LoggerFactory.getLogger(AdminApi.class);

    /** Covers a failover, and the time in which a site that does not report becomes unreachable. */
    private static final int ADOPTION_TIMEOUT_SECONDS = 15;

    private static final long BARRIER_TIMEOUT_MS = 5000;

    private final RaftReplica replica;
    private final Supplier<AppliedState> appliedState;
    private final BiFunction<String, Runnable, CompletableFuture<Boolean>> adoption;
    private final RankingAdmission admission;
    private final RankingChangeQueue rankingChanges = new RankingChangeQueue();

    /** {@code adoption} is {@link CoordinatorProtocolDriver#awaitAdoption}. */
    public AdminApi(
            RaftReplica replica,
            Supplier<AppliedState> appliedState,
            BiFunction<String, Runnable, CompletableFuture<Boolean>> adoption,
            RankingAdmission admission) {
        this.replica = replica;
        this.appliedState = appliedState;
        this.adoption = adoption;
        this.admission = admission;
    }

    public void addRoutes(Router router) {
        router.addAsyncRoute("POST", "/v1/admin/init", AccessScope.ADMIN, this::initializeCluster)
                .addAsyncRoute("POST", "/v1/admin/sites/{id}/retire", AccessScope.ADMIN, this::retireSite)
                .discardBody()
                .addAsyncRoute("POST", "/v1/admin/sites/{id}/reset", AccessScope.ADMIN, this::resetSite)
                .acceptParameters(List.of("discard"))
                .discardBody()
                .addAsyncRoute("PUT", "/v1/admin/rankings/{name}", AccessScope.ADMIN, this::putRanking)
                .addAsyncRoute("DELETE", "/v1/admin/rankings/{name}", AccessScope.ADMIN, this::deleteRanking)
                .addAsyncRoute(
                        "POST", "/v1/admin/rankings/{name}/periods/{time}/skip", AccessScope.ADMIN, this::skipPeriod)
                .discardBody()
                .addAsyncRoute("POST", "/v1/admin/replicas", AccessScope.ADMIN, this::setReplicas)
                .addAsyncRoute(
                        "POST",
                        "/v1/admin/force-recovery",
                        AccessScope.ADMIN,
                        request -> checkClientIsWaiting(request).thenApply(ignored -> forceRecovery()))
                .discardBody();
    }

    private CompletableFuture<Response> initializeCluster(Request request) {
        Admin.InitRequest body = request.getBody().hasRemaining()
                ? parseBody(request, Admin.InitRequest.class)
                : new Admin.InitRequest(null, null);
        List<String> roster = Objects.requireNonNullElse(body.sites(), List.of());
        roster.forEach(siteId -> checkId(NodeRole.SITE, siteId));
        if ((body.clusterId() == null) != roster.isEmpty()) {
            throw createBadRequest("a rebuild needs both cluster_id and sites, and a new cluster needs neither");
        }
        long clusterId = body.clusterId() == null
                ? new SecureRandom().nextLong(1, Long.MAX_VALUE)
                : parseClusterId(body.clusterId());
        return runCommand(
                request,
                Commands.initialize(clusterId, roster),
                "initialized cluster " + HexFormat.of().toHexDigits(clusterId));
    }

    private CompletableFuture<Response> retireSite(Request request) {
        String siteId = checkId(NodeRole.SITE, request.getPathParameter("id"));
        return runCommand(
                request,
                Commands.addPrecondition(Commands.retire(siteId), PreconditionHeaders.parse(request)),
                "retired site " + siteId);
    }

    private CompletableFuture<Response> resetSite(Request request) {
        String siteId = checkId(NodeRole.SITE, request.getPathParameter("id"));
        boolean discardsReports = QueryParameters.getFlag(request, "discard");
        byte[] command = discardsReports ? Commands.resetAndDiscard(siteId) : Commands.reset(siteId);
        return runCommand(
                request,
                Commands.addPrecondition(command, PreconditionHeaders.parse(request)),
                "reset site " + siteId + (discardsReports ? " and discarded its reports" : ""));
    }

    private CompletableFuture<Response> putRanking(Request request) {
        String name = checkRankingName(request);
        Map<String, Object> fields = parseFields(request);
        RankingDefinition requested = parseDefinition(fields);
        // The wait for an unreachable site loads no link, so the adoption by the others releases the slot.
        return rankingChanges.submitChange(
                releaseSlot -> defineRanking(request, name, requested, OmittedSettings.fromFields(fields), releaseSlot)
                        .whenComplete((response, error) -> admission.finishChange(name)));
    }

    private CompletableFuture<Response> defineRanking(
            Request request, String name, RankingDefinition requested, OmittedSettings omitted, Runnable onAdopted) {
        Precondition precondition = PreconditionHeaders.parse(request);
        return runOperation(
                        request,
                        () -> submitDefinition(name, requested, omitted, precondition),
                        "defined ranking " + name)
                // The first barrier makes this replica apply the command, if another one has committed it.
                // After the second, every read includes the reports with which the sites adopted the ranking.
                .thenCompose(committed -> awaitBarrierAfterCommand(replica::awaitBarrier)
                        .thenCompose(ignored -> awaitAdoption(name, onAdopted))
                        .thenCompose(ignored -> awaitBarrierAfterCommand(replica::awaitBarrier))
                        .thenApply(ignored -> hasNoSite(name, requested)
                                ? createResponse("defined ranking " + name + ", but no site has the labels "
                                        + requested.siteLabels() + " yet")
                                : createResponse("defined ranking " + name + describeBackfill(name))));
    }

    /** The state machine resolves the omitted settings, so a concurrent change is kept. */
    private CompletableFuture<CommitResult> submitDefinition(
            String name, RankingDefinition requested, OmittedSettings omitted, Precondition precondition) {
        RankingChanges.checkChange(RankingRouter.checkNotWithheld(appliedState.get()), name, requested, omitted);
        return admission
                .admitChange(name, requested, omitted)
                .thenCompose(ignored -> replica.submitCommand(
                        Commands.addPrecondition(Commands.putRanking(name, requested, omitted), precondition)));
    }

    /** The command is committed, so an election or one slow commit must not make its outcome unknown. */
    public static CompletableFuture<?> awaitBarrierAfterCommand(Supplier<CompletableFuture<Long>> barrier) {
        return HttpFailures.mapUnavailable(Futures.retryOnFailure(barrier, BARRIER_TIMEOUT_MS), 504, "outcome_unknown");
    }

    private String describeBackfill(String name) {
        return Optional.ofNullable(appliedState.get().rankings().get(name))
                .map(ranking -> ranking.view().backfill())
                .map(backfill -> ", which counts the retained records from "
                        + Instant.ofEpochMilli(backfill.countedFromMs()).truncatedTo(ChronoUnit.SECONDS) + " on")
                .orElse("");
    }

    private boolean hasNoSite(String name, RankingDefinition definition) {
        return !definition.siteLabels().isEmpty()
                && appliedState
                        .get()
                        .findAnswer(name)
                        .filter(answer -> answer.sites().isEmpty())
                        .isPresent();
    }

    private CompletableFuture<Boolean> awaitAdoption(String name, Runnable onAdopted) {
        return adoption.apply(name, onAdopted)
                .orTimeout(ADOPTION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .handle((exists, timeout) -> {
                    if (timeout != null) {
                        throw new HttpException(
                                504,
                                "not_adopted",
                                "ranking " + name + " is defined, but a reachable site has not adopted it within "
                                        + ADOPTION_TIMEOUT_SECONDS + " s: repeat the request to wait longer");
                    } else if (!exists) {
                        throw new HttpException(
                                409, "refused", "ranking " + name + " was deleted before all sites had adopted it");
                    }
                    return true;
                });
    }

    private CompletableFuture<Response> deleteRanking(Request request) {
        String name = checkRankingName(request);
        byte[] command = Commands.addPrecondition(Commands.deleteRanking(name), PreconditionHeaders.parse(request));
        return runOperation(
                request,
                () -> {
                    if (!RankingRouter.checkNotWithheld(appliedState.get())
                            .rankings()
                            .containsKey(name)) {
                        throw new HttpException(404, "unknown_ranking", "ranking " + name + " does not exist");
                    }
                    return replica.submitCommand(command);
                },
                "deleted ranking " + name);
    }

    /** The request names the period, so that a repeated or delayed one cannot skip the next. */
    private CompletableFuture<Response> skipPeriod(Request request) {
        String name = checkRankingName(request);
        Instant time = QueryParameters.parseTime("time", request.getPathParameter("time"));
        return runOperation(
                request,
                () -> replica.submitCommand(RankingChanges.createSkipCommand(appliedState.get(), name, time)),
                "gave up the final answer of the period of " + name + " at " + time + ", unless it is proved already");
    }

    private static String checkRankingName(Request request) {
        String name = request.getPathParameter("name");
        try {
            RankingDefinition.checkName(name);
            return name;
        } catch (IllegalArgumentException e) {
            throw createBadRequest(String.valueOf(e.getMessage()));
        }
    }

    static RankingDefinition parseDefinition(Map<String, Object> fields) {
        try {
            RankingDefinition definition = RankingDefinition.fromFields(fields);
            ConditionChecks.checkCanHold(definition.projection().conditions());
            return definition;
        } catch (IllegalArgumentException e) {
            throw createBadRequest(String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<Response> setReplicas(Request request) {
        Map<String, String> requested =
                parseBody(request, Admin.ReplicasRequest.class).replicas();
        if (requested == null || requested.isEmpty()) {
            throw createBadRequest("replicas must map at least one id to HOST:PORT");
        }
        var addresses = new TreeMap<String, String>();
        requested.forEach((id, address) -> addresses.put(checkId(NodeRole.COORDINATOR, id), normalizeAddress(address)));
        return runOperation(
                request,
                () -> {
                    checkQuorumSurvives(addresses.keySet());
                    return replica.setMembers(addresses);
                },
                "set the replicas to " + addresses);
    }

    private Response forceRecovery() {
        replica.forceRecovery().ifPresent(reason -> {
            throw new HttpException(409, "refused", reason);
        });
        return createResponse("this replica no longer waits for the peers that are down");
    }

    /** Ratis waits for added replicas to catch up, but would accept a membership whose old members are down. */
    private void checkQuorumSurvives(Set<String> ids) {
        ReplicaReport self = replica.createReport();
        Set<String> members = self.collectMembers().keySet();
        Set<String> reachable = replica.getPeerReports().keySet();
        List<String> down = ids.stream()
                .filter(id -> members.contains(id) && !id.equals(self.id()) && !reachable.contains(id))
                .toList();
        if (2 * down.size() >= ids.size()) {
            throw new HttpException(
                    409, "refused", "replicas " + ids + " would have no majority: " + down + " cannot be reached");
        }
    }

    private CompletableFuture<Response> runCommand(Request request, byte[] command, String successMessage) {
        return runOperation(request, () -> replica.submitCommand(command), successMessage);
    }

    private CompletableFuture<Response> runOperation(
            Request request, Supplier<CompletableFuture<CommitResult>> operation, String successMessage) {
        return runOperation(replica, request, operation, () -> successMessage);
    }

    /** Runs {@code operation} after a barrier, and turns its result into the response. */
    static CompletableFuture<Response> runOperation(
            RaftReplica replica,
            Request request,
            Supplier<CompletableFuture<CommitResult>> operation,
            Supplier<String> describeSuccess) {
        return HttpFailures.mapNotCurrent(replica.awaitBarrier())
                .thenCompose(ignored -> checkClientIsWaiting(request))
                .thenCompose(ignored -> HttpFailures.mapUnavailable(operation.get(), 504, "outcome_unknown"))
                .thenApply(result -> {
                    String refusal = result.refusal();
                    if (refusal != null) {
                        throw refusal.startsWith(Precondition.REFUSAL_PREFIX)
                                ? new HttpException(412, "precondition_failed", refusal)
                                : new HttpException(409, "refused", refusal);
                    }
                    String successMessage = describeSuccess.get();
                    LOG.info("An operator {}", successMessage);
                    return createResponse(successMessage);
                });
    }

    /** A request can wait in the socket of a paused replica until its client has timed out and run other commands. */
    static CompletableFuture<Void> checkClientIsWaiting(Request request) {
        return request.checkClientClosed().thenAccept(isClosed -> {
            if (isClosed) {
                LOG.warn("Dropping an operator's command, because its client has closed the connection");
                throw createBadRequest("the command was not executed, because the client closed its direction of the"
                        + " connection: keep it open until the response arrives");
            }
        });
    }

    static Response createResponse(String message) {
        return Response.ofJson(200, Json.toBytes(new Admin.Result(message)));
    }

    private static long parseClusterId(String text) {
        try {
            return Long.parseUnsignedLong(text, 16);
        } catch (NumberFormatException e) {
            throw createBadRequest("cluster_id='" + text + "' must be at most 16 hexadecimal digits");
        }
    }

    static String checkId(NodeRole role, String id) {
        try {
            return new NodeIdentity(role, Objects.requireNonNullElse(id, "")).id();
        } catch (IllegalArgumentException e) {
            throw createBadRequest(role + " " + e.getMessage());
        }
    }

    private static String normalizeAddress(String address) {
        try {
            return Addresses.format(Addresses.parseRaftAddress(Objects.requireNonNullElse(address, "")));
        } catch (IllegalArgumentException e) {
            throw createBadRequest(String.valueOf(e.getMessage()));
        }
    }
}
