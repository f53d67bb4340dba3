package io.edgetopk.coordinator.history;

import java.time.Duration;

/**
 * How long stored answers are kept.
 *
 * @param samples the answers of each minute. A period waits this long for its final answer.
 * @param finalAnswers those of closed periods, from the period's end
 */
public record HistoryRetention(Duration samples, Duration finalAnswers) {
    /** A year's report can be compared with the month before it. */
    private static final Duration DEFAULT_FINAL_ANSWERS = Duration.ofDays(400);

    public HistoryRetention {
        checkDuration("history", samples);
        checkDuration("final", finalAnswers);
    }

    /** Keeps final answers for 400 days, or as long as the samples if that is longer. */
    public static HistoryRetention createDefault(Duration samples) {
        return new HistoryRetention(
                samples, samples.compareTo(DEFAULT_FINAL_ANSWERS) > 0 ? samples : DEFAULT_FINAL_ANSWERS);
    }

    private static void checkDuration(String name, Duration retention) {
        if (retention.toHours() < 1) {
            throw new IllegalArgumentException(name + " retention=" + retention.toSeconds() + "s must be at least 1h");
        }
    }
}
