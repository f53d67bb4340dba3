package io.edgetopk.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Executors for the work that must not run on an I/O thread. */
public final class ThreadPools {
    private static final int IDLE_TIMEOUT_SECONDS = 10;

    private ThreadPools() {}

    /** Returns a pool that has no thread while it is idle, and so needs no shutdown. The caller bounds its queue. */
    public static Executor createOnDemandPool(String threadName, int maxThreadCount) {
        var pool = new ThreadPoolExecutor(
                maxThreadCount,
                maxThreadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(threadName, true));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
