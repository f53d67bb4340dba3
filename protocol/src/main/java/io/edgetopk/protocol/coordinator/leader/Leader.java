package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.ClockOffsets;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.ProtocolStatistics;
import io.edgetopk.protocol.coordinator.SiteCount;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.TickSettings;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.ConfirmProcess;
import io.edgetopk.protocol.coordinator.log.Command.MarkForked;
import io.edgetopk.protocol.coordinator.log.Command.MarkLogLost;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.log.Command.Open;
import io.edgetopk.protocol.coordinator.log.Command.Reset;
import io.edgetopk.protocol.coordinator.log.Command.SetStatus;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.Bulk;
import io.edgetopk.protocol.message.Message.BulkReceived;
import io.edgetopk.protocol.message.Message.ConfirmationRequest;
import io.edgetopk.protocol.message.Message.CountReply;
import io.edgetopk.protocol.message.Message.ForkCheck;
import io.edgetopk.protocol.message.Message.ForkFound;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership. It holds the sessions, and routes each event to the class that has the job: {@link Admission}
 * opens sessions, after {@link ReportRecovery} has proposed what the last leader lost. {@link Batcher} proposes reports, {@link PlanDispatcher} sends plans, {@link TickSchedule} and {@link
 * FlowController} pace the sites, and {@link ReachabilityMonitor} flags those that are overdue.
 *
 * <p>A wait for the sites ends by the <i>read time</i>, before which all frames have been handled. So a leader that is behind verifies and
 * plans no more often than one that is not, and its {@link TickSchedule} lets it catch up.
 *
 * <p>Nothing here is replicated.
 */
public final class Leader {

    /** The resolution of the reachability timeouts: half of the shortest one. */
    private static final long SCAN_INTERVAL_MS = 100;

    /** A session that is silent for this long is closed, in case only the site believes that the link is alive. */
    private static final long SESSION_TIMEOUT_MS = 10_000;

    /** One step opens sessions with about this many rankings together, which takes some 20 ms. */
    private static final int MAX_STREAMS_PER_STEP = 512;

    private static final String OTHER_LABELS = "another process of the site has registered other labels";

    /** What every session has told its site. When the state's differs, all sessions start again. */
    private record Announcement(long clusterId, int versionEra) {
        static Announcement of(ReplicatedState state) {
            return new Announcement(state.getClusterId(), state.getVersionEra());
        }
    }

    private final ReplicatedState state;
    private final Map<Long, SiteLink> links;
    private final Batcher batcher;
    private final Admission admission;
    private final ReportRecovery recovery;
    private final ProcessConfirmer confirmer;
    private final TickSchedule schedule;
    private final ReachabilityMonitor reachability;
    private final PlanDispatcher plans;
    private final DelayMonitor delays;

    private final VersionNotifier versionNotifier = new VersionNotifier();
    private final FlowController flow = new FlowController();
    private final CountCollector counts = new CountCollector();
    private final Map<String, Session> sessions = new LinkedHashMap<>();

    private final KeyCache keyCache = new KeyCache();
    private Announcement announcement;
    private RankingCatalog announcedCatalog;
    private boolean hasCommittedBatch;
    private long nextScanMs;
    private long queueDelayMs;
    private boolean areSchedulesDue;

    /** The links whose {@link Open} is committed and that {@link Admission} has not judged yet. */
    private int committedOpenCount;

    /** A lower bound on when each session was last heard. */
    private long minHeardAtMs = Long.MIN_VALUE;

    /** The last committed batch, until the next step shows how long it took to publish. */
    private Batcher.@Nullable Committed publishingBatch;

    /** {@code links} is a live view of the replica's links. */
    public Leader(
            ReplicatedState state,
            Map<Long, SiteLink> links,
            Batcher batcher,
            CopyCollector copies,
            ParallelRunner runner,
            TickSettings tickSettings,
            long nowMs,
            Output output) {
        this.state = state;
        this.links = links;
        this.batcher = batcher;
        admission = new Admission(state, batcher, nowMs + ReachabilityMonitor.TIMEOUT_MS);
        recovery = new ReportRecovery(state, copies, admission, batcher);
        confirmer = new ProcessConfirmer(state.sites, batcher);
        schedule = new TickSchedule(tickSettings, nowMs);
        reachability = new ReachabilityMonitor(batcher);
        plans = new PlanDispatcher(state.rankings, schedule, reachability, runner);
        delays = new DelayMonitor(state.rankings, schedule);
        announcement = Announcement.of(state);
        announcedCatalog = state.rankings.getCatalog();
        nextScanMs = nowMs;
        for (SiteLink link : links.values()) {
            if (!recovery.holdLink(link, nowMs)) {
                handleHello(link, nowMs, output);
            }
        }
    }

    public ProtocolStatistics getStatistics(long entryCount, int watchedKeyCount) {
        return new ProtocolStatistics(
                schedule.getTickMs(), entryCount, watchedKeyCount, plans.getRoundCount(), plans.getPlanCount());
    }

    /** See {@link CoordinatorProtocol#setQueueDelayMs}. */
    public void setQueueDelayMs(long delayMs) {
        queueDelayMs = delayMs;
    }

    public long getNextDeadlineMs() {
        if (committedOpenCount > 0 || areSchedulesDue || publishingBatch != null) {
            return schedule.getCurrentTickMs(); // It has passed.
        }
        return Math.min(
                Math.min(Math.min(nextScanMs, getRecoveryDeadlineMs()), schedule.getNextTickMs()),
                Math.min(batcher.getNextDeadlineMs(), plans.getNextDeadlineMs()));
    }

    /** Ends the site's session if the link may have a new one, unless the link is that of another log. */
    public void handleHello(SiteLink link, long nowMs, Output output) {
        recovery.removeLink(link);
        Session session = sessions.get(link.siteId());
        // A site that replaces a link has been reporting until now, and its next tick must not wait for other hellos.
        if (admission.requestSession(link, session == null ? getLateTimeMs(nowMs) : nowMs, nowMs, output)
                && session != null
                && session.getLink().hello().logId() == link.hello().logId()) {
            endSession(link.siteId());
            if (session.getLink().id() != link.id()) {
                session.getLink().close("a newer link replaces this one", output);
            }
        }
    }

    public void handleMessage(SiteLink link, Message message, long nowMs, Output output) {
        Session session = sessions.get(link.siteId());
        if (message instanceof Message.ReportCopies) {
            recovery.handleCopies(link, getLateTimeMs(nowMs), getReadTimeMs(nowMs));
        } else if (session == null) {
            if (message instanceof ForkCheck check) {
                admission.compareWithMerge(link, check, getLateTimeMs(nowMs));
            }
        } else if (session.getLink().id() != link.id()) {
            if (message instanceof ForkCheck) {
                session.getLink().send(message, output);
            }
        } else if (message instanceof Report report && session.isConfirmed()) {
            handleReport(session, report, OptionalLong.empty(), nowMs, output);
        } else if (message instanceof Bulk bulk
                && session.isConfirmed()
                && bulk.sessionNumber() == session.getNumber()) {
            if (!(bulk.message() instanceof Report report)
                    || report.isTick()
                    || report.rankings().size() != 1) {
                throw new MalformedDataException(
                        "a bulk frame of a site must be a report of one ranking, without a tick");
            }
            handleReport(session, report, OptionalLong.of(bulk.tickTimeMs()), nowMs, output);
        } else if (message instanceof Message.Fragment && session.isConfirmed()) {
            session.handleFragment(nowMs);
        } else if (message instanceof BulkReceived received && session.isConfirmed()) {
            session.getPlanSender().handleBulkReceived(received.rankingIndex());
            plans.sendDuePlans(session, nowMs, output);
        } else if (message instanceof Resumed resumed && session.confirm(resumed) && resumed.logLost()) {
            batcher.add(new MarkLogLost(link.siteId(), session.getGeneration()), getLateTimeMs(nowMs));
            admission.releaseHolder(link.siteId());
            endSession(link.siteId());
        } else if (message instanceof CountReply reply && session.isConfirmed()) {
            counts.handleReply(link.siteId(), reply);
        } else if (message instanceof ConfirmationRequest request && session.isConfirmed()) {
            confirmer.handleRequest(session, request, getLateTimeMs(nowMs));
        } else if (message instanceof Message.MergeRequest request && session.isConfirmed()) {
            admission.answerMergeRequest(link, request, getLateTimeMs(nowMs), output);
        } else if (message instanceof ForkFound) {
            batcher.add(new MarkForked(link.siteId(), session.getGeneration()), getLateTimeMs(nowMs));
        }
    }

    /** Call after every frame. The link takes any frame for the expected report, and would not request a lost one. */
    public void expectNextTick(SiteLink link, long nowMs, Output output) {
        Session session = sessions.get(link.siteId());
        if (session != null
                && session.getLink().id() == link.id()
                && session.getReportedAtMs() != RankedSite.UNKNOWN_TIME) {
            output.expectations().add(new Output.Expectation(link.id(), getNextTickMs(session) - nowMs));
        }
    }

    public void startCountQuery(
            RankingState ranking, Key key, Consumer<List<SiteCount>> listener, long nowMs, Output output) {
        counts.startQuery(ranking, key, sessions.values(), listener, nowMs, output);
    }

    public void handleLinkClosed(SiteLink link) {
        Session session = sessions.get(link.siteId());
        boolean hadSession = session != null && session.getLink().id() == link.id();
        admission.handleLinkClosed(link, hadSession);
        recovery.removeLink(link);
        if (hadSession) {
            endSession(link.siteId());
        }
    }

    /** Planners and new sessions do not start here but in the next {@link #runDueWork}, so that the driver can publish the answers first. */
    public void handleCommitted(
            Stamp stamp, Command command, ReplicatedState.Result result, long nowMs, Output output) {
        batcher.handleApplied();
        if (stamp.term() == batcher.getTerm()) {
            schedule.handleStamp(stamp);
        }
        if (command instanceof Barrier barrier && barrier.cause() != Barrier.Cause.READ) {
            sessions.values().forEach(session -> session.getLink().send(new Probe(), output));
        } else if (command instanceof Reset reset && result.error() == null) {
            // Sites reconnect, which discards whatever the old generation has in flight.
            endSession(reset.siteId());
            links.values().stream()
                    .filter(link -> link.siteId().equals(reset.siteId()))
                    .forEach(link -> link.close("an operator has reset the site", output));
        }
        if (!result.outdatedSites().isEmpty()) {
            restartSessions(
                    getSessionLinks(session -> result.outdatedSites().contains(session.getSiteId())), nowMs, output);
        }
        result.rejectedSites().forEach((siteId, cause) -> closeSession(siteId, "invalid report: " + cause, output));
        if (!announcement.equals(Announcement.of(state))) {
            // The links of a cluster that was not initialized have had no answer, so they are opened too.
            List<SiteLink> restarted =
                    announcement.clusterId() == 0 ? List.copyOf(links.values()) : getSessionLinks(session -> true);
            announcement = Announcement.of(state);
            restartSessions(restarted, nowMs, output);
        }
        if (!announcedCatalog.equals(state.rankings.getCatalog())) {
            // A rebuilt cluster learns its catalog from a hello, which may also have changed that site's labels.
            boolean isLearned =
                    command instanceof Batch && state.rankings.getCatalog().isNewerThan(announcedCatalog);
            announcedCatalog = state.rankings.getCatalog();
            restartSessions(
                    getSessionLinks(session ->
                            isLearned || !getSite(session.getLink()).acceptsSession(session.getGeneration())),
                    nowMs,
                    output);
            plans.updateCatalog(sessions.values(), nowMs, output);
        }
        confirmer.proposeHeldRequests(nowMs);
        batcher.takeCommitted().ifPresent(batch -> handleBatchCommitted(batch, nowMs, output));
    }

    /** Does whatever is due, and may be called at any time. */
    public void runDueWork(long nowMs, Output output) {
        long readUntilMs = getReadTimeMs(nowMs);
        if (publishingBatch != null) {
            schedule.addCommitSample(nowMs - publishingBatch.proposedAtMs(), nowMs - publishingBatch.arrivedAtMs());
            flow.handlePublished(nowMs);
            delays.recordProofs(nowMs, output);
            publishingBatch = null;
        }
        // A step's frames leave when it ends, and a schedule that is sent late sets its site's clock behind. The site's
        // reports
        // then look overdue. So a step has either one long task or schedules, and the next step follows at once.
        if (plans.hasDuePlanners()) {
            plans.runDueWork(sessions.values(), nowMs, output);
            batcher.runDueWork(nowMs, readUntilMs, output);
            return;
        } else if (readUntilMs >= getRecoveryDeadlineMs()) {
            recovery.releaseLinks(readUntilMs).forEach(link -> handleHello(link, nowMs, output));
            batcher.runDueWork(nowMs, readUntilMs, output);
            return;
        }
        openSessions(nowMs, output);
        plans.runDueWork(sessions.values(), nowMs, output);
        startTickIfDue(nowMs, output);
        sendDueSchedules(nowMs, output);
        if (nowMs >= nextScanMs) {
            // After a pause of this process the reports are still in the sockets, so the scan waits for them.
            if (nowMs - nextScanMs < 2 * SCAN_INTERVAL_MS) {
                scanSites(nowMs, output);
            }
            nextScanMs = nowMs + SCAN_INTERVAL_MS;
        }
        counts.completeQueries(nowMs);
        batcher.runDueWork(nowMs, readUntilMs, output);
    }

    /** {@code bulkTickTimeMs} is present for a report in the bulk lane. */
    private void handleReport(Session session, Report report, OptionalLong bulkTickTimeMs, long nowMs, Output output) {
        String siteId = session.getSiteId();
        if (batcher.isStalled()) {
            closeSession(siteId, "the replicated log does not accept reports", output);
            return;
        } else if (session.hasForgottenRanking(report)) {
            restartSessions(List.of(session.getLink()), nowMs, output);
            return;
        }
        startTickIfDue(nowMs, output);
        long arrivedAtMs = getReadTimeMs(nowMs);
        session.handleReport(report, arrivedAtMs);
        boolean isCurrentTick = session.getReportedAtMs() >= schedule.getCurrentTickMs();
        long proposeByMs = getLateTimeMs(nowMs);
        List<NextCertificate> certificates =
                session.takeCertificates(report, bulkTickTimeMs.orElse(session.getReportedAtMs()));
        Lane lane = bulkTickTimeMs.isPresent() ? Lane.BULK : Lane.ROUTINE;
        var queued = new SessionReport(session, report, certificates, lane, arrivedAtMs, this::closeMalformedSession);
        if (certificates.isEmpty()) {
            var unused = queued.takeUpdate(output);
        } else if (lane == Lane.BULK) {
            batcher.addBulkReport(queued);
        } else {
            batcher.addReport(queued);
        }
        for (int index = 0; index < certificates.size(); index++) {
            int rankingId = certificates.get(index).rankingId();
            if (session.hasRanking(rankingId)) {
                boolean isExtraCut = report.rankings().get(index).isExtraCut();
                proposeByMs = plans.handleReport(session, rankingId, isCurrentTick, isExtraCut, arrivedAtMs);
                if (report.isTick() && !isCurrentTick) {
                    // It is late already, and must not wait for the next tick's reports.
                    proposeByMs = Math.min(proposeByMs, getLateTimeMs(nowMs));
                }
                batcher.verifyBy(rankingId, proposeByMs);
                delays.handleReport(session, certificates.get(index), bulkTickTimeMs.isPresent(), arrivedAtMs);
            }
        }
        if (report.status() != null) {
            batcher.add(
                    new SetStatus(
                            siteId,
                            ClockOffsets.removeDelay(
                                    session.applyStatusChange(report.status()),
                                    arrivedAtMs - session.getReportedAtMs())),
                    proposeByMs);
        }
        reachability.handleReport(session, getNextTickMs(session), proposeByMs, arrivedAtMs);
        renewHolder(session, nowMs);
    }

    private void closeMalformedSession(Session session, Output output) {
        if (session.equals(sessions.get(session.getSiteId()))) {
            String reason = "malformed frame: " + session.getKeyDecoder().getError();
            closeSession(session.getSiteId(), reason, output);
        }
    }

    /** Returns when the site's next tick is due. */
    private long getNextTickMs(Session session) {
        long reportedAtMs = session.getReportedAtMs();
        return reportedAtMs >= schedule.getCurrentTickMs() && reportedAtMs < schedule.getNextTickMs()
                ? schedule.getNextTickMs()
                : reportedAtMs + schedule.getTickMs();
    }

    private void handleBatchCommitted(Batcher.Committed batch, long nowMs, Output output) {
        publishingBatch = batch;
        flow.handleCommitted(batch.updates(), batch.proposedAtMs());
        if (!hasCommittedBatch) {
            hasCommittedBatch = true;
            reachability.inherit(state.sites.getAll(), nowMs);
        }
        plans.handleCommitted(batch.updates(), sessions, batcher, nowMs, getReadTimeMs(nowMs));
        for (Update update : batch.updates()) {
            if (update instanceof Open) {
                committedOpenCount++;
                Session session = sessions.get(update.siteId());
                if (session != null && !hasRegisteredLabels(session.getLink())) {
                    closeSession(update.siteId(), OTHER_LABELS, output);
                }
            } else if (update instanceof ConfirmProcess confirmed) {
                confirmer.handleCommitted(confirmed, sessions.get(update.siteId()), output);
            } else if (update instanceof Certify certify) {
                delays.handleCommitted(certify, sessions.get(update.siteId()), nowMs);
            }
        }
    }

    private void openSessions(long nowMs, Output output) {
        if (committedOpenCount == 0) {
            return;
        }
        int maxCount = MAX_STREAMS_PER_STEP / (state.rankings.getAll().size() + 1) + 1;
        List<Session> opened = new ArrayList<>();
        for (int count = Math.min(committedOpenCount, maxCount); count > 0; count--) {
            committedOpenCount--;
            admission
                    .completeOpen(links, nowMs, output)
                    .flatMap(link -> openSession(link, nowMs, output))
                    .ifPresent(opened::add);
        }
        plans.startSessions(opened, nowMs, output);
    }

    /** The last hello of two simultaneous processes sets the labels, but the first gets the session. */
    private boolean hasRegisteredLabels(SiteLink link) {
        SiteRecord site = getSite(link);
        return link.hello().labels().equals(site.getLabels())
                && link.hello().retainedCountsIds().equals(site.getRetainedCountsIds());
    }

    private SiteRecord getSite(SiteLink link) {
        return Objects.requireNonNull(state.sites.find(link.siteId()));
    }

    private Optional<Session> openSession(SiteLink link, long nowMs, Output output) {
        if (sessions.containsKey(link.siteId())) {
            link.close("another link of the site has a session", output);
            return Optional.empty();
        } else if (!hasRegisteredLabels(link)) {
            link.close(OTHER_LABELS, output);
            return Optional.empty();
        }
        Session session =
                new Session(link, state, batcher.getBatchNumber(), schedule.createMessage(0, nowMs), keyCache, output);
        sessions.put(link.siteId(), session);
        reachability.handleSession(link.siteId(), nowMs);
        renewHolder(session, nowMs);
        session.sendRateLimitIfNeeded(flow.getSiteBytesPerSecond(state.sites.size(), nowMs), output);
        return Optional.of(session);
    }

    private List<SiteLink> getSessionLinks(Predicate<Session> filter) {
        return sessions.values().stream().filter(filter).map(Session::getLink).toList();
    }

    private void restartSessions(List<SiteLink> restarted, long nowMs, Output output) {
        for (SiteLink link : restarted) {
            endSession(link.siteId());
            admission.requestSession(link, nowMs, nowMs, output);
        }
        batcher.proposeBy(nowMs);
    }

    private void startTickIfDue(long nowMs, Output output) {
        if (nowMs < schedule.getNextTickMs()) {
            return;
        }
        schedule.advance(nowMs, queueDelayMs);
        areSchedulesDue = true;
        sessions.values().stream()
                .flatMapToLong(session -> session.getRoundTripMs().stream())
                .max()
                .ifPresentOrElse(schedule::adaptTo, schedule::adaptToLoad);
        versionNotifier.sendDueNotice(sessions.values(), state, nowMs, output);

        for (Session session : sessions.values()) {
            session.sendRateLimitIfNeeded(flow.getSiteBytesPerSecond(state.sites.size(), nowMs), output);
            if (session.getReportedAtMs() < schedule.getCurrentTickMs()) {
                plans.awaitReports(session, schedule.getCurrentTickMs());
            }
        }
    }

    private void sendDueSchedules(long nowMs, Output output) {
        if (areSchedulesDue) {
            areSchedulesDue = false;
            sessions.values().forEach(session -> session.sendScheduleIfNeeded(schedule, nowMs, output));
        }
    }

    private void scanSites(long nowMs, Output output) {
        long readUntilMs = getReadTimeMs(nowMs);
        reachability
                .expireSites(
                        admission::isSiteOpening,
                        plans.isWaitingForCounts(nowMs),
                        schedule.getTickMs(),
                        getLateTimeMs(nowMs),
                        readUntilMs)
                .forEach(plans::stopAwaiting);
        plans.excludeSilentSites(batcher, getLateTimeMs(nowMs), readUntilMs);
        if (readUntilMs - SESSION_TIMEOUT_MS > minHeardAtMs) {
            closeSilentSessions(readUntilMs, output);
        }
        for (SiteLink link : admission.getWaitingLinks()) {
            // A waiting link can be dead, so its old hello must not displace another link of its process.
            Session session = sessions.get(link.siteId());
            boolean hasSession = session != null
                    && session.getLink().hello().incarnationId() == link.hello().incarnationId();
            if (!hasSession && !admission.isOpening(link)) {
                handleHello(link, nowMs, output);
            }
        }
    }

    private void closeSilentSessions(long nowMs, Output output) {
        minHeardAtMs = nowMs;
        for (Session session : List.copyOf(sessions.values())) {
            if (nowMs - session.getHeardAtMs() > SESSION_TIMEOUT_MS) {
                closeSession(session.getSiteId(), "no report for " + SESSION_TIMEOUT_MS + " ms", output);
            } else {
                minHeardAtMs = Math.min(minHeardAtMs, session.getHeardAtMs());
            }
        }
    }

    private void renewHolder(Session session, long nowMs) {
        admission.renewHolder(session.getLink(), nowMs + schedule.getTickMs() + ReachabilityMonitor.TIMEOUT_MS);
    }

    private long getRecoveryDeadlineMs() {
        return hasCommittedBatch ? recovery.getNextDeadlineMs() : Long.MAX_VALUE;
    }

    private long getLateTimeMs(long nowMs) {
        return getReadTimeMs(nowMs) + schedule.getLateDelayMs();
    }

    private long getReadTimeMs(long nowMs) {
        return nowMs - queueDelayMs;
    }

    private void closeSession(String siteId, String reason, Output output) {
        Session session = sessions.get(siteId);
        if (session != null) {
            session.getLink().close(reason, output);
            endSession(siteId);
        }
    }

    private void endSession(String siteId) {
        Session session = sessions.remove(siteId);
        if (session != null) {
            plans.endSession(session);
            confirmer.endSession(session);
            batcher.discardBulkReports(siteId);
        }
    }
}
