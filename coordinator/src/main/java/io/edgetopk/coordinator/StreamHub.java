package io.edgetopk.coordinator;

import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.MonotonicClock;
import io.edgetopk.transport.http.EventStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Sends new versions to the readers of {@code /v1/topk/stream}. Thread-safe; its state belongs to one thread.
 *
 * <p>Each event is a linearizable read of its own. A replica that was paused or cut off may still apply old entries,
 * but cannot complete that read, and closes its streams instead. Versions that are published during one read are
 * merged into the latest.
 */
final class StreamHub implements AutoCloseable {
    /** A replica that receives no entries finds out at this interval. */
    private static final long CHECK_INTERVAL_MS = 1_000;

    /** The delay before another read, when the leader has not yet applied the announced version. */
    private static final long RETRY_DELAY_MS = 5;

    private final Supplier<CompletableFuture<AppliedState>> readState;
    private final long maxReadAgeMs;
    private final ScheduledExecutorService thread = new ScheduledThreadPoolExecutor(
            1, task -> new Thread(task, "streams"), new ThreadPoolExecutor.DiscardPolicy());
    private final Map<EventStream, Long> sentVersions = new HashMap<>();
    private long announcedVersion = Long.MIN_VALUE;
    private boolean isBroadcasting;
    private boolean isBroadcastRequested;
    private volatile int streamCount;

    /** @param maxReadAgeMs a read older than this is repeated once, as the process may have been paused since */
    StreamHub(Supplier<CompletableFuture<AppliedState>> readState, long maxReadAgeMs) {
        this.readState = readState;
        this.maxReadAgeMs = maxReadAgeMs;
        var unused = thread.scheduleWithFixedDelay(
                this::startBroadcast, CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    int getStreamCount() {
        return streamCount;
    }

    /** Sends {@code stream} the current version and later ones, as far as they are above {@code lastSeenVersion}. */
    void addStream(EventStream stream, long lastSeenVersion) {
        thread.execute(() -> {
            sentVersions.put(stream, lastSeenVersion);
            streamCount = sentVersions.size();
            startBroadcast();
        });
        stream.addCloseListener(() -> thread.execute(() -> {
            sentVersions.remove(stream);
            streamCount = sentVersions.size();
        }));
    }

    /** Reports that this replica has applied {@code version}. Reads return it once the leader has too. */
    void announceVersion(long version) {
        thread.execute(() -> {
            announcedVersion = version;
            startBroadcast();
        });
    }

    void closeStreams() {
        thread.execute(this::removeStreams);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void startBroadcast() {
        if (isBroadcasting) {
            isBroadcastRequested = true;
        } else if (!sentVersions.isEmpty()) {
            isBroadcasting = true;
            confirmAndSend(true);
        }
    }

    /** A stream that is added during the read waits for the next one. */
    private void confirmAndSend(boolean mayRepeat) {
        isBroadcastRequested = false;
        List<EventStream> recipients = List.copyOf(sentVersions.keySet());
        long startMs = MonotonicClock.getNowMs();
        Futures.onCompletion(
                readState.get(),
                state -> thread.execute(() -> {
                    if (mayRepeat && MonotonicClock.getNowMs() - startMs > maxReadAgeMs) {
                        confirmAndSend(false);
                    } else {
                        PublishedAnswer answer = state.answer();
                        if (answer != null) {
                            sendAnswer(answer, recipients);
                        }
                        finishBroadcast(answer == null || answer.getVersion() < announcedVersion);
                    }
                }),
                error -> thread.execute(() -> {
                    removeStreams();
                    finishBroadcast(false);
                }));
    }

    private void sendAnswer(PublishedAnswer answer, List<EventStream> recipients) {
        for (EventStream stream : recipients) {
            if (sentVersions.getOrDefault(stream, Long.MAX_VALUE) < answer.getVersion()) {
                sentVersions.put(stream, answer.getVersion());
                stream.sendEvent(answer.getEvent());
            }
        }
    }

    private void finishBroadcast(boolean isBehind) {
        isBroadcasting = false;
        if (isBroadcastRequested) {
            startBroadcast();
        } else if (isBehind) {
            var unused = thread.schedule(this::startBroadcast, RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void removeStreams() {
        sentVersions.keySet().forEach(EventStream::close);
        sentVersions.clear();
    }
}
