package io.edgetopk.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.SiteStatus;
import io.edgetopk.client.api.WanCounters;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/** A site that keeps its events in a list, follows the rules for producer sequences, and injects faults. */
public final class FakeSite implements AutoCloseable {
    public enum Fault {
        NONE,
        /** Answers 503 and saves nothing. */
        REFUSE,
        /** Saves the batch, then closes the connection without a response. */
        LOSE_ACK;

        public static final List<Fault> ALL = List.of(values());
    }

    private record SavedBatch(long sequence, String body, long first, long watermark) {}

    private final List<String> keys = new ArrayList<>();
    private final Map<String, SavedBatch> latestBatches = new HashMap<>();
    private final FakeServer server = new FakeServer(this::handleRequest);
    private String logId = UUID.randomUUID().toString();
    private Supplier<Fault> faults = () -> Fault.NONE;

    public URI getUrl() {
        return server.getUrl();
    }

    public synchronized List<String> getKeys() {
        return List.copyOf(keys);
    }

    /** Calls {@code faults} once for each batch request. */
    public synchronized void setFaults(Supplier<Fault> faults) {
        this.faults = faults;
    }

    /** Acts like a new site at the same URL. */
    public synchronized void replaceLog() {
        logId = UUID.randomUUID().toString();
        rollBackLog();
    }

    /** Loses all events, but keeps the log's identity. */
    public synchronized void rollBackLog() {
        keys.clear();
        latestBatches.clear();
    }

    private synchronized void handleRequest(HttpExchange exchange) throws IOException {
        if (exchange.getRequestURI().getPath().equals("/v1/status")) {
            FakeServer.sendJson(
                    exchange, 200, new SiteStatus("s1", logId, null, keys.size(), new WanCounters(0, 0, 0, 0)));
            return;
        }
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        String expectedLogId = exchange.getRequestHeaders().getFirst("Log-Id");
        if (expectedLogId != null && !expectedLogId.equals(logId)) {
            FakeServer.sendError(exchange, 409, "other_log");
            return;
        }
        String producerId = exchange.getRequestHeaders().getFirst("Producer-Id");
        long sequence = Long.parseLong(exchange.getRequestHeaders().getFirst("Producer-Sequence"));
        SavedBatch batch = latestBatches.getOrDefault(producerId, new SavedBatch(0, "", 0, 0));
        boolean isDuplicate = sequence == batch.sequence() && body.equals(batch.body());
        Fault fault = faults.get();
        if (fault == Fault.REFUSE) {
            FakeServer.sendError(exchange, 503, "unavailable");
            return;
        } else if (!isDuplicate && sequence != batch.sequence() + 1) {
            FakeServer.sendError(exchange, 409, sequence > batch.sequence() ? "sequence_gap" : "sequence_conflict");
            return;
        } else if (!isDuplicate) {
            long first = keys.size() + 1L;
            for (String line : body.replaceFirst("^\uFEFF", "").split("\r?\n", -1)) {
                if (!line.isEmpty()) {
                    keys.add(line);
                }
            }
            batch = new SavedBatch(sequence, body, first, keys.size());
            latestBatches.put(producerId, batch);
        }
        if (fault == Fault.LOSE_ACK) {
            exchange.close();
        } else {
            FakeServer.sendJson(
                    exchange, 200, new IngestAck("s1", batch.first(), batch.watermark(), isDuplicate, 0, List.of()));
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
