package io.edgetopk.site;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Offer;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.transport.ThreadPools;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers the {@link BackupFiles} to the replicas, and serves their requests in the background. All other events of the
 * links go on to {@code driver}. Writer thread only.
 */
final class BackupService implements LinkListener {
    private static final Logger LOG = LoggerFactory.getLogger(BackupService.class);

    private final BackupFiles files;
    private final int linkBytesPerSecond;
    private final SiteLog log;
    private final LinkListener driver;
    private final Executor fileThread = ThreadPools.createOnDemandPool("backup", 1);
    private final Set<Link> links = ConcurrentHashMap.newKeySet();
    private @Nullable Registration registration;
    private Set<Integer> rankingIds = Set.of();

    /** Only the file thread uses it. */
    private long clusterId;

    /** The same. */
    private int versionEra;

    BackupService(Path dataDirectory, int linkBytesPerSecond, SiteLog log, LinkListener driver) {
        files = new BackupFiles(dataDirectory);
        this.linkBytesPerSecond = linkBytesPerSecond;
        this.log = log;
        this.driver = driver;
        log.getRegistration().ifPresent(this::updateOffer);
    }

    @Override
    public void handleConnected(Link link) {
        driver.handleConnected(link);
        links.add(link);
        Set<Integer> offeredIds = rankingIds;
        fileThread.execute(() -> offeredIds.forEach(id -> sendOffer(id, List.of(link))));
    }

    @Override
    public void handleMessage(Link link, byte[] frame) {
        if (BackupCodec.isBackupFrame(frame)) {
            fileThread.execute(() -> sendMessage(link, serveRequest(link.getId(), frame)));
        } else {
            driver.handleMessage(link, frame); // It saves any catalog in the frame before it returns.
            log.getRegistration().ifPresent(this::updateOffer);
        }
    }

    @Override
    public void handleSuspected(Link link) {
        driver.handleSuspected(link);
    }

    @Override
    public void handleDisconnected(Link link, String reason) {
        links.remove(link);
        driver.handleDisconnected(link, reason);
    }

    private void updateOffer(Registration saved) {
        if (saved.equals(registration)) {
            return;
        }
        // The era decreases only when the site gives up another cluster's history, whose answers must not be restored
        // here.
        boolean replacesHistory = registration != null && saved.versionEra() < registration.versionEra();
        Set<Integer> previousIds = replacesHistory ? Set.of() : rankingIds;
        Set<Integer> currentIds = saved.catalog().collectClosings().keySet();
        registration = saved;
        rankingIds = currentIds;
        fileThread.execute(() -> {
            clusterId = saved.clusterId();
            versionEra = saved.versionEra();
            try {
                if (replacesHistory) {
                    files.retainRankings(clusterId, Set.of());
                }

                files.retainRankings(clusterId, currentIds);
            } catch (IOException | UncheckedIOException e) {
                LOG.warn("Cannot delete the final answers of a deleted ranking: {}", e.toString());
            }
            currentIds.stream().filter(id -> !previousIds.contains(id)).forEach(id -> sendOffer(id, links));
        });
    }

    /** A period can wait for the offer, so answers that cannot be listed count as absent. */
    private void sendOffer(int rankingId, Collection<Link> receivers) {
        SortedSet<Long> timesMs = new TreeSet<>();
        try {
            timesMs = files.listTimes(rankingId);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot list the final answers of the ranking with id={}: {}", rankingId, e.toString());
        }
        var offer = new Offer(clusterId, versionEra, linkBytesPerSecond, rankingId, timesMs);
        receivers.forEach(link -> sendMessage(link, offer));
    }

    private BackupMessage serveRequest(long linkId, byte[] frame) {
        try {
            if (!(BackupCodec.decode(frame) instanceof BackupMessage.Request request)) {
                return new BackupMessage.Failure("the frame is not a request");
            }
            BackupMessage reply = files.handleRequest(linkId, request);
            if (request.changesOffer()) {
                sendOffer(request.rankingId(), links);
            }
            return reply;
        } catch (IOException | UncheckedIOException | MalformedDataException e) {
            return new BackupMessage.Failure(e.toString());
        }
    }

    private void sendMessage(Link link, BackupMessage message) {
        link.send(BackupCodec.encode(message), Delivery.BULK, linkBytesPerSecond);
    }
}
