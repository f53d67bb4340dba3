package io.edgetopk.simulator.network;

/**
 * What a host's access link does to datagrams, besides the loss and jitter of its {@link LinkProfile}.
 *
 * @param duplicationRate probability that a datagram arrives twice
 * @param reorderingRate probability that a datagram is held for a uniform time up to {@code maxHoldUs}
 */
public record DatagramFaults(
        boolean blocksOutgoing, boolean blocksIncoming, double duplicationRate, double reorderingRate, long maxHoldUs) {
    public static final DatagramFaults NONE = new DatagramFaults(false, false, 0, 0, 0);
    public static final DatagramFaults BLOCKED = new DatagramFaults(true, true, 0, 0, 0);
}
