package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.TopK;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The stored answers of one hour.
 *
 * @param answers by time, without their sites
 * @param sites by an answer's index in {@code answers}
 */
record Hour(NavigableMap<Long, TopK> answers, HourSites sites) {
    /** @param whole by time */
    static Hour of(SortedMap<Long, TopK> whole) {
        var answers = new TreeMap<>(whole);
        answers.replaceAll((timeMs, answer) -> replaceLists(answer, answer.ranking(), List.of()));
        return new Hour(answers, HourSites.of(List.copyOf(whole.values())));
    }

    /** Returns the answer at exactly {@code timeMs}, with its sites. */
    TopK getAnswer(long timeMs) {
        TopK answer = Objects.requireNonNull(answers.get(timeMs));
        return replaceLists(
                answer,
                answer.ranking(),
                sites.listSites(answers.headMap(timeMs).size()));
    }

    /** Returns this hour with the answers of {@code other} whose times are new. */
    Hour addAnswers(Hour other) {
        var merged = new TreeMap<>(other.answers);
        merged.putAll(answers);
        List<Long> times = List.copyOf(merged.keySet());
        int[] indexes = answers.keySet().stream()
                .mapToInt(timeMs -> Collections.binarySearch(times, timeMs))
                .toArray();
        int[] otherIndexes = other.answers.keySet().stream()
                .mapToInt(timeMs -> answers.containsKey(timeMs) ? -1 : Collections.binarySearch(times, timeMs))
                .toArray();
        return new Hour(
                merged,
                HourSites.merge(new HourSites.Source(sites, indexes), new HourSites.Source(other.sites, otherIndexes)));
    }

    static TopK replaceLists(TopK answer, List<TopK.Entry> ranking, List<TopK.Site> sites) {
        return new TopK(
                answer.version(),
                answer.k(),
                answer.status(),
                answer.asOf(),
                answer.blockedBy(),
                answer.blockedReason(),
                ranking,
                sites,
                answer.excludedSites(),
                answer.scope(),
                answer.total(),
                answer.createdAt(),
                null,
                null,
                null,
                answer.countedFrom());
    }
}
