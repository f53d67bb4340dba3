package io.edgetopk.benchmarks.wan;

import io.edgetopk.protocol.codec.WireAccounting;

/** Passes the protocol's accounting to the run of the calling thread, since several runs share one process. */
final class AttributionRouter implements WireAccounting.Listener {
    private static final ThreadLocal<Attribution> TARGET = ThreadLocal.withInitial(Attribution::new);

    private AttributionRouter() {}

    /** Sends the calling thread's accounting to {@code attribution} from now on. */
    static void routeTo(Attribution attribution) {
        TARGET.set(attribution);
        WireAccounting.setListener(new AttributionRouter());
    }

    @Override
    public void selectRanking(int rankingId) {
        TARGET.get().selectRanking(rankingId);
    }

    @Override
    public void addBits(WireAccounting.Cause cause, long bitCount, int itemCount) {
        TARGET.get().addBits(cause, bitCount, itemCount);
    }

    @Override
    public void setRoundCause(WireAccounting.RoundCause cause) {
        TARGET.get().setRoundCause(cause);
    }

    @Override
    public void addPacket(String kind, byte[] frame, boolean isDatagram, int byteCount) {
        TARGET.get().addPacket(kind, frame, isDatagram, byteCount);
    }

    @Override
    public void addPlans(int rankingId, boolean isUrgent, int siteCount) {
        TARGET.get().addPlans(rankingId, isUrgent, siteCount);
    }
}
