package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.coordinator.Command.Certify;
import io.edgetopk.protocol.coordinator.Command.SetStatus;
import io.edgetopk.protocol.coordinator.Command.Update;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Runs each ranking's planner when its state has changed, and sends the plans of all rankings in one frame a site. */
final class PlanDispatcher {
    /** One run of a ranking's planner, on any thread, with the plans that it has for the sites. */
    private static final class PlannerRun implements Runnable {
        final RankingLeader ranking;
        final Map<Session, byte[]> plans = new LinkedHashMap<>();
        boolean isUrgent;
        private final CoordinatorSettings settings;
        private final Collection<Session> sessions;
        private final long nowMs;

        PlannerRun(RankingLeader ranking, CoordinatorSettings settings, Collection<Session> sessions, long nowMs) {
            this.ranking = ranking;
            this.settings = settings;
            this.sessions = sessions;
            this.nowMs = nowMs;
        }

        @Override
        public void run() {
            WireAccounting.getListener().selectRanking(ranking.state.id);
            RankingPlanner.Decision decision = ranking.planner.update(settings, nowMs);
            isUrgent = decision.isUrgent();
            for (Session session : sessions) {
                if (session.hasRanking(ranking.state.id)) {
                    session.createPlan(ranking.state.id, decision).ifPresent(plan -> plans.put(session, plan));
                }
            }
        }
    }

    private final RankingRegistry registry;
    private final TickSchedule schedule;
    private final ReachabilityMonitor reachability;
    private final ParallelRunner runner;

    /** By ranking id. Empty until the term's first batch is applied, which shows that the state is current. */
    private final Map<Integer, RankingLeader> rankings = new LinkedHashMap<>();

    private final Set<Integer> dueRankingIds = new HashSet<>();
    private long roundCount;
    private long planCount;

    PlanDispatcher(
            RankingRegistry registry, TickSchedule schedule, ReachabilityMonitor reachability, ParallelRunner runner) {
        this.runner = runner;
        this.registry = registry;
        this.schedule = schedule;
        this.reachability = reachability;
    }

    long getRoundCount() {
        return roundCount;
    }

    long getPlanCount() {
        return planCount;
    }

    RankingLeader getRanking(int rankingId) {
        return Objects.requireNonNull(rankings.get(rankingId));
    }

    boolean isWaitingForCounts() {
        return rankings.values().stream().anyMatch(ranking -> ranking.planner.isWaitingForCounts());
    }

    /** Follows the catalog, drops the plans that {@code updates} include, and notes which planners are due. */
    void handleCommitted(List<Update> updates, Collection<Session> sessions, Batcher batcher, long nowMs) {
        rankings.values().removeIf(ranking -> registry.find(ranking.state.id) == null);
        Set<Integer> certifiedIds = new HashSet<>();
        boolean changesAll = updates.isEmpty();
        for (Update update : updates) {
            if (update instanceof Certify certify) {
                certifiedIds.add(certify.rankingId());
            } else {
                changesAll |= !(update instanceof SetStatus);
            }
        }
        for (RankingCatalog.Entry entry : registry.catalog.entries()) {
            RankingLeader ranking = rankings.computeIfAbsent(
                    entry.id(), id -> new RankingLeader(registry.get(id), new RankingPlanner(registry, entry, nowMs)));
            if (changesAll || certifiedIds.contains(entry.id())) {
                sessions.forEach(session -> session.handleCommitted(ranking.state));
                ranking.markChanged();
            }
            if (ranking.takePlannerRun(batcher, nowMs)) {
                dueRankingIds.add(entry.id());
            }
        }
    }

    /** Sends the plans that ask for the first report of a new session. */
    void startSession(Session session, long nowMs, Output output) {
        for (RankingLeader ranking : rankings.values()) {
            if (session.hasRanking(ranking.state.id)) {
                WireAccounting.getListener().selectRanking(ranking.state.id);
                session.addFirstPlan(ranking.state.id, ranking.planner.getFirstDecision());
            }
        }
        session.sendPlans(output);
        awaitReports(session, nowMs);
    }

    /** Makes every ranking wait for the site's report of a tick that began at {@code startMs}. */
    void awaitReports(Session session, long startMs) {
        rankings.values().forEach(ranking -> awaitReport(ranking, session, startMs));
    }

    void stopAwaiting(String siteId) {
        rankings.values().forEach(ranking -> ranking.stopAwaiting(siteId));
    }

    void retainAwaited(Predicate<String> isAwaited) {
        rankings.values().forEach(ranking -> ranking.retainAwaited(isAwaited));
    }

    void runDuePlanners(Collection<Session> sessions, long nowMs, Output output) {
        if (dueRankingIds.isEmpty()) {
            return;
        }
        List<PlannerRun> runs = registry.catalog.entries().stream()
                .filter(entry -> dueRankingIds.contains(entry.id()))
                .map(entry -> new PlannerRun(getRanking(entry.id()), registry.getSettings(entry), sessions, nowMs))
                .toList();
        dueRankingIds.clear();
        runner.runAll(List.copyOf(runs));
        runs.forEach(run -> addPlans(run, nowMs));
        sessions.forEach(session -> session.sendPlans(output));
    }

    private void addPlans(PlannerRun run, long nowMs) {
        run.plans.forEach((session, plan) -> session.addPlan(run.ranking.state.id, plan, run.isUrgent));
        WireAccounting.getListener().addPlans(run.ranking.state.id, run.isUrgent, run.plans.size());
        if (!run.plans.isEmpty() && run.isUrgent) {
            run.plans.keySet().forEach(session -> awaitReport(run.ranking, session, nowMs));
            roundCount++;
            run.ranking.startRound();
        } else if (!run.plans.isEmpty()) {
            planCount++;
        }
    }

    private void awaitReport(RankingLeader ranking, Session session, long startMs) {
        if (session.hasRanking(ranking.state.id) && reachability.isReachable(session.getSiteId())) {
            ranking.awaitSite(session.getSiteId(), startMs + schedule.getReportTimeoutMs());
        }
    }
}
