package io.edgetopk.cli.terminal;

import io.edgetopk.client.api.TopK;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Rates and rank changes over the last 10 s of answers. Rates are estimates from the midpoints of the count bounds. */
final class RankingTrend {
    private static final Duration WINDOW = Duration.ofSeconds(10);
    private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(500);

    private final Deque<Sample> samples = new ArrayDeque<>();

    private record Sample(Instant asOf, Map<String, TopK.Entry> entries, long eventCount) {
        double getSecondsUntil(TopK answer) {
            return Duration.between(asOf, answer.asOf()).toMillis() / 1000.0;
        }
    }

    static long sumWatermarks(TopK answer) {
        return answer.sites().stream().mapToLong(TopK.Site::watermark).sum();
    }

    static long getMidpoint(TopK.Entry entry) {
        return entry.countMin() + (entry.countMax() - entry.countMin()) / 2;
    }

    void addAnswer(TopK answer) {
        if (samples.isEmpty() || answer.asOf().isAfter(samples.getLast().asOf().plus(MIN_SAMPLE_INTERVAL))) {
            var entries = answer.ranking().stream().collect(Collectors.toMap(TopK.Entry::key, Function.identity()));
            samples.addLast(new Sample(answer.asOf(), entries, sumWatermarks(answer)));
        }
        while (samples.size() > 2
                && samples.getFirst().asOf().isBefore(answer.asOf().minus(WINDOW))) {
            samples.removeFirst();
        }
    }

    /** Returns the events per second of all keys. */
    OptionalDouble getEventRate(TopK answer) {
        Sample oldest = samples.peekFirst();
        return oldest == null
                ? OptionalDouble.empty()
                : divideByTime(sumWatermarks(answer) - oldest.eventCount(), oldest.getSecondsUntil(answer));
    }

    /** Returns the events per second of {@code entry}, since the oldest sample that has its key. */
    OptionalDouble getKeyRate(TopK answer, TopK.Entry entry) {
        for (Sample sample : samples) {
            TopK.Entry earlier = sample.entries().get(entry.key());
            if (earlier != null) {
                return divideByTime(getMidpoint(entry) - getMidpoint(earlier), sample.getSecondsUntil(answer));
            }
        }
        return OptionalDouble.empty();
    }

    /** Returns the number of ranks that {@code entry} has gained, or nothing if it has entered the ranking. */
    OptionalInt getRankGain(TopK.Entry entry) {
        TopK.Entry earlier =
                samples.isEmpty() ? entry : samples.getFirst().entries().get(entry.key());
        return earlier == null ? OptionalInt.empty() : OptionalInt.of(earlier.rank() - entry.rank());
    }

    private static OptionalDouble divideByTime(long increase, double seconds) {
        return seconds > 0 ? OptionalDouble.of((double) Math.max(0, increase) / seconds) : OptionalDouble.empty();
    }
}
