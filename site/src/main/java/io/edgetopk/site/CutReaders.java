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
    /** A scan must not keep the process from exiting. */
    private final Executor threads = Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task, "cut-reader");
        thread.setDaemon(true);
        return thread;
    });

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
