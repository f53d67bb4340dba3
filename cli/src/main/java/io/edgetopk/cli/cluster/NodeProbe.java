package io.edgetopk.cli.cluster;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Single HTTP requests to starting nodes. Each check throws an {@link IOException} that says what is missing. */
final class NodeProbe {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    void checkPath(NodeSpec node, String path) throws IOException, InterruptedException {
        checkSuccess(node, sendRequest(node, "GET", path));
    }

    /** A conflict means that an earlier attempt succeeded. */
    void initializeCluster(NodeSpec coordinator) throws IOException, InterruptedException {
        HttpResponse<String> response = sendRequest(coordinator, "POST", "/v1/admin/init");
        if (response.statusCode() != HttpURLConnection.HTTP_CONFLICT) {
            checkSuccess(coordinator, response);
        }
    }

    /**
     * Checks that the answer lists each of {@code sites} with an entry that meets {@code condition}.
     * Without the ranking {@code default}, it checks only that the coordinator is ready.
     */
    void checkAnswer(NodeSpec coordinator, List<NodeSpec> sites, Predicate<TopK.Site> condition)
            throws IOException, InterruptedException {
        HttpResponse<String> response = sendRequest(coordinator, "GET", "/v1/topk");
        if (response.statusCode() == HttpURLConnection.HTTP_NOT_FOUND) {
            checkPath(coordinator, "/readyz");
            return;
        }
        checkSuccess(coordinator, response);
        Set<String> readyIds = Json.MAPPER.readValue(response.body(), TopK.class).sites().stream()
                .filter(condition)
                .map(TopK.Site::id)
                .collect(Collectors.toSet());
        for (NodeSpec site : sites) {
            if (!readyIds.contains(site.id())) {
                throw new IOException(site.id() + " has not reported (log: " + site.logFile() + ")");
            }
        }
    }

    private HttpResponse<String> sendRequest(NodeSpec node, String method, String path)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(node.url().resolve(path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .timeout(REQUEST_TIMEOUT)
                .build();
        try {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new IOException(
                    node.id() + " does not respond at " + node.url() + " (log: " + node.logFile() + ")", e);
        }
    }

    private static void checkSuccess(NodeSpec node, HttpResponse<String> response) throws IOException {
        if (response.statusCode() / 100 != 2) {
            throw new IOException(node.id() + " answered " + response.uri().getPath() + " with " + response.statusCode()
                    + " " + response.body().strip());
        }
    }
}
