package io.edgetopk.coordinator.answer;

import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.state.TrendSnapshot;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.state.AnswerSites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the successive versions of a current view prove together: lower bounds that do not fall, and bounds on rates
 * (journal/displayed-rates.md). Immutable. It depends on the log alone, and {@link TrendSnapshot} stores it.
 */
public final class RankingTrend {
    public static final RankingTrend EMPTY = new RankingTrend(List.of());

    /** A rate's error falls with this interval, and its delay rises. */
    private static final long WINDOW_MS = 30_000;

    /** A sample holds every site's position, so all but the last two are at least this far apart. */
    private static final long SAMPLE_INTERVAL_MS = 3_000;

    /** The term of a sample whose time is unknown. */
    public static final long NO_TERM = -1;

    /** In rank order, with raised lower bounds. The keys are the protocol's instances, since many samples are kept. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Entries(List<Key> keys, long[] countMins, long[] countMaxes) {
        static final Entries NONE = new Entries(List.of(), new long[0], new long[0]);

        /** Returns the index here of each of {@code others}, or -1. */
        int[] findIndexes(List<Key> others) {
            if (keys.equals(others)) {
                return IntStream.range(0, keys.size()).toArray();
            }
            Map<Key, Integer> indexes = new HashMap<>();
            keys.forEach(key -> indexes.put(key, indexes.size()));
            return others.stream()
                    .mapToInt(key -> indexes.getOrDefault(key, -1))
                    .toArray();
        }
    }

    /** One answer, proved at {@code timeMs} by the monotonic clock of the leader of {@code term}, which may be {@link #NO_TERM}. */
    public record Sample(long term, long timeMs, long asOfEpochMs, AnswerSites sites, Entries entries) {}

    /** The time between the cuts of {@code start} and those of the latest sample is in {@code [minMs, maxMs]}. */
    private record Interval(Sample start, long minMs, long maxMs) {
        TopK.Rate computeRate(long minIncrease, long maxIncrease) {
            return new TopK.Rate(
                    1000.0 * (double) minIncrease / (double) maxMs, 1000.0 * (double) maxIncrease / (double) minMs);
        }
    }

    /** Oldest first. They can differ in their sites, since the view changes its scope back and forth. */
    private final List<Sample> samples;

    public RankingTrend(List<Sample> samples) {
        this.samples = samples;
    }

    public List<Sample> getSamples() {
        return samples;
    }

    /** {@code stamp} is that of the entry which published {@code answer}. Wall clocks can step, so they measure no interval. */
    public RankingTrend withAnswer(Answer answer, Stamp stamp) {
        List<Sample> kept = new ArrayList<>();
        for (int index = 0; index < samples.size(); index++) {
            Sample sample = samples.get(index);
            long ageMs = stamp.monotonicMs() - sample.timeMs();
            boolean isSpaced = kept.isEmpty()
                    || sample.timeMs() - kept.get(kept.size() - 1).timeMs() >= SAMPLE_INTERVAL_MS;
            if (sample.term() == stamp.term()
                    && sample.term() != NO_TERM
                    && ageMs <= WINDOW_MS
                    && (isSpaced || index == samples.size() - 1)) {
                kept.add(sample);
            }
        }
        // A version that changes only flags or the scope has an earlier proof.
        Optional<Sample> sameProof = kept.stream()
                .filter(sample -> sample.asOfEpochMs() == answer.asOfEpochMs())
                .findAny();
        boolean isNewProof = answer.asOfEpochMs() == stamp.epochMs();
        kept.add(new Sample(
                isNewProof || sameProof.isPresent() ? stamp.term() : NO_TERM,
                isNewProof ? stamp.monotonicMs() : sameProof.map(Sample::timeMs).orElse(0L),
                answer.asOfEpochMs(),
                answer.sites(),
                raiseLowerBounds(answer, findEarlierEntries(answer.sites()))));
        return new RankingTrend(kept);
    }

    /** Returns the entries of the latest sample whose events {@code sites} include. */
    private Entries findEarlierEntries(AnswerSites sites) {
        for (int index = samples.size() - 1; index >= 0; index--) {
            if (hasOnlyGrown(samples.get(index).sites(), sites)) {
                return samples.get(index).entries();
            }
        }
        return Entries.NONE;
    }

    /**
     * Returns {@code latest}, the last answer that was added, with the raised lower bounds and the rates. All rates are
     * over one interval, so that they can be compared.
     *
     * @param isWeighted false if each event adds at most 1 to the counts
     */
    public TopK addRates(TopK latest, boolean hasKeyRates, boolean isWeighted) {
        List<Interval> intervals = findIntervals();
        Optional<Interval> keyInterval = intervals.stream()
                .filter(interval -> hasKeyRates
                        && hasOnlyGrownInTime(
                                interval.start().sites(), getLatest().sites()))
                .findFirst();
        Map<Integer, TopK.Rate> rates = keyInterval
                .map(interval -> computeKeyRates(interval, isWeighted))
                .orElse(Map.of());
        Entries entries = getLatest().entries();
        List<TopK.Entry> ranking = IntStream.range(0, entries.keys().size())
                .mapToObj(index -> new TopK.Entry(
                        index + 1,
                        latest.ranking().get(index).key(),
                        entries.countMins()[index],
                        entries.countMaxes()[index],
                        rates.get(index)))
                .toList();
        return latest.withRanking(
                ranking, computeEventRate(keyInterval.map(List::of).orElse(intervals)));
    }

    /** Returns the intervals from each sample to the latest, longest first. */
    private List<Interval> findIntervals() {
        long endMs = getLatest().timeMs();
        long lagMs = getLatest().sites().findMaxFreshLagMs();
        return samples.stream()
                .filter(sample -> sample.term() == getLatest().term() && lagMs >= 0 && endMs - sample.timeMs() > lagMs)
                .map(sample -> new Interval(
                        sample,
                        endMs - sample.timeMs() - lagMs,
                        endMs - sample.timeMs() + sample.sites().findMaxFreshLagMs()))
                .toList();
    }

    /**
     * Returns each key's rate by its index. A key that was not ranked at the interval's start had at most the count of the
     * last rank. It gets a rate only if that proves an increase.
     */
    private Map<Integer, TopK.Rate> computeKeyRates(Interval interval, boolean isWeighted) {
        Entries earlier = interval.start().entries();
        Entries latest = getLatest().entries();
        long eventIncrease = isWeighted
                ? Long.MAX_VALUE
                : getLatest().sites().sumWatermarks() - interval.start().sites().sumWatermarks();
        int[] earlierIndexes = earlier.findIndexes(latest.keys());
        Map<Integer, TopK.Rate> rates = new HashMap<>();
        for (int index = 0; index < earlierIndexes.length && !earlier.keys().isEmpty(); index++) {
            boolean wasRanked = earlierIndexes[index] >= 0;
            long earlierMin = wasRanked ? earlier.countMins()[earlierIndexes[index]] : 0;
            long earlierMax = earlier.countMaxes()[
                    wasRanked ? earlierIndexes[index] : earlier.keys().size() - 1];
            long minIncrease = Math.max(0, latest.countMins()[index] - earlierMax);
            long maxIncrease = Math.min(latest.countMaxes()[index] - earlierMin, eventIncrease);
            // A merge adds counts without events.
            if ((wasRanked || minIncrease > 0) && minIncrease <= maxIncrease) {
                rates.put(index, interval.computeRate(minIncrease, maxIncrease));
            }
        }
        return rates;
    }

    /** Needs only that the sites which are fresh now were fresh at the start, so it continues when a site is lost. */
    private TopK.@Nullable Rate computeEventRate(List<Interval> intervals) {
        AnswerSites sites = getLatest().sites();
        for (Interval interval : intervals) {
            AnswerSites earlier = interval.start().sites();
            int[] earlierIndexes = sites.findIndexesIn(earlier);
            long increase = 0;
            boolean isComparable = true;
            for (int index = 0; index < sites.size() && isComparable; index++) {
                int earlierIndex = earlierIndexes[index];
                if (!sites.isStale(index)) {
                    isComparable = earlierIndex >= 0
                            && !earlier.isStale(earlierIndex)
                            && hasSameLog(earlier, earlierIndex, sites, index);
                    increase += isComparable ? sites.getWatermark(index) - earlier.getWatermark(earlierIndex) : 0;
                }
            }
            if (isComparable) {
                return interval.computeRate(increase, increase);
            }
        }
        return null;
    }

    /** A key's earlier lower bound still holds, and so does that of the next rank. */
    private static Entries raiseLowerBounds(Answer answer, Entries earlier) {
        List<Answer.RankedKey> ranking = answer.ranking();
        List<Key> keys = ranking.stream().map(Answer.RankedKey::key).toList();
        int[] earlierIndexes = earlier.findIndexes(keys);
        var countMins = new long[ranking.size()];
        long countMin = 0;
        for (int index = ranking.size() - 1; index >= 0; index--) {
            long earlierMin = earlierIndexes[index] < 0 ? 0 : earlier.countMins()[earlierIndexes[index]];
            countMin = Math.max(countMin, Math.max(ranking.get(index).countMin(), earlierMin));
            countMins[index] = countMin;
        }
        return new Entries(
                keys,
                countMins,
                ranking.stream().mapToLong(Answer.RankedKey::countMax).toArray());
    }

    private static boolean hasSameLog(AnswerSites before, int beforeIndex, AnswerSites after, int afterIndex) {
        return before.getId(beforeIndex).equals(after.getId(afterIndex))
                && before.getGeneration(beforeIndex) == after.getGeneration(afterIndex)
                && before.getWatermark(beforeIndex) <= after.getWatermark(afterIndex);
    }

    private static boolean hasOnlyGrown(AnswerSites before, AnswerSites after) {
        boolean hasGrown = before.size() == after.size();
        for (int index = 0; index < before.size() && hasGrown; index++) {
            hasGrown = hasSameLog(before, index, after, index)
                    && before.getFirst(index) == after.getFirst(index)
                    && before.getWindowStartMs(index) == after.getWindowStartMs(index);
        }
        return hasGrown;
    }

    /** The events of a stale site that has advanced belong to an unknown time. */
    private static boolean hasOnlyGrownInTime(AnswerSites before, AnswerSites after) {
        return hasOnlyGrown(before, after)
                && IntStream.range(0, before.size())
                        .allMatch(index -> before.isStale(index) == after.isStale(index)
                                && (!before.isStale(index) || before.getWatermark(index) == after.getWatermark(index)));
    }

    private Sample getLatest() {
        return samples.get(samples.size() - 1);
    }
}
