package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.network.Host;
import io.edgetopk.simulator.network.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * P5: the messages of one site while no site has events. Each type of message has its own limit, so that the allowance
 * for one cannot hide an excess of another.
 */
final class IdleMessageCheck {
    /** Shorter than the interval between two probes of idle links. */
    private static final long OBSERVATION_US = 6 * SECOND_US;

    /** One schedule for a new tick length, and one for a new round trip. */
    static final int MAX_RECEIVED_COUNT = 2;

    /** A session starts with a resume, a plan and a rate limit, and then measures the round trip for a schedule. */
    private static final int MAX_RECEIVED_COUNT_PER_SESSION = 3;

    /** A session has started within this time of the connection of its link. */
    static final long SESSION_START_US = 2 * SECOND_US;

    private final SimulatedSite site;
    private final Host host;
    private final int replicaCount;
    private final long initialReceivedCount;
    private final List<Socket> initialBrokenLinks;
    private final int initialMissingLinkCount;
    private final boolean needsSession;
    private final List<Message> sentMessages = new ArrayList<>();

    private IdleMessageCheck(SimulatedSite site, int replicaCount, Host leader) {
        this.site = site;
        this.replicaCount = replicaCount;
        host = site.getNode().getHost();
        initialReceivedCount = host.getReceived().getMessageCount();
        initialBrokenLinks = site.findBrokenLinks();
        initialMissingLinkCount = Math.max(0, replicaCount - host.getSockets().size());
        needsSession = host.getSockets().stream().noneMatch(link -> link.hasBeenIntactTo(leader, SESSION_START_US));
    }

    /**
     * Runs {@code context} for the time of the observation, and returns the check of every site, which is valid until it
     * runs further. The check takes the number of resolution rounds that it allows in each tick.
     */
    static IntConsumer observeSites(SimulationContext context) {
        int replicaCount = context.cluster.getCoordinators().size();
        List<IdleMessageCheck> checks = context.getRunningSites().stream()
                .map(site -> new IdleMessageCheck(
                        site, replicaCount, context.getLeader().getHost()))
                .toList();
        long initialTickUs = getTickUs(context);
        context.setFrameListener((sender, frame) -> checks.forEach(check -> check.recordFrame(sender, frame)));
        context.scheduler.runFor(OBSERVATION_US);
        context.setFrameListener((sender, frame) -> {});
        long maxTickCount = OBSERVATION_US / Math.min(initialTickUs, getTickUs(context)) + 1;
        return roundsPerTick -> checks.forEach(check -> check.checkCounts(maxTickCount, roundsPerTick * maxTickCount));
    }

    private static long getTickUs(SimulationContext context) {
        return context.getLeader().getProtocol().getStatistics().tickMs() * MILLISECOND_US;
    }

    private void recordFrame(Host sender, byte[] frame) {
        if (sender == host) {
            sentMessages.add(MessageCodec.decode(frame));
        }
    }

    /** A site that finds a link broken probes its other links, reconnects and sends a hello. If that was its link to the leader, which datagrams can outlive, it starts one session, with one report outside the ticks. */
    private void checkCounts(long maxTickCount, long maxRoundCount) {
        List<Socket> brokenLinks = site.findBrokenLinks();
        long endedLinkCount = initialBrokenLinks.stream()
                .filter(link -> !brokenLinks.contains(link))
                .count();
        long reportCount = countSent(Message.Report.class);
        long probeCount = countSent(Message.Probe.class);
        long helloCount = countSent(Message.Hello.class);
        long sessionCount = countSent(Message.Resumed.class);
        checkCount("new sessions", sessionCount, needsSession ? 1 : 0);
        checkCount("reports", reportCount, maxTickCount + maxRoundCount + sessionCount);
        checkCount("probes", probeCount, 1 + endedLinkCount * (replicaCount - 1));
        checkCount("hellos", helloCount, endedLinkCount + initialMissingLinkCount);
        checkCount(
                "other sent messages", sentMessages.size() - reportCount - probeCount - helloCount - sessionCount, 0);
        checkCount(
                "received messages",
                host.getReceived().getMessageCount() - initialReceivedCount,
                MAX_RECEIVED_COUNT + maxRoundCount + sessionCount * MAX_RECEIVED_COUNT_PER_SESSION);
    }

    private long countSent(Class<? extends Message> type) {
        return sentMessages.stream().filter(type::isInstance).count();
    }

    private void checkCount(String description, long count, long limit) {
        if (count > limit) {
            throw new PromiseViolation("P5: idle site=" + site.getNode().getId() + " has " + count + " " + description
                    + " in " + OBSERVATION_US / SECOND_US + " s, above limit=" + limit);
        }
    }
}
