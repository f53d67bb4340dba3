package io.edgetopk.site;

import static java.util.stream.Collectors.toMap;

import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.MirrorList;
import io.edgetopk.site.mirror.PrimaryProtocol;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** The HTTP routes and metrics by which a site shows and administers its mirrors. Thread-safe. */
final class MirrorApi {
    private final WakeupSignal wakeup;

    /** Bounded by the HTTP server's connection limit. */
    private final Queue<CompletableFuture<PrimaryProtocol>> skipSteps = new ConcurrentLinkedQueue<>();

    private volatile MirrorList status;

    MirrorApi(List<String> addresses, WakeupSignal wakeup) {
        this.wakeup = wakeup;
        status = new MirrorList(addresses.stream()
                .map(address -> new MirrorList.Mirror(address, null, MirrorList.State.DISCONNECTED, 0, null))
                .toList());
    }

    void register(Router router, Metrics metrics) {
        router.addRoute("GET", "/v1/mirrors", AccessScope.READ, request -> Response.ofJson(200, Json.toBytes(status)))
                .addAsyncRoute("POST", "/v1/admin/mirrors/skip", AccessScope.ADMIN, this::requestSkip)
                .discardBody();
        metrics.addGauge(
                "edgetopk_site_mirror_in_sync",
                "1 if the mirror is connected and at most 2 s behind.",
                "mirror",
                () -> mapByAddress(mirror -> mirror.state() == MirrorList.State.IN_SYNC ? 1 : 0));
        metrics.addGauge(
                "edgetopk_site_mirror_lag_bytes",
                "Log that the mirror has not confirmed.",
                "mirror",
                () -> mapByAddress(MirrorList.Mirror::lagBytes));
    }

    void setStatus(MirrorList current) {
        status = current;
    }

    /** Continues the waiting requests, on the thread that owns {@code protocol}. */
    void runSkipRequests(PrimaryProtocol protocol) {
        for (CompletableFuture<PrimaryProtocol> step = skipSteps.poll(); step != null; step = skipSteps.poll()) {
            step.complete(protocol);
        }
    }

    /** The client is checked once the writer is responsive, because other mirrors may be blocking after a stall. */
    private CompletableFuture<Response> requestSkip(Request request) {
        if (status.mirrors().isEmpty()) {
            return CompletableFuture.completedFuture(refuseSkip("the site has no mirrors"));
        }
        return runOnWriter(protocol -> request)
                .thenCompose(Request::checkClientClosed)
                .thenCompose(isClosed -> isClosed
                        ? CompletableFuture.completedFuture(Response.ofError(
                                400, "bad_request", "no mirror was skipped, because the client closed the connection"))
                        : runOnWriter(MirrorApi::skipMirrors));
    }

    private <T> CompletableFuture<T> runOnWriter(Function<PrimaryProtocol, T> task) {
        var step = new CompletableFuture<PrimaryProtocol>();
        CompletableFuture<T> result = step.thenApply(task);
        skipSteps.add(step);
        wakeup.sendSignal();
        return result;
    }

    private static Response skipMirrors(PrimaryProtocol protocol) {
        try {
            return Response.ofJson(200, Json.toBytes(new Admin.Result(protocol.skipBlockingMirrors())));
        } catch (IllegalStateException e) {
            return refuseSkip(String.valueOf(e.getMessage()));
        }
    }

    private static Response refuseSkip(String reason) {
        return Response.ofError(409, "cannot_skip", reason);
    }

    private Map<String, Number> mapByAddress(Function<MirrorList.Mirror, Number> value) {
        return status.mirrors().stream().collect(toMap(MirrorList.Mirror::address, value));
    }
}
