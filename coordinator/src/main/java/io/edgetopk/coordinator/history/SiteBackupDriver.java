package io.edgetopk.coordinator.history;

import io.edgetopk.coordinator.replication.MonotonicClock;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.transport.link.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.util.ConcurrentUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link SiteBackup} of a history on its own thread. Thread-safe; no method but {@link #close} blocks. */
public final class SiteBackupDriver implements AutoCloseable {
    private static final long INTERVAL_MS = 250;
    private static final Logger LOG = LoggerFactory.getLogger(SiteBackupDriver.class);

    /**
     * The applied state. {@code directories} are those of the calendar rankings' periods, by ranking id.
     *
     * @param peerRestoredCounts each reachable peer's {@link #getRestoredCount}, by its id
     */
    public record Cluster(
            long id, Map<Integer, String> directories, boolean isLeader, Map<String, Long> peerRestoredCounts) {}

    private final AnswerHistory history;
    private final Supplier<Optional<Cluster>> cluster;
    private final SiteBackup backup;
    private final Map<Long, Link> links = new HashMap<>();
    private final ScheduledExecutorService thread = AnswerHistory.createPool("history-backup", 1);
    private Map<String, Long> peerRestoredCounts = Map.of();

    public SiteBackupDriver(AnswerHistory history, Supplier<Optional<Cluster>> cluster) {
        this.history = history;
        this.cluster = cluster;
        backup = new SiteBackup(history.getFiles(), this::sendFrame);
    }

    public void start() {
        var unused = thread.scheduleWithFixedDelay(this::runDueWork, 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Returns how many answers this process has read from sites. */
    public long getRestoredCount() {
        return backup.getRestoredCount();
    }

    public void handleFrame(Link link, byte[] frame) {
        thread.execute(() -> {
            links.put(link.getId(), link);
            backup.handleFrame(link.getId(), link.getPeer().id(), frame, MonotonicClock.getNowMs());
        });
    }

    public void removeLink(long linkId) {
        thread.execute(() -> {
            links.remove(linkId);
            backup.removeLink(linkId);
        });
    }

    @Override
    public void close() {
        thread.shutdownNow();
        ConcurrentUtils.shutdownAndWait(thread);
    }

    private void runDueWork() {
        try {
            cluster.get().ifPresent(current -> {
                copyRestoredAnswers(current);
                backup.runDueWork(createScope(current), MonotonicClock.getNowMs());
            });
        } catch (RuntimeException e) {
            LOG.warn("Cannot copy the final answers to or from the sites, retrying", e);
        }
    }

    /** This replica may have no link to the sites from which a peer has read. */
    private void copyRestoredAnswers(Cluster current) {
        if (!peerRestoredCounts
                .entrySet()
                .containsAll(current.peerRestoredCounts().entrySet())) {
            history.requestMerge(current.directories().values());
        }
        peerRestoredCounts = current.peerRestoredCounts();
    }

    /** The peers' files come first, because the links between replicas are faster. */
    private SiteBackup.Scope createScope(Cluster current) {
        Map<Integer, String> directories = new HashMap<>(current.directories());
        directories.values().removeIf(directory -> !history.isCopied(directory));
        return new SiteBackup.Scope(current.id(), directories, history.getOldestTimeMs(), current.isLeader());
    }

    private void sendFrame(long linkId, byte[] frame, int linkBytesPerSecond) {
        Link link = links.get(linkId);
        if (link != null) {
            link.send(frame, Delivery.BULK, linkBytesPerSecond);
        }
    }
}
