package io.edgetopk.workload.history;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a history is checked and summarized.
 *
 * @param warmup the time from the first acknowledgement that the summary, {@code maxDelay} and P5 leave out
 * @param maxDelay the limit of the delay from acknowledgement to answer; null if the delay is only measured, as it must
 *     be when nodes fail or the traffic is flat
 * @param clockSkew the largest difference between the clocks of the processes that recorded the history
 */
public record AnalysisSettings(
        Duration warmup, Duration reportInterval, @Nullable Duration maxDelay, Duration clockSkew) {
    public static final AnalysisSettings DEFAULT =
            new AnalysisSettings(Duration.ZERO, Duration.ofSeconds(10), null, Duration.ZERO);

    /** @throws IllegalArgumentException if {@code reportInterval} is below a second */
    public AnalysisSettings {
        if (reportInterval.toSeconds() < 1) {
            throw new IllegalArgumentException(
                    "report-interval=" + reportInterval.toMillis() + "ms must be at least 1s");
        }
    }
}
