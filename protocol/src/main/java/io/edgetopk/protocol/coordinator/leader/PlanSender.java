package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.link.Fragments;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.link.LinkScheduler;
import io.edgetopk.protocol.message.Message.Bulk;
import io.edgetopk.protocol.message.Message.CountQuery;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.RankingPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Turns the plans of one session into frames, in the lanes that its {@link LinkScheduler} chooses. */
final class PlanSender {
    /** A plan {@code isAwaited} if it starts a round or releases a held cut. */
    private record Part(int rankingIndex, int rankingId, Payload plan, int byteCount, boolean isAwaited) {}

    /** Count queries take at most this share of the link, in bursts of this share of a second. */
    private static final double QUERY_SHARE = 0.25;

    private final SiteLink link;
    private final long sessionNumber;
    private final Supplier<KeyNames> names;
    private final LinkScheduler<Part> scheduler;

    /** The indexes of the rankings whose latest limits hold the cut. */
    private final Set<Integer> holdingIndexes = new HashSet<>();

    /** When the queries that were sent would have ended at their share of the link. */
    private double queriesEndMs = Double.NEGATIVE_INFINITY;

    PlanSender(SiteLink link, long sessionNumber, Supplier<KeyNames> names) {
        this.link = link;
        this.sessionNumber = sessionNumber;
        this.names = names;
        scheduler = new LinkScheduler<>(link.hello().linkBytesPerSecond());
    }

    /** No live answer waits for the keys of a ranking that {@code isInternal}, so they never take the routine lane. */
    void addPlan(int rankingIndex, int rankingId, boolean isInternal, Payload plan) {
        boolean wasHeld = holdingIndexes.contains(rankingIndex);
        PlanCodec.readLimits(plan).ifPresent(limits -> {
            if (limits.holdCut()) {
                holdingIndexes.add(rankingIndex);
            } else {
                holdingIndexes.remove(rankingIndex);
            }
        });
        Part part = new Part(
                rankingIndex,
                rankingId,
                plan,
                plan.bytes().length + names.get().estimateByteCount(plan.keys(), scheduler.hasAllBulkArrived()),
                PlanCodec.isUrgent(plan) || (wasHeld && !holdingIndexes.contains(rankingIndex)));
        scheduler.addPart(
                rankingIndex,
                part.isAwaited() ? 0 : 1,
                part,
                part.byteCount(),
                isInternal && !plan.keys().isEmpty());
    }

    /** Returns false if earlier queries have used their share of the link, or if this one could not arrive in time. */
    boolean trySendQuery(CountQuery query, long nowMs, Output output) {
        double msPerByte = 1000.0 / link.hello().linkBytesPerSecond();
        if (queriesEndMs > nowMs + 1000 || query.key().getLength() * msPerByte > CountCollector.TIMEOUT_MS) {
            return false;
        }
        int byteCount = link.send(query, Delivery.URGENT, output);
        scheduler.recordRoutineFrame(byteCount, nowMs);
        queriesEndMs = Math.max(queriesEndMs, (double) nowMs) + byteCount * msPerByte / QUERY_SHARE;
        return true;
    }

    void handleBulkReceived(int rankingIndex) {
        scheduler.handleBulkReceived(rankingIndex);
    }

    long getNextDeadlineMs() {
        return Math.min(scheduler.getNextRoutineMs(), scheduler.getNextDeadlineMs());
    }

    /** Sends the plans that are due, the routine ones in frames that each fit a datagram. */
    void sendDuePlans(long nowMs, Output output) {
        List<Part> frame = new ArrayList<>();
        for (Part part : scheduler.takeRoutineParts(nowMs)) {
            int frameBytes = frame.stream().mapToInt(Part::byteCount).sum();
            if (!frame.isEmpty() && frameBytes + part.byteCount() > LinkScheduler.MAX_FRAME_BYTES) {
                sendRoutineFrame(frame, nowMs, output);
                frame.clear();
            }
            frame.add(part);
        }
        if (!frame.isEmpty()) {
            sendRoutineFrame(frame, nowMs, output);
        }
        scheduler.sendBulkParts(
                nowMs,
                part -> link.send(
                        new Bulk(sessionNumber, 0, createUpdate(List.of(part), Lane.BULK, nowMs)),
                        Delivery.BULK,
                        output));
    }

    private void sendRoutineFrame(List<Part> parts, long nowMs, Output output) {
        boolean isUrgent = parts.stream().anyMatch(Part::isAwaited);
        Delivery delivery = isUrgent ? Delivery.URGENT : Delivery.ROUTINE;
        int byteCount = link.send(createUpdate(parts, Lane.ROUTINE, nowMs), delivery, output);
        scheduler.recordRoutineFrame(Fragments.estimateLinkBytes(byteCount, delivery), nowMs);
    }

    private PlanUpdate createUpdate(List<Part> parts, Lane lane, long nowMs) {
        List<Key> keys =
                parts.stream().flatMap(part -> part.plan().keys().stream()).toList();
        byte[] keyNames = names.get().encodeKeys(keys, lane, scheduler.hasAllBulkArrived(), nowMs);
        parts.forEach(part -> WireAccounting.addKeyNames(
                part.rankingId(),
                WireAccounting.Cause.KEY_NAME_DOWN,
                part.plan().keys().size(),
                keys.size(),
                keyNames));
        return new PlanUpdate(
                parts.stream()
                        .map(part -> new RankingPlan(
                                part.rankingIndex(),
                                part.plan().keys().size(),
                                part.plan().bytes()))
                        .toList(),
                keyNames);
    }
}
