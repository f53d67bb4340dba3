package io.edgetopk.site.ingest;

import io.edgetopk.client.api.SenderReport;
import io.edgetopk.protocol.site.SenderProgress;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.SenderIdentity;
import io.edgetopk.site.storage.SiteStore;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Knows which followed logs are shipped late or not at all. The site's log has their identities, so that a shipper that stopped before a
 * restart or a rebuild is still missed. Thread-safe.
 */
public final class SenderMonitor {
    static final int MAX_SENDERS = 10_000;

    private static final long MAX_LAG_MS = 10_000;

    /** A server that is removed without notice is forgotten after this time. */
    private static final long EXPIRY_MS = TimeUnit.DAYS.toMillis(1);

    /** A sender that is silent for longer keeps no period open, so that a removed server does not delay those of a whole day. */
    private static final long MAX_AWAITED_SILENCE_MS = TimeUnit.MINUTES.toMillis(15);

    /** One sender, as {@code GET /v1/senders} lists it. */
    record Status(SenderIdentity identity, boolean isLagging, long lagMs, long silentMs) {}

    /** Every line that was written before {@code completeAtMs} has been shipped. It is only an upper bound unless {@code isLagKnown},
     * and leaves out the files that the sender holds back if {@code isIncomplete}. {@code changeNumber} is that of the
     * change that added {@code identity}. */
    private record Sender(
            SenderIdentity identity,
            long changeNumber,
            long registeredAtMs,
            long reportedAtMs,
            long completeAtMs,
            boolean isLagKnown,
            boolean isIncomplete) {
        long getLagMs(long nowMs) {
            return isLagKnown ? nowMs - completeAtMs : SenderProgress.UNKNOWN_LAG_MS;
        }

        boolean isLagging(long nowMs) {
            return isIncomplete || nowMs - completeAtMs > MAX_LAG_MS;
        }

        boolean isExpired(long nowMs) {
            return nowMs - reportedAtMs > EXPIRY_MS;
        }
    }

    private final LongSupplier monotonicClockMs;
    private final Map<String, Sender> sendersById = new ConcurrentSkipListMap<>();

    /** Counts the changes of the identities. Each change holds this object's lock. */
    private final AtomicLong changeCount = new AtomicLong();

    private volatile long savedChangeCount;

    public SenderMonitor(LongSupplier monotonicClockMs) {
        this.monotonicClockMs = monotonicClockMs;
    }

    /** Adds the senders of earlier runs or of a merged site, which lag until they report. The log may lack those of {@code imported}. */
    public synchronized void restoreSenders(Collection<SenderIdentity> saved, Collection<SenderIdentity> imported) {
        saved.forEach(identity -> restoreSender(identity, 0));
        imported.forEach(identity -> restoreSender(identity, changeCount.incrementAndGet()));
    }

    /** Returns true until the log has every change. */
    public boolean hasUnsavedChanges() {
        return changeCount.get() > savedChangeCount;
    }

    /** Appends the present senders to {@code store}, as a group of their own. Writer thread only. */
    public synchronized void appendSenders(SiteStore store, Consumer<AppendResult> callback) {
        long appendedCount = changeCount.get();
        Set<SenderIdentity> identities = new LinkedHashSet<>();
        sendersById.values().forEach(sender -> identities.add(sender.identity()));
        store.appendReportingSenders(identities, result -> {
            if (result instanceof AppendResult.Saved) {
                savedChangeCount = appendedCount;
            }
            callback.accept(result);
        });
    }

    /** Returns the number of processes that have stopped, or are behind on one of their logs. It also deletes the expired senders. */
    public int getLaggingCount() {
        long nowMs = monotonicClockMs.getAsLong();
        sendersById.forEach((id, sender) -> {
            if (sender.isExpired(nowMs)) {
                removeIfUnchanged(id, sender);
            }
        });
        return (int) sendersById.values().stream()
                .filter(sender -> sender.isLagging(nowMs))
                .map(sender -> sender.identity().process())
                .distinct()
                .count();
    }

    public SenderProgress getProgress() {
        int laggingCount = getLaggingCount();
        long nowMs = monotonicClockMs.getAsLong();
        long awaitedLagMs = 0;
        long maxLagMs = 0;
        for (Sender sender : sendersById.values()) {
            maxLagMs =
                    Math.max(maxLagMs, sender.isIncomplete() ? SenderProgress.UNKNOWN_LAG_MS : sender.getLagMs(nowMs));
            if (nowMs - sender.reportedAtMs() <= MAX_AWAITED_SILENCE_MS) {
                awaitedLagMs = Math.max(awaitedLagMs, sender.getLagMs(nowMs));
            }
        }
        return new SenderProgress(laggingCount, awaitedLagMs, maxLagMs);
    }

    /** Returns false, and records nothing, for a new sender beyond {@link #MAX_SENDERS}. */
    public synchronized boolean tryRecordReport(String id, SenderReport report) {
        long nowMs = monotonicClockMs.getAsLong();
        Sender previous = sendersById.get(id);
        if (previous == null && sendersById.size() >= MAX_SENDERS) {
            return false;
        }
        var identity = new SenderIdentity(id, report.name(), report.process());
        long completeAtMs = previous == null ? nowMs : previous.completeAtMs();
        Long lagMs = report.lagMs();
        long measuredAtMs = report.clockMs() == null ? nowMs : Math.min(nowMs, report.clockMs());
        long registeredAtMs = previous == null ? nowMs : previous.registeredAtMs();
        var sender = new Sender(
                identity,
                previous != null && previous.identity().equals(identity)
                        ? previous.changeNumber()
                        : changeCount.incrementAndGet(),
                registeredAtMs,
                nowMs,
                lagMs == null ? completeAtMs : measuredAtMs - Math.min(lagMs, SenderProgress.UNKNOWN_LAG_MS),
                lagMs != null || (previous != null && previous.isLagKnown()),
                Boolean.TRUE.equals(report.incomplete()));
        sendersById.put(id, sender);
        if (registeredAtMs >= nowMs - MAX_LAG_MS) {
            removePredecessors(id, sender);
        }
        return true;
    }

    /** Returns false while the log lacks the sender's latest identity. */
    boolean isSaved(String id) {
        Sender sender = sendersById.get(id);
        return sender == null || sender.changeNumber() <= savedChangeCount;
    }

    /** Returns false if there is no such sender. */
    synchronized boolean removeSender(String id) {
        Sender sender = sendersById.get(id);
        return sender != null && removeIfUnchanged(id, sender);
    }

    List<Status> listSenders() {
        long nowMs = monotonicClockMs.getAsLong();
        return sendersById.values().stream()
                .map(sender -> new Status(
                        sender.identity(),
                        sender.isLagging(nowMs),
                        nowMs - sender.completeAtMs(),
                        nowMs - sender.reportedAtMs()))
                .toList();
    }

    private void restoreSender(SenderIdentity identity, long changeNumber) {
        long nowMs = monotonicClockMs.getAsLong();
        sendersById.putIfAbsent(
                identity.id(),
                new Sender(identity, changeNumber, Long.MIN_VALUE, nowMs, nowMs - MAX_LAG_MS - 1, false, false));
    }

    /** A shipper that has lost its state directory returns under a new id, before or after its old one falls silent. */
    private void removePredecessors(String newId, Sender successor) {
        sendersById.forEach((id, sender) -> {
            boolean isSucceeded = sender.reportedAtMs() <= successor.registeredAtMs()
                    && successor.reportedAtMs() - sender.reportedAtMs() > MAX_LAG_MS / 2;
            if (isSucceeded
                    && !id.equals(newId)
                    && sender.identity().name().equals(successor.identity().name())) {
                removeSender(id);
            }
        });
    }

    private synchronized boolean removeIfUnchanged(String id, Sender sender) {
        boolean isRemoved = sendersById.remove(id, sender);
        changeCount.addAndGet(isRemoved ? 1 : 0);
        return isRemoved;
    }
}
