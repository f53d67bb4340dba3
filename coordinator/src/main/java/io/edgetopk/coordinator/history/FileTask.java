package io.edgetopk.coordinator.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A blocking operation on the history's files. */
interface FileTask<T> {
    T run() throws IOException;

    static <T> CompletableFuture<T> submitTask(FileTask<T> task, Executor executor) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return task.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                executor);
    }
}
