package io.edgetopk.coordinator;

import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.http.Scope;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rankings over HTTP. Each response is a linearizable read. */
final class ReadApi {
    private final ConsistentReader reader;
    private final StreamHub streams;

    ReadApi(ConsistentReader reader, StreamHub streams) {
        this.reader = reader;
        this.streams = streams;
    }

    void addRoutes(Router router) {
        router.addAsyncRoute("GET", "/v1/topk", Scope.READ, request -> serveAnswer(request, AppliedState::answer))
                .addAsyncRoute(
                        "GET",
                        "/v1/topk/reachable",
                        Scope.READ,
                        request -> serveAnswer(request, AppliedState::reachableAnswer))
                .addAsyncRoute("GET", "/v1/topk/stream", Scope.READ, this::openStream);
    }

    /** The read may complete on the thread that applies log entries, which must not spend time on encoding. */
    private CompletableFuture<Response> serveAnswer(
            Request request, Function<AppliedState, @Nullable PublishedAnswer> selector) {
        Function<PublishedAnswer, Response> encoder =
                request.acceptsGzip() ? PublishedAnswer::getGzipResponse : PublishedAnswer::getPlainResponse;
        return readAnswer(selector).thenApplyAsync(encoder, request.getExecutor());
    }

    private CompletableFuture<Response> openStream(Request request) {
        long lastSeenVersion = request.getHeader("Last-Event-ID")
                .filter(text -> !text.isEmpty())
                .map(ReadApi::parseVersion)
                .orElse(Long.MIN_VALUE);
        Response plainResponse = Response.eventStream(stream -> streams.addStream(stream, lastSeenVersion));
        Response response = request.acceptsGzip() ? plainResponse.withGzipEncoding() : plainResponse;
        return readAnswer(AppliedState::answer).thenApply(answer -> {
            if (lastSeenVersion > answer.getVersion()) {
                throw new HttpException(
                        409,
                        "version_ahead",
                        "Last-Event-ID=" + lastSeenVersion + " is above the current version=" + answer.getVersion()
                                + ", so it is from another ranking or cluster: reconnect without it");
            }
            return response;
        });
    }

    private CompletableFuture<PublishedAnswer> readAnswer(Function<AppliedState, @Nullable PublishedAnswer> selector) {
        return HttpFailures.mapNotCurrent(reader.readState()).thenApply(state -> {
            PublishedAnswer answer = selector.apply(state);
            if (answer == null) {
                String code = state.clusterId() == null ? "not_initialized" : "no_answer";
                throw new HttpException(503, code, state.unavailableReason());
            }
            return answer;
        });
    }

    private static long parseVersion(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new HttpException(400, "bad_request", "Last-Event-ID='" + text + "' must be a version number");
        }
    }
}
