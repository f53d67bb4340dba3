package io.edgetopk.protocol.datagram;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** The two ends of a link with a round trip of 80 ms, on a simulated clock. */
final class LinkPair {
    static final int ONE_WAY_MS = 40;
    static final int HEADER_BYTES = 28;
    static final int TICK_MS = 1500;

    boolean isStreamRetransmitting;
    final CoordinatorEnd coordinatorEnd = new CoordinatorEnd(0x1234, new SplittableRandom(1));
    final SiteEnd siteEnd = new SiteEnd(true, () -> isStreamRetransmitting);
    final Side coordinator = new Side(coordinatorEnd);
    final Side site = new Side(siteEnd);
    int linkBytesPerSecond = 32_000;
    long nowMs = -5000;

    private final PriorityQueue<Arrival> arrivals =
            new PriorityQueue<>(Comparator.comparingLong(Arrival::timeMs).thenComparingLong(Arrival::number));
    private long arrivalCount;

    private record Arrival(long timeMs, long number, Runnable delivery) {}

    /** One end, what it has sent and received, and the faults of its outgoing direction. */
    final class Side {
        final LinkEnd end;
        final List<byte[]> sentFrames = new ArrayList<>();
        final List<byte[]> receivedFrames = new ArrayList<>();
        final List<byte[]> sentDatagrams = new ArrayList<>();
        final List<byte[]> streamWrites = new ArrayList<>();

        /** Returns the delay of each copy of the next datagram. */
        Supplier<List<Integer>> datagramDelaysMs = () -> List.of(ONE_WAY_MS);

        Supplier<Integer> streamDelayMs = () -> ONE_WAY_MS;

        /** The true rate of this direction, and the longest wait beyond which it drops datagrams. TLS waits for any time. */
        double bytesPerMs = Double.POSITIVE_INFINITY;

        double maxQueueMs = Double.POSITIVE_INFINITY;
        long lastReceivedMs;
        private double idleAtMs = Double.NEGATIVE_INFINITY;
        private long streamArrivalMs = Long.MIN_VALUE;

        private Side(LinkEnd end) {
            this.end = end;
        }

        void send(byte[] frame, Delivery delivery) {
            sentFrames.add(frame);
            end.sendFrame(frame, delivery, linkBytesPerSecond, nowMs);
            flush();
        }

        void blockDatagrams(boolean isBlocked) {
            datagramDelaysMs = () -> isBlocked ? List.of() : List.of(ONE_WAY_MS);
        }

        void cutOff() {
            blockDatagrams(true);
            streamDelayMs = () -> Integer.MAX_VALUE;
            isStreamRetransmitting = true;
        }

        /** Returns when the packet has left. */
        private long transmitPacket(byte[] packet) {
            idleAtMs = Math.max(idleAtMs, (double) nowMs) + (packet.length + HEADER_BYTES) / bytesPerMs;
            return (long) idleAtMs;
        }

        void flush() {
            Side peer = this == site ? coordinator : site;
            LinkEnd.Output output = end.takeOutput();
            for (byte[] datagram : output.datagrams()) {
                sentDatagrams.add(datagram);
                if (idleAtMs - nowMs + datagram.length / bytesPerMs <= maxQueueMs) {
                    long sentMs = transmitPacket(datagram);
                    datagramDelaysMs
                            .get()
                            .forEach(ms -> schedule(sentMs + ms, () -> peer.end.handleDatagram(datagram, nowMs)));
                }
            }
            for (byte[] packet : output.streamWrites()) {
                streamWrites.add(packet);
                streamArrivalMs = Math.max(streamArrivalMs, transmitPacket(packet) + streamDelayMs.get());
                schedule(streamArrivalMs, () -> peer.end.handleStreamPacket(packet, nowMs));
            }
            if (receivedFrames.addAll(output.receivedFrames())) {
                lastReceivedMs = nowMs;
                if (this == coordinator) {
                    long lastTickMs = Math.floorDiv(nowMs, TICK_MS) * TICK_MS;
                    coordinatorEnd.expectFrame(lastTickMs + TICK_MS - nowMs, nowMs);
                    flush();
                }
            }
        }
    }

    /** Sends a report in each of the next ticks, and returns the longest time that one took to be delivered. */
    long runTicks(int tickCount) {
        long maxDelayMs = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            runFor(Math.floorMod(ONE_WAY_MS - nowMs, TICK_MS));
            long sentMs = nowMs;
            site.send(new byte[] {(byte) site.sentFrames.size(), 1, 2}, Delivery.ROUTINE);
            runFor(TICK_MS - ONE_WAY_MS - 1);
            boolean isDelivered = coordinator.receivedFrames.size() == site.sentFrames.size();
            maxDelayMs = Math.max(maxDelayMs, isDelivered ? coordinator.lastReceivedMs - sentMs : Long.MAX_VALUE);
        }
        return maxDelayMs;
    }

    void runFor(long durationMs) {
        long endMs = nowMs + durationMs;
        while (true) {
            long arrivalMs =
                    arrivals.isEmpty() ? Long.MAX_VALUE : arrivals.element().timeMs();
            Side next = siteEnd.getNextDeadlineMs() < coordinatorEnd.getNextDeadlineMs() ? site : coordinator;
            long eventMs = Math.min(arrivalMs, next.end.getNextDeadlineMs());
            nowMs = Math.max(nowMs, Math.min(eventMs, endMs));
            if (eventMs > endMs) {
                return;
            } else if (eventMs == arrivalMs) {
                arrivals.remove().delivery().run();
            } else {
                next.end.handleTimer(nowMs);
            }
            site.flush();
            coordinator.flush();
        }
    }

    private void schedule(long timeMs, Runnable delivery) {
        arrivals.add(new Arrival(timeMs, arrivalCount++, delivery));
    }
}
