package io.edgetopk.benchmarks.wan;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.DoubleSupplier;

/** Decides how much simulated time a coordinator's computation takes. It runs on one core, and all else waits for it. */
final class ComputationModel {
    enum Mode {
        /** Computation takes no time. */
        NONE,
        /** Each frame of a site costs a fixed time for each of a site's entries. A run depends on its seed alone. */
        MODELLED,
        /** Each call takes the real time that it took here, without garbage collections. It needs an idle core. */
        MEASURED
    }

    private static final long NANOS_PER_MS = 1_000_000;

    private final Mode mode;
    private final int nanosPerEntry;
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private long collectionNanos;
    private long unchargedFrameCount;
    private long busyNanos;

    ComputationModel(Mode mode, int nanosPerEntry) {
        this.mode = mode;
        this.nanosPerEntry = nanosPerEntry;
    }

    void countSiteFrame() {
        unchargedFrameCount++;
    }

    /** Returns the duration of one call. Frames are charged to the call that proposes them to the log. */
    long chargeCallUs(long elapsedNanos, boolean hasProposal, DoubleSupplier entriesPerSite) {
        long netNanos = elapsedNanos < NANOS_PER_MS ? elapsedNanos : subtractCollections(elapsedNanos);
        busyNanos += netNanos;
        if (mode == Mode.MODELLED && hasProposal) {
            double entryCount = (double) unchargedFrameCount * entriesPerSite.getAsDouble();
            unchargedFrameCount = 0;
            return (long) (entryCount * nanosPerEntry / 1000);
        }
        return mode == Mode.MEASURED ? netNanos / 1000 : 0;
    }

    /** Returns the real time of all calls so far. */
    long getBusyNanos() {
        return busyNanos;
    }

    /** The heap holds all sites, so a pause says nothing of a coordinator. A pause that fits in the call is taken as its. */
    private long subtractCollections(long elapsedNanos) {
        long previousNanos = collectionNanos;
        collectionNanos = NANOS_PER_MS
                * collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum();
        long pauseNanos = collectionNanos - previousNanos;
        return pauseNanos <= elapsedNanos + NANOS_PER_MS ? Math.max(0, elapsedNanos - pauseNanos) : elapsedNanos;
    }
}
