package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.Command.MarkLogLost;
import io.edgetopk.protocol.coordinator.Command.Open;
import io.edgetopk.protocol.coordinator.Command.Update;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.Refusal;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resumed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership: opens sessions, collects reports into batches, and sends the planner's targets.
 *
 * <p>Nothing here is replicated and nothing here can make an answer wrong.
 */
final class Leader {
    private static final long SCAN_INTERVAL_MS = 100;

    /** This many updates are applied ahead of their batch's time, while the reports of distant sites are in flight. */
    private static final int EARLY_BATCH_UPDATES = 500;

    /** A session that is silent for this long is closed, in case only the site believes that the link is alive. */
    private static final long SESSION_TIMEOUT_MS = 10_000;

    /** With this many updates a site uncommitted, the log has stalled, and sites that report are disconnected. */
    private static final int MAX_QUEUED_UPDATES_PER_SITE = 32;

    private final ReplicatedState state;
    private final Map<Long, SiteLink> links;
    private final ProposalQueue queue;
    private final ReachabilityMonitor reachability;
    private final TickSchedule schedule;
    private final BatchTimer batchTimer;
    private final FlowController flowController = new FlowController();

    private final Map<String, Session> sessions = new LinkedHashMap<>();

    private final OpeningLinks openingLinks = new OpeningLinks();

    /** Null until this term's first batch is applied, which shows that the state is current. */
    private @Nullable RankingPlanner planner;

    private long nextScanMs;
    private long proposedAtMs;

    /** When the last committed batch was proposed, until the next step shows how long it took to process. */
    private OptionalLong processedBatchStartMs = OptionalLong.empty();

    /** The planner runs in the step after a commit, so that the driver can publish the answer first. */
    private boolean plannerDue;

    private long roundCount;
    private long planCount;

    /** {@code links} is a live view of the replica's links. */
    Leader(ReplicatedState state, Map<Long, SiteLink> links, ProposalQueue queue, long nowMs) {
        this.state = state;
        this.links = links;
        this.queue = queue;
        reachability = new ReachabilityMonitor(queue);
        schedule = new TickSchedule(nowMs);
        batchTimer = new BatchTimer(nowMs);
        nextScanMs = nowMs;
        openAllLinks();
    }

    ProtocolStatistics getStatistics(int watchedKeys) {
        return new ProtocolStatistics(schedule.getTickMs(), state.getEntryCount(), watchedKeys, roundCount, planCount);
    }

    long getNextDeadlineMs() {
        long deadlineMs = processedBatchStartMs.orElse(Math.min(nextScanMs, schedule.getNextTickMs()));
        return Math.min(deadlineMs, queue.hasBatchInFlight() ? queue.getRetryAtMs() : getProposalTimeMs());
    }

    /** Ends the site's session, unless it belongs to another log, and asks the log for a new one. */
    void handleHello(SiteLink link, Output output) {
        Session session = sessions.get(link.siteId());
        if (session != null && session.getLink().hello().logId() == link.hello().logId()) {
            endSession(link.siteId());
            if (session.getLink().id() != link.id()) {
                session.getLink().close("a newer link replaces this one", output);
            }
        }
        openLink(link);
    }

    void handleReport(SiteLink link, Report report, long nowMs, Output output) {
        Session session = findSession(link);
        if (session == null || !session.isConfirmed()) {
            return; // The report belongs to an earlier session.
        }
        if (queue.size() > MAX_QUEUED_UPDATES_PER_SITE * (state.sites.size() + 1)) {
            closeSession(session, "the replicated log does not accept reports", output);
            return;
        }
        queue.add(session.handleReport(report, nowMs));
        boolean currentTick = session.getReportedAtMs() >= schedule.getCurrentTickMs();
        boolean earlyTick = session.getReportedAtMs() >= schedule.getNextTickMs();
        long dueMs =
                currentTick && !earlyTick ? schedule.getNextTickMs() : session.getReportedAtMs() + schedule.getTickMs();
        reachability.handleReport(session, dueMs, nowMs);
        output.expectations().add(new Output.Expectation(link.id(), dueMs - nowMs));
        if (currentTick && !session.owesReply()) {
            batchTimer.handleAwaitedReport(link.siteId(), nowMs);
        }
    }

    void handleResumed(SiteLink link, Resumed resumed) {
        Session session = findSession(link);
        if (session != null && session.confirm(resumed) && resumed.logLost()) {
            queue.add(new MarkLogLost(link.siteId(), session.getGeneration()));
            endSession(link.siteId());
        }
    }

    void handleLinkClosed(SiteLink link) {
        if (findSession(link) != null) {
            endSession(link.siteId());
        }
    }

    void handleProposalFailed(long nowMs) {
        queue.handleFailure(nowMs);
    }

    void handleCommitted(Command command, ReplicatedState.Result result, long nowMs, Output output) {
        if (command instanceof Command.Initialize && result.error() == null) {
            openAllLinks();
        } else if (command instanceof Command.Barrier barrier && barrier.afterRestart()) {
            sessions.values().forEach(session -> session.getLink().send(new Probe(), output));
        } else if (command instanceof Command.Reset reset && result.error() == null) {
            // Sites reconnect, which discards whatever the old generation has in flight.
            endSession(reset.siteId());
            links.values().stream()
                    .filter(link -> link.siteId().equals(reset.siteId()))
                    .forEach(link -> link.close("an operator has reset the site", output));
        }
        List<Update> committed = queue.takeCommitted(state);
        if (committed == null) {
            return;
        }
        processedBatchStartMs = OptionalLong.of(proposedAtMs);
        if (planner == null) {
            reachability.inherit(state.sites.values(), nowMs);
            planner = new RankingPlanner(state.ranking, state.settings, nowMs);
        }
        result.rejectedSites().forEach((siteId, cause) -> {
            Session session = sessions.get(siteId);
            if (session != null) {
                closeSession(session, "invalid report: " + cause, output);
            }
        });
        sessions.values().forEach(Session::handleCommitted);
        for (Update update : committed) {
            if (update instanceof Open) {
                SiteLink link = openingLinks.removeFirst();
                if (link != null) {
                    completeOpen(link, planner, nowMs, output);
                }
            }
        }
        // Within a round, the planner runs when the replies are committed or overdue.
        plannerDue = !batchTimer.isRoundOpen(queue.size() > 0, nowMs) && !state.ranking.needsVerification;
    }

    /** The caller runs this after each event. */
    void runDueWork(long nowMs, Output output) {
        startTickIfDue(nowMs, output);
        if (nowMs >= nextScanMs) {
            // After a pause of this process the reports are still in the sockets, so the scan waits for them.
            if (nowMs - nextScanMs < 2 * SCAN_INTERVAL_MS) {
                scanSites(nowMs, output);
            }
            nextScanMs = nowMs + SCAN_INTERVAL_MS;
        }
        if (queue.size() > 0) {
            batchTimer.scheduleUpdates(state::getEntryCount, nowMs);
        }
        queue.retryIfDue(nowMs, output);
        boolean isDue = nowMs >= getProposalTimeMs();
        if (!plannerDue && !queue.hasBatchInFlight() && (isDue || queue.size() >= EARLY_BATCH_UPDATES)) {
            queue.proposeNextBatch(/* isEarly= */ !isDue, nowMs, output);
            proposedAtMs = nowMs;
            if (isDue) {
                batchTimer.handleProposed(queue.size() > 0, nowMs);
            }
        }
    }

    private void runPlanner(long nowMs, Output output) {
        RankingPlanner.Decision decision = Objects.requireNonNull(planner).update(state.settings, nowMs);
        boolean urgent = decision.isUrgent();
        boolean sent = false;
        for (Session session : sessions.values()) {
            if (session.sendTargets(decision, output)) {
                sent = true;
                if (urgent) {
                    awaitSite(session, nowMs);
                }
            }
        }
        if (sent && urgent) {
            roundCount++;
            batchTimer.startRound();
        } else if (sent) {
            planCount++;
        }
    }

    private long getProposalTimeMs() {
        long proposeAtMs = batchTimer.getProposeAtMs();
        return planner == null ? proposeAtMs : Math.min(proposeAtMs, state.getNextExpiryMs());
    }

    /** The caller runs this before each event, so that a report is never compared with a tick that has passed. */
    void beginStep(long nowMs, Output output) {
        processedBatchStartMs.ifPresent(startMs -> schedule.addCommitSample(nowMs - startMs));
        processedBatchStartMs = OptionalLong.empty();
        if (plannerDue) {
            plannerDue = false;
            runPlanner(nowMs, output);
        }
        startTickIfDue(nowMs, output);
    }

    private void startTickIfDue(long nowMs, Output output) {
        if (nowMs < schedule.getNextTickMs()) {
            return;
        }
        schedule.advance(nowMs);
        sessions.values().stream()
                .flatMapToLong(session -> session.getRoundTripMs().stream())
                .max()
                .ifPresent(schedule::adaptTo);
        flowController.handleTick(queue.hasBacklog());
        for (Session session : sessions.values()) {
            session.sendScheduleIfNeeded(schedule, nowMs, output);
            session.sendRateLimitIfNeeded(flowController.getSiteBytesPerSecond(state.sites.size()), output);
            if (session.getReportedAtMs() < schedule.getCurrentTickMs()) {
                awaitSite(session, schedule.getCurrentTickMs());
            }
        }
    }

    private void awaitSite(Session session, long startMs) {
        if (reachability.isReachable(session.getLink().siteId())) {
            batchTimer.awaitSite(session.getLink().siteId(), startMs + schedule.getReportTimeoutMs());
        }
    }

    private void scanSites(long nowMs, Output output) {

        // While the borders fall, the links are busy and every report is late.
        reachability.expireSites(planner != null && planner.isWaitingForCounts(), nowMs);
        batchTimer.retainAwaited(reachability::isReachable);
        for (Session session : new ArrayList<>(sessions.values())) {
            if (nowMs - session.getHeardAtMs() > SESSION_TIMEOUT_MS) {
                closeSession(session, "no report for " + SESSION_TIMEOUT_MS + " ms", output);
            }
        }
    }

    private void openAllLinks() {
        links.values().forEach(this::openLink);
    }

    private void openLink(SiteLink link) {
        openingLinks.add(link);
        queue.add(new Open(
                link.siteId(),
                link.hello().clusterId(),
                link.hello().generation(),
                link.hello().logId()));
    }

    private void completeOpen(SiteLink link, RankingPlanner currentPlanner, long nowMs, Output output) {
        if (state.clusterId == 0 || !link.equals(links.get(link.id()))) {
            return;
        }
        SiteRecord site = state.sites.get(link.siteId());
        if (link.hello().clusterId() != 0 && link.hello().clusterId() != state.clusterId) {
            link.send(new Refusal(Refusal.Reason.OTHER_CLUSTER), output);
        } else if (site == null) {
            link.send(new Refusal(Refusal.Reason.TOO_MANY_SITES), output);
        } else if (site.logId != link.hello().logId()) {
            link.send(new Refusal(Refusal.Reason.OTHER_LOG), output);
        } else if (sessions.containsKey(site.id)) {
            link.close("another link of the site has a session", output);
        } else {
            Session session = new Session(link, state, site, queue.getBatchNumber(), schedule, nowMs, output);
            session.sendRateLimitIfNeeded(flowController.getSiteBytesPerSecond(state.sites.size()), output);
            session.sendFirstPlan(currentPlanner.getFirstDecision(), output);
            sessions.put(site.id, session);
            awaitSite(session, nowMs);
        }
    }

    private @Nullable Session findSession(SiteLink link) {
        Session session = sessions.get(link.siteId());
        return session != null && session.getLink().id() == link.id() ? session : null;
    }

    private void closeSession(Session session, String reason, Output output) {
        session.getLink().close(reason, output);
        endSession(session.getLink().siteId());
    }

    private void endSession(String siteId) {
        sessions.remove(siteId);
        batchTimer.stopAwaiting(siteId);
    }
}
