package io.edgetopk.site;

import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Starts a collection of the old generation whenever the heap has grown by half since the previous one. With the options of
 * {@code conf/jvm/site.options} that collection is concurrent, so it delays no acknowledgement.
 *
 * <p>G1 itself starts one at a fraction of the heap's capacity, which it raises at will. A site has no fixed heap, because
 * its need depends on the rankings, so G1 alone would fill gigabytes with garbage (journal/acknowledgement-pauses.md).
 */
public final class HeapPacer {
    /** Exceeds the young generation, whose filling is no growth. */
    static final long MIN_GROWTH_BYTES = 48 << 20;

    private static final long POLL_INTERVAL_MS = 250;

    private final LongSupplier usedBytes;
    private final Runnable collector;

    /** The least use since the latest collection, whose garbage leaves during the next young collections. */
    private long liveBytes;

    HeapPacer(LongSupplier usedBytes, Runnable collector) {
        this.usedBytes = usedBytes;
        this.collector = collector;
    }

    /** Paces this process's heap until it exits. */
    public static void startThread() {
        Runtime runtime = Runtime.getRuntime();
        var pacer = new HeapPacer(() -> runtime.totalMemory() - runtime.freeMemory(), runtime::gc);
        var unused = Executors.newSingleThreadScheduledExecutor(task -> {
                    var thread = new Thread(task, "heap-pacer");
                    thread.setDaemon(true);
                    return thread;
                })
                .scheduleWithFixedDelay(pacer::collectIfDue, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    void collectIfDue() {
        long bytes = usedBytes.getAsLong();
        if (bytes - liveBytes > Math.max(MIN_GROWTH_BYTES, liveBytes / 2)) {
            collector.run();
            liveBytes = usedBytes.getAsLong();
        } else {
            liveBytes = Math.min(liveBytes, bytes);
        }
    }
}
