package io.edgetopk.cli.terminal;

import io.edgetopk.client.api.TopK;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * What successive answers prove together: lower bounds that do not fall, bounds on rates, and rank changes.
 *
 * <p>The dashboard's {@code trend.js} applies the same rules. See journal/displayed-rates.md.
 */
final class RankingTrend {
    /** A rate's error falls with this interval, and its delay rises. */
    private static final Duration WINDOW = Duration.ofSeconds(30);

    /** Oldest first. All have the same site set. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    /**
     * @param siteSet watermarks only grow while this is the same
     * @param rangeStarts counts only grow while this is the same too
     * @param maxLagMs the largest age of a fresh site's cut, or -1 if no site is fresh
     */
    private record Sample(
            TopK answer,
            Map<String, TopK.Entry> entries,
            List<?> siteSet,
            List<?> rangeStarts,
            List<?> staleWatermarks,
            long maxLagMs) {
        /** Returns a sample whose entries are still to be added. */
        static Sample of(TopK answer) {
            List<TopK.Site> sites = answer.sites();
            return new Sample(
                    answer,
                    new HashMap<>(),
                    sites.stream()
                            .map(site -> List.of(site.id(), site.generation()))
                            .toList(),
                    sites.stream()
                            .map(site -> List.of(site.first(), Optional.ofNullable(site.windowStart())))
                            .toList(),
                    sites.stream()
                            .filter(TopK.Site::stale)
                            .map(site -> List.of(site.id(), site.watermark()))
                            .toList(),
                    sites.stream()
                            .filter(site -> !site.stale())
                            .mapToLong(TopK.Site::lagMs)
                            .max()
                            .orElse(-1));
        }

        long getMillisUntil(Sample later) {
            return Duration.between(answer.asOf(), later.answer.asOf()).toMillis();
        }
    }

    static long sumWatermarks(TopK answer) {
        return answer.sites().stream().mapToLong(TopK.Site::watermark).sum();
    }

    /** Adds {@code answer}, and returns its ranking with the lower bounds that earlier answers have raised. */
    List<TopK.Entry> addAnswer(TopK answer) {
        var received = Sample.of(answer);
        Sample previous = samples.peekLast();
        if (previous == null
                || previous.getMillisUntil(received) < 0
                || !previous.siteSet().equals(received.siteSet())) {
            samples.clear();
            previous = received;
        }
        boolean hasOnlyGrown = previous.rangeStarts().equals(received.rangeStarts());
        List<TopK.Entry> ranking = raiseLowerBounds(answer.ranking(), hasOnlyGrown ? previous.entries() : Map.of());
        samples.removeIf(sample -> sample.getMillisUntil(received) > WINDOW.toMillis());
        ranking.forEach(entry -> received.entries().put(entry.key(), entry));
        samples.addLast(received);
        return ranking;
    }

    /** A key's count is at least its earlier lower bound, and that of the next rank. */
    static List<TopK.Entry> raiseLowerBounds(List<TopK.Entry> ranking, Map<String, TopK.Entry> earlierEntries) {
        var raised = new ArrayList<>(ranking);
        long countMin = 0;
        for (int index = ranking.size() - 1; index >= 0; index--) {
            TopK.Entry entry = ranking.get(index);
            long earlierMin = earlierEntries.getOrDefault(entry.key(), entry).countMin();
            countMin = Math.max(countMin, Math.max(entry.countMin(), earlierMin));
            raised.set(index, new TopK.Entry(entry.rank(), entry.key(), countMin, entry.countMax()));
        }
        return raised;
    }

    /** Returns the events per second of all keys at the fresh sites. */
    Optional<RateBounds> findEventRate() {
        return findRate(sample -> {
            long eventCount = sumWatermarks(sample.answer());
            return Optional.of(new TopK.Entry(0, "", eventCount, eventCount));
        });
    }

    /** Returns the increase per second of {@code key} at the fresh sites. */
    Optional<RateBounds> findKeyRate(String key) {
        List<?> rangeStarts = samples.getLast().rangeStarts();
        return findRate(sample -> Optional.ofNullable(sample.entries().get(key))
                .filter(entry -> sample.rangeStarts().equals(rangeStarts)));
    }

    /** Returns the number of ranks that {@code entry} has gained, or nothing if it has entered the ranking. */
    OptionalInt findRankGain(TopK.Entry entry) {
        TopK.Entry earlier = samples.getFirst().entries().get(entry.key());
        return earlier == null ? OptionalInt.empty() : OptionalInt.of(earlier.rank() - entry.rank());
    }

    /** Compares the latest sample with the oldest one that has the count, and after which no stale site advanced. */
    private Optional<RateBounds> findRate(Function<Sample, Optional<TopK.Entry>> countSelector) {
        Sample latest = samples.getLast();
        Optional<TopK.Entry> latestCount = countSelector.apply(latest);
        if (latest.maxLagMs() < 0 || latestCount.isEmpty()) {
            return Optional.empty();
        }
        for (Sample sample : samples) {
            Optional<TopK.Entry> count = countSelector.apply(sample);
            long elapsedMs = sample.getMillisUntil(latest);
            if (count.isPresent()
                    && elapsedMs > latest.maxLagMs()
                    && sample.staleWatermarks().equals(latest.staleWatermarks())) {
                long minIncrease =
                        Math.max(0, latestCount.get().countMin() - count.get().countMax());
                long maxIncrease = latestCount.get().countMax() - count.get().countMin();
                return Optional.of(new RateBounds(
                        1000.0 * (double) minIncrease / (double) (elapsedMs + sample.maxLagMs()),
                        1000.0 * (double) maxIncrease / (double) (elapsedMs - latest.maxLagMs())));
            }
        }
        return Optional.empty();
    }
}
