package io.edgetopk.coordinator;

import io.edgetopk.protocol.warmup.ProtocolWarmUp;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link ProtocolWarmUp} once, in the background, as soon as the replica has enough sites to need it. */
final class WarmUpStarter {
    /** The cost of interpreted code grows with the sites. Below this, it is less than that of the warm-up. */
    private static final int MIN_LINK_COUNT = 16;

    private static final Logger LOG = LoggerFactory.getLogger(WarmUpStarter.class);

    private final AtomicBoolean hasStarted = new AtomicBoolean();

    /** Thread-safe. */
    void handleLinkCount(int linkCount) {
        if (linkCount >= MIN_LINK_COUNT && hasStarted.compareAndSet(false, true)) {
            var thread = new Thread(WarmUpStarter::runWarmUp, "warm-up");
            thread.setDaemon(true);
            thread.start();
        }
    }

    private static void runWarmUp() {
        long startNanos = System.nanoTime();
        ProtocolWarmUp.run();
        LOG.info("Warmed up the leader's code in {} ms", (System.nanoTime() - startNanos) / 1_000_000);
    }
}
