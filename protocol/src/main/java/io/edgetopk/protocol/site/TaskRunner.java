package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Output;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The part of a site's driver that performs {@link StoreTask}s.
 *
 * @param readDispatcher takes a read that it will run and complete later, or returns false to have it run at once
 */
public record TaskRunner(
        SiteProtocol protocol, SiteLog log, LongSupplier clockMs, Predicate<StoreTask> readDispatcher) {
    /** Runs every task on the calling thread, which suits a log in memory. */
    public TaskRunner(SiteProtocol protocol, SiteLog log, LongSupplier clockMs) {
        this(protocol, log, clockMs, task -> false);
    }

    /** Performs the tasks of {@code output} and those that follow from them, and returns it with their outputs added. */
    public Output runTasks(Output output) {
        while (!output.tasks().isEmpty()) {
            StoreTask task = output.tasks().remove(0);
            if (!task.isRead() || !readDispatcher.test(task)) {
                task.run(log);
                output.addAll(protocol.handleTaskCompleted(task, clockMs.getAsLong()));
            }
        }
        return output;
    }
}
