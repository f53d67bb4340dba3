package io.edgetopk.benchmarks.readload;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Sums the reads of one kind. Thread-safe. */
final class ReadMeter {
    private static final double US_PER_MS = 1000;

    private final Histogram latenciesUs = new ConcurrentHistogram(3);
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder failureCount = new LongAdder();

    void addAnswer(long latencyNs) {
        latenciesUs.recordValue(TimeUnit.NANOSECONDS.toMicros(Math.max(0, latencyNs)));
    }

    void addBytes(long count) {
        byteCount.add(count);
    }

    void addFailures(long count) {
        failureCount.add(count);
    }

    long getAnswerCount() {
        return latenciesUs.getTotalCount();
    }

    ReadLoadReport.Figures createFigures(Duration duration) {
        double seconds = duration.toMillis() / 1000.0;
        return new ReadLoadReport.Figures(
                getAnswerCount(),
                getAnswerCount() / seconds,
                byteCount.sum() / seconds,
                failureCount.sum(),
                latenciesUs.getValueAtPercentile(50) / US_PER_MS,
                latenciesUs.getValueAtPercentile(99) / US_PER_MS,
                latenciesUs.getMaxValue() / US_PER_MS);
    }
}
