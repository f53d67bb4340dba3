package io.edgetopk.simulator.network;

/**
 * Decides which datagrams one direction of an access link drops because its queue is full. It omits TCP's bytes, which the simulator
 * queues at once, whereas a real sender paces them.
 */
final class DatagramQueue {
    long maxDelayUs = Long.MAX_VALUE;
    private long idleUs;

    /** An empty queue takes a datagram of any length. */
    boolean tryAdd(long transmissionUs, long nowUs) {
        if (idleUs > nowUs && idleUs - nowUs + transmissionUs > maxDelayUs) {
            return false;
        }
        idleUs = Math.max(idleUs, nowUs) + transmissionUs;
        return true;
    }
}
