package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Output;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Disk work that {@link SiteProtocol} leaves to its driver. The driver runs it, as {@link TaskRunner} does, and then
 * passes it to {@link SiteProtocol#handleTaskCompleted}.
 */
public final class StoreTask {
    /** The protocol's next step after a task. */
    interface Continuation {
        void resume(long nowMs, Output output);
    }

    private final boolean isRead;
    private final Function<SiteLog, Continuation> work;
    private @Nullable Continuation continuation;

    private StoreTask(boolean isRead, Function<SiteLog, Continuation> work) {
        this.isRead = isRead;
        this.work = work;
    }

    static StoreTask createWrite(Function<SiteLog, Continuation> work) {
        return new StoreTask(false, work);
    }

    /** {@code work} may use only a cut, and objects that nothing else uses until its continuation runs. */
    static StoreTask createRead(Supplier<Continuation> work) {
        return new StoreTask(true, log -> work.get());
    }

    /**
     * Returns true if the task reads a cut, which can take seconds. It may run on any thread and end at any time. The
     * other tasks run on the log's thread, in order, before the sends of their output.
     */
    public boolean isRead() {
        return isRead;
    }

    public void run(SiteLog log) {
        continuation = work.apply(log);
    }

    void resume(long nowMs, Output output) {
        Objects.requireNonNull(continuation, "the task has not run").resume(nowMs, output);
    }
}
