package io.edgetopk.protocol.site;

import java.util.Map;

/** The site's storage as a {@link StoreTask} uses it. All calls come from the thread that drives the protocol. */
public interface SiteLog extends LogMetadata {
    /**
     * Replaces the registration, durably. A ranking that is new in its catalog counts from the next event on, and the
     * data of one that is absent is deleted. If the disk is full, the registration stays as it was.
     */
    void saveRegistrationAndSync(Registration registration);

    /** Does the same for a catalog that has arrived in time during a session, so that every saved batch precedes its rankings' creation. */
    default void saveCatalogUpdateAndSync(Registration registration) {
        saveRegistrationAndSync(registration);
    }

    /** Does the same for a late catalog whose creation times may be too high, so that any saved batch can follow a creation. */
    default void saveUndatedRegistrationAndSync(Registration registration) {
        saveRegistrationAndSync(registration);
    }

    /**
     * Seals a cut of one ranking, at the batch boundary that covers every acknowledged event and only saved ones. No
     * read of the ranking's previous cut is running.
     *
     * @param windowStartMs earlier events expire permanently. A start below the ranking's current one is ignored.
     */
    Cut sealCut(int rankingId, long windowStartMs);

    /** Announces calls of {@link #sealCut} that follow at once, so that one sync can save all their window starts. */
    default void advanceWindows(Map<Integer, Long> windowStartsMsById) {}

    /** Makes the cuts that {@code correction} affects {@link Cut#isMistimed() mistimed}, also after a restart. */
    default void saveClockCorrection(ClockCorrection correction) {}
}
