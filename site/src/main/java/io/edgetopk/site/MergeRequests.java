package io.edgetopk.site;

import io.edgetopk.protocol.message.Message.MergeReply;
import io.edgetopk.protocol.message.Message.MergeRequest;
import io.edgetopk.protocol.ranking.MergeSource;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Passes the questions of {@link MergeApi} to the writer thread, which sends them to the leader. Thread-safe. */
final class MergeRequests {
    /** It bounds both one reply and the repetitions, which together stay below a client's request timeout. */
    private static final long TIMEOUT_MS = 4000;

    private static final long POLL_INTERVAL_MS = 100;

    private final WakeupSignal wakeup;
    private final AtomicLong lastId = new AtomicLong();
    private final Queue<MergeRequest> unsent = new ConcurrentLinkedQueue<>();
    private final Map<Long, CompletableFuture<MergeReply>> repliesById = new ConcurrentHashMap<>();

    MergeRequests(WakeupSignal wakeup) {
        this.wakeup = wakeup;
    }

    /** Completes with the leader's final reply, or with its last one after the timeout. */
    CompletableFuture<MergeReply> askLeader(MergeSource source, boolean isCommitted) {
        return pollLeader(source, isCommitted, SiteWriter.getNowMs() + TIMEOUT_MS);
    }

    void deliverRequests(Consumer<MergeRequest> sender) {
        for (MergeRequest request = unsent.poll(); request != null; request = unsent.poll()) {
            sender.accept(request);
        }
    }

    void handleReply(MergeReply reply) {
        CompletableFuture<MergeReply> future = repliesById.get(reply.requestId());
        if (future != null) {
            future.complete(reply);
        }
    }

    private CompletableFuture<MergeReply> pollLeader(MergeSource source, boolean isCommitted, long deadlineMs) {
        long id = lastId.incrementAndGet();
        var future = new CompletableFuture<MergeReply>();
        repliesById.put(id, future);
        unsent.add(new MergeRequest(id, source, isCommitted));
        wakeup.sendSignal();
        var timeout = new MergeReply(id, MergeReply.Outcome.PENDING, "the site cannot reach the coordinator");
        return future.completeOnTimeout(timeout, TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .thenComposeAsync(
                        reply -> {
                            repliesById.remove(id);
                            return reply.isFinal() || SiteWriter.getNowMs() >= deadlineMs
                                    ? CompletableFuture.completedFuture(reply)
                                    : pollLeader(source, isCommitted, deadlineMs);
                        },
                        CompletableFuture.delayedExecutor(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS));
    }
}
