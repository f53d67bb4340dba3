package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import io.edgetopk.protocol.message.Message.ReportCopies;
import io.edgetopk.protocol.message.Message.ReportCopy;
import io.edgetopk.protocol.message.Message.StreamId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Commits the {@link CopyCollector}'s copies at the start of a term. A session continues from the last committed certificate, so a
 * link's hello is held until its copies have arrived or are overdue.
 *
 * <p>A copy decodes to false counts against any other base than its own. So it is proposed only after the term's first commit,
 * before any session of its site, and if the stored certificate has the stream, sequence and digest that it extends.
 */
final class ReportRecovery {
    private final ReplicatedState state;
    private final CopyCollector collector;
    private final Admission admission;
    private final Batcher batcher;

    /** By id, oldest first. */
    private final Map<Long, SiteLink> heldLinks = new LinkedHashMap<>();

    /** A site can have two links, and its copies are proposed once. */
    private final Set<String> recoveredSiteIds = new HashSet<>();

    private int arrivedCount;
    private long releaseAtMs = Long.MAX_VALUE;

    ReportRecovery(ReplicatedState state, CopyCollector collector, Admission admission, Batcher batcher) {
        this.state = state;
        this.collector = collector;
        this.admission = admission;
        this.batcher = batcher;
    }

    /** Returns false if no copies are expected on {@code link}, so that its hello need not wait. */
    boolean holdLink(SiteLink link, long nowMs) {
        collector.removeExpired(nowMs);
        boolean hasCopies = collector.hasCopies(link.id());
        if (!hasCopies && !collector.isAwaited(link.id(), nowMs)) {
            return false;
        }
        heldLinks.put(link.id(), link);
        if (hasCopies) {
            handleCopies(link, nowMs, nowMs);
        }
        return true;
    }

    /** Call when {@code link} has ended or has a new hello. */
    void removeLink(SiteLink link) {
        heldLinks.remove(link.id());
    }

    /** Copies are collected until {@code dueMs}, unless these are the last. */
    void handleCopies(SiteLink link, long dueMs, long nowMs) {
        if (heldLinks.containsKey(link.id())) {
            releaseAtMs = Math.min(releaseAtMs, ++arrivedCount >= heldLinks.size() ? nowMs : dueMs);
        }
    }

    long getNextDeadlineMs() {
        return heldLinks.isEmpty() ? Long.MAX_VALUE : Math.min(releaseAtMs, collector.getDeadlineMs());
    }

    /** Proposes the copies that have arrived, and returns the links that need a session now. The state must be current. */
    List<SiteLink> releaseLinks(long nowMs) {
        List<SiteLink> released = new ArrayList<>();
        // The state decodes consecutive reports in parallel until one extends another, so each stream's first copy
        // comes first.
        SortedMap<Long, List<Certify>> updatesByDepth = new TreeMap<>();
        for (SiteLink link : List.copyOf(heldLinks.values())) {
            ReportCopies copies = collector.takeCopies(link.id());
            if (copies != null && isCertifiedProcess(link, copies) && recoveredSiteIds.add(link.siteId())) {
                addUpdates(link, copies, updatesByDepth);
            }
            if (copies != null || !collector.isAwaited(link.id(), nowMs)) {
                heldLinks.remove(link.id());
                released.add(link);
            }
        }
        updatesByDepth.values().forEach(updates -> updates.forEach(batcher::add));
        batcher.proposeBy(nowMs);
        arrivedCount = 0;
        releaseAtMs = Long.MAX_VALUE;
        return released.stream().filter(link -> !admission.isSuperseded(link)).toList();
    }

    /** Any other process, and any site of a restored or rebuilt cluster, must pass the checks of a session first. */
    private boolean isCertifiedProcess(SiteLink link, ReportCopies copies) {
        SiteRecord site = state.sites.find(link.siteId());
        return site != null
                && !admission.hasProposedOpen(site.id)
                && !state.rollbackCheck.isWithholding()
                && !site.isAwaited()
                && site.getState() == Answer.SiteState.ACTIVE
                && site.acceptsSession(copies.generation())
                && site.getLogId() == link.hello().logId()
                && site.getCertifiedIncarnationId() == link.hello().incarnationId();
    }

    private void addUpdates(SiteLink link, ReportCopies copies, SortedMap<Long, List<Certify>> updatesByDepth) {
        Map<Integer, Long> lastSequences = new HashMap<>();
        for (ReportCopy copy : copies.copies()) {
            RankingState ranking = state.rankings.find(copy.rankingId());
            RankedSite stored = ranking == null ? null : ranking.findSite(link.siteId());
            StreamId streamId = new StreamId(link.hello().incarnationId(), copy.streamNumber());
            if (stored == null || !stored.getStreamId().equals(streamId)) {
                continue;
            }
            long baseSequence = lastSequences.getOrDefault(copy.rankingId(), stored.getSequence());
            long depth = baseSequence - stored.getSequence();
            if (copy.sequence() == baseSequence + 1
                    && (depth > 0 || copy.baseDigest() == CertificateCodec.computeDigest(stored.getCertificate()))) {
                lastSequences.put(copy.rankingId(), copy.sequence());
                var next = new NextCertificate(
                        copy.rankingId(), streamId, copy.sequence(), RankedSite.UNKNOWN_TIME, copy.plans());
                updatesByDepth
                        .computeIfAbsent(depth, unused -> new ArrayList<>())
                        .add(new Certify(link.siteId(), copies.generation(), List.of(next), copy.diff()));
            }
        }
    }
}
