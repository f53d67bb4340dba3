package io.edgetopk.coordinator.read;

import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.http.QueryParameters;
import io.edgetopk.coordinator.http.RankingRouter;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.transport.Metrics;
import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The content of {@code /metrics/rankings}: the keys of each ranking's current view, and what that view covers. */
final class KeyMetrics {
    /**
     * 100,000 keys of 64 characters, unless the heap is small. Each character is in four series, and each of four I/O threads
     * can build one scrape while another is pending, so scrapes take at most 40% of the heap.
     */
    private static final long MAX_CHARACTER_COUNT =
            Math.min(16_400_000, Runtime.getRuntime().maxMemory() / 80);

    /** What a series costs beside its key. */
    private static final int OVERHEAD_CHARACTER_COUNT = 100;

    private final Metrics metrics = new Metrics();

    /** By ranking name. */
    private final Map<String, TopK> answers = new HashMap<>();

    /** The same versions, whose sites are complete. */
    private final Map<String, Answer> siteAnswers = new HashMap<>();

    private KeyMetrics() {}

    /**
     * Returns the metrics of the first {@code limit} keys of the rankings in {@code names}, or of all if it is null. A name
     * without a ranking is an error only if none has one, so that a deletion does not end the alerts on the others.
     */
    static Metrics createMetrics(AppliedState state, @Nullable List<String> names, int limit) {
        if (names != null && names.stream().noneMatch(name -> state.rankings().containsKey(name))) {
            throw RankingRouter.createUnknownRankingError(state, names.get(0));
        }
        var instance = new KeyMetrics();
        state.rankings().forEach((name, ranking) -> {
            if (ranking.currentAnswer() != null && (names == null || names.contains(name))) {
                instance.answers.put(
                        name, ranking.currentAnswer().getSummary().getTopK().limitRanking(limit));
                instance.siteAnswers.put(name, ranking.currentAnswer().getAnswer());
            }
        });
        checkSize(instance.answers.values());
        instance.addKeyGauges();
        instance.addRankingGauges();
        if (names != null) {
            instance.metrics.addGauge(
                    "edgetopk_ranking_exists",
                    "1 if a ranking has this requested name.",
                    "ranking",
                    () -> names.stream()
                            .distinct()
                            .collect(Collectors.toMap(
                                    name -> name, name -> state.rankings().containsKey(name) ? 1 : 0)));
        }
        return instance.metrics;
    }

    private static void checkSize(Collection<TopK> answers) {
        LongSummaryStatistics sizes = answers.stream()
                .flatMap(answer -> answer.ranking().stream())
                .mapToLong(entry -> entry.key().length() + OVERHEAD_CHARACTER_COUNT)
                .summaryStatistics();
        if (sizes.getSum() > MAX_CHARACTER_COUNT) {
            throw QueryParameters.createBadRequest("the scrape has " + sizes.getCount() + " keys, and about "
                    + (long) (MAX_CHARACTER_COUNT / sizes.getAverage())
                    + " of their length fit: set limit=N or ranking=NAME");
        }
    }

    private void addKeyGauges() {
        addKeyGauge("edgetopk_key_rank", "The key's rank, from 1.", TopK.Entry::rank);
        addKeyGauge("edgetopk_key_count_min", "Lower bound on the key's count.", TopK.Entry::countMin);
        addKeyGauge("edgetopk_key_count_max", "Upper bound on the key's count.", TopK.Entry::countMax);
        addGauge(
                "edgetopk_key_share",
                "Lower bound on the key's share of the ranking's total, from 0 to 1.",
                "key",
                answers,
                (answer, series) -> answer.ranking()
                        .forEach(entry ->
                                answer.findShare(entry.countMin()).ifPresent(share -> series.put(entry.key(), share))));
    }

    private void addRankingGauges() {
        var totals = new HashMap<String, BigInteger>();
        answers.forEach((name, answer) -> {
            if (answer.total() != null) {
                totals.put(name, answer.total());
            }
        });
        metrics.addGauge(
                "edgetopk_ranking_total_weight",
                "The sum of all keys' counts in the current view.",
                "ranking",
                () -> totals);
        addGauge(
                "edgetopk_ranking_scope",
                "1 for the scope of the current view, 0 for the others.",
                "scope",
                answers,
                (answer, series) -> {
                    for (TopK.Scope scope : TopK.Scope.values()) {
                        series.put(scope.name().toLowerCase(Locale.ROOT), scope == answer.scope() ? 1 : 0);
                    }
                });
        addGauge(
                "edgetopk_ranking_site_excluded",
                "1 for each site of which the current view has no event.",
                "site",
                siteAnswers,
                (answer, series) -> answer.excludedSites().forEach(id -> series.put(id, 1)));
        addGauge(
                "edgetopk_ranking_site_stale",
                "1 for each site, unless retired, whose recent events may be missing from the current view.",
                "site",
                siteAnswers,
                (answer, series) -> answer.sites().listStaleOrFlaggedSites().stream()
                        .filter(site -> site.stale() && site.state() != Answer.SiteState.RETIRED)
                        .forEach(site -> series.put(site.id(), 1)));
    }

    private void addKeyGauge(String name, String help, Function<TopK.Entry, Number> getValue) {
        addGauge(
                name,
                help,
                "key",
                answers,
                (answer, series) -> answer.ranking().forEach(entry -> series.put(entry.key(), getValue.apply(entry))));
    }

    /** {@code collector} adds one ranking's values, by the value of {@code label}. */
    private <T> void addGauge(
            String name,
            String help,
            String label,
            Map<String, T> sources,
            BiConsumer<T, Map<String, Number>> collector) {
        var series = new HashMap<List<String>, Number>();
        sources.forEach((rankingName, answer) -> {
            var values = new HashMap<String, Number>();
            collector.accept(answer, values);
            values.forEach((labelValue, value) -> series.put(List.of(rankingName, labelValue), value));
        });
        metrics.addGauge(name, help, List.of("ranking", label), () -> series);
    }
}
