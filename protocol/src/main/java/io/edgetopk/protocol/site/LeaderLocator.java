package io.edgetopk.protocol.site;

import io.edgetopk.protocol.link.Fragments;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.Refusal;
import io.edgetopk.protocol.message.Message.Resume;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A site's links to the replicas: which one leads, when to probe them, and when to try a relay.
 *
 * <table>
 *   <caption>States</caption>
 *   <tr><th>state<th>entered when<th>probes all links<th>tries a relay
 *   <tr><td>SEARCHING<td>the site starts, or the leader's link ends, denies that it leads or is a silent relay<td>yes<td>yes
 *   <tr><td>REFUSED<td>a leader answers a hello, and the site cannot report to it<td>yes<td>no
 *   <tr><td>REPORTING<td>a leader opens a session<td>while reports are paused<td>no
 *   <tr><td>OUTDATED<td>another replica names a later term; the site keeps reporting<td>yes<td>yes
 * </table>
 */
final class LeaderLocator {

    /** Longer than an election, after which a direct link would have brought a session. */
    private static final long RELAY_DELAY_MS = 1500;

    /** How long the site waits for a leader to which it probably has a direct link, and which may only be busy. */
    private static final long LINKED_LEADER_RELAY_DELAY_MS = 10_000;

    /** As long as the leader waits for a report, so that a relay is not replaced while a slow report can still arrive. */
    private static final long SUSPECTED_RELAY_TIMEOUT_MS = 10_000;

    private static final long PROBE_INTERVAL_MS = 2000;

    /**
     * How often each idle link is probed. That costs as much as the TCP keepalives of both ends, which it replaces, and
     * takes the links in turn (journal/dead-links.md).
     */
    private static final long IDLE_PROBE_INTERVAL_MS = 75_000;

    /** Covers the retransmission of a probe and the test of its connection. */
    private static final long PROBE_VALIDITY_MS = 2000;

    private enum State {
        SEARCHING,
        REFUSED,
        REPORTING,
        OUTDATED
    }

    /** One link. A relayed one leads to {@code replicaId}, the leader, through a follower. */
    private record Peer(String replicaId, boolean isRelayed) {}

    private final Map<Long, Peer> links = new LinkedHashMap<>();
    private final Map<Long, Fragments> fragments = new HashMap<>();
    private State state = State.SEARCHING;
    private long probesValidUntilMs = Long.MIN_VALUE;
    private long searchStartMs;

    /** The link, term and session number of the leader's last answer. The link has no meaning while searching. */
    private long leaderLinkId;

    private long leaderTerm;
    private long sessionNumber;
    private boolean hasLostDirectLeaderLink;

    /** The notice of the highest term since the leader's last answer, with its leader once one has named it. */
    private @Nullable FollowerNotice election;

    /** When the site gives up the relayed link of its session, unless the leader sends a frame on it. */
    private long relayDeadlineMs = Long.MAX_VALUE;

    private boolean areReportsPaused;
    private long nextProbeMs;
    private long nextIdleProbeMs;
    private long idleProbeCount;

    LeaderLocator(long nowMs) {
        searchStartMs = nowMs;
        nextProbeMs = nowMs + PROBE_INTERVAL_MS;
        nextIdleProbeMs = nowMs + IDLE_PROBE_INTERVAL_MS / 2;
    }

    /** After an outage of all links, the leader's own is about to open too, and a relay would only replace its session. */
    void addLink(long linkId, String replicaId, boolean isRelayed, long nowMs) {
        searchStartMs = !isRelayed && getDirectLinkIds().isEmpty() ? nowMs : searchStartMs;
        links.put(linkId, new Peer(replicaId, isRelayed));
    }

    /** An election would have ended within TCP's timeout, so a link that {@code hasTimedOut} needs no further wait. */
    void removeLink(long linkId, boolean hasTimedOut, long nowMs) {
        boolean isDirect = !isRelayed(linkId);
        links.remove(linkId);
        fragments.remove(linkId);
        if (isDirect && (isLeaderLink(linkId) || nowMs >= probesValidUntilMs)) {
            nextProbeMs = nowMs; // What has ended this link may have dropped the others silently.
        }
        if (isLeaderLink(linkId)) {
            hasLostDirectLeaderLink = isDirect;
            startSearch(State.SEARCHING, nowMs);
            if (hasTimedOut) {
                searchStartMs = Math.min(searchStartMs, nowMs - RELAY_DELAY_MS);
            }
        }
    }

    /** Without reports, only probes show that the leader's link is dead. */
    void setReportsPaused(boolean isPaused, long nowMs) {
        areReportsPaused = isPaused;
        if (state == State.REPORTING) {
            scheduleProbes(nowMs);
        }
    }

    boolean areReportsPaused() {
        return areReportsPaused;
    }

    /** A link that ends soon after these probes was ended by them, which is no reason to probe the others again. */
    void recordProbesOfAllLinks(long nowMs) {
        probesValidUntilMs = nowMs + PROBE_VALIDITY_MS;
    }

    Message decodeFrame(long linkId, byte[] frame) {
        return fragments.computeIfAbsent(linkId, id -> new Fragments()).decodeFrame(frame);
    }

    List<Long> getLinkIds() {
        return List.copyOf(links.keySet());
    }

    List<Long> getDirectLinkIds() {
        return links.keySet().stream().filter(id -> !isRelayed(id)).toList();
    }

    boolean hasLink(long linkId) {
        return links.containsKey(linkId);
    }

    boolean isRelayed(long linkId) {
        Peer peer = links.get(linkId);
        return peer != null && peer.isRelayed();
    }

    OptionalLong getLeaderLinkId() {
        return state == State.SEARCHING ? OptionalLong.empty() : OptionalLong.of(leaderLinkId);
    }

    boolean isLeaderLink(long linkId) {
        return state != State.SEARCHING && leaderLinkId == linkId;
    }

    boolean hasSession() {
        return state == State.REPORTING || state == State.OUTDATED;
    }

    /** Returns true if the site follows a later answer than {@code resume}. */
    boolean isSuperseded(Resume resume) {
        return state != State.SEARCHING
                && (resume.term() < leaderTerm
                        || (resume.term() == leaderTerm && resume.sessionNumber() < sessionNumber));
    }

    /** A replica that has not learned of its successor must not end the session with that successor. */
    boolean isSuperseded(long linkId, Refusal refusal) {
        return hasSession() && leaderLinkId != linkId && refusal.term() <= leaderTerm;
    }

    /** Returns true unless the leader's last answer came on this link in this term. */
    boolean isNewLeader(long linkId, long term) {
        return leaderLinkId != linkId || leaderTerm != term;
    }

    void followLeader(long linkId, long term, long newSessionNumber, boolean isReporting, long nowMs) {
        state = isReporting ? State.REPORTING : State.REFUSED;
        leaderLinkId = linkId;
        leaderTerm = term;
        sessionNumber = newSessionNumber;
        hasLostDirectLeaderLink = false;
        election = null;
        relayDeadlineMs = Long.MAX_VALUE;
        scheduleProbes(nowMs);
    }

    void handleFollowerNotice(long linkId, FollowerNotice notice, long nowMs) {
        long term = notice.term();
        if (term > (election == null ? leaderTerm : election.term())
                || (election != null
                        && term == election.term()
                        && !notice.leaderId().isEmpty())) {
            election = notice;
        }
        if (isLeaderLink(linkId) && (term >= leaderTerm || state == State.REFUSED)) {
            startSearch(State.SEARCHING, nowMs);
        } else if (hasSession() && term > leaderTerm) {
            startSearch(State.OUTDATED, nowMs);
        }
    }

    /**
     * The kernel of a paused relay acknowledges every report, and the leader's close waits in that process. The only signs
     * are the probe of another follower, which has applied the site's unreachability, and a later term.
     *
     * @return true if {@code message} has started the relay's timeout, which only a frame from the leader ends
     */
    boolean recordMessage(long linkId, Message message, long nowMs) {
        if (!hasSession() || !isRelayed(leaderLinkId)) {
            return false;
        }
        long previousDeadlineMs = relayDeadlineMs;
        if (linkId == leaderLinkId) {
            relayDeadlineMs = Long.MAX_VALUE;
        } else if (message instanceof Probe
                || (message instanceof FollowerNotice notice && notice.term() > leaderTerm)) {
            relayDeadlineMs = Math.min(relayDeadlineMs, nowMs + SUSPECTED_RELAY_TIMEOUT_MS);
        }
        return relayDeadlineMs < previousDeadlineMs;
    }

    long getNextDeadlineMs() {
        return Math.min(relayDeadlineMs, Math.min(nextProbeMs, nextIdleProbeMs));
    }

    /** Returns the links that are due for a probe. A silent relay starts a search, which probes all of them. */
    List<Long> takeDueProbes(long nowMs) {
        if (nowMs >= relayDeadlineMs) {
            startSearch(State.SEARCHING, nowMs);
        }
        List<Long> linkIds = new ArrayList<>();
        if (nowMs >= nextProbeMs) {
            scheduleProbes(nowMs);
            linkIds.addAll(links.keySet());
        }
        if (nowMs >= nextIdleProbeMs) {
            List<Long> idleLinkIds =
                    getDirectLinkIds().stream().filter(id -> !isLeaderLink(id)).toList();
            nextIdleProbeMs = nowMs + IDLE_PROBE_INTERVAL_MS / Math.max(1, idleLinkIds.size());
            if (!idleLinkIds.isEmpty()) {
                linkIds.add(idleLinkIds.get(Math.floorMod(idleProbeCount++, idleLinkIds.size())));
            }
        }
        return linkIds;
    }

    /**
     * A relay cannot help while a direct link leads to the leader, and the relays of all sites would add to the load of
     * a leader that answers late. If such a link is dead, the probes end it.
     */
    boolean needsRelay(int replicaCount, long nowMs) {
        return isSearching()
                && !getDirectLinkIds().isEmpty()
                && nowMs - searchStartMs
                        >= (isProbablyLinkedToLeader(replicaCount) ? LINKED_LEADER_RELAY_DELAY_MS : RELAY_DELAY_MS);
    }

    private boolean isProbablyLinkedToLeader(int replicaCount) {
        if (election != null && !election.leaderId().isEmpty()) {
            return links.containsValue(new Peer(election.leaderId(), false));
        }
        boolean isLostLeaderReplaced = hasLostDirectLeaderLink && election != null;
        return getDirectLinkIds().size() >= replicaCount - (isLostLeaderReplaced ? 1 : 0);
    }

    private boolean isSearching() {
        return state == State.SEARCHING || state == State.OUTDATED;
    }

    private void startSearch(State newState, long nowMs) {
        if (!isSearching()) {
            searchStartMs = nowMs;
            nextProbeMs = nowMs;
        }
        state = newState;
        if (!hasSession()) {
            relayDeadlineMs = Long.MAX_VALUE;
        }
    }

    private void scheduleProbes(long nowMs) {
        nextProbeMs = state == State.REPORTING && !areReportsPaused ? Long.MAX_VALUE : nowMs + PROBE_INTERVAL_MS;
    }
}
