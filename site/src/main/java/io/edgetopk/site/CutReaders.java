package io.edgetopk.site;

import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.StoreTask;
import io.edgetopk.protocol.site.TaskResult;
import io.edgetopk.protocol.site.TaskRunner;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * The threads that read cuts, so that no report, scan or query holds up the writer. The protocol has at most one read a
 * ranking in progress, which bounds their number.
 */
final class CutReaders {
    /** A tick starts a read for each ranking. All at once, they would take the cores from the writer and the HTTP threads. */
    private static final int CONCURRENT_READ_COUNT =
            Math.max(2, Runtime.getRuntime().availableProcessors() / 2);

    /** An ordinary read takes 1 to 10 ms. */
    private static final long SLOW_READ_MS = 25;

    /** After a restart every ranking's first read is slow. */
    private static final int MAX_SLOW_READ_COUNT = 12;

    /** A scan must not keep the process from exiting. */
    private final Executor threads = new ThrottledExecutor(
            Executors.newCachedThreadPool(task -> {
                var thread = new Thread(task, "cut-reader");
                thread.setDaemon(true);
                return thread;
            }),
            CONCURRENT_READ_COUNT,
            SLOW_READ_MS,
            MAX_SLOW_READ_COUNT);

    private final Queue<CompletableFuture<TaskResult>> completedReads = new ConcurrentLinkedQueue<>();
    private final SiteLog log;
    private final WakeupSignal wakeup;
    private int undeliveredCount;

    CutReaders(SiteLog log, WakeupSignal wakeup) {
        this.log = log;
        this.wakeup = wakeup;
    }

    /** Starts {@code task}, and returns true. */
    boolean startRead(StoreTask task) {
        undeliveredCount++;
        var read = new CompletableFuture<TaskResult>();
        var unused = read.completeAsync(() -> TaskRunner.performTask(task, log), threads)
                .whenComplete((result, failure) -> {
                    completedReads.add(read);
                    wakeup.sendSignal();
                });
        return true;
    }

    boolean hasRunningRead() {
        return undeliveredCount > 0;
    }

    /** Passes each completed read to {@code handler} on the calling thread, or throws its failure there. */
    void deliverReads(Consumer<TaskResult> handler) {
        for (CompletableFuture<TaskResult> read = completedReads.poll(); read != null; read = completedReads.poll()) {
            undeliveredCount--;
            handler.accept(read.join());
        }
    }
}
