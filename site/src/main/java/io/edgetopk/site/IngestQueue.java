package io.edgetopk.site;

import static java.util.Objects.requireNonNull;

import io.edgetopk.site.ingest.BatchSink;
import io.edgetopk.site.ingest.SenderMonitor;
import io.edgetopk.site.storage.ActiveProjections;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.MergeStep;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.transport.http.HttpException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The batches that wait for the writer thread. The HTTP server bounds it: a connection has one request in progress,
 * and each is charged to the server's memory limit until it is answered.
 */
final class IngestQueue implements BatchSink {
    static final String RECOVERING = "the site is starting: it is recovering its log";

    private static final Logger LOG = LoggerFactory.getLogger(IngestQueue.class);

    /** Bounds the time of one commit, during which the writer cannot report to the coordinator. */
    private static final int MAX_GROUP_EVENTS = 100_000;
    /** How long a batch waits for the store's capacity before it is refused with 429. */
    private static final long CAPACITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final Queue<Entry> appendedEntries = new ArrayDeque<>();
    private final WakeupSignal wakeup;
    private EventBatch.ClosingDelay closingDelay = EventBatch.ClosingDelay.NONE;
    private volatile Optional<String> refusal = Optional.of(RECOVERING);
    private volatile Optional<String> writeRefusal = Optional.empty();
    private volatile ActiveProjections projections = ActiveProjections.INITIAL;
    private volatile long watermark;

    /** Appends a change that must be the only member of its group. */
    private interface Change {
        void appendTo(SiteStore store, LongSupplier eventTimeMs, Consumer<AppendResult> callback);
    }

    /** Has either a {@code batch} or a {@code change}. */
    private record Entry(
            @Nullable EventBatch batch,
            @Nullable Change change,
            long submittedNanos,
            CompletableFuture<AppendResult> result) {}

    IngestQueue(WakeupSignal wakeup) {
        this.wakeup = wakeup;
    }

    @Override
    public CompletableFuture<AppendResult> submitBatch(EventBatch batch) {
        return submitEntry(new Entry(batch, null, System.nanoTime(), new CompletableFuture<>()));
    }

    /** {@code monitor} gets the step's senders before any cut has its counts, so that no period closes without their flag. */
    CompletableFuture<AppendResult> submitMergeStep(MergeStep step, SenderMonitor monitor) {
        return submitChange((store, eventTimeMs, callback) ->
                store.appendMergeStep(step.extendDamage(eventTimeMs), result -> {
                    if (result instanceof AppendResult.Saved saved && !saved.duplicate()) {
                        monitor.restoreSenders(List.of(), step.senders());
                    }
                    callback.accept(result);
                }));
    }

    /** The senders that {@code monitor} has when their turn comes are saved, so no earlier state can replace a later one. */
    CompletableFuture<AppendResult> submitSenders(SenderMonitor monitor) {
        return submitChange((store, eventTimeMs, callback) -> monitor.appendSenders(store, callback));
    }

    private CompletableFuture<AppendResult> submitChange(Change change) {
        return submitEntry(new Entry(null, change, System.nanoTime(), new CompletableFuture<>()));
    }

    private CompletableFuture<AppendResult> submitEntry(Entry entry) {
        if (!refuseIfUnavailable(entry)) {
            entries.add(entry);
            wakeup.sendSignal();
        }
        return entry.result();
    }

    @Override
    public boolean isAccepting() {
        return refusal.isEmpty();
    }

    @Override
    public ActiveProjections getProjections() {
        return projections;
    }

    void setProjections(ActiveProjections current) {
        projections = current;
    }

    /** Writer thread only. */
    void setClosingDelay(EventBatch.ClosingDelay delay) {
        closingDelay = delay;
    }

    /** Returns why events are refused now, if they are. */
    Optional<String> getRefusal() {
        return refusal;
    }

    /** Sets the refusal, which also applies to the batches that are already queued. */
    void setRefusal(Optional<String> newRefusal) {
        if (!newRefusal.equals(refusal)) {
            refusal = newRefusal;
            newRefusal.ifPresentOrElse(
                    reason -> LOG.info("Refusing events: {}", reason), () -> LOG.info("Accepting events"));
        }
    }

    /** Sets why the store refuses batches. They still reach it, because any of them may find the disk usable again. */
    void setWriteRefusal(Optional<String> newRefusal) {
        writeRefusal = newRefusal;
    }

    /** Returns why events are refused now, by this queue or by the store. */
    Optional<String> getNotReadyReason() {
        return refusal.or(() -> writeRefusal);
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
    boolean appendGroup(SiteStore store, LongSupplier eventTimeMs) {
        int eventCount = 0;
        while (eventCount < MAX_GROUP_EVENTS) {
            Entry entry = entries.peek();
            if (entry == null
                    || (entry.change() != null && eventCount > 0)
                    || (!store.hasCapacity() && System.nanoTime() - entry.submittedNanos() < CAPACITY_TIMEOUT_NANOS)) {
                break;
            }
            entries.remove();
            if (refuseIfUnavailable(entry)) {
                continue;
            }
            appendedEntries.add(entry);
            EventBatch batch = entry.batch();
            if (batch == null) {
                requireNonNull(entry.change()).appendTo(store, eventTimeMs, result -> completeEntry(entry, result));
                return true;
            }
            eventCount += Math.max(1, batch.getEventCount());
            batch.setTimeMs(eventTimeMs.getAsLong());
            batch.setClosingDelay(closingDelay);
            store.append(batch, result -> completeEntry(entry, result));
        }
        return eventCount > 0;
    }

    /** Refuses every waiting batch, on the writer thread. A written one is still counted if its commit completes. */
    void refuseWaiting(SiteStore store, String reason) {
        Iterator<AppendResult> pendingResults = store.getPendingResults().iterator();
        for (Entry entry : appendedEntries) {
            EventBatch batch = entry.batch();
            if (pendingResults.next() instanceof AppendResult.Saved && (batch == null || !batch.isDryRun())) {
                entry.result()
                        .completeExceptionally(new HttpException(
                                503,
                                "outcome_unknown",
                                "the batch is written and may be counted later, but " + reason));
            } else {
                // Not the store's own refusal, which can refer to an unconfirmed batch.
                refuseEntry(entry, reason);
            }
        }
        for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
            refuseEntry(entry, reason);
        }
    }

    private void completeEntry(Entry entry, AppendResult result) {
        appendedEntries.remove();
        if (result instanceof AppendResult.Saved saved) {
            raiseWatermark(saved.watermark());
        } else if (result instanceof AppendResult.Oversized oversized) {
            entry.result().completeExceptionally(new HttpException(413, "body_too_large", oversized.message()));
            return;
        }
        entry.result().complete(result);
    }

    private boolean refuseIfUnavailable(Entry entry) {
        Optional<String> reason = refusal;
        reason.ifPresent(text -> refuseEntry(entry, text));
        return reason.isPresent();
    }

    private static void refuseEntry(Entry entry, String reason) {
        entry.result().completeExceptionally(new HttpException(503, "not_ready", reason));
    }
}
