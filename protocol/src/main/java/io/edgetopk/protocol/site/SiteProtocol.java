package io.edgetopk.protocol.site;

import io.edgetopk.protocol.LinkProtocol;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.RateLimit;
import io.edgetopk.protocol.message.Message.Refusal;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.site.SiteLog.Registration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A site's protocol state machine. It performs no I/O and is not thread-safe.
 *
 * <p>The driver keeps one link to every replica. The site follows the link that brought the newest {@link Resume}, and
 * ignores plans on the others. After each call the driver handles the output and arms a timer for {@link
 * #getNextDeadlineMs()}.
 */
public final class SiteProtocol implements LinkProtocol {
    /** How long a restarted site lets the coordinator check its log before it acknowledges without that check. */
    private static final long LOG_CHECK_TIMEOUT_MS = 2500;

    private static final long RELAY_DELAY_MS = 1500;

    /** How long the site waits for a leader to which it probably has a direct link, and which may only be busy. */
    private static final long LINKED_LEADER_RELAY_DELAY_MS = 10_000;

    private static final long PROBE_INTERVAL_MS = 2000;

    /**
     * How often each idle link is probed. That costs as much as the TCP keepalives of both ends, which it replaces, and
     * takes the links in turn (journal/dead-links.md).
     */
    private static final long IDLE_PROBE_INTERVAL_MS = 75_000;

    private static final long NEVER = Long.MAX_VALUE;

    /**
     * The replica that answered last.
     *
     * @param reporter null if the site cannot report to it
     */
    private record Leader(
            long linkId,
            long term,
            long sessionNumber,
            @Nullable Reporter reporter) {}

    private final SiteSettings settings;
    private final SiteLog log;
    private final CertificateStream stream;
    private final Set<Long> linkIds = new LinkedHashSet<>();
    private final Set<Long> relayedLinkIds = new LinkedHashSet<>();
    private final Map<Long, String> directReplicaIds = new HashMap<>();

    /** The last relayed link, and its term, in place of which the direct links were offered. */
    private long directLinksOfferedLinkId;

    private long directLinksOfferedTerm;

    private @Nullable Registration registration;
    private @Nullable Leader leader;
    private Refusal.@Nullable Reason refusal;
    private long logCheckDeadlineMs;
    private long leaderMissingSinceMs;
    private boolean hasLostDirectLeaderLink;

    /** The notice of the highest term since the last session began, with its leader once one has named it. */
    private @Nullable FollowerNotice election;

    private long resumedTerm;
    private long nextProbeMs;
    private long nextIdleProbeMs;
    private long idleProbeCount;

    public SiteProtocol(SiteSettings settings, SiteLog log, long nowMs) {
        this.settings = settings;
        this.log = log;
        stream = new CertificateStream(log.getIncarnationId());
        registration = log.getRegistration().orElse(null);
        logCheckDeadlineMs = nowMs + LOG_CHECK_TIMEOUT_MS;
        leaderMissingSinceMs = nowMs;
        nextProbeMs = nowMs + PROBE_INTERVAL_MS;
        nextIdleProbeMs = nowMs + IDLE_PROBE_INTERVAL_MS / 2;
    }

    /** {@code relayed} is true if the link leads to {@code replicaId}, the leader, through a follower. */
    public Output handleConnected(long linkId, String replicaId, boolean relayed) {
        Output output = Output.create();
        linkIds.add(linkId);
        if (relayed) {
            relayedLinkIds.add(linkId);
        } else {
            directReplicaIds.put(linkId, replicaId);
        }
        send(linkId, createHello(), output);
        return output;
    }

    @Override
    public Output handleDisconnected(long linkId, long nowMs) {
        removeLink(linkId, nowMs);
        return Output.create();
    }

    /**
     * Handles a disconnection by TCP's timeout. An election would have ended within that time, so the loss of the
     * leader's link needs no further wait before a relay.
     */
    @Override
    public Output handleTimedOut(long linkId, long nowMs) {
        boolean wasLeaderLink = leader != null && leader.linkId() == linkId;
        removeLink(linkId, nowMs);
        if (wasLeaderLink) {
            leaderMissingSinceMs = Math.min(leaderMissingSinceMs, nowMs - RELAY_DELAY_MS);
        }
        return Output.create();
    }

    @Override
    public Output handleMessage(long linkId, byte[] frame, long nowMs) {
        Output output = Output.create();
        if (!linkIds.contains(linkId)) {
            return output;
        }
        try {
            dispatch(linkId, MessageCodec.decode(frame), nowMs, output);
        } catch (MalformedDataException exception) {
            output.closes()
                    .add(new Output.Close(linkId, "malformed frame from the coordinator: " + exception.getMessage()));
            removeLink(linkId, nowMs);
        }
        return output;
    }

    @Override
    public Output handleTimer(long nowMs) {
        Output output = Output.create();
        if (nowMs >= logCheckDeadlineMs) {
            logCheckDeadlineMs = NEVER;
        }
        if (nowMs >= nextProbeMs) {
            scheduleProbes(nowMs);
            sendProbes(output);
        }
        if (nowMs >= nextIdleProbeMs) {
            probeIdleLink(nowMs, output);
        }
        if (leader != null && leader.reporter() != null) {
            long linkId = leader.linkId();
            leader.reporter().handleTimer(nowMs).ifPresent(report -> send(linkId, report, output));
        }
        return output;
    }

    @Override
    public long getNextDeadlineMs() {
        Reporter reporter = leader == null ? null : leader.reporter();
        return Math.min(
                Math.min(logCheckDeadlineMs, Math.min(nextProbeMs, nextIdleProbeMs)),
                reporter == null ? NEVER : reporter.getNextDeadlineMs());
    }

    /** Returns why the site must not acknowledge events now, if there is a reason. */
    public Optional<String> getIngestRefusal() {
        if (refusal == Refusal.Reason.OTHER_LOG || (registration != null && registration.diverged())) {
            return Optional.of("the log of site " + settings.siteId() + " lacks events that the site has reported:"
                    + " restore its data directory, or give those events up with 'edgetopk sites reset'");
        } else if (registration == null) {
            return Optional.of(getCoordinatorRefusal()
                    .orElse("site " + settings.siteId() + " has not registered with the coordinator yet"));
        } else if (logCheckDeadlineMs != NEVER) {
            return Optional.of("site " + settings.siteId() + " is starting: the coordinator is checking its log");
        }
        return Optional.empty();
    }

    /** Returns why the coordinator does not count this site's events, if it has refused the site. */
    public Optional<String> getCoordinatorRefusal() {
        return Optional.ofNullable(refusal).map(reason -> switch (reason) {
            case OTHER_LOG -> "site " + settings.siteId() + " is registered with another log";
            case OTHER_CLUSTER -> "the log of site " + settings.siteId() + " belongs to another cluster";
            case TOO_MANY_SITES -> "the cluster has reached its limit of sites";
        });
    }

    /**
     * Returns true if the driver should try to reach the leader through a follower. A relay cannot help while a direct
     * link leads to the leader, and the relays of all sites would add to the load of a leader that answers late. If
     * such a link is dead, the probes end it.
     */
    public boolean needsRelay(int replicaCount, long nowMs) {
        return leaderMissingSinceMs != NEVER
                && nowMs - leaderMissingSinceMs
                        >= (isProbablyLinkedToLeader(replicaCount) ? LINKED_LEADER_RELAY_DELAY_MS : RELAY_DELAY_MS);
    }

    public OptionalLong getLeaderLinkId() {
        return leader == null ? OptionalLong.empty() : OptionalLong.of(leader.linkId());
    }

    private boolean isProbablyLinkedToLeader(int replicaCount) {
        if (election != null && !election.leaderId().isEmpty()) {
            return directReplicaIds.containsValue(election.leaderId());
        }
        boolean isLostLeaderReplaced = hasLostDirectLeaderLink && election != null;
        return directReplicaIds.size() >= replicaCount - (isLostLeaderReplaced ? 1 : 0);
    }

    private void dispatch(long linkId, Message message, long nowMs, Output output) {
        Reporter reporter = leader != null && leader.linkId() == linkId ? leader.reporter() : null;
        if (message instanceof Resume resume) {
            handleResume(linkId, resume, nowMs, output);
        } else if (message instanceof Refusal received) {
            handleRefusal(linkId, received.reason(), nowMs);
        } else if (message instanceof FollowerNotice notice) {
            handleFollowerNotice(linkId, notice, nowMs);
        } else if (message instanceof Probe) {
            sendProbes(output);
        } else if (!(message instanceof PlanUpdate || message instanceof Schedule || message instanceof RateLimit)) {
            throw new MalformedDataException(message.getClass().getSimpleName() + " is not expected here");
        } else if (reporter != null && message instanceof PlanUpdate update) {
            reporter.handlePlan(update.plan(), nowMs).ifPresent(report -> send(linkId, report, output));
        } else if (reporter != null && message instanceof Schedule schedule) {
            reporter.handleSchedule(schedule, nowMs);
        } else if (reporter != null && message instanceof RateLimit limit) {
            reporter.handleRateLimit(limit.bytesPerSecond());
        }
    }

    private void handleResume(long linkId, Resume resume, long nowMs, Output output) {
        boolean superseded = leader != null
                && (resume.term() < leader.term()
                        || (resume.term() == leader.term() && resume.sessionNumber() < leader.sessionNumber()));
        if (superseded || !resume.streamId().equals(stream.getId())) {
            return;
        }
        if (registration != null && registration.clusterId() != resume.clusterId()) {
            handleRefusal(linkId, Refusal.Reason.OTHER_CLUSTER, nowMs);
            return;
        }
        boolean diverged = resume.certifiedIncarnationId() != 0
                && !log.containsHistory(resume.certifiedIncarnationId(), resume.certifiedWatermark());
        Registration received = new Registration(resume.clusterId(), resume.generation(), diverged);
        if (!received.equals(registration)) {
            log.saveRegistrationAndSync(received);
            registration = received;
        }
        refusal = null;
        resumedTerm = resume.term();
        Reporter reporter = null;
        if (diverged || stream.rewindTo(resume.baseSequence(), resume.baseDigest())) {
            send(linkId, new Resumed(resume.term(), resume.sessionNumber(), diverged), output);
            reporter = diverged ? null : new Reporter(settings, log, stream, resume.schedule(), nowMs);
        } else {
            linkIds.forEach(id -> send(id, createHello(), output));
        }
        followLeader(new Leader(linkId, resume.term(), resume.sessionNumber(), reporter), nowMs);
        if (relayedLinkIds.contains(linkId)
                && (linkId != directLinksOfferedLinkId || resume.term() != directLinksOfferedTerm)) {
            // The leader takes a site's newest hello, so a direct link to it, if there is one, replaces the relay.
            directLinksOfferedLinkId = linkId;
            directLinksOfferedTerm = resume.term();
            linkIds.stream().filter(id -> !relayedLinkIds.contains(id)).forEach(id -> send(id, createHello(), output));
        }
    }

    private void handleRefusal(long linkId, Refusal.Reason reason, long nowMs) {
        if (leader == null || leader.linkId() == linkId || leader.reporter() == null) {
            refusal = reason;
            followLeader(new Leader(linkId, 0, 0, null), nowMs);
        }
    }

    /** Another replica's term only raises a doubt: the site keeps reporting until a new leader confirms it. */
    private void handleFollowerNotice(long linkId, FollowerNotice notice, long nowMs) {
        long term = notice.term();
        if (term > (election == null ? resumedTerm : election.term())
                || (election != null
                        && term == election.term()
                        && !notice.leaderId().isEmpty())) {
            election = notice;
        }
        if (leader != null && leader.linkId() == linkId && term >= leader.term()) {
            leader = null;
            searchForLeader(nowMs);
        } else if (leader != null && leader.reporter() != null && term > leader.term()) {
            searchForLeader(nowMs);
        }
    }

    private void followLeader(Leader newLeader, long nowMs) {
        leader = newLeader;
        hasLostDirectLeaderLink = false;
        election = null;
        logCheckDeadlineMs = NEVER;
        leaderMissingSinceMs = NEVER;
        scheduleProbes(nowMs);
    }

    private void scheduleProbes(long nowMs) {
        boolean isSettled = leaderMissingSinceMs == NEVER && leader != null && leader.reporter() != null;
        nextProbeMs = isSettled ? NEVER : nowMs + PROBE_INTERVAL_MS;
    }

    private void searchForLeader(long nowMs) {
        if (leaderMissingSinceMs == NEVER) {
            leaderMissingSinceMs = nowMs;
            nextProbeMs = nowMs;
        }
    }

    private void removeLink(long linkId, long nowMs) {
        linkIds.remove(linkId);
        directReplicaIds.remove(linkId);
        boolean isDirect = !relayedLinkIds.remove(linkId);
        if (isDirect) {
            nextProbeMs = nowMs; // What has ended this link may have dropped the others silently.
        }
        if (leader != null && leader.linkId() == linkId) {
            leader = null;
            hasLostDirectLeaderLink = isDirect;
            searchForLeader(nowMs);
        }
    }

    private void sendProbes(Output output) {
        linkIds.forEach(linkId -> send(linkId, new Probe(), output));
    }

    private void probeIdleLink(long nowMs, Output output) {
        List<Long> idleLinkIds = listIdleLinkIds();
        nextIdleProbeMs = nowMs + IDLE_PROBE_INTERVAL_MS / Math.max(1, idleLinkIds.size());
        if (!idleLinkIds.isEmpty()) {
            send(idleLinkIds.get(Math.floorMod(idleProbeCount++, idleLinkIds.size())), new Probe(), output);
        }
    }

    /** Returns the direct links other than the leader's. */
    private List<Long> listIdleLinkIds() {
        return linkIds.stream()
                .filter(id -> !relayedLinkIds.contains(id) && (leader == null || leader.linkId() != id))
                .toList();
    }

    private Hello createHello() {
        long clusterId = registration == null ? 0 : registration.clusterId();
        int generation = registration == null || registration.diverged() ? 0 : registration.generation();
        return new Hello(clusterId, generation, log.getLogId(), stream.getId(), settings.linkBytesPerSecond());
    }

    private void send(long linkId, Message message, Output output) {
        output.sends()
                .add(new Output.Send(
                        linkId, MessageCodec.encode(message), settings.linkBytesPerSecond(), selectDelivery(message)));
    }

    private static Delivery selectDelivery(Message message) {
        if (message instanceof Report report) {
            return report.kind() == Report.Kind.REPLY ? Delivery.URGENT : Delivery.ROUTINE;
        }
        return message instanceof Probe ? Delivery.PROBE : Delivery.STREAM;
    }
}
