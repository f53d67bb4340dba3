package io.edgetopk.protocol.datagram;

/**
 * Decides from the gaps in the peer's packet numbers whether a link loses about 5% or more, or about 1% or less. It is a
 * cumulative sum test: the score is the logarithm of the likelihood ratio of the two, in units of one received packet.
 *
 * <p>A gap of any length counts once, because a second copy sent at once does not survive an outage either.
 */
final class LossEstimator {
    /** ln(5 / 1) / ln(99 / 95). */
    private static final int GAP_SCORE = 39;

    /** Reached after about 100 packets at 5% loss, 40 at 10%, and 10,000 at 1%. */
    private static final int LOSSY_SCORE = 110;

    /** A link that has recovered is clean again after this many packets. */
    private static final int MAX_SCORE = 300;

    private int score;
    private boolean isLossy;

    /** Records the packet with the highest number so far. */
    void addPacket(boolean followsGap) {
        addScore(followsGap ? GAP_SCORE : -1);
    }

    /** Records a packet that was overtaken, and so has counted as a gap. */
    void addReorderedPacket() {
        addScore(-GAP_SCORE);
    }

    /** Returns true for most of the time in which a link that loses 5% is still being measured, and less than half of it at 1%. */
    boolean hasRecentLoss() {
        return score > 0;
    }

    boolean isLossy() {
        return isLossy;
    }

    private void addScore(int change) {
        score = Math.max(0, Math.min(MAX_SCORE, score + change));
        isLossy = score >= LOSSY_SCORE || (isLossy && score > 0);
    }
}
