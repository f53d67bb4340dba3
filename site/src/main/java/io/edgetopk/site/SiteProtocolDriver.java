package io.edgetopk.site;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.site.InputProgress;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.protocol.site.SiteProtocol;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.protocol.site.StoreTask;
import io.edgetopk.protocol.site.TaskResult;
import io.edgetopk.protocol.site.TaskRunner;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkListener;
import io.edgetopk.transport.link.PersistentLink;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link SiteProtocol} over the coordinator links, on the writer thread. Only reads of cuts leave it. */
final class SiteProtocolDriver implements LinkListener {
    private static final Logger LOG = LoggerFactory.getLogger(SiteProtocolDriver.class);
    private static final long RELAY_POLL_INTERVAL_MS = 100;

    private final SiteProtocol protocol;
    private final SiteLog log;
    private final CutReaders readers;
    private final TaskRunner tasks;
    private final LinkInbox inbox;
    private final RelayConnector relay;
    private final List<PersistentLink> directLinks;
    private final Map<Long, Link> links = new LinkedHashMap<>();

    /** The replicas that ran an earlier release at their last connection. */
    private final Set<String> oldReplicaIds = new TreeSet<>();

    private @Nullable MergeRequests mergeRequests;
    private Consumer<StoreTask.BuildCertificate> buildListener = task -> {};
    private boolean areReportsPaused;
    private volatile long cutWatermark;
    private volatile Status status = new Status(Optional.empty(), null, false, null);

    /**
     * The state of the site's session.
     *
     * @param clusterId absent until the site has registered
     * @param leaderId the replica that the site reports to
     * @param refusal why that replica does not count the site's events
     */
    record Status(
            Optional<Long> clusterId,
            @Nullable String leaderId,
            boolean isRelayed,
            @Nullable String refusal) {}

    SiteProtocolDriver(
            SiteProtocol protocol,
            SiteLog log,
            CutReaders readers,
            LinkInbox inbox,
            RelayConnector relay,
            List<PersistentLink> directLinks) {
        this.protocol = protocol;
        this.log = log;
        this.readers = readers;
        tasks = new TaskRunner(protocol, log, SiteWriter::getNowMs, this::startRead);
        cutWatermark = log.getWatermark();
        this.inbox = inbox;
        this.relay = relay;
        this.directLinks = directLinks;
    }

    /** Returns a bound on the watermarks that this process, or an earlier one, has reported. Thread-safe. */
    long getCutWatermark() {
        return cutWatermark;
    }

    void serveMergeRequests(MergeRequests requests) {
        mergeRequests = requests;
        protocol.setMergeReplyListener(requests::handleReply);
    }

    /** {@code listener} gets each certificate's task once that has read its cut. */
    void setBuildListener(Consumer<StoreTask.BuildCertificate> listener) {
        buildListener = listener;
    }

    /** Returns true while the site has a session or reads a cut, so that nothing else may seal or expire one. */
    boolean usesCuts() {
        return status.leaderId() != null || readers.hasRunningRead();
    }

    void handlePendingEvents() {
        readers.deliverReads(result -> {
            if (result instanceof TaskResult.CertificateBuilt built) {
                buildListener.accept(built.task());
            }
            handleOutput(protocol.handleTaskCompleted(result, SiteWriter.getNowMs()));
        });
        inbox.deliverEvents(this);
        if (mergeRequests != null) {
            mergeRequests.deliverRequests(request -> handleOutput(protocol.sendMergeRequest(request)));
        }
        if (SiteWriter.getNowMs() >= protocol.getNextDeadlineMs()) {
            handleOutput(protocol.handleTimer(SiteWriter.getNowMs()));
        }
        OptionalLong leaderLinkId = protocol.getLeaderLinkId();
        long nowMs = SiteWriter.getNowMs();
        boolean needsRelay = protocol.needsRelay(directLinks.size(), nowMs);
        relay.closeUnusedLink(leaderLinkId, needsRelay, nowMs);
        if (needsRelay) {
            relay.openLink(
                    links.values().stream()
                            .filter(link -> !link.isRelayed() && link.getId() != leaderLinkId.orElse(0))
                            .map(Link::getRemoteAddress)
                            .toList(),
                    nowMs);
        }
        updateStatus(links.get(leaderLinkId.orElse(0)));
    }

    long getNextDeadlineMs(long nowMs) {
        boolean isSearching = protocol.needsRelay(directLinks.size(), nowMs + SiteWriter.MAINTENANCE_INTERVAL_MS);
        return Math.min(protocol.getNextDeadlineMs(), isSearching ? nowMs + RELAY_POLL_INTERVAL_MS : Long.MAX_VALUE);
    }

    void requestConfirmation(Runnable listener) {
        handleOutput(protocol.requestConfirmation(listener, SiteWriter.getNowMs()));
    }

    void setReportsPaused(boolean isPaused) {
        if (isPaused != areReportsPaused) {
            areReportsPaused = isPaused;
            handleOutput(protocol.setReportsPaused(isPaused, SiteWriter.getNowMs()));
        }
    }

    long getEventTimeMs() {
        return protocol.getEventTimeMs(SiteWriter.getNowMs());
    }

    SiteTime peekTime() {
        return protocol.peekTime(SiteWriter.getNowMs());
    }

    InputProgress getInputProgress() {
        return protocol.getInputProgress();
    }

    Optional<String> getIngestRefusal() {
        return protocol.getIngestRefusal().map(reason -> describeOldReplicas().orElse(reason));
    }

    /** Thread-safe. */
    Status getStatus() {
        return status;
    }

    @Override
    public void handleConnected(Link link) {
        if (link.isPeerOfOldRelease()) {
            oldReplicaIds.add(link.getPeer().id());
            link.close("it runs an earlier release");
            return;
        }
        oldReplicaIds.remove(link.getPeer().id());
        links.put(link.getId(), link);
        handleOutput(
                protocol.handleConnected(link.getId(), link.getPeer().id(), link.isRelayed(), SiteWriter.getNowMs()));
    }

    @Override
    public void handleMessage(Link link, byte[] frame) {
        handleOutput(protocol.handleMessage(link.getId(), frame, SiteWriter.getNowMs()));
    }

    @Override
    public void handleSuspected(Link link) {
        handleOutput(protocol.handleLinkSuspected(SiteWriter.getNowMs()));
    }

    @Override
    public void handleDisconnected(Link link, String reason) {
        links.remove(link.getId());
        if (link.isRelayed()) {
            relay.handleLinkClosed(link.getId());
        }
        long nowMs = SiteWriter.getNowMs();
        handleOutput(
                link.hasTimedOut()
                        ? protocol.handleTimedOut(link.getId(), nowMs)
                        : protocol.handleDisconnected(link.getId(), nowMs));
    }

    /** A certificate starts in the same step in which its cut is sealed, so before the next batch is saved. */
    private boolean startRead(StoreTask task) {
        if (task instanceof StoreTask.BuildCertificate build) {
            cutWatermark = Math.max(cutWatermark, build.cut().getCoverage().watermark());
        }
        return readers.startRead(task);
    }

    private void handleOutput(Output output) {
        tasks.runTasks(output);
        for (Output.Send send : output.sends()) {
            Link link = links.get(send.linkId());
            if (link != null) {
                link.send(send.frame(), send.delivery(), send.linkBytesPerSecond());
            }
        }
        // A site probes when it may soon need another replica, or when one has restarted.
        if (output.sends().stream().anyMatch(send -> send.delivery() == Delivery.PROBE)) {
            directLinks.forEach(PersistentLink::retryNow);
        }
        for (Output.Close close : output.closes()) {
            Link link = links.get(close.linkId());
            if (link != null) {
                LOG.warn("Closing the link to {}: {}", link.getPeer(), close.reason());
                link.close(close.reason());
            }
        }
    }

    private Optional<String> describeOldReplicas() {
        return oldReplicaIds.isEmpty() || protocol.getLeaderLinkId().isPresent()
                ? Optional.empty()
                : Optional.of("coordinators " + oldReplicaIds + " run an earlier release, which cannot serve this site:"
                        + " stop every coordinator, and then start them all with this release");
    }

    private void updateStatus(@Nullable Link leader) {
        var current = new Status(
                log.getRegistration().map(Registration::clusterId),
                leader == null ? null : leader.getPeer().id(),
                leader != null && leader.isRelayed(),
                protocol.getCoordinatorRefusal().or(this::describeOldReplicas).orElse(null));
        if (current.equals(status)) {
            return;
        }
        boolean hadLeader = status.leaderId() != null;
        status = current;
        if (hadLeader != (leader != null)) {
            directLinks.forEach(link -> link.setStandby(leader != null));
        }
        if (current.refusal() != null) {
            LOG.error("The coordinator refuses this site: {}", current.refusal());
        } else if (current.leaderId() != null) {
            LOG.info("Reporting to leader {}{}", current.leaderId(), current.isRelayed() ? " through a follower" : "");
        } else if (hadLeader) {
            LOG.warn("Lost the leader; events are still saved, and are reported when a leader is reachable");
        }
    }
}
