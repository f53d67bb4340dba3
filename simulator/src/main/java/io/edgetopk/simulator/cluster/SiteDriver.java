package io.edgetopk.simulator.cluster;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.StoreTask;
import io.edgetopk.protocol.site.TaskRunner;
import io.edgetopk.simulator.network.Network;
import io.edgetopk.simulator.network.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One run of a site: it keeps a link to every replica, and one through a relay while the protocol needs that. */
final class SiteDriver extends NodeDriver<SiteProtocol> {
    private static final long RELAY_CHECK_INTERVAL_US = 250 * MILLISECOND_US;
    private static final long RELAY_TIMEOUT_US = 3 * SECOND_US;

    private final Cluster cluster;
    private final SiteNode node;
    private final TaskRunner tasks;
    private final SimulatedBackup backup;
    private final List<DirectLink> directLinks = new ArrayList<>();
    private boolean relayInUse;
    private int nextRelayIndex;

    SiteDriver(Cluster cluster, SiteNode node, SiteProtocol protocol, SiteLog log) {
        super(protocol, node.getHost(), node.getProcess(), cluster.getObserver());
        this.node = node;
        tasks = new TaskRunner(protocol, log, process.getClock()::getMonotonicMs, this::deferRead);
        this.cluster = cluster;
        backup = new SimulatedBackup(node, this, log);
    }

    @Override
    void handleBackupFrame(long linkId, byte[] frame) {
        backup.handleFrame(linkId, frame);
    }

    void start() {
        cluster.getCoordinators().forEach(replica -> directLinks.add(new DirectLink(replica)));
        process.repeat(RELAY_CHECK_INTERVAL_US, this::checkRelay);
        callProtocol(protocol::handleTimer);
    }

    void requestConfirmation(Runnable listener) {
        callProtocol(nowMs -> protocol.requestConfirmation(listener, nowMs));
    }

    @Override
    Output runTasks(Output output) {
        return tasks.runTasks(output);
    }

    /** Runs a read later, as a reader thread does, so that appends and messages fall between a cut and its report. */
    private boolean deferRead(StoreTask task) {
        long delayUs = node.drawReadDelayUs();
        if (delayUs > 0) {
            process.schedule(delayUs, () -> {
                var result = TaskRunner.performTask(task, tasks.log());
                callProtocol(nowMs -> protocol.handleTaskCompleted(result, nowMs));
            });
        }
        return delayUs > 0;
    }

    @Override
    void handleSuspected() {
        callProtocol(protocol::handleLinkSuspected);
    }

    @Override
    void handleSilentDrop(long linkId, boolean usesDatagrams) {
        if (!usesDatagrams) {
            closeLink(linkId);
        }
        directLinks.stream().filter(link -> link.linkId == linkId).forEach(DirectLink::replaceLink);
    }

    /** The transport's {@code PersistentLink} to one replica. An id of 0 stands for no link. */
    private final class DirectLink {
        private final ReconnectTimer timer;
        private long linkId;
        private long replacedLinkId;
        private long attemptCount;

        DirectLink(CoordinatorNode replica) {
            timer = new ReconnectTimer(process, cluster.getRandom(), unused -> attemptConnection(replica));
        }

        private void attemptConnection(CoordinatorNode replica) {
            long attemptNumber = ++attemptCount;
            connect(replica, null, this::handleConnected, () -> {
                if (attemptNumber == attemptCount) {
                    linkId = 0;
                    timer.handleEnd();
                }
            });
        }

        private void handleConnected(long openedLinkId) {
            linkId = openedLinkId;
            closeLink(replacedLinkId);
            timer.handleConnected();
        }

        private void replaceLink() {
            replacedLinkId = linkId;
            linkId = 0;
            timer.replaceLink();
        }
    }

    private void connect(
            CoordinatorNode replica, Route.@Nullable Relay relay, LongConsumer linkHandler, Runnable endHandler) {
        var client = new Network.Endpoint(process, socket -> {
            long linkId = allocateLinkId();
            var listener = attachSocket(linkId, socket, endHandler);
            callProtocol(
                    nowMs -> protocol.handleConnected(linkId, replica.getHost().getName(), relay != null, nowMs));
            linkHandler.accept(linkId);
            return listener;
        });
        cluster.getNetwork()
                .connect(
                        new Route(host, relay, replica.getHost()),
                        client,
                        replica.createEndpoint(host.getName()),
                        endHandler);
    }

    private void checkRelay() {
        if (!relayInUse
                && protocol.needsRelay(
                        cluster.getCoordinators().size(), process.getClock().getMonotonicMs())) {
            List<CoordinatorNode> replicas = cluster.getCoordinators();
            CoordinatorNode follower = replicas.get(nextRelayIndex++ % replicas.size());
            CoordinatorNode leader = follower.getBelievedLeader();
            if (leader != null && leader != follower) {
                relayInUse = true;
                connect(
                        leader,
                        follower.createRelay(),
                        linkId -> process.schedule(RELAY_TIMEOUT_US, () -> checkRelayLink(linkId)),
                        () -> relayInUse = false);
            }
        }
    }

    private void checkRelayLink(long linkId) {
        if (protocol.getLeaderLinkId().equals(OptionalLong.of(linkId))) {
            process.schedule(RELAY_CHECK_INTERVAL_US, () -> checkRelayLink(linkId));
        } else {
            closeLink(linkId);
        }
    }

    @Override
    void handleOutput(Output output) {
        if (!output.proposals().isEmpty()) {
            throw new IllegalStateException("site=" + host.getName() + " made a proposal");
        }
        if (cluster.closesPeriods()) {
            backup.sendDueOffers(getLinkIds());
        }
        boolean hasProbe = output.sends().stream().anyMatch(send -> send.delivery() == Delivery.PROBE);
        for (DirectLink link : directLinks) {
            link.timer.setStandby(protocol.getLeaderLinkId().isPresent());
            if (hasProbe) {
                link.timer.retryNow();
            }
        }
    }
}
