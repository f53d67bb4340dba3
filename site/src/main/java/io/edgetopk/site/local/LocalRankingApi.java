package io.edgetopk.site.local;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.http.ServerEvent;
import io.edgetopk.transport.http.ServerEventStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The site's own answers over HTTP. They have the paths and the form of a coordinator's, so the same clients read both. */
public record LocalRankingApi(LocalRankings rankings) {
    /** Clients send the last two to any server. One site needs no summary, and has no rates. */
    private static final List<String> PARAMETERS = List.of("limit", "sites", "rates");

    public void register(Router router) {
        router.addAsyncRoute(
                        "GET",
                        "/v1/topk",
                        AccessScope.READ,
                        request -> serveAnswer(request, RankingDefinition.DEFAULT_NAME))
                .acceptParameters(PARAMETERS);
        for (String path : List.of("/v1/rankings/{name}", "/v1/rankings/{name}/current")) {
            router.addAsyncRoute(
                            "GET",
                            path,
                            AccessScope.READ,
                            request -> serveAnswer(request, request.getPathParameter("name")))
                    .acceptParameters(PARAMETERS);
        }
        router.addAsyncRoute("GET", "/v1/rankings/{name}/current/stream", AccessScope.READ, this::openStream)
                .acceptParameters(PARAMETERS);
    }

    private CompletableFuture<Response> serveAnswer(Request request, String name) {
        int limit = request.getLimit();
        return readAnswer(request, name)
                .thenApply(answer -> Response.ofJson(200, Json.toBytes(answer.limitRanking(limit))));
    }

    private CompletableFuture<Response> openStream(Request request) {
        int limit = request.getLimit();
        String name = request.getPathParameter("name");
        return readAnswer(request, name)
                .thenApply(first -> Response.ofEventStream(stream -> {
                    var subscriber = new Subscriber(stream, name, limit, request.getExecutor());
                    stream.addCloseListener(() -> subscriber.isClosed = true);
                    subscriber.sendAndWait(first);
                }));
    }

    private CompletableFuture<TopK> readAnswer(Request request, String name) {
        LocalRanking ranking = rankings.requestRanking(name);
        return ranking.findFreshAnswer(rankings.getNowMs())
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> ranking.awaitNextAnswer()
                        .handleAsync(
                                (answer, timeout) -> {
                                    if (timeout != null) {
                                        throw new HttpException(
                                                503,
                                                "no_answer",
                                                "the site has not ranked the keys of '" + name + "' yet");
                                    }
                                    return answer;
                                },
                                request.getExecutor()));
    }

    /** One stream, on its I/O thread. */
    private final class Subscriber {
        private final ServerEventStream stream;
        private final String name;
        private final int limit;
        private final Executor executor;
        private long sentVersion;
        private boolean isClosed;

        Subscriber(ServerEventStream stream, String name, int limit, Executor executor) {
            this.stream = stream;
            this.name = name;
            this.limit = limit;
            this.executor = executor;
        }

        /** {@code answer} is null after a timeout. The stream ends when the ranking is deleted. */
        void sendAndWait(@Nullable TopK answer) {
            if (answer != null && answer.version() > sentVersion) {
                sentVersion = answer.version();
                var unused = stream.sendEvent(
                        () -> Optional.of(ServerEvent.of(answer.version(), Json.toBytes(answer.limitRanking(limit)))));
            }
            try {
                if (!isClosed) {
                    var unused = rankings.requestRanking(name)
                            .awaitNextAnswer()
                            .whenCompleteAsync((next, timeout) -> sendAndWait(next), executor);
                }
            } catch (HttpException deleted) {
                stream.close();
            }
        }
    }
}
