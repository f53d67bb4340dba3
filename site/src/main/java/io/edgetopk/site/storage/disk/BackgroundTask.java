package io.edgetopk.site.storage.disk;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Work that runs once: on the executor or, if the executor has not started it, on the thread that waits for it. */
public final class BackgroundTask<T> implements Runnable {
    private final Callable<T> work;
    private final AtomicBoolean started = new AtomicBoolean();
    private final CompletableFuture<T> result = new CompletableFuture<>();

    public BackgroundTask(Callable<T> work) {
        this.work = work;
    }

    @Override
    public void run() {
        if (started.compareAndSet(false, true)) {
            try {
                result.complete(work.call());
            } catch (Throwable e) {
                result.completeExceptionally(e);
            }
        }
    }

    public boolean isDone() {
        return result.isDone();
    }

    /** Waits for the work and ignores its outcome. */
    public void waitUntilDone() {
        run();
        result.handle((value, failure) -> true).join();
    }

    /** Waits for the work, and returns its result or throws its exception. */
    public T getResult() throws IOException {
        run();
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
