package io.edgetopk.client;

import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.SiteStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The HTTP API of one site, with retries. Thread-safe. {@link Producer} adds batching and sequence numbers. */
public final class SiteClient {
    private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final URI url;
    private final Endpoints endpoints;

    /** Creates a client of the site at the base URL {@code url}, such as {@code https://edge1:7100}. */
    public SiteClient(URI url, ClientOptions options) {
        this.url = url;
        this.endpoints = new Endpoints(List.of(url), options, DEFAULT_REQUEST_TIMEOUT);
    }

    public SiteStatus getStatus() throws IOException {
        SiteStatus status = endpoints.get("/v1/status", SiteStatus.class);
        if (status.logId() == null) {
            throw new IOException(url + " is not a site: its status has no log_id");
        }
        return status;
    }

    /**
     * Saves a batch once, however often the request is repeated.
     *
     * @param sequence 1 for the producer's first batch, then one more than its last acknowledged batch
     * @param body one key a line, in UTF-8
     * @throws IOException if the site refuses the batch or the retry timeout expires. After a timeout the batch may be
     *     saved: call again with the same arguments.
     */
    public IngestAck send(String producerId, long sequence, byte[] body) throws IOException {
        return sendToLog(null, producerId, sequence, body);
    }

    /** Like {@link #send}, but a site whose {@link SiteStatus#logId()} is not a non-null {@code logId} answers 409. */
    public IngestAck sendToLog(@Nullable String logId, String producerId, long sequence, byte[] body)
            throws IOException {
        return endpoints.retry(Endpoints::isTransient, baseUrl -> {
            HttpRequest.Builder request = endpoints
                    .createRequest(baseUrl + "/v1/events")
                    .header("Content-Type", "text/plain; charset=utf-8")
                    .header("Producer-Id", producerId)
                    .header("Producer-Sequence", Long.toString(sequence))
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body));
            if (logId != null) {
                request.header("Log-Id", logId);
            }
            return endpoints.exchange(request.build(), IngestAck.class);
        });
    }
}
