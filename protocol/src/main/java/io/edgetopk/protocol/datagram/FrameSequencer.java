package io.edgetopk.protocol.datagram;

import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers the frames of one link, and turns what either path delivers into each frame once, in order. */
final class FrameSequencer {
    /** What may wait behind a missing frame. It equals the limit of a link's send queue. */
    private static final long MAX_WAITING_BYTES = 16 << 20;

    private static final int WAITING_FRAME_OVERHEAD_BYTES = 100;

    /** An unacknowledged frame that a datagram can repeat. */
    static final class SentFrame {
        final long sequence;
        final byte[] bytes;
        final long sentAtMs;
        final boolean isContinued;

        /** True once it was also written to TLS, which will deliver it. */
        boolean isOnStream;

        /** True once it was sent as a datagram beside a stream that carries all frames. */
        boolean hasBackupCopy;

        private int repetitionCount;
        private int earlyRepetitionBytes;
        private long nextRepetitionMs = Long.MIN_VALUE;

        private SentFrame(Packet packet, long sentAtMs) {
            sequence = packet.sequence();
            bytes = packet.payload();
            isContinued = packet.kind() == Packet.Kind.CONTINUED;
            this.sentAtMs = sentAtMs;
        }

        boolean wasRepeated() {
            return repetitionCount > 0;
        }

        /** The copies of a request may each repeat a small frame before that is due, up to one datagram's bytes in all. */
        boolean mayRepeat(long nowMs) {
            return nowMs >= nextRepetitionMs || earlyRepetitionBytes + bytes.length <= DatagramCodec.MAX_FRAME_BYTES;
        }

        /** The wait for the next repetition doubles, because a link that has not delivered this one may still hold it. */
        void recordRepetition(int datagramBytes, long roundTripMs, long nowMs) {
            if (nowMs >= nextRepetitionMs) {
                nextRepetitionMs = nowMs + ((roundTripMs / 2) << repetitionCount++);
            } else {
                earlyRepetitionBytes += datagramBytes;
            }
        }
    }

    private final ArrayDeque<SentFrame> unacknowledged = new ArrayDeque<>();
    private final Map<Long, byte[]> waitingFrames = new HashMap<>();
    private final ArrayDeque<Packet> waitingBulk = new ArrayDeque<>();
    private long waitingBytes;
    private long sentCount;
    private long acknowledgedCount;
    private long receivedCount;

    long getSentCount() {
        return sentCount;
    }

    long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    long getReceivedCount() {
        return receivedCount;
    }

    boolean hasGap() {
        return !waitingFrames.isEmpty() || !waitingBulk.isEmpty();
    }

    long allocateSequence() {
        return sentCount++;
    }

    SentFrame retainUntilAcknowledged(Packet packet, long nowMs) {
        unacknowledged.add(new SentFrame(packet, nowMs));
        return unacknowledged.getLast();
    }

    List<SentFrame> listUnacknowledged() {
        return List.copyOf(unacknowledged);
    }

    /** Returns true if a frame that was sent before {@code timeMs}, and only as a datagram, is not acknowledged. */
    boolean hasUnacknowledgedBefore(long timeMs) {
        return unacknowledged.stream().anyMatch(frame -> !frame.isOnStream && frame.sentAtMs < timeMs);
    }

    /** Adds the frames that {@code packet} makes deliverable to {@code output}. */
    void handlePacket(Packet packet, List<byte[]> output) {
        MalformedDataException.checkRange("acknowledgement", packet.acknowledgement(), 0, sentCount);
        acknowledgedCount = Math.max(acknowledgedCount, packet.acknowledgement());
        while (!unacknowledged.isEmpty() && unacknowledged.element().sequence < acknowledgedCount) {
            unacknowledged.remove();
        }
        if (packet.kind() == Packet.Kind.BULK) {
            waitingBulk.add(packet);
        } else if (packet.sequence() < receivedCount
                || waitingFrames.putIfAbsent(packet.sequence(), packet.payload()) != null) {
            return;
        }
        waitingBytes += packet.payload().length + WAITING_FRAME_OVERHEAD_BYTES;
        for (byte[] next = takeDeliverableFrame(); next != null; next = takeDeliverableFrame()) {
            waitingBytes -= next.length + WAITING_FRAME_OVERHEAD_BYTES;
            output.add(next);
        }
        MalformedDataException.checkRange("bytes behind a missing frame", waitingBytes, 0, MAX_WAITING_BYTES);
    }

    private byte @Nullable [] takeDeliverableFrame() {
        if (!waitingBulk.isEmpty() && waitingBulk.element().sequence() <= receivedCount) {
            return waitingBulk.remove().payload();
        }
        byte[] next = waitingFrames.remove(receivedCount);
        receivedCount += next == null ? 0 : 1;
        return next;
    }
}
