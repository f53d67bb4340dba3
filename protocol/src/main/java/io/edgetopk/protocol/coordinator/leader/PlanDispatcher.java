package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.log.Command.SetStatus;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.state.RankingRegistry;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs each ranking's planner when its state has changed, and sends the plans of all rankings in one frame a site. */
final class PlanDispatcher {
    /** One run of a ranking's planner, on any thread. */
    private static final class PlannerRun {
        final RankingLeader ranking;
        RankingPlanner.Decision decision;

        PlannerRun(RankingLeader ranking) {
            this.ranking = ranking;
            decision = ranking.planner.getFirstDecision(false);
        }

        boolean mayHavePlans() {
            return decision.isChanged() || decision.isUrgent() || ranking.hasIncompletePlans;
        }
    }

    /** One site's first plans or those for the decisions of {@code runs}, and their frames. It touches only that site's session, on any thread. */
    private static final class SitePlans implements Runnable {
        final Session session;
        final Output output = Output.create();
        /** By index in {@link #runs}: the rankings that have a plan, and those whose targets the site still lacks in part. */
        final BitSet planned = new BitSet();

        final BitSet incomplete = new BitSet();
        private final List<Runnable> firstPlanTasks;
        private final List<PlannerRun> runs;
        private final long nowMs;

        SitePlans(Session session, List<Runnable> firstPlanTasks, List<PlannerRun> runs, long nowMs) {
            this.firstPlanTasks = firstPlanTasks;
            this.session = session;
            this.runs = runs;
            this.nowMs = nowMs;
        }

        @Override
        public void run() {
            firstPlanTasks.forEach(Runnable::run);
            for (int index = 0; index < runs.size(); index++) {
                RankingLeader ranking = runs.get(index).ranking;
                if (session.hasRanking(ranking.state.id)) {
                    WireAccounting.selectRanking(ranking.state.id);
                    PlanStream stream = session.getPlanStream(ranking.state.id);
                    Optional<Payload> plan = stream.createPlan(runs.get(index).decision);
                    plan.ifPresent(payload -> session.addPlan(ranking, payload));
                    planned.set(index, plan.isPresent());
                    incomplete.set(index, stream.isIncomplete());
                }
            }
            session.getPlanSender().sendDuePlans(nowMs, output);
        }
    }

    /** A new leader's first plan replaces a whole watch list, and the next report answers it with as many counts. */
    private static final int MAX_FIRST_PLANS_PER_TICK = 1000;

    private final RankingRegistry registry;
    private final TickSchedule schedule;
    private final ReachabilityMonitor reachability;
    private final ParallelRunner runner;

    /** By ranking id. Empty until the term's first entry is applied. */
    private final Map<Integer, RankingLeader> rankings = new LinkedHashMap<>();

    private final Set<Integer> dueRankingIds = new HashSet<>();

    /** The sessions with plans that are waiting for their links, and when the first is due. */
    private final Set<Session> sendingSessions = new LinkedHashSet<>();

    private long nextSendMs = Long.MAX_VALUE;
    private long firstPlansResetMs = Long.MIN_VALUE;
    private int firstPlanCount;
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

    /** Returns by when a ranking's part of a report should be verified. */
    long handleReport(Session session, int rankingId, boolean isCurrentTick, boolean isExtraCut, long nowMs) {
        RankingLeader ranking = getRanking(rankingId);
        PlanStream stream = session.getPlanStream(rankingId);
        long number = stream.countReport();
        long dueMs = ranking.handleReport(
                session.getSiteId(), number, !stream.hasUnansweredUrgentPlan(), isCurrentTick, schedule, nowMs);
        return isExtraCut ? ranking.handleExtraCut(session.getSiteId(), number, schedule, nowMs) : dueMs;
    }

    private RankingLeader getRanking(int rankingId) {
        return Objects.requireNonNull(rankings.get(rankingId));
    }

    boolean isWaitingForCounts(long nowMs) {
        return rankings.values().stream().anyMatch(ranking -> ranking.planner.isWaitingForCounts(nowMs));
    }

    long getNextDeadlineMs() {
        return nextSendMs;
    }

    /** Starts and ends rankings in {@code sessions}.  */
    void updateCatalog(Collection<Session> sessions, long nowMs, Output output) {
        followCatalog();
        Set<RankingLeader> started = new LinkedHashSet<>();
        for (Session session : sessions) {
            for (int rankingId : session.updateCatalog(registry, output)) {
                prepareFirstPlan(session, getRanking(rankingId), false, nowMs).run();
                recordIncompletePlan(session, getRanking(rankingId));
                started.add(getRanking(rankingId));
            }
            sendDuePlans(session, nowMs, output);
        }
        started.forEach(ranking -> startRound(ranking, sessions, /* isResolution= */ false, nowMs));
    }

    void endSession(Session session) {
        sendingSessions.remove(session);
        stopAwaiting(session.getSiteId());
    }

    /** Proposes that each unproved ranking goes on without the sites that are overdue in it. */
    void excludeSilentSites(Batcher batcher, long proposeByMs, long nowMs) {
        for (RankingLeader ranking : rankings.values()) {
            for (String siteId :
                    ranking.isInternal ? List.<String>of() : ranking.overdueReports.takeSilentSites(nowMs)) {
                ranking.stopAwaiting(siteId);
                batcher.add(new Command.MarkSilent(siteId, ranking.state.id));
                batcher.verifyBy(ranking.state.id, proposeByMs);
            }
        }
    }

    /** Drops the plans that {@code updates} include, and notes which planners are due. */
    void handleCommitted(
            List<Update> updates, Map<String, Session> sessions, Batcher batcher, long nowMs, long readUntilMs) {
        followCatalog();
        Set<Integer> certifiedIds = new HashSet<>();
        boolean changesAll = false;
        for (Update update : updates) {
            if (update instanceof Certify certify) {
                Session session = sessions.get(certify.siteId());
                for (NextCertificate next : certify.certificates()) {
                    certifiedIds.add(next.rankingId());
                    RankingLeader ranking = rankings.get(next.rankingId());
                    if (session != null && ranking != null && session.hasRanking(next.rankingId())) {
                        PlanStream stream = session.getPlanStream(next.rankingId());
                        if (!next.adoptedPlans().isEmpty()) {
                            stream.handleCommitted(ranking.state.getSite(certify.siteId()));
                        }
                        ranking.handleCommitted(certify.siteId(), stream.countCommittedReport());
                    }
                }
            } else if (update instanceof Command.MarkSilent silent) {
                certifiedIds.add(silent.rankingId());
            } else {
                changesAll |= !(update instanceof SetStatus);
            }
        }
        for (RankingCatalog.Entry entry : registry.getCatalog().entries()) {
            RankingLeader ranking = getRanking(entry.id());
            if (changesAll
                    || (certifiedIds.contains(entry.id())
                            && (ranking.hasIncompletePlans || !ranking.planner.canIgnoreReports(nowMs)))) {
                ranking.markChanged();
            }
            ranking.planner.handleCommitted();
            boolean awaitsFirstSession =
                    !ranking.planner.hasTargets() && (sessions.isEmpty() || ranking.hasLostAllSites());
            if (!awaitsFirstSession
                    && !batcher.hasBacklog()
                    && ranking.takePlannerRun(batcher, rankings.size(), readUntilMs)) {
                if (ranking.planner.canKeepInheritedRules()
                        && !tryReserveFirstPlans(ranking.state.sites.size(), nowMs)) {
                    ranking.markChanged();
                } else {
                    dueRankingIds.add(entry.id());
                }
            }
        }
    }

    /** Returns false if a new leader has used this tick's share of first plans, which one ranking always fits. A tick's commit can be early. */
    private boolean tryReserveFirstPlans(int siteCount, long nowMs) {
        if (nowMs >= firstPlansResetMs) {
            firstPlansResetMs = nowMs + schedule.getTickMs() * 3L / 4;
            firstPlanCount = 0;
        } else if (firstPlanCount + siteCount > MAX_FIRST_PLANS_PER_TICK) {
            return false;
        }
        firstPlanCount += siteCount;
        return true;
    }

    /**
     * Sends the plans that ask for the first reports of new sessions. A new leader keeps the rules of its predecessor
     * until its first proof, apart from the unproved keys, because planning for all sites would delay its first answer (journal/failover-time.md).
     */
    void startSessions(List<Session> sessions, long nowMs, Output output) {
        List<List<Runnable>> planTasks = new ArrayList<>();
        for (Session session : sessions) {
            planTasks.add(rankings.values().stream()
                    .filter(ranking -> session.hasRanking(ranking.state.id))
                    .map(ranking -> requestFirstReport(session, ranking, nowMs))
                    .toList());
        }
        runSiteTasks(
                IntStream.range(0, sessions.size())
                        .mapToObj(index -> new SitePlans(sessions.get(index), planTasks.get(index), List.of(), nowMs))
                        .toList(),
                output);
        for (Session session : sessions) {
            rankings.values().stream()
                    .filter(ranking -> session.hasRanking(ranking.state.id))
                    .forEach(ranking -> recordIncompletePlan(session, ranking));
            awaitReports(session, nowMs);
        }
    }

    /** Makes every ranking wait for the site's report of a tick that began at {@code startMs}. */
    void awaitReports(Session session, long startMs) {
        rankings.values().forEach(ranking -> awaitReport(ranking, session, startMs));
    }

    void stopAwaiting(String siteId) {
        rankings.values().forEach(ranking -> ranking.stopAwaiting(siteId));
    }

    boolean hasDuePlanners() {
        return !dueRankingIds.isEmpty();
    }

    void runDueWork(Collection<Session> sessions, long nowMs, Output output) {
        runDuePlanners(sessions, nowMs, output);
        if (nowMs >= nextSendMs) {
            List<Session> waiting = List.copyOf(sendingSessions);
            sendingSessions.clear();
            nextSendMs = Long.MAX_VALUE;
            runSiteTasks(
                    waiting.stream()
                            .map(session -> new SitePlans(session, List.of(), List.of(), nowMs))
                            .toList(),
                    output);
        }
    }

    void sendDuePlans(Session session, long nowMs, Output output) {
        session.getPlanSender().sendDuePlans(nowMs, output);
        scheduleWaitingPlans(session);
    }

    private void scheduleWaitingPlans(Session session) {
        long deadlineMs = session.getPlanSender().getNextDeadlineMs();
        if (deadlineMs != Long.MAX_VALUE) {
            sendingSessions.add(session);
            nextSendMs = Math.min(nextSendMs, deadlineMs);
        }
    }

    private void followCatalog() {
        rankings.values().removeIf(ranking -> registry.find(ranking.state.id) == null);
        for (RankingCatalog.Entry entry : registry.getCatalog().entries()) {
            rankings.computeIfAbsent(
                    entry.id(),
                    id -> new RankingLeader(
                            registry.get(id), entry.isInternal(), new RankingPlanner(registry, entry, runner)));
        }
    }

    /** Returns the task that builds the plan. It touches only {@code session}, on any thread. */
    private Runnable requestFirstReport(Session session, RankingLeader ranking, long nowMs) {
        PlanStream plans = session.getPlanStream(ranking.state.id);
        if (ranking.planner.hasTargets()
                || !plans.canInheritRules(ranking.state.getAllScope().siteCapacity())) {
            return prepareFirstPlan(session, ranking, true, nowMs);
        }
        if (canReport(ranking, session)) {
            ranking.extendRound(List.of(session.getSiteId()), nowMs + ReachabilityMonitor.TIMEOUT_MS);
        }
        Optional<RankingPlanner.Decision> round = ranking.planner.findInheritedRound(nowMs);
        return () -> {
            WireAccounting.selectRanking(ranking.state.id);
            session.addPlan(ranking, plans.createReportRequest(round));
        };
    }

    private Runnable prepareFirstPlan(Session session, RankingLeader ranking, boolean isUrgent, long nowMs) {
        if (!ranking.planner.hasTargets()) {
            WireAccounting.selectRanking(ranking.state.id);
            RankingCatalog.Entry entry = registry.getCatalog().entries().stream()
                    .filter(candidate -> candidate.id() == ranking.state.id)
                    .findFirst()
                    .orElseThrow();
            ranking.planner.update(registry.getSettings(entry), Map.of(), schedule.getTickMs(), nowMs);
        }
        RankingPlanner.Decision decision = ranking.planner.getFirstDecision(isUrgent);
        return () -> {
            WireAccounting.selectRanking(ranking.state.id);
            session.addPlan(ranking, session.getPlanStream(ranking.state.id).createFirstPlan(decision));
        };
    }

    private static void recordIncompletePlan(Session session, RankingLeader ranking) {
        ranking.hasIncompletePlans |= session.getPlanStream(ranking.state.id).isIncomplete();
    }

    private void runDuePlanners(Collection<Session> sessions, long nowMs, Output output) {
        if (dueRankingIds.isEmpty()) {
            return;
        }
        List<PlannerRun> runs = new ArrayList<>();
        List<Runnable> updates = new ArrayList<>();
        for (RankingCatalog.Entry entry : registry.getCatalog().entries()) {
            if (dueRankingIds.contains(entry.id())) {
                PlannerRun run = new PlannerRun(getRanking(entry.id()));
                Map<Key, Integer> sharedLevels = findSharedLevels(entry);
                runs.add(run);
                updates.add(() -> {
                    WireAccounting.selectRanking(entry.id());
                    RankingPlanner planner = run.ranking.planner;
                    run.decision = planner.findInheritedRound(nowMs)
                            .orElseGet(() -> planner.update(
                                    registry.getSettings(entry), sharedLevels, schedule.getTickMs(), nowMs));
                });
            }
        }
        dueRankingIds.clear();
        runner.runAll(updates);
        if (runs.stream().anyMatch(run -> run.decision.isChanged())) {
            runner.runAll(runs.stream()
                    .<Runnable>map(run -> () -> run.decision = run.ranking.planner.refresh(run.decision))
                    .toList());
        }
        sendPlans(runs.stream().filter(PlannerRun::mayHavePlans).toList(), sessions, nowMs, output);
    }

    private void sendPlans(List<PlannerRun> runs, Collection<Session> sessions, long nowMs, Output output) {
        if (runs.isEmpty()) {
            return;
        }
        List<SitePlans> sites = sessions.stream()
                .map(session -> new SitePlans(session, List.of(), runs, nowMs))
                .toList();
        runSiteTasks(sites, output);
        for (int index = 0; index < runs.size(); index++) {
            List<Session> receivers = new ArrayList<>();
            boolean isIncomplete = false;
            for (SitePlans site : sites) {
                isIncomplete |= site.incomplete.get(index);
                if (site.planned.get(index)) {
                    receivers.add(site.session);
                }
            }
            runs.get(index).ranking.hasIncompletePlans = isIncomplete;
            recordPlans(runs.get(index), receivers, nowMs);
        }
    }

    private void runSiteTasks(List<SitePlans> sites, Output output) {
        runner.runAll(List.copyOf(sites));
        for (SitePlans site : sites) {
            output.addAll(site.output);
            scheduleWaitingPlans(site.session);
        }
    }

    /**
     * Returns the levels of the keys that are due in the rankings that count the same events in a shorter window. Those need the most
     * exact keys, and a fixed order keeps two rankings from each relying on the other.
     */
    private Map<Key, Integer> findSharedLevels(RankingCatalog.Entry entry) {
        RankingDefinition definition = entry.definition();
        return registry.getCatalog().entries().stream()
                .filter(other -> other.definition().projection().equals(definition.projection())
                        && other.definition().siteLabels().equals(definition.siteLabels())
                        && getLengthMs(other.definition().window()) < getLengthMs(definition.window()))
                .flatMap(other -> getRanking(other.id()).planner.getTargets().findDueTargets())
                .collect(Collectors.toMap(
                        Map.Entry::getKey, target -> target.getValue().guard(), Math::min));
    }

    private static long getLengthMs(Window window) {
        return window instanceof Window.Sliding sliding ? sliding.durationMs() : Long.MAX_VALUE;
    }

    private void recordPlans(PlannerRun run, List<Session> receivers, long nowMs) {
        WireAccounting.getListener().addPlans(run.ranking.state.id, run.decision.isUrgent(), receivers.size());
        if (!receivers.isEmpty() && run.decision.isUrgent()) {
            receivers.forEach(session -> awaitReport(run.ranking, session, nowMs));
            roundCount++;
            startRound(run.ranking, receivers, /* isResolution= */ true, nowMs);
        } else if (!receivers.isEmpty()) {
            planCount++;
        }
    }

    private void startRound(RankingLeader ranking, Collection<Session> sessions, boolean isResolution, long startMs) {
        ranking.startRound(
                sessions.stream()
                        .filter(session -> canReport(ranking, session))
                        .map(Session::getSiteId)
                        .toList(),
                isResolution,
                startMs + schedule.getReportTimeoutMs());
    }

    private boolean canReport(RankingLeader ranking, Session session) {
        return session.hasRanking(ranking.state.id)
                && reachability.isReachable(session.getSiteId())
                && !ranking.overdueReports.isSilent(session.getSiteId());
    }

    private void awaitReport(RankingLeader ranking, Session session, long startMs) {
        if (canReport(ranking, session)) {
            ranking.awaitSite(session.getSiteId(), startMs + schedule.getReportTimeoutMs());
            ranking.overdueReports.addRequest(session.getSiteId(), startMs);
        }
    }
}
