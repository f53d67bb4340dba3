package io.edgetopk.simulator.network;

import io.edgetopk.simulator.core.SimulatedProcess;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: direct, or through a process that relays bytes. */
public record Route(Host source, @Nullable Relay relay, Host destination) {
    /** A process that copies the bytes of a connection without reading them. */
    public record Relay(Host host, SimulatedProcess process) {}

    Route reverse() {
        return new Route(destination, relay, source);
    }

    boolean isOpen() {
        if (relay == null) {
            return source.canReach(destination);
        }
        return source.canReach(relay.host())
                && relay.host().canReach(destination)
                && (relay.process().isRunning() || !relay.process().isAlive());
    }

    long getLatencyUs() {
        long relayUs = relay == null ? 0 : 2 * relay.host().getProfile().latencyUs();
        return source.getProfile().latencyUs()
                + relayUs
                + destination.getProfile().latencyUs();
    }

    long drawJitterUs(RandomGenerator random) {
        return random.nextLong(
                source.getProfile().jitterUs() + destination.getProfile().jitterUs() + 1);
    }

    boolean drawLoss(RandomGenerator random, long timeUs) {
        return source.drawLoss(random, timeUs) || destination.drawLoss(random, timeUs);
    }

    /** Counts one datagram of {@code length} bytes, and returns the arrival times of its copies: none if it is lost. */
    List<Long> transmitDatagram(RandomGenerator random, long nowUs, int length) {
        int byteCount = WireCost.DATAGRAM_HEADER_BYTES + length;
        source.getSent().addDatagram(byteCount);
        if (!source.tryQueueDatagram(destination, nowUs, byteCount)) {
            return List.of();
        }
        long arrivalUs = transmit(nowUs, byteCount);
        DatagramFaults outgoing = source.getDatagramFaults();
        DatagramFaults incoming = destination.getDatagramFaults();
        if (!isOpen() || outgoing.blocksOutgoing() || incoming.blocksIncoming() || drawLoss(random, nowUs)) {
            return List.of();
        }
        destination.getReceived().addDatagram(byteCount);
        DatagramFaults faults = outgoing.equals(DatagramFaults.NONE) ? incoming : outgoing;
        return LongStream.range(0, random.nextDouble() < faults.duplicationRate() ? 2 : 1)
                .mapToObj(copy -> arrivalUs
                        + drawJitterUs(random)
                        + (random.nextDouble() < faults.reorderingRate() ? random.nextLong(faults.maxHoldUs() + 1) : 0))
                .toList();
    }

    void countMessage(int frameLength) {
        source.getSent().addMessage(frameLength);
        destination.getReceived().addMessage(frameLength);
    }

    /** Counts {@code byteCount} bytes, queues them on both access links, and returns their arrival time. */
    long transmit(long nowUs, long byteCount) {
        source.getSent().addWireBytes(byteCount);
        if (isOpen()) {
            destination.getReceived().addWireBytes(byteCount);
        }
        // The two links work as a pipeline, so the slower one decides.
        return Math.max(source.occupyUplink(nowUs, byteCount), destination.occupyDownlink(nowUs, byteCount))
                + getLatencyUs();
    }
}
