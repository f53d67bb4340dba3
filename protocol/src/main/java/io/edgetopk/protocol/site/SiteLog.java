package io.edgetopk.protocol.site;

import java.util.Optional;

/** The site's storage as the protocol uses it. All calls come from the thread that drives the protocol. */
public interface SiteLog {
    /**
     * The coordinator's verdict on this log.
     *
     * @param diverged true if the log lacks events that the site has certified
     */
    record Registration(long clusterId, int generation, boolean diverged) {}

    /** Returns the random, non-zero id that the log received when it was created. */
    long getLogId();

    /** Returns the random, non-zero id that this start of the site has durably appended to the log. */
    long getIncarnationId();

    /** Returns true if the log holds that incarnation and had reached {@code watermark} before the next one began. */
    boolean containsHistory(long incarnationId, long watermark);

    /** Returns the last saved registration, or nothing for a log that no coordinator has accepted yet. */
    Optional<Registration> getRegistration();

    /** Replaces the registration. It is durable on return. */
    void saveRegistrationAndSync(Registration registration);

    /** Seals a cut at the batch boundary that covers every acknowledged event and only saved ones. */
    Cut sealCut();
}
