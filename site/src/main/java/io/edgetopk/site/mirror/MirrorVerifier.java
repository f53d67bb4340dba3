package io.edgetopk.site.mirror;

import io.edgetopk.site.storage.MirroredLog;
import java.util.List;

/**
 * Decides when a running site may use a mirror process that it has not used before. That process may run on an empty or
 * restored disk, and so accept this site process although a later one has started (journal/mirror-fencing.md).
 *
 * <p>A site process starts only after all mirrors have held its epoch at the same time. So no later process had started
 * when the mirror restarted if, after that, every mirror confirms this epoch, and one of them has an intact log.
 */
final class MirrorVerifier {
    private final List<MirrorPeer> peers;

    MirrorVerifier(List<MirrorPeer> peers) {
        this.peers = peers;
    }

    /** Until {@code isLogMirrored}, a mirror with no log need not have lost one. */
    void verifyPeers(MirroredLog log, boolean isLogMirrored) {
        if (hasUnverifiedPeer()
                && peers.stream().allMatch(MirrorPeer::hasConfirmedEpoch)
                && peers.stream().anyMatch(peer -> hasIntactLog(peer, log, isLogMirrored))) {
            peers.forEach(MirrorPeer::markVerified);
        }
    }

    /**
     * Marks the unverified mirrors as verified, on an operator's assertion that no later site process runs, and returns them.
     *
     * @throws IllegalStateException if there is none
     */
    List<MirrorPeer> skipVerification() {
        List<MirrorPeer> unverifiedPeers =
                peers.stream().filter(MirrorPeer::needsVerification).toList();
        if (unverifiedPeers.isEmpty()) {
            throw new IllegalStateException("the site has started already, and no mirror has state=unverified");
        }
        unverifiedPeers.forEach(MirrorPeer::markVerified);
        return unverifiedPeers;
    }

    private boolean hasUnverifiedPeer() {
        for (MirrorPeer peer : peers) {
            if (peer.needsVerification()) {
                return true;
            }
        }
        return false;
    }

    /** A backup with every frame that the mirror has confirmed passes too, which matters only if no log is intact. */
    private static boolean hasIntactLog(MirrorPeer peer, MirroredLog log, boolean isLogMirrored) {
        return peer.isVerified()
                || (!peer.hasLostFrames()
                        && peer.getReportedEnd().map(log::containsPoint).orElse(!isLogMirrored));
    }
}
