package io.edgetopk.site;

import io.edgetopk.site.storage.RetainedSegments;
import java.util.function.Consumer;

/** Asks the leader for confirmations while the store has {@link RetainedSegments}, which the second one deletes. Writer thread only. */
final class SegmentRelease {
    /** A session certifies the earlier events in about a tick, and in a few seconds if the link is saturated. */
    private static final long INTERVAL_MS = 10_000;

    private final RetainedSegments segments;

    /** Long.MAX_VALUE while a request waits for its reply. */
    private long nextRequestMs;

    SegmentRelease(RetainedSegments segments) {
        this.segments = segments;
        segments.enableRetention();
    }

    /** {@code requester} runs its argument once the leader has confirmed this process. */
    void requestConfirmationIfDue(Consumer<Runnable> requester) {
        if (segments.needsConfirmation() && SiteWriter.getNowMs() >= nextRequestMs) {
            nextRequestMs = Long.MAX_VALUE;
            requester.accept(() -> {
                segments.handleConfirmation();
                nextRequestMs = SiteWriter.getNowMs() + INTERVAL_MS;
            });
        }
    }
}
