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
    /** The query for lines that are exact keys. */
    public static final String KEYS_QUERY = "format=keys";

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
        return sendLines(null, producerId, sequence, KEYS_QUERY, body, 0, body.length);
    }

    /**
     * Like {@link #send}, for the lines in {@code bytes[start..end)}.
     *
     * @param logId if it is neither null nor the site's {@link SiteStatus#logId()}, the site answers 409
     * @param query the URL-encoded parameters that describe the lines, such as {@code format=combined&key_part=path}
     */
    public IngestAck sendLines(
            @Nullable String logId, String producerId, long sequence, String query, byte[] bytes, int start, int end)
            throws IOException {
        return endpoints.retry(Endpoints::isTransient, baseUrl -> {
            HttpRequest.Builder request = endpoints
                    .createRequest(baseUrl + "/v1/events?" + query)
                    .header("Content-Type", "text/plain; charset=utf-8")
                    .header("Producer-Id", producerId)
                    .header("Producer-Sequence", Long.toString(sequence))
                    .POST(HttpRequest.BodyPublishers.ofByteArray(bytes, start, end - start));
            if (logId != null) {
                request.header("Log-Id", logId);
            }
            return endpoints.exchange(request.build(), IngestAck.class);
        });
    }

    /**
     * Settles a batch whose outcome is unknown, by sending an empty one with its sequence. The sequence is used up either
     * way, and the call can be repeated.
     *
     * @return true if the batch is not saved and never will be, false if it is saved
     */
    public boolean cancelBatch(@Nullable String logId, String producerId, long sequence) throws IOException {
        try {
            sendLines(logId, producerId, sequence, KEYS_QUERY, new byte[] {'\n'}, 0, 1);
            return true;
        } catch (ApiException e) {
            if (e.getErrorCode().equals("sequence_conflict")) {
                return false;
            }
            throw e;
        }
    }
}
