package io.edgetopk.protocol.warmup;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.datagram.CoordinatorEnd;
import io.edgetopk.protocol.datagram.LinkEnd;
import io.edgetopk.protocol.datagram.SiteEnd;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteSettings;
import io.edgetopk.protocol.site.TaskRunner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Runs a small cluster in memory, so that the JVM loads and compiles the protocol before a start or a failover needs it
 * (journal/warm-up.md). The cluster starts from empty, and its leader fails several times just before a commit. It shares no
 * state with the process's own protocol, and performs no I/O.
 */
public final class ProtocolWarmUp {
    /** A window and its pane. */
    static final long MAX_WINDOW_MS = 120_000;

    private static final long START_EPOCH_MS = 1_800_000_000_000L;
    private static final int LINK_BYTES_PER_SECOND = 32_000;
    private static final int TERM_MS = 3000;

    /** The time of a frame on a link, and of a commit. */
    private static final int STEP_MS = 20;

    /** The JVM compiles a method after 200 calls, and a session's methods run once for each site and term. */
    private static final int SITE_COUNT = 32;

    private static final int TERM_COUNT = 8;

    private static final CoordinatorSettings SETTINGS =
            new CoordinatorSettings(20, false, CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES);

    /** One site, with its link in the current term. */
    private final class Site {
        final String id;
        final SiteProtocol protocol;
        final TaskRunner tasks;
        SiteEnd siteEnd = new SiteEnd(true, () -> false);
        CoordinatorEnd coordinatorEnd = new CoordinatorEnd(0, random);

        Site(int index) {
            id = "s" + index;
            var log = new SyntheticLog(index + 1L);
            protocol = new SiteProtocol(
                    new SiteSettings(id, LINK_BYTES_PER_SECOND), log, () -> START_EPOCH_MS + nowMs, nowMs);
            tasks = new TaskRunner(protocol, log, () -> nowMs);
        }

        void handleOutput(Output output) {
            tasks.runTasks(output).sends().forEach(send -> sendFrame(siteEnd, send));
        }
    }

    /** The keys protect nothing. */
    private final SplittableRandom random = new SplittableRandom(1);

    /** By link id. */
    private final List<Site> sites = new ArrayList<>();

    private final Queue<byte[]> proposals = new ArrayDeque<>();
    private final CoordinatorProtocol coordinator = new CoordinatorProtocol(SETTINGS);
    private long term = 1;
    private long nowMs;

    private ProtocolWarmUp() {}

    /** Warms up a coordinator. It takes a few seconds of one core, and returns the cluster's own in its final state. */
    public static CoordinatorProtocol run() {
        return run(SITE_COUNT, TERM_COUNT);
    }

    /** A site has one session at a time, so a smaller cluster warms it up. */
    public static CoordinatorProtocol run(int siteCount, int termCount) {
        var warmUp = new ProtocolWarmUp();
        warmUp.startCluster(siteCount);
        while (warmUp.term < termCount) {
            warmUp.failOver();
        }
        return warmUp.coordinator;
    }

    private void startCluster(int siteCount) {
        handleOutput(coordinator.handleLeaderChanged(term, "c", true, nowMs));
        proposals.add(Commands.initialize(1, List.of()));
        proposals.add(Commands.putRanking(
                "bytes", RankingDefinition.fromFields(Map.of("k", SETTINGS.k(), "weight", "bytes", "window", "1m"))));
        while (sites.size() < siteCount) {
            sites.add(new Site(sites.size()));
        }
        connectSites();
        runFor(2 * TERM_MS);
    }

    private void failOver() {
        while (proposals.isEmpty()) {
            runFor(STEP_MS);
        }
        proposals.clear();
        handleOutput(coordinator.handleLeaderChanged(++term, null, false, nowMs));
        connectSites();
        runFor(2 * STEP_MS);
        handleOutput(coordinator.handleLeaderSuspected(nowMs));
        runFor(3 * STEP_MS);
        handleOutput(coordinator.handleLeaderChanged(term, "c", true, nowMs));
        runFor(TERM_MS);
    }

    private void connectSites() {
        for (int linkId = 0; linkId < sites.size(); linkId++) {
            Site site = sites.get(linkId);
            site.handleOutput(site.protocol.handleDisconnected(linkId, nowMs));
            handleOutput(coordinator.handleDisconnected(linkId, nowMs));
            site.siteEnd = new SiteEnd(true, () -> false);
            site.coordinatorEnd = new CoordinatorEnd(0, random);
            site.coordinatorEnd.prepareKeys(nowMs);
            handleOutput(coordinator.handleConnected(linkId, site.id, nowMs));
            site.handleOutput(site.protocol.handleConnected(linkId, "c", /* relayed= */ false, nowMs));
        }
    }

    private void runFor(int durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += STEP_MS) {
            for (int count = proposals.size(); count > 0; count--) {
                var stamp = new Stamp(term, nowMs, START_EPOCH_MS + nowMs);
                handleOutput(coordinator.handleCommitted(stamp, proposals.remove(), nowMs));
            }
            for (int linkId = 0; linkId < sites.size(); linkId++) {
                runSite(linkId);
            }
            if (nowMs >= coordinator.getNextDeadlineMs()) {
                handleOutput(coordinator.handleTimer(nowMs));
            }
        }
    }

    private void runSite(int linkId) {
        Site site = sites.get(linkId);
        runLinkEnd(
                site.coordinatorEnd,
                site.siteEnd,
                frame -> handleOutput(coordinator.handleMessage(linkId, frame, nowMs)));
        runLinkEnd(
                site.siteEnd,
                site.coordinatorEnd,
                frame -> site.handleOutput(site.protocol.handleMessage(linkId, frame, nowMs)));
        if (nowMs >= site.protocol.getNextDeadlineMs()) {
            site.handleOutput(site.protocol.handleTimer(nowMs));
        }
    }

    private void runLinkEnd(LinkEnd end, LinkEnd peer, Consumer<byte[]> frameHandler) {
        if (nowMs >= end.getNextDeadlineMs()) {
            end.handleTimer(nowMs);
        }
        LinkEnd.Output output = end.takeOutput();
        output.datagrams().forEach(datagram -> peer.handleDatagram(datagram, nowMs));
        output.streamWrites().forEach(packet -> peer.handleStreamPacket(packet, nowMs));
        output.receivedFrames().forEach(frameHandler);
    }

    private void handleOutput(Output output) {
        if (!output.closes().isEmpty()) {
            throw new IllegalStateException("the warm-up's leader has closed links: " + output.closes());
        }
        output.proposals().forEach(proposal -> proposals.add(proposal.command()));
        output.sends().forEach(send -> sendFrame(getLinkEnd(send.linkId()), send));
        output.expectations().forEach(next -> getLinkEnd(next.linkId()).expectFrame(next.delayMs(), nowMs));
    }

    private CoordinatorEnd getLinkEnd(long linkId) {
        return sites.get((int) linkId).coordinatorEnd;
    }

    private void sendFrame(LinkEnd end, Output.Send send) {
        end.sendFrame(send.frame(), send.delivery(), send.linkBytesPerSecond(), nowMs);
    }
}
