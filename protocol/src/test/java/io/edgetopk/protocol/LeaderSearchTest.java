package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.FollowerNotice;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.site.SiteProtocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a site probes its links and asks for a relay. It starts with a link to each of three replicas. */
final class LeaderSearchTest {
    private static final int REPLICA_COUNT = 3;
    private static final long FIRST_FOLLOWER = 101;
    private static final long SECOND_FOLLOWER = 102;
    private static final long START_MS = 2000;

    private final TestCluster cluster = new TestCluster(1, new CoordinatorSettings(2, false, 100_000));
    private final SiteProtocol site = cluster.sites.get(0).protocol;
    private final long leaderLinkId = site.getLeaderLinkId().orElseThrow();

    @BeforeEach
    void connectToFollowers() {
        site.handleConnected(FIRST_FOLLOWER, "c2", false, 0);
        site.handleConnected(SECOND_FOLLOWER, "c3", false, 0);
    }

    @Test
    void idleLinksAreProbedInTurn() {
        assertThat(listProbedLinksUntil(37_499)).isEmpty();
        assertThat(listProbedLinksUntil(151_000))
                .containsExactly(FIRST_FOLLOWER, SECOND_FOLLOWER, FIRST_FOLLOWER, SECOND_FOLLOWER);
    }

    @Test
    void lossOfAnIdleLinkProbesTheOthersOnce() {
        site.handleDisconnected(FIRST_FOLLOWER, START_MS);
        assertThat(listProbedLinksUntil(START_MS)).containsExactly(leaderLinkId, SECOND_FOLLOWER);
        assertThat(listProbedLinksUntil(30_000)).isEmpty();
    }

    @Test
    void linkThatAProbeOfAllLinksEndsCausesNoOther() {
        site.handleLinkSuspected(START_MS);
        site.handleDisconnected(FIRST_FOLLOWER, START_MS + 200);
        assertThat(listProbedLinksUntil(30_000)).isEmpty();
    }

    @Test
    void lossOfTheLeaderProbesAtOnceAndRelaysLater() {
        site.handleDisconnected(leaderLinkId, START_MS);
        assertThat(listProbedLinksUntil(START_MS)).containsExactly(FIRST_FOLLOWER, SECOND_FOLLOWER);
        assertRelayDelay(1500);
    }

    @Test
    void timeoutOfTheLeaderRelaysAtOnce() {
        site.handleTimedOut(leaderLinkId, START_MS);
        assertThat(site.needsRelay(REPLICA_COUNT, START_MS)).isTrue();
    }

    @Test
    void siteThatLostAllLinksRelaysOnlyIfTheLeaderDoesNotReturnWithTheOthers() {
        List.of(leaderLinkId, FIRST_FOLLOWER, SECOND_FOLLOWER).forEach(id -> site.handleTimedOut(id, 0));
        assertThat(site.needsRelay(REPLICA_COUNT, START_MS)).isFalse();

        site.handleConnected(FIRST_FOLLOWER, "c2", false, START_MS);

        assertRelayDelay(1500);
    }

    @Test
    void siteWaitsForTheSuccessorOfALostLeader() {
        site.handleDisconnected(leaderLinkId, START_MS);
        announceElection();
        assertRelayDelay(10_000);
    }

    /** The site's list may lack the replica that leads, so the wait ends. */
    @Test
    void siteWithAllItsLinksWaitsForTheNewLeader() {
        announceElection();
        assertRelayDelay(10_000);
    }

    @Test
    void siteRelaysSoonIfTheNewLeaderMayBeUnreachable() {
        site.handleDisconnected(SECOND_FOLLOWER, START_MS);
        announceElection();
        assertRelayDelay(1500);
    }

    @Test
    void siteRelaysSoonToANamedLeaderThatItHasNoLinkTo() {
        announceElection();
        sendNotice(FIRST_FOLLOWER, 99, "c4");
        sendNotice(SECOND_FOLLOWER, 98, "c3");
        sendNotice(SECOND_FOLLOWER, 99, "");
        assertRelayDelay(1500);
    }

    @Test
    void siteWaitsForANamedLeaderThatItHasALinkTo() {
        site.handleDisconnected(SECOND_FOLLOWER, START_MS);
        sendNotice(FIRST_FOLLOWER, 98, "c4");
        sendNotice(leaderLinkId, 99, "c2");
        assertRelayDelay(10_000);
    }

    @Test
    void followerNamesEachLeaderOnce() {
        List<Message> notices = new ArrayList<>();
        for (String leaderId : Arrays.asList(null, "c4", null, "c4")) {
            cluster.coordinator
                    .handleLeaderChanged(99, leaderId, false, START_MS)
                    .sends()
                    .forEach(send -> notices.add(MessageCodec.decode(send.frame())));
        }
        assertThat(notices).containsExactly(new FollowerNotice(99, ""), new FollowerNotice(99, "c4"));
    }

    @Test
    void relayThatStaysSilentAfterAFollowersProbeIsGivenUp() {
        markLeaderLinkAsRelayed();
        sendProbe(FIRST_FOLLOWER);
        assertSessionEndsAt(START_MS + 10_000);
    }

    @Test
    void relayToADeposedLeaderIsGivenUp() {
        markLeaderLinkAsRelayed();
        sendNotice(FIRST_FOLLOWER, 99, "c4");
        assertSessionEndsAt(START_MS + 10_000);
    }

    @Test
    void directLinkAndRelayThatDeliversAFrameAreKept() {
        sendProbe(FIRST_FOLLOWER);
        listProbedLinksUntil(START_MS + 20_000);
        assertThat(site.getLeaderLinkId()).hasValue(leaderLinkId);

        markLeaderLinkAsRelayed();
        sendProbe(FIRST_FOLLOWER);
        sendProbe(leaderLinkId);
        listProbedLinksUntil(START_MS + 40_000);
        assertThat(site.getLeaderLinkId()).hasValue(leaderLinkId);
    }

    @Test
    void relayToAnIdleLeaderIsKeptAfterFollowersProbes() {
        markLeaderLinkAsRelayed();
        cluster.runFor(30_000); // The tick has its final length, so the leader sends no more schedules.

        for (long followerLinkId : List.of(FIRST_FOLLOWER, SECOND_FOLLOWER)) {
            cluster.deliverToSite(cluster.sites.get(0), followerLinkId, new Probe());
            cluster.runFor(15_000);
            assertThat(site.getLeaderLinkId()).hasValue(leaderLinkId);
        }

        assertThat(cluster.getAnswer().sites()).noneMatch(Answer.Site::stale);
    }

    private void markLeaderLinkAsRelayed() {
        site.handleConnected(leaderLinkId, "c1", true, START_MS);
    }

    private void sendProbe(long linkId) {
        site.handleMessage(linkId, MessageCodec.encode(new Probe()), START_MS);
    }

    private void assertSessionEndsAt(long expectedMs) {
        listProbedLinksUntil(expectedMs - 1);
        assertThat(site.getLeaderLinkId()).hasValue(leaderLinkId);
        listProbedLinksUntil(expectedMs);
        assertThat(site.getLeaderLinkId()).isEmpty();
        assertThat(site.needsRelay(REPLICA_COUNT, expectedMs + 1500)).isTrue();
    }

    private void announceElection() {
        sendNotice(FIRST_FOLLOWER, 99, "");
    }

    private void sendNotice(long linkId, long term, String leaderId) {
        site.handleMessage(linkId, MessageCodec.encode(new FollowerNotice(term, leaderId)), START_MS);
    }

    private void assertRelayDelay(long expectedMs) {
        assertThat(site.needsRelay(REPLICA_COUNT, START_MS + expectedMs - 1)).isFalse();
        assertThat(site.needsRelay(REPLICA_COUNT, START_MS + expectedMs)).isTrue();
    }

    private List<Long> listProbedLinksUntil(long endMs) {
        List<Long> linkIds = new ArrayList<>();
        while (site.getNextDeadlineMs() <= endMs) {
            site.handleTimer(site.getNextDeadlineMs()).sends().stream()
                    .filter(send -> MessageCodec.decode(send.frame()) instanceof Probe)
                    .forEach(send -> linkIds.add(send.linkId()));
        }
        return linkIds;
    }
}
