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
 * Divides one direction of a link among the rankings. A <i>part</i> is one ranking's report or plan. Small parts go at
 * once in the routine {@link Lane}. The others wait for the bulk lane, which sends one part at a time at the rate that is
 * left, by fair queueing. So a ranking with many new keys delays only itself.
 *
 * <table>
 *   <caption>States of a ranking</caption>
 *   <tr><th>state<th>its next part<th>next
 *   <tr><td>routine<td>goes at once if it is small<td>queued, with a part that is large or has more keys behind it
 *   <tr><td>queued<td>joins the queue<td>in flight, when its last part is sent
 *   <tr><td>in flight<td>joins the queue, since a routine frame could overtake the last<td>routine, when the peer has received that; queued
 * </table>
 */
public final class LinkScheduler<T> {
    /** The payload of one datagram, without the headers. */
    public static final int MAX_FRAME_BYTES = 1100;

    /** The part of the link that frames may take. The rest is for packet headers. */
    private static final double LINK_UTILIZATION = 0.85;

    /** The routine parts of one tick or round occupy the link for at most this long. */
    public static final double ROUTINE_SECONDS = 0.15;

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

    /** {@code finishTag} is the bulk lane's virtual time, in bytes, at which a fair share would have sent the part. */
    private record Waiting<T>(int channel, T part, int byteCount, long finishTag, long number) {}

    /** A ranking that is queued or in flight. */
    private static final class BulkChannel {
        int queuedCount;
        final Deque<Integer> inFlightByteCounts = new ArrayDeque<>();
        long finishTag;
    }

    private final double linkBytesPerSecond;
    private final List<Waiting<T>> routineParts = new ArrayList<>();
    private final Queue<Waiting<T>> bulkParts = new PriorityQueue<>(
            Comparator.<Waiting<T>>comparingLong(Waiting::finishTag).thenComparingLong(Waiting::number));
    private final Map<Integer, BulkChannel> bulkChannels = new HashMap<>();

    private double bytesPerSecond;
    private long inFlightBytes;
    private long virtualTime;
    private long partCount;
    private double idleAtMs = Double.NEGATIVE_INFINITY;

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
     * Adds a ranking's next part. It has at most one between two calls of {@link #takeRoutineParts}.
     *
     * @param hasMoreKeys true if another part will follow as soon as the link allows
     */
    public void addPart(int channel, T part, int byteCount, boolean hasMoreKeys) {
        if (hasMoreKeys || byteCount > getRoutineBytes() || bulkChannels.containsKey(channel)) {
            addBulkPart(channel, part, byteCount);
        } else {
            routineParts.add(new Waiting<>(channel, part, byteCount, 0, 0));
        }
    }

    /** Returns the parts to send now, in the order of their addition. If they are too many, the largest become bulk. */
    public List<T> takeRoutineParts() {

        for (long byteCount =
                        routineParts.stream().mapToLong(Waiting::byteCount).sum();
                byteCount > getRoutineBytes(); ) {
            Waiting<T> largest = Collections.max(routineParts, Comparator.comparingInt(Waiting::byteCount));
            routineParts.removeIf(waiting -> waiting.channel() == largest.channel());
            addBulkPart(largest.channel(), largest.part(), largest.byteCount());
            byteCount -= largest.byteCount();
        }
        List<T> parts = routineParts.stream().map(Waiting::part).toList();
        routineParts.clear();
        return parts;
    }

    /** Charges a routine frame to the link. It delays the bulk lane by one part at most, so that the lane never starves. */
    public void recordRoutineFrame(int byteCount, long nowMs) {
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

    /** Returns true if a ranking's next part would only wait behind its earlier ones, at either end, and be old when it is used. */
    public boolean isChannelFull(int channelId) {
        BulkChannel channel = bulkChannels.get(channelId);
        return channel != null && channel.queuedCount + channel.inFlightByteCounts.size() >= MAX_CHANNEL_PARTS;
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

    private void addBulkPart(int channelId, T part, int byteCount) {
        BulkChannel channel = bulkChannels.computeIfAbsent(channelId, id -> new BulkChannel());
        channel.queuedCount++;
        channel.finishTag = Math.max(channel.finishTag, virtualTime) + byteCount;
        bulkParts.add(new Waiting<>(channelId, part, byteCount, channel.finishTag, partCount++));
    }

    /** Returns how many bytes the routine parts of one tick or round may have together. */
    public double getRoutineBytes() {
        return Math.min(bytesPerSecond, Math.max(MAX_FRAME_BYTES, ROUTINE_SECONDS * linkBytesPerSecond));
    }

    private double getDurationMs(int byteCount) {
        return 1000.0 * byteCount / bytesPerSecond;
    }
}
