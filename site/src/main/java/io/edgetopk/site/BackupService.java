package io.edgetopk.site;

import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Offer;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import io.edgetopk.transport.ThreadPools;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
    private final Set<Link> links = new HashSet<>();
    private @Nullable Registration registration;
    private @Nullable Offer offer;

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
        sendOffer(link);
    }

    @Override
    public void handleMessage(Link link, byte[] frame) {
        if (BackupCodec.isBackupFrame(frame)) {
            fileThread.execute(() -> sendMessage(link, createReply(link.getId(), frame)));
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
        registration = saved;
        Offer next = createOffer(saved);
        if (!next.equals(offer)) {
            offer = next;
            fileThread.execute(() -> retainRankings(next));
            links.forEach(this::sendOffer);
        }
    }

    private void sendOffer(Link link) {
        Offer current = offer;
        if (current != null && !current.closedBeforeMs().isEmpty()) {
            sendMessage(link, current);
        }
    }

    private Offer createOffer(Registration saved) {
        RankingCatalog counted = saved.getCountedRankings();
        SortedMap<Integer, Long> closedBeforeMs = new TreeMap<>();
        for (RankingCatalog.Entry entry : counted.listRankings()) {
            counted.findClosing(entry.name()).ifPresent(closing -> closedBeforeMs.put(entry.id(), closing.startMs()));
        }
        return new Offer(saved.clusterId(), linkBytesPerSecond, closedBeforeMs);
    }

    private void retainRankings(Offer current) {
        try {
            files.retainRankings(current.clusterId(), current.closedBeforeMs().keySet());
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot delete the final answers of a deleted ranking: {}", e.toString());
        }
    }

    private BackupMessage createReply(long linkId, byte[] frame) {
        try {
            return BackupCodec.decode(frame) instanceof BackupMessage.Request request
                    ? files.handleRequest(linkId, request)
                    : new BackupMessage.Failure("the frame is not a request");
        } catch (IOException | UncheckedIOException | MalformedDataException e) {
            return new BackupMessage.Failure(e.toString());
        }
    }

    private void sendMessage(Link link, BackupMessage message) {
        link.send(BackupCodec.encode(message), Delivery.BULK, linkBytesPerSecond);
    }
}
