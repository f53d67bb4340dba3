package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.link.LinkScheduler;
import io.edgetopk.protocol.link.MessageSender;
import io.edgetopk.protocol.message.Message.Bulk;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.TickTimeCoder;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the certificates of one session into frames, in the lanes that its {@link LinkScheduler} chooses. */
final class ReportSender {
    /** The diffs of several rankings, encoded together. */
    private record Group(List<ReportPart> parts, Payload payload) {}

    private final long sessionNumber;
    private final TickTimeCoder timeCoder;
    private final LinkScheduler<ReportPart> scheduler;
    private final KeyNames names;

    ReportSender(long sessionNumber, long startMs, LinkScheduler<ReportPart> scheduler, KeyNames names) {
        this.sessionNumber = sessionNumber;
        this.scheduler = scheduler;
        this.names = names;
        timeCoder = new TickTimeCoder(startMs);
    }

    void addPart(ReportPart part) {
        scheduler.addPart(
                part.source().index,
                part,
                estimateByteCount(part.result().payload()),
                part.result().hasWaitingKeys());
    }

    /** Sends the routine parts. If {@code isTick}, the first frame announces {@code tick}, even without a part. */
    void sendRoutineParts(Tick tick, boolean isTick, @Nullable SiteStatus status, long nowMs, MessageSender link) {
        // A ranking in which nothing expires gives the increments that predict the others' counts.
        List<ReportPart> parts = scheduler.takeRoutineParts().stream()
                .sorted(Comparator.comparing(
                        part -> part.result().step().draft().expiredShare() > 0))
                .toList();
        List<Group> groups = new ArrayList<>();
        if (!parts.isEmpty()) {
            addGroups(parts, groups);
        } else if (isTick) {
            groups.add(new Group(parts, new Payload(new byte[0], List.of())));
        }
        for (int index = 0; index < groups.size(); index++) {
            boolean announcesTick = isTick && index == 0;
            Report report = createReport(
                    groups.get(index), Lane.ROUTINE, tick, announcesTick, announcesTick ? status : null, nowMs);
            // The leader detects the loss of a tick's first frame by its timeout, and that of any other but the last by
            // the gap.
            boolean isLossDetected = announcesTick || index < groups.size() - 1;
            scheduler.recordRoutineFrame(
                    link.sendMessage(report, isLossDetected ? Delivery.ROUTINE : Delivery.URGENT), nowMs);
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

    /** Halves {@code parts} until each group fits one datagram. */
    private void addGroups(List<ReportPart> parts, List<Group> groups) {
        Payload payload = parts.size() == 1 ? parts.get(0).result().payload() : DiffCodec.encode(getSteps(parts));
        if (parts.size() == 1 || estimateByteCount(payload) + parts.size() <= LinkScheduler.MAX_FRAME_BYTES) {
            groups.add(new Group(parts, payload));
        } else {
            addGroups(parts.subList(0, parts.size() / 2), groups);
            addGroups(parts.subList(parts.size() / 2, parts.size()), groups);
        }
    }

    private Report createReport(
            Group group, Lane lane, Tick tick, boolean isTick, @Nullable SiteStatus status, long nowMs) {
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
