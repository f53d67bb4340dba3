package io.edgetopk.site.mirror;

import io.edgetopk.client.api.MirrorList.State;
import io.edgetopk.site.mirror.MirrorMessage.Ack;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The start of a mirrored site: extends the site's log until it contains the log of every mirror.
 *
 * <p>A site cannot tell an intact disk from a restored one, and an acknowledged event may be on any one mirror. Every
 * start therefore completes a handshake with all mirrors, and the site adds no frame of its own until then. A mirror counts once it
 * has confirmed the epoch after the last mirror has answered, because it can lose the epoch with its disk in between.
 */
final class SiteRecovery {
    /** After a failure the other mirror goes first, so that one with a damaged file need send only its later frames. */
    private static final Comparator<MirrorPeer> SOURCE_ORDER = Comparator.comparingLong(
                    MirrorPeer::getFailedRestoreCount)
            .thenComparingLong(peer -> -Ack.toPosition(peer.getReportedEnd()));

    private final ReplicaDirectory replica;
    private final List<MirrorPeer> peers;
    private final List<MirrorPeer> skippedPeers = new ArrayList<>();

    SiteRecovery(ReplicaDirectory replica, List<MirrorPeer> peers) {
        this.replica = replica;
        this.peers = peers;
    }

    /** Starts or ends a transfer, if one is due. Returns true when the site's log is complete. */
    boolean advance() throws IOException {
        for (MirrorPeer peer : peers) {
            if (peer.getState() == State.RESTORING_SITE) {
                if (!replica.containsLog(peer.getReportedEnd())) {
                    return false;
                }
                peer.finishRestore();
            }
        }
        if (!listBlockingPeers().isEmpty()) {
            return false;
        }
        Optional<MirrorPeer> source = peers.stream()
                .filter(peer ->
                        peer.getState() == State.HANDSHAKE_COMPLETE && !replica.containsLog(peer.getReportedEnd()))
                .min(SOURCE_ORDER);
        source.ifPresent(peer -> peer.startRestore(replica));
        if (source.isEmpty()) {
            peers.stream().filter(MirrorPeer::hasConfirmedEpoch).forEach(MirrorPeer::markVerified);
        }
        return source.isEmpty();
    }

    /**
     * Stops waiting for the mirrors that block the start now. One that answers in time is still used.
     *
     * @throws IllegalStateException if no mirror blocks the start, or all do
     */
    List<MirrorPeer> skipBlockingPeers() {
        List<MirrorPeer> blockingPeers = listBlockingPeers();
        if (peers.stream().noneMatch(SiteRecovery::isUsable)) {
            throw new IllegalStateException("no mirror is usable, so the site could not acknowledge events:"
                    + " start a mirror, or restart the site without --mirror");
        } else if (blockingPeers.isEmpty()) {
            throw new IllegalStateException("the site is not waiting for a mirror");
        }
        skippedPeers.addAll(blockingPeers);
        return blockingPeers;
    }

    String describeProgress() {
        return listBlockingPeers().isEmpty()
                ? "the site is starting: it is restoring its log from a mirror"
                : "the site is starting: it must consult every mirror (see 'edgetopk mirrors --help'), and "
                        + MirrorPeer.describeAll(listBlockingPeers());
    }

    private List<MirrorPeer> listBlockingPeers() {
        boolean hasUsablePeer = peers.stream().anyMatch(SiteRecovery::isUsable);
        return peers.stream()
                .filter(peer -> !isUsable(peer) && !(hasUsablePeer && skippedPeers.contains(peer)))
                .toList();
    }

    private static boolean isUsable(MirrorPeer peer) {
        return peer.hasConfirmedEpoch()
                && (peer.getState() == State.HANDSHAKE_COMPLETE || peer.getState() == State.RESTORING_SITE);
    }
}
