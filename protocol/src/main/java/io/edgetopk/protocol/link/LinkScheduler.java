package io.edgetopk.protocol.link;

import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToIntFunction;

/**
 * Divides one direction of a link among the rankings. A <i>part</i> is one ranking's report or plan. Small parts take the routine
 * {@link Lane}, at once or in bursts at the link's rate. The others wait for the bulk lane, which sends one part at a time at the rate that is
 * left, by fair queueing. So a ranking with many new keys delays only itself.
 *
 * <table>
 *   <caption>States of a ranking</caption>
 *   <tr><th>state<th>its next part<th>next
 *   <tr><td>routine<td>is routine if it is small<td>queued, with a part that is large or has more keys behind it
 *   <tr><td>queued<td>joins the queue<td>in flight, when its last part is sent
 *   <tr><td>in flight<td>joins the queue, since a routine frame could overtake the last<td>routine, when the peer has received that; queued
 * </table>
 */
public final class LinkScheduler<T> {
    /** The payload of one datagram, without the headers. */
    public static final int MAX_FRAME_BYTES = 1100;

    /** The part of the link that frames may take. The rest is for packet headers. */
    private static final double LINK_UTILIZATION = 0.85;

    /** One burst of routine parts occupies the link for this long and one frame. A slow link's queue holds no more. */
    public static final double ROUTINE_SECONDS = 0.15;
    /** All waiting routine parts occupy the link for at most this long. A tick of 100 rankings takes half of it on 256 kbit/s. */
    private static final double MAX_ROUTINE_SECONDS = 0.6;

    /** A bulk part should occupy the link for this long. Without datagrams, routine frames wait behind one. */
    private static final double BULK_SECONDS = 0.4;

    /** Under the leader's limit a part may last longer, because each has a fixed cost there. */
    private static final double LIMITED_BULK_SECONDS = 2;

    /** Compressing the keys of such a part takes a few milliseconds, during which a site acknowledges nothing. */
    private static final int MAX_BULK_BYTES = 1 << 17;

    /** The bulk lane stops with this much unacknowledged, as on a link that is slower than stated. It exceeds any round trip. */
    private static final double MAX_IN_FLIGHT_SECONDS = 2;

    /** The second part fills the link during the round trip of the first, and is not blocked by one lost acknowledgement. */
    private static final int MAX_CHANNEL_PARTS = 2;

    /** The lowest {@code priority} goes first. In the bulk lane it is the virtual time, in bytes, at which a fair share would have sent the part. */
    private record Waiting<T>(int channel, T part, int byteCount, long priority, long number) {}

    /** A ranking that is queued or in flight. */
    private static final class BulkChannel {
        int queuedCount;
        final Deque<Integer> inFlightByteCounts = new ArrayDeque<>();
        long finishTag;

        /** True if its last part is here only to follow an earlier one. */
        boolean isDraining;
    }

    private final double linkBytesPerSecond;
    private final List<Waiting<T>> routineParts = new ArrayList<>();
    private final Comparator<Waiting<T>> order =
            Comparator.<Waiting<T>>comparingLong(Waiting::priority).thenComparingLong(Waiting::number);
    private final Queue<Waiting<T>> bulkParts = new PriorityQueue<>(order);
    private final Map<Integer, BulkChannel> bulkChannels = new HashMap<>();

    private double bytesPerSecond;
    private long inFlightBytes;
    private long virtualTime;
    private long partCount;
    private double idleAtMs = Double.NEGATIVE_INFINITY;
    private double routineIdleAtMs = Double.NEGATIVE_INFINITY;
    private boolean hasPacedParts;

    public LinkScheduler(int linkBytesPerSecond) {
        this.linkBytesPerSecond = LINK_UTILIZATION * linkBytesPerSecond;
        bytesPerSecond = this.linkBytesPerSecond;
    }

    public void setRateLimit(int limitBytesPerSecond) {
        bytesPerSecond = Math.min(linkBytesPerSecond, limitBytesPerSecond);
    }

    public double getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Returns how many bytes of new keys one part should have at most. */
    public int getPartBytes() {
        return (int) Math.ceil(Math.min(
                MAX_BULK_BYTES, Math.min(BULK_SECONDS * linkBytesPerSecond, LIMITED_BULK_SECONDS * bytesPerSecond)));
    }

    /**
     * Adds a ranking's next part. The parts of one channel are sent in the order of their addition.
     *
     * @param group parts with equal values are sent together if they can be, and smaller values first
     * @param isBulk true if the part takes the bulk lane whatever its size
     */
    public void addPart(int channel, int group, T part, int byteCount, boolean isBulk) {
        // A large part would delay the small ones, on the link and by its losses.
        long priority = byteCount > MAX_FRAME_BYTES ? (long) byteCount << Integer.SIZE : group;
        for (Waiting<T> earlier : routineParts) {
            priority = earlier.channel() == channel ? Math.max(priority, earlier.priority()) : priority;
        }
        routineParts.add(new Waiting<>(channel, part, byteCount, priority, partCount++));
        BulkChannel existing = bulkChannels.get(channel);
        if (existing != null) {
            existing.isDraining = !isBulk;
        }
        if (isBulk || byteCount > getMaxRoutinePartBytes() || existing != null) {
            moveToBulkLane(channel);
        }
    }

    /** Returns the routine parts that the link takes now. If they would occupy it for too long, the largest become bulk. */
    public List<T> takeRoutineParts(long nowMs) {
        // Routine frames are delivered in order, so each datagram of a large part can delay a live ranking by a repair.
        while (sumRoutineBytes(0) > getMaxRoutineBytes()
                || sumRoutineBytes(MAX_FRAME_BYTES) > getMaxRoutinePartBytes()) {
            moveToBulkLane(Collections.max(routineParts, Comparator.comparingInt(Waiting::byteCount))
                    .channel());
        }
        routineParts.sort(order);
        double backlogBytes = Math.max(0, routineIdleAtMs - nowMs) * linkBytesPerSecond / 1000;
        int takenCount = 0;
        for (Waiting<T> waiting : routineParts) {
            backlogBytes += waiting.byteCount();
            if (backlogBytes > getMaxRoutinePartBytes() && (takenCount > 0 || nowMs < getRoutineDrainedMs())) {
                break;
            }
            takenCount++;
        }
        List<Waiting<T>> taken = routineParts.subList(0, takenCount);
        List<T> parts = taken.stream().map(Waiting::part).toList();
        taken.clear();
        hasPacedParts = !routineParts.isEmpty();
        return parts;
    }

    /** Returns when to call {@link #takeRoutineParts} for the parts that its last call has left, or {@link Long#MAX_VALUE}. */
    public long getNextRoutineMs() {
        return hasPacedParts ? getRoutineDrainedMs() : Long.MAX_VALUE;
    }

    /** Charges a routine frame to the link. It delays the bulk lane by one part at most, so that the lane never starves. */
    public void recordRoutineFrame(int byteCount, long nowMs) {
        routineIdleAtMs = Math.max(routineIdleAtMs, (double) nowMs) + 1000.0 * byteCount / linkBytesPerSecond;
        double startMs = Math.max(idleAtMs, (double) nowMs);
        idleAtMs = Math.max(
                startMs, Math.min(startMs + getDurationMs(byteCount), nowMs + getDurationMs(2 * getPartBytes())));
    }

    /** Passes each bulk part that is due to {@code sender}, which returns the length of its frame. */
    public void sendBulkParts(long nowMs, ToIntFunction<T> sender) {
        while (nowMs >= getNextDeadlineMs()) {
            Waiting<T> next = bulkParts.remove();
            BulkChannel channel = Objects.requireNonNull(bulkChannels.get(next.channel()));
            channel.queuedCount--;

            virtualTime += next.byteCount() / (bulkParts.size() + 1);
            int byteCount = sender.applyAsInt(next.part());
            channel.inFlightByteCounts.add(byteCount);
            inFlightBytes += byteCount;
            idleAtMs = Math.max(idleAtMs, (double) nowMs) + getDurationMs(byteCount);
        }
    }

    /** Records that the peer has accepted a ranking's oldest bulk frame in flight. */
    public void handleBulkReceived(int channelId) {
        BulkChannel channel = bulkChannels.get(channelId);
        if (channel == null || channel.inFlightByteCounts.isEmpty()) {
            throw new MalformedDataException("the peer acknowledges a bulk frame that was not sent");
        }
        inFlightBytes -= channel.inFlightByteCounts.remove();
        if (channel.inFlightByteCounts.isEmpty() && channel.queuedCount == 0) {
            bulkChannels.remove(channelId);
        }
    }

    /**
     * Returns true if a ranking's next part would only wait behind its earlier ones, at either end, and be old when it is used. A ranking
     * without further keys waits until it can return to the routine lane, which it never would while acknowledgements take over a tick.
     */
    public boolean isChannelFull(int channelId) {
        BulkChannel channel = bulkChannels.get(channelId);
        return channel != null
                && (channel.isDraining || channel.queuedCount + channel.inFlightByteCounts.size() >= MAX_CHANNEL_PARTS);
    }

    public boolean hasAllBulkArrived() {
        return inFlightBytes == 0;
    }

    /** Returns when the link will have carried all that was sent. */
    public long getIdleAtMs() {
        return (long) idleAtMs;
    }

    /** Returns when a bulk part is due, or {@link Long#MAX_VALUE} if none is queued or the peer must acknowledge first. */
    public long getNextDeadlineMs() {
        return bulkParts.isEmpty() || inFlightBytes > MAX_IN_FLIGHT_SECONDS * linkBytesPerSecond
                ? Long.MAX_VALUE
                : getIdleAtMs();
    }

    private void moveToBulkLane(int channelId) {
        BulkChannel channel = bulkChannels.computeIfAbsent(channelId, id -> new BulkChannel());
        for (Waiting<T> waiting : routineParts) {
            if (waiting.channel() == channelId) {
                channel.queuedCount++;
                channel.finishTag = Math.max(channel.finishTag, virtualTime) + waiting.byteCount();
                bulkParts.add(
                        new Waiting<>(channelId, waiting.part(), waiting.byteCount(), channel.finishTag, partCount++));
            }
        }
        routineParts.removeIf(waiting -> waiting.channel() == channelId);
    }

    /** Returns how many bytes of routine parts go without pacing. */
    public double getRoutineBytes() {
        return Math.min(bytesPerSecond, Math.max(MAX_FRAME_BYTES, ROUTINE_SECONDS * linkBytesPerSecond));
    }

    /** Returns the bytes of the waiting routine parts that are larger than {@code minByteCount}. */
    private long sumRoutineBytes(int minByteCount) {
        return routineParts.stream()
                .mapToLong(Waiting::byteCount)
                .filter(byteCount -> byteCount > minByteCount)
                .sum();
    }

    private double getMaxRoutinePartBytes() {
        return Math.min(bytesPerSecond, ROUTINE_SECONDS * linkBytesPerSecond + MAX_FRAME_BYTES);
    }

    private double getMaxRoutineBytes() {
        return Math.min(bytesPerSecond, MAX_ROUTINE_SECONDS * linkBytesPerSecond + MAX_FRAME_BYTES);
    }

    /** Returns when the link will have carried the routine frames. */
    private long getRoutineDrainedMs() {
        return (long) routineIdleAtMs;
    }

    private double getDurationMs(int byteCount) {
        return 1000.0 * byteCount / bytesPerSecond;
    }
}
