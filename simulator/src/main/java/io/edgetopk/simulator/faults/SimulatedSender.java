package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.client.api.SenderReport;
import io.edgetopk.protocol.site.SenderProgress;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.site.ingest.SenderMonitor;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.SiteStore;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reports a producer's lag to the production {@link SenderMonitor} of its site's process. */
final class SimulatedSender {
    /** Several graces of the simulated periods. */
    private static final long MAX_STOP_US = 8 * SECOND_US;

    private final SimulatedProducer producer;
    private final Scheduler scheduler;
    private SenderMonitor monitor;

    /** Null unless the producer stops with its site. */
    private @Nullable RandomGenerator stopRandom;

    /** The log that has acknowledged the sender, or 0. */
    private long confirmedLogId;

    private long stoppedUntilUs;

    SimulatedSender(SimulatedProducer producer, Scheduler scheduler) {
        this.producer = producer;
        this.scheduler = scheduler;
        monitor = createMonitor(scheduler);
    }

    /** Makes the site save the sender. From then on the producer is absent after each start, so that only the log knows of it. */
    void enableStops(long seed) {
        stopRandom = new SplittableRandom(seed);
    }

    void handleSiteStarted(SiteStore store) {
        monitor = createMonitor(scheduler);
        monitor.restoreSenders(store.getReportingSenders(), List.of());
        boolean isConfirmed = confirmedLogId == store.getLogId();
        stoppedUntilUs =
                scheduler.getNowUs() + (stopRandom != null && isConfirmed ? stopRandom.nextLong(MAX_STOP_US) : 0);
    }

    boolean isStopped() {
        return scheduler.getNowUs() < stoppedUntilUs;
    }

    SenderProgress getProgress() {
        reportLag();
        return monitor.getProgress();
    }

    /** Returns true if the group of {@code store} has the sender now, and needs a commit. That calls {@code listener}. */
    boolean appendIfUnsaved(SiteStore store, Runnable listener) {
        reportLag();
        if (stopRandom == null || !monitor.hasUnsavedChanges()) {
            return false;
        }
        monitor.appendSenders(store, result -> {
            confirmedLogId = result instanceof AppendResult.Saved ? store.getLogId() : 0;
            listener.run();
        });
        return true;
    }

    /** The producer's lag is the age of its oldest batch that has no acknowledgement. */
    private void reportLag() {
        long nowMs = Clock.toTrueEpochMs(scheduler.getNowUs());
        long lagMs = producer.getPendingRequests().stream()
                .filter(request -> !request.hasWrongTime())
                .mapToLong(request -> nowMs - request.timeMs())
                .reduce(0, Math::max);
        if (!isStopped()) {
            monitor.tryRecordReport("producer", new SenderReport("producer", "process", lagMs));
        }
    }

    private static SenderMonitor createMonitor(Scheduler scheduler) {
        return new SenderMonitor(() -> scheduler.getNowUs() / MILLISECOND_US);
    }
}
