package io.edgetopk.coordinator.monitoring;

import io.edgetopk.client.api.CoordinatorStatus.Statistics;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.PublishedRanking;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.transport.Metrics;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Defines the Prometheus metrics of the answer, the protocol and the replica. They show local state. */
public final class CoordinatorMetrics {
    private final Metrics metrics;
    private final Supplier<AppliedState> appliedState;

    private CoordinatorMetrics(Metrics metrics, Supplier<AppliedState> appliedState) {
        this.metrics = metrics;
        this.appliedState = appliedState;
    }

    public static void registerMetrics(Metrics metrics, Supplier<AppliedState> appliedState, RaftReplica replica) {
        var instance = new CoordinatorMetrics(metrics, appliedState);
        instance.addAnswerMetrics();
        instance.addRankingMetrics();
        instance.addSiteMetrics();
        instance.addProtocolMetrics();
        instance.addReplicaMetrics(replica);
    }

    private static Map<String, Long> collectOverdueSeconds(AppliedState state) {
        Map<String, Long> seconds = new TreeMap<>();
        state.rankings().keySet().forEach(name -> seconds.put(name, 0L));
        state.periods()
                .closings()
                .forEach((name, closing) -> seconds.put(
                        name,
                        Math.max(0, state.estimateTimeMs() - closing.window().getGraceEndMs()) / 1000));
        return seconds;
    }

    private void addRankingMetrics() {
        metrics.addGauge(
                "edgetopk_period_overdue_seconds",
                "Time since the grace of the ranking's oldest period that is not closed has ended, or 0.",
                "ranking",
                () -> collectOverdueSeconds(appliedState.get()));
        metrics.addGauge(
                "edgetopk_ranking_status",
                "1 for the status of the ranking's latest answer, 0 for the others.",
                List.of("ranking", "status"),
                () -> collectByRanking(ranking -> countByName(
                        Answer.Status.values(),
                        ranking.findAnswer().map(Answer::status).stream().toList())));
        metrics.addGauge(
                "edgetopk_ranking_advancing",
                "1 if the ranking's current view has a fresh site and, if it is a prefix, a rank.",
                "ranking",
                () -> appliedState.get().rankings().values().stream()
                        .collect(Collectors.toMap(
                                PublishedRanking::name,
                                ranking -> ranking.findCurrentAnswer()
                                                .filter(CoordinatorMetrics::isAdvancing)
                                                .isPresent()
                                        ? 1
                                        : 0)));
        metrics.addCounter(
                "edgetopk_ranking_events",
                "Events that the ranking counted, skipped for a missing or invalid field, or found too old.",
                List.of("ranking", "outcome"),
                () -> collectByRanking(ranking -> Map.of(
                        "counted",
                        ranking.view().eventCounts().counted(),
                        "skipped",
                        ranking.view().eventCounts().skipped(),
                        "too_old",
                        ranking.view().eventCounts().tooOld())));
    }

    /** These describe the ranking {@code default}. */
    private void addAnswerMetrics() {
        metrics.addGauge(
                "edgetopk_answer_status",
                "1 for the status of the latest answer, 0 for the others.",
                "status",
                () -> countByName(
                        Answer.Status.values(),
                        getAnswer().map(Answer::status).stream().toList()));
        metrics.addGauge(
                "edgetopk_answer_version",
                "The latest version, or 0 before the first.",
                () -> getAnswer().map(Answer::version).orElse(0L));
        metrics.addGauge(
                "edgetopk_answer_proved_timestamp_seconds",
                "When the latest ranking was proved, on the leader's clock.",
                () -> getAnswer().map(Answer::asOfEpochMs).orElse(0L) / 1e3);
        metrics.addGauge(
                "edgetopk_answer_events",
                "Events in the latest answer: the sum of its watermarks.",
                () -> getAnswer().map(answer -> answer.sites().sumWatermarks()).orElse(0L));
    }

    private void addSiteMetrics() {
        metrics.addGauge(
                "edgetopk_sites",
                "Registered sites by state.",
                "state",
                () -> countByName(
                        Answer.SiteState.values(),
                        getSites().stream().map(Answer.Site::state).toList()));
        metrics.addGauge(
                "edgetopk_sites_stale",
                "Stale sites that are not retired.",
                () -> getMonitoredSites().stream().filter(Answer.Site::stale).count());
        metrics.addGauge(
                "edgetopk_sites_unreachable",
                "Unreachable sites that are not retired.",
                () -> getMonitoredSites().stream()
                        .filter(site -> !site.reachable())
                        .count());
        addSiteGauge("edgetopk_answer_site_stale", "1 if the site is stale.", site -> site.stale() ? 1 : 0);
        addSiteGauge(
                "edgetopk_site_unreachable",
                "1 if the leader receives no reports from the site.",
                site -> site.reachable() ? 0 : 1);
        metrics.addGauge(
                "edgetopk_site_late",
                "1 if the site reports, but is stale in a ranking that is not blocked.",
                "site",
                () -> {
                    Set<String> lateIds = findLateSiteIds();
                    return getMonitoredSites().stream()
                            .collect(Collectors.toMap(Answer.Site::id, site -> lateIds.contains(site.id()) ? 1 : 0));
                });
        addSiteGauge(
                "edgetopk_answer_site_lagging_senders",
                "The site's followers of log files that have stopped, or are more than 10 s behind.",
                Answer.Site::laggingSenders);
        addSiteGauge(
                "edgetopk_site_forked",
                "1 if a second process of the site has acknowledged events that are not counted.",
                site -> site.forked() ? 1 : 0);
        addSiteGauge(
                "edgetopk_site_clock_offset_seconds",
                "The site's clock minus the leader's, or 0 if they are within 2 s.",
                site -> site.clockOffsetMs() / 1e3);
        addSiteGauge(
                "edgetopk_answer_site_lag_seconds",
                "Age of the site's watermark when the latest version was made; NaN if it is unknown.",
                site -> site.lagMs() < 0 ? Double.NaN : site.lagMs() / 1e3);
    }

    private void addSiteGauge(String name, String help, ToDoubleFunction<Answer.Site> value) {
        metrics.addGauge(
                name,
                help,
                "site",
                () -> getMonitoredSites().stream().collect(Collectors.toMap(Answer.Site::id, value::applyAsDouble)));
    }

    private void addProtocolMetrics() {
        Supplier<Statistics> statistics = () -> appliedState.get().statistics();
        metrics.addGauge(
                "edgetopk_tick_seconds",
                "The report interval; 0 on a follower.",
                () -> statistics.get().tickMs() / 1e3);
        metrics.addGauge(
                "edgetopk_tracked_entries",
                "The (site, key) entries held.",
                () -> statistics.get().trackedEntries());
        metrics.addGauge(
                "edgetopk_watched_keys",
                "Keys on the watch list.",
                () -> statistics.get().watchedKeys());
        metrics.addCounter(
                "edgetopk_resolution_rounds",
                "Resolution rounds in this leadership.",
                () -> statistics.get().rounds());
        metrics.addCounter(
                "edgetopk_plans",
                "Redistributions of slack in this leadership.",
                () -> statistics.get().plans());
    }

    private void addReplicaMetrics(RaftReplica replica) {
        metrics.addGauge(
                "edgetopk_raft_leader",
                "1 if this replica leads.",
                () -> replica.getLeadership().isSelf() ? 1 : 0);
        metrics.addGauge(
                "edgetopk_raft_available",
                "1 if this replica has caught up and knows a leader.",
                () -> replica.getUnavailableReason().isEmpty() ? 1 : 0);
        metrics.addGauge(
                "edgetopk_raft_term",
                "The Raft term.",
                () -> replica.getLeadership().term());
        metrics.addGauge(
                "edgetopk_coordinator_disk_free_bytes",
                "Free space for the data directory. Below 64 MiB the replica stops serving.",
                replica::getFreeDiskBytes);
        metrics.addGauge("edgetopk_raft_applied_index", "The last applied log index.", replica::getAppliedIndex);
        metrics.addGauge(
                "edgetopk_raft_members",
                "Replicas in the group.",
                () -> replica.createReport().collectMembers().size());
        metrics.addGauge(
                "edgetopk_raft_reachable_peers",
                "Other replicas that answer this one.",
                () -> replica.getPeerReports().size());
    }

    private Optional<Answer> getAnswer() {
        return appliedState.get().findAnswer(RankingDefinition.DEFAULT_NAME);
    }

    /** A prefix without a rank, or a view without a fresh site, tells nothing new. */
    private static boolean isAdvancing(Answer current) {
        return current.sites().hasFreshSite()
                && (current.scope() != Answer.Scope.PREFIX || !current.ranking().isEmpty());
    }

    /**
     * Returns the answers that describe the sites best: one over all sites, preferably not blocked and of {@code default}.
     * If there is none, those of the rankings over labelled sites.
     */
    private List<Answer> findSiteAnswers() {
        Collection<PublishedRanking> rankings = appliedState.get().rankings().values();
        return rankings.stream()
                .filter(ranking -> ranking.view().definition().siteLabels().isEmpty())
                .sorted(Comparator.comparing(ranking -> !ranking.name().equals(RankingDefinition.DEFAULT_NAME)))
                .flatMap(ranking -> ranking.findAnswer().stream())
                .min(Comparator.comparing(answer -> answer.status() == Answer.Status.BLOCKED))
                .map(List::of)
                .orElseGet(() -> rankings.stream()
                        .flatMap(ranking -> ranking.findAnswer().stream())
                        .toList());
    }

    private Set<String> findLateSiteIds() {
        return appliedState.get().rankings().values().stream()
                .flatMap(ranking -> ranking.findAnswer().stream())
                .filter(answer -> answer.status() != Answer.Status.BLOCKED)
                .flatMap(answer -> answer.sites().listStaleOrFlaggedSites().stream())
                .filter(site -> site.reachable() && site.stale())
                .map(Answer.Site::id)
                .collect(Collectors.toSet());
    }

    /** A site that has moved to another region is retired in the ranking of its old one, and need not be in any other. */
    private Collection<Answer.Site> getSites() {
        Stream<Answer.Site> registeredSites =
                appliedState.get().sites().stream().map(CoordinatorMetrics::describeUnrankedSite);
        return Stream.concat(findSiteAnswers().stream().flatMap(answer -> answer.sites().stream()), registeredSites)
                .collect(Collectors.toMap(
                        Answer.Site::id,
                        site -> site,
                        (first, second) -> first.state() == Answer.SiteState.RETIRED && first.mergedInto() == null
                                ? second
                                : first))
                .values();
    }

    private static Answer.Site describeUnrankedSite(RegisteredSite site) {
        return new Answer.Site(
                site.id(),
                0,
                0,
                !site.reachable(),
                site.reachable(),
                site.state(),
                -1,
                false,
                site.clockOffsetMs(),
                1,
                Coverage.NO_WINDOW,
                null,
                0);
    }

    private List<Answer.Site> getMonitoredSites() {
        return getSites().stream()
                .filter(site -> site.state() != Answer.SiteState.RETIRED)
                .toList();
    }

    private Map<List<String>, Long> collectByRanking(Function<PublishedRanking, Map<String, Long>> getValues) {
        var series = new HashMap<List<String>, Long>();
        appliedState
                .get()
                .rankings()
                .forEach((name, ranking) ->
                        getValues.apply(ranking).forEach((label, value) -> series.put(List.of(name, label), value)));
        return series;
    }

    private static <E extends Enum<E>> Map<String, Long> countByName(E[] constants, List<E> values) {
        var counts = new TreeMap<String, Long>();
        for (E constant : constants) {
            counts.put(
                    constant.name().toLowerCase(Locale.ROOT),
                    values.stream().filter(constant::equals).count());
        }
        return counts;
    }
}
