package io.edgetopk.site;

import io.edgetopk.site.ingest.BatchSink;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.transport.http.HttpException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * The batches that wait for the writer thread. The HTTP server bounds it: a connection has one request in progress,
 * and each is charged to the server's memory limit until it is answered.
 */
final class IngestQueue implements BatchSink {
    static final String RECOVERING = "the site is starting: it is recovering its log";

    /** Bounds the time of one commit, during which the writer cannot report to the coordinator. */
    private static final int MAX_GROUP_EVENTS = 100_000;
    /** How long a batch waits for the store's capacity before it is refused with 429. */
    private static final long CAPACITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final WakeupSignal wakeup;
    private volatile Optional<String> refusal = Optional.of(RECOVERING);
    private volatile long watermark;

    private record Entry(EventBatch batch, long submittedNanos, CompletableFuture<AppendResult> result) {}

    IngestQueue(WakeupSignal wakeup) {
        this.wakeup = wakeup;
    }

    @Override
    public CompletableFuture<AppendResult> submitBatch(EventBatch batch) {
        var entry = new Entry(batch, System.nanoTime(), new CompletableFuture<>());
        if (!refuseIfUnavailable(entry)) {
            entries.add(entry);
            wakeup.sendSignal();
        }
        return entry.result();
    }

    /** Returns why events are refused now, if they are. */
    Optional<String> getRefusal() {
        return refusal;
    }

    /** Sets the refusal, which also applies to the batches that are already queued. */
    void setRefusal(Optional<String> newRefusal) {
        refusal = newRefusal;
    }

    /** Returns a watermark that covers every acknowledged event. */
    long getWatermark() {
        return watermark;
    }

    void raiseWatermark(long savedWatermark) {
        watermark = Math.max(watermark, savedWatermark);
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Appends the next group of batches to {@code store}, on the writer thread. Returns true if it needs a commit. */
    boolean appendGroup(SiteStore store) {
        int eventCount = 0;
        while (eventCount < MAX_GROUP_EVENTS) {
            Entry entry = entries.peek();
            if (entry == null
                    || (!store.hasCapacity() && System.nanoTime() - entry.submittedNanos() < CAPACITY_TIMEOUT_NANOS)) {
                break;
            }
            entries.remove();
            if (!refuseIfUnavailable(entry)) {
                eventCount += Math.max(1, entry.batch().getEventCount());
                store.append(entry.batch(), result -> completeEntry(entry, result));
            }
        }
        return eventCount > 0;
    }

    private void completeEntry(Entry entry, AppendResult result) {
        if (result instanceof AppendResult.Saved saved) {
            raiseWatermark(saved.watermark());
        }
        entry.result().complete(result);
    }

    private boolean refuseIfUnavailable(Entry entry) {
        Optional<String> reason = refusal;
        reason.ifPresent(text -> entry.result().completeExceptionally(new HttpException(503, "not_ready", text)));
        return reason.isPresent();
    }
}
