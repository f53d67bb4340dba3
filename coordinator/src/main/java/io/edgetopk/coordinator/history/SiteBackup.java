package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Offer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the answer of each closed period at {@link #COPY_COUNT} sites, because the sites delete the period's counts and
 * every coordinator disk can be lost. The leader writes the copies, and each replica reads those that its history lacks.
 * Blocking, and not thread-safe.
 */
final class SiteBackup {
    static final int COPY_COUNT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(SiteBackup.class);

    /**
     * What the replica knows of its cluster.
     *
     * @param directories by id, those of the periods of the calendar rankings whose history is complete
     * @param oldestMs the start of the retention, which is negative while the time is unknown
     */
    record Scope(long clusterId, Map<Integer, String> directories, long oldestMs, boolean isLeader) {}

    interface FrameSender {
        void sendFrame(long linkId, byte[] frame, int linkBytesPerSecond);
    }

    private final HourFiles files;
    private final FrameSender sender;

    /** By link id. */
    private final Map<Long, BackupPeer> peers = new HashMap<>();

    private Map<Integer, String> directories = Map.of();
    private final AtomicLong restoredCount = new AtomicLong();

    SiteBackup(HourFiles files, FrameSender sender) {
        this.files = files;
        this.sender = sender;
    }

    void handleFrame(long linkId, String siteId, byte[] frame, long nowMs) {
        BackupPeer peer = peers.get(linkId);
        try {
            BackupMessage message = BackupCodec.decode(frame);
            if (message instanceof Offer offer) {
                peers.computeIfAbsent(linkId, id -> new BackupPeer(siteId, offer))
                        .setOffer(offer);
            } else if (peer != null) {
                peer.handleReply(message).ifPresent(download -> restoreAnswer(peer, download, nowMs));
            }
        } catch (MalformedDataException e) {
            LOG.warn("Cannot use the final answers at site {}: {}", siteId, e.getMessage());
            if (peer != null) {
                peer.handleFailure(nowMs);
            }
        }
    }

    /** Returns how many answers it has read from sites. Any thread may call it. */
    long getRestoredCount() {
        return restoredCount.get();
    }

    void removeLink(long linkId) {
        peers.remove(linkId);
    }

    /** Starts an operation on each idle link that has one, and sends the requests that are due. */
    void runDueWork(Scope scope, long nowMs) {
        directories = scope.directories();
        List<BackupPeer> members = new ArrayList<>(peers.values());
        members.removeIf(peer -> peer.getOffer().clusterId() != scope.clusterId());
        Collections.shuffle(members); // Spreads the copies, so that a restore reads from many links at once.
        directories.forEach((rankingId, directory) -> {
            try {
                startTransfers(scope, rankingId, directory, members, nowMs);
            } catch (IOException e) {
                LOG.debug("Cannot read the history {}, as its queries report: {}", directory, e.toString());
            }
        });
        for (BackupPeer peer : members) {
            directories.keySet().stream()
                    .filter(rankingId -> peer.isIdle(nowMs) && peer.needsList(rankingId))
                    .findFirst()
                    .ifPresent(rankingId -> peer.startList(rankingId, scope.isLeader() ? scope.oldestMs() : 0));
        }
        peers.forEach((linkId, peer) -> peer.takeDueRequest(nowMs)
                .ifPresent(request -> sender.sendFrame(
                        linkId, BackupCodec.encode(request), peer.getOffer().linkBytesPerSecond())));
    }

    private void startTransfers(Scope scope, int rankingId, String directory, List<BackupPeer> members, long nowMs)
            throws IOException {
        NavigableSet<Long> localTimesMs = files.listTimes(directory).tailSet(scope.oldestMs(), true);
        if (scope.oldestMs() >= 0) { // A site keeps an expired answer until its next list.
            startDownloads(rankingId, localTimesMs, scope.oldestMs(), members, nowMs);
        }
        // A site that has not sent its first list may have the copies.
        if (scope.isLeader()
                && members.stream()
                        .filter(peer -> peer.getOffer().closedBeforeMs().containsKey(rankingId))
                        .allMatch(peer -> peer.hasList(rankingId) || !peer.isHealthy(nowMs))) {
            startUploads(rankingId, directory, localTimesMs, members, nowMs);
        }
    }

    private static void startDownloads(
            int rankingId, Set<Long> localTimesMs, long oldestMs, List<BackupPeer> members, long nowMs) {
        Set<Long> knownTimesMs = new HashSet<>(localTimesMs);
        members.forEach(peer -> peer.findTransferTimeMs(rankingId, nowMs).ifPresent(knownTimesMs::add));
        for (BackupPeer peer : members) {
            for (long timeMs : peer.getTimesMs(rankingId).descendingSet()) {
                if (timeMs >= oldestMs && peer.isIdle(nowMs) && knownTimesMs.add(timeMs)) {
                    peer.startDownload(rankingId, timeMs);
                }
            }
        }
    }

    /**
     * A site gets only the periods that its saved catalog has closed. A rebuild takes that catalog or a newer one, so it
     * never proves a period again that it can also restore.
     */
    private void startUploads(
            int rankingId, String directory, NavigableSet<Long> localTimesMs, List<BackupPeer> members, long nowMs)
            throws IOException {
        Map<Long, Set<String>> holderIds = new HashMap<>();
        localTimesMs.forEach(timeMs -> holderIds.put(timeMs, new HashSet<>()));
        for (BackupPeer peer : members) {
            List<Long> timesMs = new ArrayList<>(peer.getTimesMs(rankingId));
            peer.findTransferTimeMs(rankingId, nowMs).ifPresent(timesMs::add);
            timesMs.forEach(timeMs ->
                    holderIds.computeIfAbsent(timeMs, unused -> new HashSet<>()).add(peer.siteId));
        }
        for (long timeMs : localTimesMs.descendingSet()) {
            Set<String> ids = holderIds.getOrDefault(timeMs, new HashSet<>());
            for (int index = 0; index < members.size() && ids.size() < COPY_COUNT; index++) {
                BackupPeer peer = members.get(index);
                if (peer.isIdle(nowMs)
                        && peer.hasList(rankingId)
                        && timeMs < peer.getOffer().closedBeforeMs().getOrDefault(rankingId, Long.MIN_VALUE)
                        && ids.add(peer.siteId)) {
                    encodeAnswer(directory, timeMs).ifPresent(bytes -> peer.startUpload(rankingId, timeMs, bytes));
                }
            }
        }
    }

    private Optional<byte[]> encodeAnswer(String directory, long timeMs) throws IOException {
        Optional<TopK> answer = files.findAnswer(directory, timeMs, timeMs);
        return answer.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        HourCodec.encodeAnswers(new TreeMap<>(Map.of(timeMs, answer.get())), Sections.FORMAT_VERSION));
    }

    private void restoreAnswer(BackupPeer peer, BackupPeer.Download download, long nowMs) {
        String directory = directories.get(download.rankingId());
        if (directory == null) {
            return;
        }
        try {
            NavigableMap<Long, TopK> answers = HourCodec.readAnswers(new ByteArrayInputStream(download.bytes()));
            if (!answers.keySet().equals(Set.of(download.timeMs()))) {
                throw new IOException("it has the times " + answers.keySet());
            }
            files.addAnswers(directory, answers);
            restoredCount.incrementAndGet();
            LOG.info(
                    "Restored the answer of {} with timeMs={} from site {}", directory, download.timeMs(), peer.siteId);
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "Cannot restore the answer of {} with timeMs={} from site {}: {}",
                    directory,
                    download.timeMs(),
                    peer.siteId,
                    e.toString());
            peer.removeTime(download.rankingId(), download.timeMs());
            peer.handleFailure(nowMs);
        }
    }
}
