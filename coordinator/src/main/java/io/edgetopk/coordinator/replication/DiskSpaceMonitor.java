package io.edgetopk.coordinator.replication;

import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends a replica's writes before its disk is full, because Ratis does not recover from a failed log write.
 * {@link #refresh} has one caller; the other methods are thread-safe.
 */
final class DiskSpaceMonitor {
    /** Several times what is written between two checks: an entry of 8 MiB, and a preallocated segment. */
    static final long SUSPEND_BYTES = 64L << 20;

    /** Above {@link #SUSPEND_BYTES} by more than a catch-up writes, so that a replica does not oscillate. */
    static final long RESUME_BYTES = 128L << 20;

    /** Room for the snapshots of the largest state that the default limits allow. */
    private static final long WARNING_BYTES = 1L << 30;

    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);

    private final Path directory;
    private final LongSupplier measureFreeBytes;
    private volatile long freeBytes;
    private volatile boolean isSuspended;
    private boolean hasWarned;

    DiskSpaceMonitor(Path directory, LongSupplier measureFreeBytes) {
        this.directory = directory;
        this.measureFreeBytes = measureFreeBytes;
        refresh();
    }

    long getFreeBytes() {
        return freeBytes;
    }

    /** Returns why the replica must not write, or empty. */
    Optional<String> findShortage() {
        return isSuspended
                ? Optional.of(
                        "has a full disk: " + describeSpace() + ", and it resumes at " + (RESUME_BYTES >> 20) + " MiB")
                : Optional.empty();
    }

    void refresh() {
        freeBytes = measureFreeBytes.getAsLong();
        if (freeBytes < WARNING_BYTES && !hasWarned) {
            LOG.warn(
                    "Low disk space: {}, and this replica stops serving below {} MiB",
                    describeSpace(),
                    SUSPEND_BYTES >> 20);
        }
        hasWarned = freeBytes < WARNING_BYTES + (hasWarned ? SUSPEND_BYTES : 0);
        if (isSuspended != freeBytes < (isSuspended ? RESUME_BYTES : SUSPEND_BYTES)) {
            isSuspended = !isSuspended;
            findShortage()
                    .ifPresentOrElse(
                            reason -> LOG.error("This replica {}", reason),
                            () -> LOG.info("This replica resumes: {}", describeSpace()));
        }
    }

    private String describeSpace() {
        return (freeBytes >> 20) + " MiB are free in " + directory + ", or on the volume of its directory raft";
    }
}
