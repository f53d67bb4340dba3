package io.edgetopk.site.ingest;

import io.edgetopk.client.api.IngestAck.RecordError;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** {@code POST /v1/events}: parses a body on the I/O thread, and answers when its batch is durable. */
public final class IngestHandler implements Router.Handler {
    public static final int MAX_BODY_BYTES = 32 << 20;
    public static final List<String> PARAMETER_NAMES = IngestOptions.PARAMETER_NAMES;

    private final String siteId;
    private final Supplier<String> logId;
    private final BatchSink sink;
    private final LongAdder rejectedRecords = new LongAdder();
    private final LongAdder duplicateBatches = new LongAdder();
    private final LongAdder repeatedEvents = new LongAdder();
    private final LongAdder expiredEvents = new LongAdder();
    private final Metrics.Histogram ackSeconds;

    public IngestHandler(String siteId, Supplier<String> logId, BatchSink sink, Metrics metrics) {
        this.logId = logId;
        this.siteId = siteId;
        this.sink = sink;
        metrics.addCounter("edgetopk_site_rejected_records", "Invalid records, not counted.", rejectedRecords::sum);
        metrics.addCounter(
                "edgetopk_site_duplicate_batches", "Retries of a saved producer sequence.", duplicateBatches::sum);
        metrics.addCounter(
                "edgetopk_site_repeated_events", "Events skipped as their offset was counted.", repeatedEvents::sum);
        metrics.addCounter(
                "edgetopk_site_expired_events", "Events skipped as their offset is too old.", expiredEvents::sum);
        ackSeconds = metrics.addHistogram(
                "edgetopk_site_ack_seconds",
                "Time from the end of a request to its acknowledgement.",
                new double[] {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1});
    }

    @Override
    public CompletionStage<Response> handleRequest(Request request) {
        long startNanos = System.nanoTime();
        request.getHeader("Log-Id").ifPresent(this::checkLogId);
        IngestOptions options = IngestOptions.fromRequest(request);
        Optional<ProducerStamp> producer = ProducerStamp.fromRequest(request);
        BatchBuilder parsed = BatchBuilder.parseBody(options, request.getBody(), request::reserveMemory);
        EventBatch batch = parsed.getBatch();
        producer.ifPresent(stamp -> batch.setProducer(stamp.id(), stamp.sequence(), stamp.bodyFingerprint()));
        if (batch.getEventCount() == 0 && parsed.getRejections().getCount() > 0) {
            return CompletableFuture.completedFuture(refuseInvalidRecords(parsed));
        }
        return sink.submitBatch(batch)
                .thenApplyAsync(
                        result -> {
                            if (result instanceof AppendResult.Saved saved) {
                                ackSeconds.recordValue((System.nanoTime() - startNanos) * 1e-9);
                                return acknowledgeBatch(saved, parsed);
                            }
                            return refuseBatch((AppendResult.Refused) result);
                        },
                        request.getExecutor());
    }

    private void checkLogId(String expected) {
        if (!expected.equalsIgnoreCase(logId.get())) {
            throw new HttpException(409, "other_log", "Log-Id is not the site's log_id=" + logId.get());
        }
    }

    private Response acknowledgeBatch(AppendResult.Saved saved, BatchBuilder parsed) {
        if (saved.duplicate()) {
            duplicateBatches.increment();
        } else {
            rejectedRecords.add(parsed.getRejections().getCount());
            repeatedEvents.add(saved.repeatedEventCount());
            expiredEvents.add(saved.expiredEventCount());
        }
        return Response.json(200, json -> {
            json.writeStartObject();
            json.writeStringField("site", siteId);
            json.writeNumberField("first", saved.first());
            json.writeNumberField("watermark", saved.watermark());
            json.writeBooleanField("duplicate", saved.duplicate());
            if (saved.repeatedEventCount() > 0) {
                json.writeNumberField("repeated", saved.repeatedEventCount());
            }
            if (saved.expiredEventCount() > 0) {
                json.writeNumberField("expired", saved.expiredEventCount());
            }
            parsed.getRejections().writeFields(json);
            json.writeEndObject();
        });
    }

    private Response refuseInvalidRecords(BatchBuilder parsed) {
        rejectedRecords.add(parsed.getRejections().getCount());
        RecordError first = parsed.getRejections().getFirstErrors().get(0);
        return Response.json(400, json -> {
            json.writeStartObject();
            json.writeStringField("code", "invalid_records");
            json.writeStringField("message", "no record is valid; line " + first.line() + ": " + first.cause());
            parsed.getRejections().writeFields(json);
            json.writeEndObject();
        });
    }

    private static Response refuseBatch(AppendResult.Refused refused) {
        int status = switch (refused.reason()) {
            case SEQUENCE_CONFLICT, SEQUENCE_GAP, SEQUENCE_TOO_OLD -> 409;
            case OVERLOADED -> 429;
            case DISK_FULL -> 503;
        };
        return Response.error(status, refused.reason().name().toLowerCase(Locale.ROOT), refused.message());
    }
}
