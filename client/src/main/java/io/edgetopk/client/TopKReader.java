package io.edgetopk.client;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Reads the ranking from the first coordinator that answers. A call never returns a version older than one that this
 * reader had delivered when the call began, even through a caching proxy. Thread-safe.
 */
public final class TopKReader {
    private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(3);

    private final Endpoints endpoints;
    private final ClientOptions options;
    private final AtomicLong newestVersion = new AtomicLong(-1);
    private final AtomicLong newestReachableVersion = new AtomicLong(-1);

    /** Creates a reader of the replicas at the base URLs {@code coordinatorUrls}. */
    public TopKReader(List<URI> coordinatorUrls, ClientOptions options) {
        this.endpoints = new Endpoints(coordinatorUrls, options, DEFAULT_REQUEST_TIMEOUT);
        this.options = options;
    }

    /** Returns the current ranking over all sites. */
    public TopK getTopK() throws IOException {
        return getNewest("/v1/topk", newestVersion);
    }

    /** Returns the current ranking over the reachable sites only. */
    public TopK getReachableTopK() throws IOException {
        return getNewest("/v1/topk/reachable", newestReachableVersion);
    }

    /**
     * Calls {@code listener} on this thread with the current version and then with newer ones, across failovers. A
     * listener that is slower than the coordinator skips versions. Interrupt the thread to stop.
     *
     * @throws IOException always, in the end: on an interrupt, on a refusal such as 401, or when no coordinator has
     *     served the stream for the retry timeout
     */
    public void streamTopK(Consumer<TopK> listener) throws IOException {
        long deliveredVersion = -1;
        while (true) {
            // The stream is opened without Last-Event-ID: its first event proves that the replica is current.
            try (EventStream stream = endpoints.retry(Endpoints::isTransient, this::openStream)) {
                while (true) {
                    TopK answer = Json.MAPPER.readValue(stream.takeLatestEvent(), TopK.class);
                    long newest = newestVersion.accumulateAndGet(answer.version(), Math::max);
                    if (answer.version() == newest && newest > deliveredVersion) {
                        deliveredVersion = newest;
                        listener.accept(answer);
                    }
                }
            } catch (EventStream.EndedException e) {
                options.retryListener.accept(e);
                endpoints.skipPreferredServer();
            }
        }
    }

    private EventStream openStream(String baseUrl) throws IOException {
        HttpRequest request = endpoints
                .createRequest(baseUrl + "/v1/topk/stream")
                .header("Accept", "text/event-stream")
                .build();
        return EventStream.open(options.httpClient, request, endpoints.getRequestTimeout());
    }

    private TopK getNewest(String path, AtomicLong newest) throws IOException {
        long minVersion = newest.get();
        TopK answer = endpoints.retry(Endpoints::isTransient, baseUrl -> {
            TopK received =
                    endpoints.exchange(endpoints.createRequest(baseUrl + path).build(), TopK.class);
            if (received.version() < minVersion) {
                throw new IOException(
                        baseUrl + path + ": version=" + received.version() + " is older than " + minVersion);
            }
            return received;
        });
        newest.accumulateAndGet(answer.version(), Math::max);
        return answer;
    }
}
