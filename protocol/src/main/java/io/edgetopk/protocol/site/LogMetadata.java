package io.edgetopk.protocol.site;

import java.util.Optional;

/** What the protocol may read of a site's log by itself. No method performs I/O. */
public interface LogMetadata {
    /** Returns the random, non-zero id that the log received when it was created. */
    long getLogId();

    /** Returns the random, non-zero id that this start of the site has durably appended to the log. */
    long getIncarnationId();

    /** Returns the incarnation that saved the last event, or any of the log's if there is no event. */
    default long getLastEventIncarnationId() {
        return getIncarnationId();
    }

    /** Returns the number of saved events. */
    long getWatermark();

    /** Returns true if the log holds that incarnation and had reached {@code watermark} before the next one began. */
    boolean containsHistory(long incarnationId, long watermark);

    /** Returns the last saved registration, or nothing for a log that no coordinator has accepted yet. */
    Optional<Registration> getRegistration();

    /** Returns the size of the retained records. */
    default long getRetainedBytes() {
        return 0;
    }
}
