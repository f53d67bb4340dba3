package io.edgetopk.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.api.SiteStatus;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.client.api.WanCounters;
import io.edgetopk.records.InvalidInputException;
import io.edgetopk.records.LogFormat;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.records.RecordHandler;
import io.edgetopk.records.RecordReader;
import io.edgetopk.records.Rejection;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A site that keeps its events in a list, follows the rules for producer sequences and streams, and injects faults. */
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

    /** The content of a data directory. */
    public record Backup(String logId, List<String> keys, Map<String, SavedRange> ranges) {}

    /** The last batch of a stream. */
    public record SavedRange(long start, long end, long first, long watermark) {}

    public static final long CLOCK_MS = 12_345;

    /** The time since the epoch that it states for a reset, by default. */
    public static final long RESET_TIME_MS = 1_000_000_000;

    private static final SavedRange NO_RANGE = new SavedRange(0, 0, 0, 0);

    private final Map<String, SavedRange> latestRanges = new HashMap<>();
    private final Map<String, Long> keptLogs = new HashMap<>();
    private final List<String> keptKeys = new ArrayList<>();
    private final List<Long> batchEnds = new ArrayList<>(List.of(0L));
    private String name = "s1";
    private String processId = UUID.randomUUID().toString();
    private final List<String> keys = new ArrayList<>();
    private final Map<String, SavedBatch> latestBatches = new HashMap<>();
    private final FakeServer server = new FakeServer(this::handleRequest);
    private String logId = UUID.randomUUID().toString();
    private Supplier<Fault> faults = () -> Fault.NONE;
    private boolean isLogReplacementDue;
    private boolean rejectsDuplicates;
    private int maxBodySize = Integer.MAX_VALUE;
    private boolean isAvailable = true;
    private int dryRunCount;
    private Long keptBeforeMs;
    private long resetTimeMs = RESET_TIME_MS;

    /** Null, as for a site of release 0.5, until {@link #sealCut}. Afterwards {@link #batchEnds} has only the cuts. */
    private Long cutWatermark;

    private final List<SenderReport> senderReports = new ArrayList<>();

    public URI getUrl() {
        return server.getUrl();
    }

    /** Returns the keys that the cluster counts for this site. */
    public synchronized List<String> getKeys() {
        return Stream.concat(keptKeys.stream(), keys.stream()).toList();
    }

    /** Calls {@code faults} once for each batch request. */
    public synchronized void setFaults(Supplier<Fault> faults) {
        this.faults = faults;
    }

    public synchronized int getDryRunCount() {
        return dryRunCount;
    }

    public synchronized List<SenderReport> getSenderReports() {
        return List.copyOf(senderReports);
    }

    /** An unavailable site answers 503 to every request, also for its status. */
    public synchronized void setAvailable(boolean isAvailable) {
        this.isAvailable = isAvailable;
    }

    /** Answers 413 to a larger body, as a proxy does. */
    public synchronized void setMaxBodySize(int maxBodySize) {
        this.maxBodySize = maxBodySize;
    }

    /** Finds a repeated batch invalid, as a site does if the only ranking that counted it was deleted meanwhile. */
    public synchronized void rejectDuplicates() {
        rejectsDuplicates = true;
    }

    /** Acts like a new site at the same URL. */
    public synchronized void replaceLog() {
        logId = UUID.randomUUID().toString();
        rollBackLog();
    }

    public synchronized void replaceLogBeforeNextBatch() {
        isLogReplacementDue = true;
    }

    /** Loses all events, but keeps the log's identity. */
    public synchronized void rollBackLog() {
        keys.clear();
        latestBatches.clear();
        latestRanges.clear();
        restart();
    }

    /** Reports the current watermark. From the first call on, the cluster can keep only such watermarks of a lost log. */
    public synchronized void sealCut() {
        cutWatermark = (long) keys.size();
        batchEnds.add(cutWatermark);
    }

    public synchronized void restart() {
        if (cutWatermark != null) {
            cutWatermark = (long) keys.size();
        }
        processId = UUID.randomUUID().toString();
    }

    public synchronized void setName(String name) {
        this.name = name;
    }

    public synchronized String getLogId() {
        return logId;
    }

    public synchronized Backup createBackup() {
        return new Backup(logId, List.copyOf(keys), Map.copyOf(latestRanges));
    }

    public synchronized void restoreBackup(Backup backup) {
        rollBackLog();
        keys.addAll(backup.keys());
        latestRanges.putAll(backup.ranges());
        batchEnds.removeIf(end -> end > keys.size());
        restart();
    }

    public synchronized void setResetTimeMs(long resetTimeMs) {
        this.resetTimeMs = resetTimeMs;
    }

    /** Lists the log of another site that has ended. */
    public synchronized void retireOtherSite() {
        keptLogs.put(UUID.randomUUID().toString(), 1L);
    }

    /** Loses the disk. The cluster keeps the counts of all but the last {@code lostBatchCount} batches with events. */
    public synchronized void resetLog(int lostBatchCount) {
        long watermark = batchEnds.get(Math.max(0, batchEnds.size() - 1 - lostBatchCount));
        keptLogs.put(logId, watermark);
        if (watermark > 0) {
            keptBeforeMs = resetTimeMs;
        }
        keptKeys.addAll(keys.subList(0, (int) watermark));
        replaceLog();
        batchEnds.removeIf(end -> end > 0);
    }

    private synchronized void handleRequest(HttpExchange exchange) throws IOException {
        if (!isAvailable) {
            FakeServer.sendError(exchange, 503, "unavailable");
            return;
        } else if (exchange.getRequestURI().getPath().equals("/v1/status")) {
            FakeServer.sendJson(
                    exchange, 200, new SiteStatus("s1", logId, null, keys.size(), new WanCounters(0, 0, 0, 0)));
            return;
        }
        byte[] bytes = exchange.getRequestBody().readAllBytes();
        if (exchange.getRequestURI().getPath().equals("/v1/positions")) {
            List<StreamPositions.Position> positions =
                    Json.MAPPER.readValue(bytes, StreamPositions.Query.class).streams().stream()
                            .map(id -> latestRanges.getOrDefault(id, NO_RANGE))
                            .map(range -> new StreamPositions.Position(range.end(), range.watermark()))
                            .toList();
            FakeServer.sendJson(
                    exchange,
                    200,
                    new StreamPositions(name, logId, processId, CLOCK_MS, keptLogs, keptBeforeMs, positions));
            return;
        } else if (exchange.getRequestMethod().equals("PUT")) {
            senderReports.add(Json.MAPPER.readValue(bytes, SenderReport.class));
        }
        dryRunCount += exchange.getRequestURI().toString().endsWith("&dry_run=true") ? 1 : 0;
        if (exchange.getRequestURI().toString().matches("/v1/senders/.*|.*&dry_run=true")) {
            FakeServer.sendJson(exchange, 200, Map.of());
            return;
        }
        if (bytes.length > maxBodySize) {
            exchange.sendResponseHeaders(413, -1);
            exchange.close();
            return;
        }
        String body = new String(bytes, UTF_8);
        if (isLogReplacementDue) {
            isLogReplacementDue = false;
            replaceLog();
        }
        String expectedLogId = exchange.getRequestHeaders().getFirst("Log-Id");
        if (expectedLogId != null && !expectedLogId.equals(logId)) {
            FakeServer.sendError(exchange, 409, "other_log");
            return;
        }
        if (exchange.getRequestHeaders().containsKey("Stream-Id")) {
            handleRange(exchange, bytes);
            return;
        }
        String producerId = exchange.getRequestHeaders().getFirst("Producer-Id");
        long sequence = Long.parseLong(exchange.getRequestHeaders().getFirst("Producer-Sequence"));
        SavedBatch batch = latestBatches.getOrDefault(producerId, new SavedBatch(0, "", 0, 0));
        boolean isDuplicate = sequence == batch.sequence() && body.equals(batch.body());
        Fault fault = faults.get();
        ParsedBody parsed = parseBody(exchange, bytes, fault, isDuplicate);
        if (parsed == null) {
            return;
        } else if (!isDuplicate && sequence != batch.sequence() + 1) {
            FakeServer.sendError(exchange, 409, sequence > batch.sequence() ? "sequence_gap" : "sequence_conflict");
            return;
        } else if (!isDuplicate) {
            batch = new SavedBatch(sequence, body, keys.size() + 1L, (long) keys.size() + parsed.keys.size());
            keys.addAll(parsed.keys);
            latestBatches.put(producerId, batch);
        }
        sendAck(exchange, fault, batch.first(), batch.watermark(), isDuplicate, parsed);
    }

    private void handleRange(HttpExchange exchange, byte[] bytes) throws IOException {
        if (!processId.equals(exchange.getRequestHeaders().getFirst("Process-Id"))) {
            FakeServer.sendError(exchange, 409, "other_process");
            return;
        }
        String streamId = exchange.getRequestHeaders().getFirst("Stream-Id");
        String[] offsets = exchange.getRequestHeaders().getFirst("Stream-Range").split("-", -1);
        long start = Long.parseLong(offsets[0]);
        long end = Long.parseLong(offsets[1]);
        SavedRange range = latestRanges.getOrDefault(streamId, NO_RANGE);
        boolean isDuplicate = start == range.start() && end == range.end();
        Fault fault = bytes.length == 0 ? Fault.NONE : faults.get();
        ParsedBody parsed = parseBody(exchange, bytes, fault, isDuplicate);
        if (parsed == null) {
            return;
        } else if (start >= end || (!isDuplicate && start != range.end())) {
            FakeServer.sendError(
                    exchange, start >= end ? 400 : 409, start >= end ? "invalid_stream" : "position_mismatch");
            return;
        } else if (!isDuplicate) {
            range = new SavedRange(start, end, keys.size() + 1L, (long) keys.size() + parsed.keys.size());
            keys.addAll(parsed.keys);
            latestRanges.put(streamId, range);
            if (!parsed.keys.isEmpty() && cutWatermark == null) {
                batchEnds.add(range.watermark());
            }
        }
        sendAck(exchange, fault, range.first(), range.watermark(), isDuplicate, parsed);
    }

    /** Returns null after it has refused the batch. */
    private ParsedBody parseBody(HttpExchange exchange, byte[] bytes, Fault fault, boolean isDuplicate)
            throws IOException {
        if (fault == Fault.REFUSE) {
            FakeServer.sendError(exchange, 503, "unavailable");
            return null;
        }
        var parsed = new ParsedBody();
        try {
            new RecordReader(LogFormat.fromQuery(exchange.getRequestURI().getRawQuery()), List.of())
                    .readLines(bytes, 0, bytes.length, parsed);
        } catch (InvalidInputException e) {
            FakeServer.sendError(exchange, 400, e.isJsonError() ? "invalid_json" : "invalid_body");
            return null;
        }
        if (parsed.keys.isEmpty() ? !parsed.errors.isEmpty() : isDuplicate && rejectsDuplicates) {
            FakeServer.sendJson(
                    exchange,
                    400,
                    Map.of(
                            "code",
                            "invalid_records",
                            "errors",
                            parsed.errors,
                            "rejected_by_cause",
                            parsed.rejectedByCause));
            return null;
        }
        return parsed;
    }

    private void sendAck(
            HttpExchange exchange, Fault fault, long first, long watermark, boolean isDuplicate, ParsedBody parsed)
            throws IOException {
        if (fault == Fault.LOSE_ACK) {
            exchange.close();
        } else {
            FakeServer.sendJson(
                    exchange,
                    200,
                    new IngestAck(
                            "s1",
                            first,
                            watermark,
                            isDuplicate,
                            parsed.errors.size(),
                            parsed.errors,
                            parsed.rejectedByCause,
                            0,
                            Map.of(),
                            cutWatermark));
        }
    }

    private static final class ParsedBody implements RecordHandler {
        final List<String> keys = new ArrayList<>();
        final List<IngestAck.RecordError> errors = new ArrayList<>();
        final Map<String, Integer> rejectedByCause = new HashMap<>();

        @Override
        public void handleRecord(int line, ParsedRecord record) {
            keys.add(record.getText(ParsedRecord.KEY_INDEX));
        }

        @Override
        public void handleRejection(int line, Rejection cause) {
            errors.add(new IngestAck.RecordError(line, cause.getDescription()));
            rejectedByCause.merge(cause.getDescription(), 1, Integer::sum);
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
