package io.edgetopk.protocol.coordinator.period;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.message.BackupMessage;
import io.edgetopk.protocol.message.BackupMessage.Offer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps each decided answer at {@link #COPY_COUNT} sites, because the sites delete a closed period's counts and every
 * coordinator disk can be lost. The leader writes the copies, and each replica reads those that its archive lacks. Not thread-safe.
 */
public final class SiteBackup {
    static final int COPY_COUNT = 3;

    /** Each pass checks the copies of this last interval. A year of hourly answers is too many for that, so the rest has a pass a minute. */
    private static final long RECENT_INTERVAL_MS = Duration.ofDays(30).toMillis();

    private static final long FULL_PASS_INTERVAL_MS = 60_000;

    private final PeriodCloser.Replica replica;
    private final AnswerArchive archive;

    /** By link id. */
    private final Map<Long, BackupPeer> peers = new TreeMap<>();

    /** By site id, the last offers of the sites that have no link. */
    private final Map<String, BackupPeer> absentPeers = new HashMap<>();

    /** The copies of periods that are due and not decided. */
    private final Map<AnswerId, AnswerPart> downloadedAnswers = new HashMap<>();

    private PeriodState state = PeriodState.INITIAL;
    private long nextFullPassMs = Long.MIN_VALUE;

    SiteBackup(PeriodCloser.Replica replica, AnswerArchive archive) {
        this.replica = replica;
        this.archive = archive;
    }

    public void handleFrame(long linkId, String siteId, byte[] frame, long nowMs) {
        BackupPeer peer = peers.get(linkId);
        try {
            BackupMessage message = BackupCodec.decode(frame);
            if (message instanceof Offer offer) {
                peers.computeIfAbsent(linkId, id -> new BackupPeer(siteId, offer))
                        .addOffer(offer);
                absentPeers.remove(siteId);
                nextFullPassMs = Long.MIN_VALUE;
            } else if (peer != null) {
                peer.handleReply(message).ifPresent(answer -> handleDownload(peer, answer, nowMs));
            }
        } catch (MalformedDataException e) {
            replica.logWarning("Cannot use the final answers at site " + siteId + ": " + e.getMessage());
            if (peer != null) {
                peer.handleFailure(nowMs);
            }
        }
    }

    public void removeLink(long linkId) {
        BackupPeer peer = peers.remove(linkId);
        if (peer != null && peers.values().stream().noneMatch(other -> other.siteId.equals(peer.siteId))) {
            absentPeers.put(peer.siteId, peer);
        }
    }

    /** Starts an operation on each idle link that has one, and sends the requests that are due. */
    void runDueWork(PeriodState latest, long nowMs, Output output) {
        state = latest;
        downloadedAnswers.keySet().removeIf(id -> !isUndecided(id));
        boolean isFullPass = nowMs >= nextFullPassMs;
        for (ClosingPeriod closing : state.closings().values()) {
            startTransfers(closing, isFullPass, nowMs);
        }
        if (isFullPass && peers.values().stream().allMatch(peer -> peer.isIdle(nowMs))) {
            nextFullPassMs = nowMs + FULL_PASS_INTERVAL_MS;
        }
        peers.forEach((linkId, peer) -> peer.takeDueRequest(nowMs)
                .ifPresent(request -> output.sends()
                        .add(new Output.Send(
                                linkId, BackupCodec.encode(request), peer.linkBytesPerSecond, Delivery.BULK))));
    }

    /** Returns true if {@link #COPY_COUNT} sites have the answer, or all that can take it and at least one. */
    boolean hasCopies(AnswerId id, long nowMs) {
        Set<String> candidateIds = collectReachableIds();
        List<BackupPeer> members = listMembers(id.rankingId());
        long copyCount = members.stream()
                .filter(peer -> peer.hasAnswer(id) && candidateIds.contains(peer.siteId))
                .map(peer -> peer.siteId)
                .distinct()
                .count();
        members.stream()
                .filter(peer -> !peer.hasAnswer(id) && !peer.isHealthy(nowMs))
                .forEach(peer -> candidateIds.remove(peer.siteId));
        return copyCount >= Math.max(1, Math.min(COPY_COUNT, candidateIds.size()))
                || state.streamActiveSites().findAny().isEmpty();
    }

    /** Returns true if a connected site has a copy of the period's answer. */
    boolean isOffered(ClosingPeriod closing) {
        return listMembers(closing.ranking().id()).stream().anyMatch(peer -> hasAnswerOf(peer, closing));
    }

    /** Returns true if every site that is not retired has told this process that it has no copy of the period's answer. */
    boolean isKnownToLackCopy(ClosingPeriod closing) {
        Set<String> siteIds = Stream.concat(peers.values().stream(), absentPeers.values().stream())
                .filter(peer -> isMember(peer, closing.ranking().id()) && !hasAnswerOf(peer, closing))
                .map(peer -> peer.siteId)
                .collect(Collectors.toSet());
        return state.streamActiveSites().allMatch(site -> siteIds.contains(site.id()));
    }

    Optional<AnswerPart> findDownloadedAnswer(ClosingPeriod closing) {
        return closing.listAnswerIds().stream()
                .flatMap(id -> Stream.ofNullable(downloadedAnswers.get(id)))
                .findFirst();
    }

    private void startTransfers(ClosingPeriod closing, boolean isFullPass, long nowMs) {
        int rankingId = closing.ranking().id();
        List<BackupPeer> members = listMembers(rankingId);
        long oldestMs = Math.min(archive.getOldestTimeMs(), closing.window().startMs());
        long fromMs = isFullPass ? Long.MIN_VALUE : closing.window().startMs() - RECENT_INTERVAL_MS;
        NavigableSet<Long> knownTimesMs = new TreeSet<>();
        boolean isArchiveCurrent = archive.isCurrent(rankingId);
        try {
            knownTimesMs.addAll(archive.listTimes(rankingId).tailSet(Math.max(oldestMs, fromMs), true));
        } catch (IOException unreadable) {
            isArchiveCurrent = false; // The history's queries report it.
        }
        state.ledger()
                .streamAnswers()
                .map(AnswerPart::id)
                .filter(id -> id.rankingId() == rankingId && id.timeMs() >= oldestMs)
                .forEach(id -> knownTimesMs.add(id.timeMs()));
        if (replica.isLeader()) {
            startUploads(closing, knownTimesMs.tailSet(fromMs, true), members, nowMs);
            members.forEach(peer -> peer.deleteExpiredAnswers(rankingId, oldestMs, nowMs));
        }
        // The peers' files come first, because the links between replicas are faster.
        boolean mayRestore = isArchiveCurrent && (oldestMs >= 0 || state.clock().isExpirySuspended());
        members.forEach(peer -> peer.findTransferTimeMs(rankingId, nowMs).ifPresent(knownTimesMs::add));
        for (BackupPeer peer : members) {
            for (long timeMs : peer.getTimesMs(rankingId).tailSet(fromMs, true).descendingSet()) {
                var id = new AnswerId(rankingId, timeMs);
                boolean isNeeded = timeMs < closing.window().startMs()
                        ? mayRestore && timeMs >= oldestMs
                        : replica.isLeader() && isUndecided(id) && !downloadedAnswers.containsKey(id);
                if (isNeeded && peer.isIdle(nowMs) && knownTimesMs.add(timeMs)) {
                    peer.startDownload(id);
                }
            }
        }
    }

    /** The newest answer goes first. Other sites than the ranking's get its keys only if those are too few. */
    private void startUploads(ClosingPeriod closing, NavigableSet<Long> timesMs, List<BackupPeer> members, long nowMs) {
        int rankingId = closing.ranking().id();
        Set<String> reachableIds = collectReachableIds();
        List<BackupPeer> reachable = members.stream()
                .filter(peer -> reachableIds.contains(peer.siteId))
                .toList();
        Map<Long, Set<String>> holderIds = new HashMap<>();
        for (BackupPeer peer : reachable) {
            List<Long> heldMs = new ArrayList<>(
                    peer.getTimesMs(rankingId).tailSet(timesMs.isEmpty() ? Long.MAX_VALUE : timesMs.first()));
            peer.findTransferTimeMs(rankingId, nowMs).ifPresent(heldMs::add);
            heldMs.forEach(timeMs ->
                    holderIds.computeIfAbsent(timeMs, unused -> new HashSet<>()).add(peer.siteId));
        }
        Set<String> ownIds = Set.copyOf(state.listActiveSites(closing.ranking()));
        List<BackupPeer> own = reachable.stream()
                .filter(peer -> ownIds.contains(peer.siteId) && peer.isHealthy(nowMs))
                .toList();
        for (long timeMs : timesMs.descendingSet()) {
            Set<String> ids = holderIds.getOrDefault(timeMs, new HashSet<>());
            if (ids.size() >= Math.min(COPY_COUNT, reachable.size())) {
                continue;
            }
            var id = new AnswerId(rankingId, timeMs);
            List<BackupPeer> candidates = new ArrayList<>(own.size() >= COPY_COUNT ? own : reachable);
            Collections.rotate(
                    candidates, id.hashCode()); // Spreads the copies, so that a restore reads from many links at once.
            for (BackupPeer peer : candidates) {
                if (ids.size() < COPY_COUNT && peer.isIdle(nowMs) && ids.add(peer.siteId)) {
                    readAnswer(id).ifPresent(bytes -> peer.startUpload(id, bytes));
                }
            }
        }
    }

    private Optional<byte[]> readAnswer(AnswerId id) {
        try {
            Optional<byte[]> logged = state.ledger().findAnswer(id).map(AnswerPart::bytes);
            return logged.isPresent() ? logged : archive.readAnswer(id);
        } catch (IOException unreadable) {
            return Optional.empty(); // The history's queries report it.
        }
    }

    private void handleDownload(BackupPeer peer, AnswerPart answer, long nowMs) {
        AnswerId id = answer.id();
        try {
            archive.checkAnswer(id, answer.bytes());
            if (isUndecided(id)) {
                downloadedAnswers.put(id, answer);
            } else if (state.isClosed(id)) {
                archive.restoreAnswer(id, answer.bytes());
            }
        } catch (IOException e) {
            replica.logWarning("Cannot restore " + id + " from site " + peer.siteId + ": " + e);
            peer.removeAnswer(id);
            peer.handleFailure(nowMs);
        }
    }

    /** Returns true if {@code id} is an answer of a closing period that has no decision. */
    private boolean isUndecided(AnswerId id) {
        return state.findClosing(id.rankingId())
                .filter(closing -> closing.listAnswerIds().contains(id)
                        && state.ledger()
                                .findDecision(id.rankingId(), closing.window())
                                .isEmpty())
                .isPresent();
    }

    /** Only these count as holders: a rebuild does not wait for a retired site, and a refused process may never return. */
    private Set<String> collectReachableIds() {
        return state.streamActiveSites()
                .filter(RegisteredSite::reachable)
                .map(RegisteredSite::id)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private List<BackupPeer> listMembers(int rankingId) {
        return peers.values().stream().filter(peer -> isMember(peer, rankingId)).toList();
    }

    /** A site of a later era has its answers from another cluster with the same id, unless this one recovers that era. */
    private boolean isMember(BackupPeer peer, int rankingId) {
        return peer.clusterId == state.clusterId()
                && peer.versionEra <= state.versionEra() + 1
                && peer.hasOffered(rankingId);
    }

    private static boolean hasAnswerOf(BackupPeer peer, ClosingPeriod closing) {
        return closing.listAnswerIds().stream().anyMatch(peer::hasAnswer);
    }
}
