package io.edgetopk.simulator.cluster;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.period.AnswerId;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Chunk;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.protocol.site.SiteLog;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** One site process's end of the {@link BackupMessage}s, as the server's {@code BackupService} is. */
final class SimulatedBackup {
    private final SiteNode node;
    private final SiteDriver driver;
    private final SiteLog log;

    /** By link id, the rankings that the link has had an offer for. */
    private final Map<Long, Set<Integer>> offeredIds = new TreeMap<>();

    private final Map<Long, ByteArrayOutputStream> uploads = new HashMap<>();

    SimulatedBackup(SiteNode node, SiteDriver driver, SiteLog log) {
        this.node = node;
        this.driver = driver;
        this.log = log;
    }

    /** Sends the offers that a new link or a new ranking needs. */
    void sendDueOffers(Collection<Long> linkIds) {
        offeredIds.keySet().retainAll(linkIds);
        for (int rankingId : log.getRegistration()
                .map(saved -> saved.catalog().collectClosings().keySet())
                .orElse(Set.of())) {
            for (long linkId : linkIds) {
                if (offeredIds.computeIfAbsent(linkId, id -> new HashSet<>()).add(rankingId)) {
                    sendOffer(linkId, rankingId);
                }
            }
        }
    }

    void handleFrame(long linkId, byte[] frame) {
        BackupMessage request = BackupCodec.decode(frame);
        if (request instanceof BackupMessage.Read read) {
            byte[] bytes =
                    Objects.requireNonNull(node.getAnswerCopies().get(new AnswerId(read.rankingId(), read.timeMs())));
            int end = Math.min(bytes.length, read.offset() + read.maxLength());
            sendMessage(linkId, new Chunk(end == bytes.length, Arrays.copyOfRange(bytes, read.offset(), end)));
            return;
        }
        var write = (BackupMessage.Write) request; // No answer expires within a run.
        if (write.offset() == 0) {
            uploads.put(linkId, new ByteArrayOutputStream());
        }
        ByteArrayOutputStream upload = Objects.requireNonNull(uploads.get(linkId));
        upload.writeBytes(write.chunk().bytes());
        if (write.changesOffer()) {
            node.getAnswerCopies().put(new AnswerId(write.rankingId(), write.timeMs()), upload.toByteArray());
            offeredIds.keySet().forEach(id -> sendOffer(id, write.rankingId()));
        }
        sendMessage(linkId, new BackupMessage.Done());
    }

    private void sendOffer(long linkId, int rankingId) {
        TreeSet<Long> timesMs = node.getAnswerCopies().keySet().stream()
                .filter(id -> id.rankingId() == rankingId)
                .map(AnswerId::timeMs)
                .collect(Collectors.toCollection(TreeSet::new));
        Registration saved = log.getRegistration().orElseThrow();
        sendMessage(
                linkId,
                new BackupMessage.Offer(
                        saved.clusterId(), saved.versionEra(), node.getLinkBytesPerSecond(), rankingId, timesMs));
    }

    private void sendMessage(long linkId, BackupMessage message) {
        driver.sendBackupFrame(
                new Output.Send(linkId, BackupCodec.encode(message), node.getLinkBytesPerSecond(), Delivery.BULK));
    }
}
