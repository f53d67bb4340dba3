package io.edgetopk.client;

import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.QueryAnswer;
import io.edgetopk.client.api.QuerySpec;
import io.edgetopk.client.api.RecordRetention;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.DoubleConsumer;

/** Ranks past intervals from the records that the sites retain. It needs a token with the scope {@code query}. Thread-safe. */
public final class QueryClient {
    private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final long POLL_INTERVAL_MS = 100;

    private final Endpoints endpoints;

    public QueryClient(List<URI> coordinatorUrls, ClientOptions options) {
        endpoints = new Endpoints(coordinatorUrls, options, DEFAULT_REQUEST_TIMEOUT);
    }

    /** Returns what the sites retain. The error code is {@code not_retained} if that is nothing. */
    public RecordRetention getRetention() throws IOException {
        return endpoints.get("/v1/admin/records", RecordRetention.class);
    }

    /** Runs a query, and returns its complete answer. */
    public QueryAnswer runQuery(QuerySpec query) throws IOException {
        return awaitAnswer(startQuery(query), progress -> {});
    }

    /** Returns the id of a new query. It is retried while the cluster is at its limit of running queries. */
    public String startQuery(QuerySpec query) throws IOException {
        return sendRequest("POST", "/v1/queries", Json.toBytes(query), QueryAnswer.Started.class)
                .id();
    }

    /** The error code is {@code unknown_query} after a cancellation, and 10 minutes after the query's end. */
    public QueryAnswer getAnswer(String queryId) throws IOException {
        return endpoints.get(getPath(queryId), QueryAnswer.class);
    }

    /** Returns the complete answer. {@code progressListener} runs on this thread meanwhile. */
    public QueryAnswer awaitAnswer(String queryId, DoubleConsumer progressListener) throws IOException {
        while (true) {
            QueryAnswer answer = getAnswer(queryId);
            if (answer.complete()) {
                return answer;
            }
            progressListener.accept(answer.progress());
            try {
                Thread.sleep(POLL_INTERVAL_MS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while query " + queryId + " is running");
            }
        }
    }

    /** Ends a query, and deletes its answer. */
    public void cancelQuery(String queryId) throws IOException {
        sendRequest("DELETE", getPath(queryId), new byte[0], Admin.Result.class);
    }

    /** A query that has started twice ends by itself, so any transient failure is retried. */
    private <T> T sendRequest(String method, String path, byte[] json, Class<T> responseType) throws IOException {
        return endpoints.retryWithHealthCheck(
                Endpoints::isTransient,
                baseUrl -> endpoints.exchange(
                        endpoints
                                .createRequest(baseUrl + path)
                                .header("Content-Type", "application/json")
                                .method(method, HttpRequest.BodyPublishers.ofByteArray(json))
                                .build(),
                        responseType));
    }

    private static String getPath(String queryId) {
        return "/v1/queries/" + Endpoints.encodeComponent(queryId);
    }
}
