package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.link.Fragments;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.link.LinkScheduler;
import io.edgetopk.protocol.link.MessageSender;
import io.edgetopk.protocol.message.Message.Bulk;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.StatusChange;
import io.edgetopk.protocol.message.TickTimeCoder;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the certificates of one session into frames, in the lanes that its {@link LinkScheduler} chooses. */
final class ReportSender {
    /** The diffs of several rankings, encoded together. */
    private record Group(List<ReportPart> parts, Payload payload) {}

    private final long sessionNumber;
    private final TickTimeCoder timeCoder;
    private final LinkScheduler<ReportPart> scheduler;
    private final KeyNames names;
    private final Map<RecordProjection, Integer> projectionGroups = new HashMap<>();
    /** True from a tick's first frame until its last. */
    private boolean isSendingTick;

    ReportSender(long sessionNumber, long startMs, LinkScheduler<ReportPart> scheduler, KeyNames names) {
        this.sessionNumber = sessionNumber;
        this.scheduler = scheduler;
        this.names = names;
        timeCoder = new TickTimeCoder(startMs);
    }

    /** The replies of rounds go first. No live answer waits for the keys of an internal ranking, so they never take the routine lane. */
    void addPart(ReportPart part) {
        Payload payload = part.result().payload();
        scheduler.addPart(
                part.source().index,
                part.sealTick() == null
                        ? -1
                        : projectionGroups.computeIfAbsent(part.getProjection(), unused -> projectionGroups.size()),
                part,
                estimateByteCount(payload),
                part.result().hasWaitingKeys()
                        || (part.source().ranking.isInternal()
                                && !payload.keys().isEmpty()));
    }

    /** Sends the routine parts. If {@code isTick}, the first frame announces {@code tick}, even without a part. */
    void sendRoutineParts(
            Tick tick,
            boolean isTick,
            boolean isScheduled,
            @Nullable StatusChange status,
            long nowMs,
            MessageSender link) {
        List<ReportPart> parts = sortForSharing(scheduler.takeRoutineParts(nowMs));
        List<Group> groups = new ArrayList<>();
        if (!parts.isEmpty()) {
            addGroups(parts, groups);
        }
        // An empty frame reveals the loss of a tick's last large one, and costs less than a second copy.
        boolean hasPacedParts = scheduler.getNextRoutineMs() != Long.MAX_VALUE;
        boolean endsTick = (isTick || isSendingTick) && !hasPacedParts;
        isSendingTick = (isTick || isSendingTick) && hasPacedParts;
        // A round waits for a reply or an extra cut, and a repair would take a round trip.
        boolean sendsCopies = !(isTick ? isScheduled : endsTick)
                && !hasPacedParts
                && groups.stream()
                                .mapToInt(group -> estimateByteCount(group.payload()))
                                .sum()
                        <= Fragments.MAX_COPIED_BYTES;
        // A timeout reveals the loss of a scheduled tick's first frame, and each of its frames announces the next.
        boolean isExpected = isTick && isScheduled;
        if ((isTick && groups.isEmpty())
                || (endsTick && !sendsCopies && !isExpected && groups.size() > (isTick ? 1 : 0))) {
            groups.add(new Group(List.of(), new Payload(new byte[0], List.of())));
        }
        for (int index = 0; index < groups.size(); index++) {
            boolean announcesTick = isTick && index == 0;
            Report report = createReport(
                    groups.get(index), Lane.ROUTINE, tick, announcesTick, announcesTick ? status : null, nowMs);
            boolean isLast = index == groups.size() - 1;
            boolean isLossDetected = isExpected || hasPacedParts || !isLast;
            Delivery delivery =
                    !isLossDetected || sendsCopies ? Delivery.URGENT : isLast ? Delivery.ROUTINE : Delivery.CONTINUED;
            scheduler.recordRoutineFrame(
                    Fragments.estimateLinkBytes(link.sendMessage(report, delivery), delivery), nowMs);
        }
    }

    void sendBulkParts(Tick tick, long nowMs, MessageSender link) {
        scheduler.sendBulkParts(nowMs, part -> {
            Report report = createReport(
                    new Group(List.of(part), part.result().payload()), Lane.BULK, tick, false, null, nowMs);
            int byteCount = link.sendMessage(new Bulk(sessionNumber, tick.timeMs(), report), Delivery.BULK);
            part.source().measureCompression(part.result().payload().keys(), byteCount);
            return byteCount;
        });
    }

    /** Splits {@code parts} until each group fits one datagram. */
    private void addGroups(List<ReportPart> parts, List<Group> groups) {
        Payload payload = parts.size() == 1 ? parts.get(0).result().payload() : DiffCodec.encode(getSteps(parts));
        if (parts.size() == 1 || estimateByteCount(payload) + parts.size() <= LinkScheduler.MAX_FRAME_BYTES) {
            groups.add(new Group(parts, payload));
        } else {
            int splitIndex = findSplitIndex(parts);
            addGroups(parts.subList(0, splitIndex), groups);
            addGroups(parts.subList(splitIndex, parts.size()), groups);
        }
    }

    /** Rankings of one projection share their increments, and consecutive indexes their header. */
    private static List<ReportPart> sortForSharing(List<ReportPart> parts) {
        List<RecordProjection> projections =
                parts.stream().map(ReportPart::getProjection).distinct().toList();
        return parts.stream()
                .sorted(Comparator.<ReportPart>comparingInt(part -> projections.indexOf(part.getProjection()))
                        .thenComparingInt(part -> part.source().index))
                .toList();
    }

    /** Returns the boundary of two projections that is nearest to the middle, or the middle if there is none. */
    private static int findSplitIndex(List<ReportPart> parts) {
        int middle = parts.size() / 2;
        return IntStream.range(1, parts.size())
                .filter(index -> !parts.get(index)
                        .getProjection()
                        .equals(parts.get(index - 1).getProjection()))
                .boxed()
                .min(Comparator.comparingInt(index -> Math.abs(index - middle)))
                .orElse(middle);
    }

    private Report createReport(
            Group group, Lane lane, Tick tick, boolean isTick, @Nullable StatusChange status, long nowMs) {
        List<ReportPart> parts = group.parts();
        List<Key> keys = group.payload().keys();
        byte[] keyNames = names.encodeKeys(keys, lane, scheduler.hasAllBulkArrived(), nowMs);
        parts.forEach(part -> part.source().handleSent());
        if (WireAccounting.isEnabled()) {
            var unused = DiffCodec.encode(
                    getSteps(parts),
                    index -> WireAccounting.selectRanking(
                            parts.get(index).source().ranking.id()));
            parts.forEach(part -> WireAccounting.addKeyNames(
                    part.source().ranking.id(),
                    WireAccounting.Cause.KEY_NAME_UP,
                    part.result().payload().keys().size(),
                    keys.size(),
                    keyNames));
        }
        return new Report(
                isTick,
                isTick ? timeCoder.encode(tick.timeMs()) : 0,
                parts.stream().map(part -> part.createHeader(tick)).toList(),
                status,
                keyNames,
                parts.isEmpty() ? List.of() : List.of(group.payload().bytes()));
    }

    private int estimateByteCount(Payload payload) {
        return payload.bytes().length + names.estimateByteCount(payload.keys(), scheduler.hasAllBulkArrived());
    }

    private static List<DiffCodec.Step> getSteps(List<ReportPart> parts) {
        return parts.stream().map(part -> part.result().step()).toList();
    }
}
