package io.edgetopk.benchmarks.readload;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.edgetopk.workload.check.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The result of a {@link ReadLoad}, without its warm-up.
 *
 * @param requests latency runs from the scheduled time to the last byte; a failure is a scheduled request without an
 *     answer
 * @param streams latency runs from the leader's timestamp, which a version is, to the last byte; a failure is a stream
 *     that ended or could not be opened, or that did not receive the last version
 * @param errors the first distinct causes of failures, those of the warm-up included
 */
public record ReadLoadReport(Figures requests, Figures streams, List<Violation> violations, List<String> errors) {
    /** The reads of one kind. {@code bytesPerSecond} is counted at the sockets, with TLS. */
    public record Figures(
            long answerCount,
            double answersPerSecond,
            double bytesPerSecond,
            long failureCount,
            double p50Ms,
            double p99Ms,
            double maxMs) {

        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%,d answers, %,.0f a second, %,.1f MB/s, %,d failures; p50 %.1f ms, p99 %.1f ms, max %.1f ms",
                    answerCount,
                    answersPerSecond,
                    bytesPerSecond / 1e6,
                    failureCount,
                    p50Ms,
                    p99Ms,
                    maxMs);
        }
    }

    @JsonProperty("passed")
    public boolean isPassed() {
        return violations.isEmpty() && requests.failureCount() == 0 && streams.failureCount() == 0;
    }

    /** Returns the report as text. Errors quote the server, so escape the lines for a terminal. */
    public List<String> formatLines() {
        List<String> lines = new ArrayList<>(List.of("Requests     " + requests, "Streams      " + streams));
        violations.forEach(violation -> lines.add("Violation    " + violation));
        errors.forEach(error -> lines.add("Error        " + error));
        lines.add(
                isPassed()
                        ? "PASSED       no read failed, no version went back, and every stream has the last version"
                        : "FAILED");
        return lines;
    }
}
