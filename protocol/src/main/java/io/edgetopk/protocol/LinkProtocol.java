package io.edgetopk.protocol;

/** The calls that a driver makes in the same way at both ends of the links between sites and coordinators. */
public interface LinkProtocol {
    Output handleMessage(long linkId, byte[] frame, long nowMs);

    Output handleDisconnected(long linkId, long nowMs);

    /** Handles a disconnection by TCP's timeout. */
    default Output handleTimedOut(long linkId, long nowMs) {
        return handleDisconnected(linkId, nowMs);
    }

    Output handleTimer(long nowMs);

    /** Returns when {@link #handleTimer} is due, or {@link Long#MAX_VALUE} if it is not needed. */
    long getNextDeadlineMs();
}
