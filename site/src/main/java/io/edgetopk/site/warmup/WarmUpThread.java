package io.edgetopk.site.warmup;

import io.edgetopk.protocol.warmup.ProtocolWarmUp;
import io.edgetopk.site.ingest.BatchSink;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warms up a site that accepts events and has had none yet. So it delays no start, and competes with no real batch. */
public final class WarmUpThread {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUpThread.class);

    /** Senders that wait for a restarted site retry within this time. */
    private static final long IDLE_MS = 500;

    private WarmUpThread() {}

    public static void start(BatchSink site, LongSupplier watermark) {
        long startWatermark = watermark.getAsLong();
        var thread = new Thread(() -> runWhenIdle(site, () -> watermark.getAsLong() > startWatermark), "warm-up");
        thread.setDaemon(true);
        thread.start();
    }

    private static void runWhenIdle(BatchSink site, BooleanSupplier hasEvents) {
        try {
            for (boolean wasAccepting = false; !wasAccepting; Thread.sleep(IDLE_MS)) {
                wasAccepting = site.isAccepting();
            }
            if (!hasEvents.getAsBoolean()) {
                LOG.debug("Warmed up with {} synthetic events", SiteWarmUp.run(site.getProjections(), hasEvents));
            }
            if (!hasEvents.getAsBoolean()) {
                ProtocolWarmUp.run(/* siteCount= */ 2, /* termCount= */ 1);
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("The warm-up failed, so the first events will be slower", e);
        }
    }
}
