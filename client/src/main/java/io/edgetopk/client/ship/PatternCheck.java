package io.edgetopk.client.ship;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Whether the paths of one pattern have confirmed the options by a counted line. After that, a file that does not fit them
 * has its lines rejected, and does not stop the other files. Thread-safe.
 */
final class PatternCheck {
    private final boolean isRestart;
    private final AtomicReference<@Nullable BatchSender> firstSender = new AtomicReference<>();

    /** @param isRestart whether an earlier run has counted a line of the pattern with the same options */
    PatternCheck(boolean isRestart) {
        this.isRestart = isRestart;
    }

    void noteCountedLine(BatchSender sender) {
        firstSender.compareAndSet(null, sender);
    }

    /** The first path with a counted line is still checked, as a few lines can be valid under wrong options. */
    boolean isConfirmedFor(BatchSender sender) {
        BatchSender first = firstSender.get();
        return isRestart || (first != null && !first.equals(sender));
    }
}
