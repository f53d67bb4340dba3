package io.edgetopk.site.ingest;

import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Parses a body on the calling thread, hands its batch to the writer, and counts the outcome. Thread-safe. */
final class BatchSubmitter {
    /** {@code saved} is null if every record is invalid. Such a request does not use up its producer sequence. */
    record Outcome(AppendResult.@Nullable Saved saved, RejectedRecords rejections) {}

    private final BatchSink sink;
    private final LongAdder rejectedRecords = new LongAdder();
    private final LongAdder duplicateBatches = new LongAdder();
    private final LongAdder repeatedEvents = new LongAdder();
    private final Metrics.Histogram ackSeconds;

    BatchSubmitter(BatchSink sink, Metrics metrics) {
        this.sink = sink;
        metrics.addCounter("edgetopk_site_rejected_records", "Invalid records, not counted.", rejectedRecords::sum);
        metrics.addCounter(
                "edgetopk_site_duplicate_batches", "Retries of a saved producer sequence.", duplicateBatches::sum);
        metrics.addCounter(
                "edgetopk_site_repeated_events", "Events skipped as their offset was counted.", repeatedEvents::sum);
        ackSeconds = metrics.addHistogram(
                "edgetopk_site_ack_seconds",
                "Time from the end of a request to its acknowledgement.",
                new double[] {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1});
    }

    /** Completes on the request's thread. Fails with an {@link HttpException} if the store refuses the batch. */
    CompletableFuture<Outcome> submitBody(Request request, IngestOptions options, ByteBuffer body) {
        long startNanos = System.nanoTime();
        Optional<ProducerStamp> producer = ProducerStamp.fromRequest(request);
        BatchBuilder parsed = BatchBuilder.parseBody(options, body, request::reserveMemory);
        EventBatch batch = parsed.getBatch();
        RejectedRecords rejections = parsed.getRejections();
        if (batch.getEventCount() == 0 && rejections.getCount() > 0) {
            rejectedRecords.add(rejections.getCount());
            return CompletableFuture.completedFuture(new Outcome(null, rejections));
        }
        producer.ifPresent(stamp -> batch.setProducer(stamp.id(), stamp.sequence(), stamp.bodyFingerprint()));
        return sink.submitBatch(batch)
                .thenApplyAsync(result -> recordResult(result, rejections, startNanos), request.getExecutor());
    }

    private Outcome recordResult(AppendResult result, RejectedRecords rejections, long startNanos) {
        if (!(result instanceof AppendResult.Saved saved)) {
            throw createError((AppendResult.Refused) result);
        }
        ackSeconds.recordValue((System.nanoTime() - startNanos) * 1e-9);
        if (saved.duplicate()) {
            duplicateBatches.increment();
        } else {
            rejectedRecords.add(rejections.getCount());
            repeatedEvents.add(saved.repeatedEventCount());
        }
        return new Outcome(saved, rejections);
    }

    private static HttpException createError(AppendResult.Refused refused) {
        int status = switch (refused.reason()) {
            case SEQUENCE_CONFLICT, SEQUENCE_GAP, SEQUENCE_TOO_OLD, OFFSET_TOO_OLD -> 409;
            case OVERLOADED -> 429;
            case DISK_FULL, STALE_PROJECTIONS -> 503;
        };
        return new HttpException(status, refused.reason().name().toLowerCase(Locale.ROOT), refused.message());
    }
}
