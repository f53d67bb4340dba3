package io.edgetopk.protocol.coordinator.state;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateUpdate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.DiffDecoder;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies consecutive reports of one batch. Those that extend different certificates are decoded in parallel, which changes no
 * state. They are then stored or rejected in the order of the log, so the result does not depend on the threads.
 */
final class ReportApplier {
    /** More tasks than cores only add overhead. */
    private static final int MAX_TASK_COUNT = 16;

    /** Reports are decoded and stored in chunks of about this many entries, so that a chunk reuses the buffers that the last has replaced. */
    private static final int CHUNK_ENTRY_COUNT = 1 << 18;

    private record StreamKey(String siteId, int rankingId) {}

    /** One report, with what it extends and what it gives. */
    private static final class PendingReport {
        final Certify certify;
        final SiteRecord site;
        final List<DiffDecoder.Base> bases = new ArrayList<>();
        int baseEntryCount;
        List<CertificateUpdate> updates = List.of();

        @Nullable
        String error;

        PendingReport(Certify certify, SiteRecord site) {
            this.certify = certify;
            this.site = site;
        }

        void decode(DiffDecoder decoder) {
            try {
                updates = decoder.decode(bases, certify.diffs());
            } catch (MalformedDataException exception) {
                error = String.valueOf(exception.getMessage());
            }
        }
    }

    private final ReplicatedState state;
    private final ParallelRunner runner;
    private final Map<String, String> rejectedSites;
    private final Set<String> outdatedSites;
    private final List<PendingReport> reports = new ArrayList<>();
    private final Set<StreamKey> pendingStreams = new HashSet<>();

    /** What the limit on entries leaves, while reports are being stored. */
    private long freeUnits;

    /** {@code rejectedSites} and {@code outdatedSites} receive those parts of the {@link ReplicatedState.Result}. */
    ReportApplier(
            ReplicatedState state,
            ParallelRunner runner,
            Map<String, String> rejectedSites,
            Set<String> outdatedSites) {
        this.state = state;
        this.runner = runner;
        this.rejectedSites = rejectedSites;
        this.outdatedSites = outdatedSites;
    }

    /** Drops the report if all its rankings are gone, or the site has been merged or reset or has lost the labels of one, while it was queued. */
    void addReport(Certify certify, SiteRecord site) {
        List<RankingState> rankings = findRankings(certify);
        boolean isDeleted = rankings.isEmpty()
                && certify.certificates().stream().noneMatch(next -> state.rankings.deleted.contains(next.rankingId()));
        if (isDeleted
                || !site.lifecycle.acceptsReports()
                || !rankings.stream().allMatch(ranking -> ranking.selectsSite(site))) {
            return;
        }
        List<StreamKey> streams = certify.certificates().stream()
                .map(next -> new StreamKey(site.id, next.rankingId()))
                .toList();
        if (streams.stream().anyMatch(pendingStreams::contains)) {
            applyReports();
        }
        rankings.forEach(ranking -> ranking.needsVerification = true);
        PendingReport report = new PendingReport(certify, site);
        try {
            checkRange("generation", certify.generation(), site.generation, site.generation);
            certify.certificates().forEach(next -> addBase(report, next));
            pendingStreams.addAll(streams);
            reports.add(report);
        } catch (MalformedDataException exception) {
            if (!recordIfOutdated(report)) {
                rejectedSites.putIfAbsent(site.id, String.valueOf(exception.getMessage()));
            }
        }
    }

    void applyReports() {
        List<DiffDecoder> decoders = Stream.generate(() -> new DiffDecoder(state.rowPool))
                .limit(Math.min(MAX_TASK_COUNT, reports.size()))
                .toList();
        freeUnits = reports.isEmpty() ? 0 : state.rankings.getFreeUnits();
        for (int start = 0; start < reports.size(); ) {
            int end = start;
            for (long entryCount = 0; end < reports.size() && entryCount < CHUNK_ENTRY_COUNT; end++) {
                entryCount += reports.get(end).baseEntryCount;
            }
            List<PendingReport> chunk = reports.subList(start, end);
            decodeReports(chunk, decoders);
            for (PendingReport report : chunk) {
                storeOrReject(report);
                report.updates.forEach(update -> update.certificate().releaseEntries());
            }
            start = end;
        }
        reports.clear();
        pendingStreams.clear();
    }

    /** Each task takes the next report when it is free, because reports differ in size. */
    private void decodeReports(List<PendingReport> chunk, List<DiffDecoder> decoders) {
        AtomicInteger nextIndex = new AtomicInteger();
        runner.runAll(decoders.stream()
                .limit(chunk.size())
                .<Runnable>map(decoder -> () -> {
                    for (int index = nextIndex.getAndIncrement();
                            index < chunk.size();
                            index = nextIndex.getAndIncrement()) {
                        chunk.get(index).decode(decoder);
                    }
                })
                .toList());
    }

    private void storeOrReject(PendingReport report) {
        if (recordIfOutdated(report)) {
            return;
        } else if (listsLogOfOtherReceiver(report)) {
            // The next session brings the site the catalog, by which it drops those counts.
            outdatedSites.add(report.site.id);
            endStreams(report.certify);
            return;
        }
        long addedUnits = 0;
        for (int index = 0; index < report.updates.size(); index++) {
            addedUnits += computeAddedUnits(report, index);
        }
        if (addedUnits > Math.max(0, freeUnits)) {
            dropOversizedReport(report);
            return;
        }
        String error = report.error == null ? storeCertificates(report) : report.error;
        if (error != null) {
            rejectedSites.putIfAbsent(report.site.id, error);
            endStreams(report.certify);
        }
        freeUnits = error == null ? freeUnits - addedUnits : state.rankings.getFreeUnits();
    }

    private boolean listsLogOfOtherReceiver(PendingReport report) {
        return report.updates.stream()
                .anyMatch(update -> !state.merges.mayCount(
                        report.site, update.certificate().coverage().mergedLogs()));
    }

    /** Returns by how many units certificate {@code index} of {@code report} exceeds the one that it replaces. */
    private int computeAddedUnits(PendingReport report, int index) {
        RankingState ranking = findRanking(report, index);
        return ranking == null
                ? 0
                : report.updates.get(index).certificate().getCapacityUnits()
                        - ranking.getSite(report.site.id).certificate.getCapacityUnits();
    }

    /**
     * {@link EntryGrants} cannot foresee a new site, a lower limit or a plan in flight. The site's next session continues from
     * its stored certificates, with the present capacities. If it has to shrink a certificate itself, each session could end
     * before that report, so the rankings that have grown lose half of their shares until there is room.
     */
    private void dropOversizedReport(PendingReport report) {
        outdatedSites.add(report.site.id);
        if (state.rankings.getAll().stream().anyMatch(ranking -> ranking.exceedsShare(report.site.id))) {
            for (int index = 0; index < report.updates.size(); index++) {
                RankingState ranking = findRanking(report, index);
                if (ranking != null && computeAddedUnits(report, index) > 0) {
                    ranking.entryShare -= ranking.entryShare / 2;
                    ranking.needsVerification = true; // A restored snapshot would have scopes of the new share.
                }
            }
        }
    }

    private @Nullable RankingState findRanking(PendingReport report, int index) {
        return state.rankings.find(report.certify.certificates().get(index).rankingId());
    }

    /**
     * The state ends a stream without telling the site: when the window of an unreachable site expires, when a merge
     * ends its generation, when its handles are exhausted, or when a deleted ranking is forgotten. Returns true if that explains why {@code report} cannot be stored.
     */
    private boolean recordIfOutdated(PendingReport report) {
        boolean isOutdated = report.certify.generation() < report.site.generation;
        for (int index = 0; index < report.certify.certificates().size(); index++) {
            NextCertificate next = report.certify.certificates().get(index);
            StreamEnd end = findStreamEnd(report.site.id, next.rankingId());
            isOutdated |= end == null;
            if (end != null && end.sequence() == 0) {
                isOutdated |= next.sequence() > 1
                        || (index < report.updates.size()
                                && report.updates
                                                .get(index)
                                                .certificate()
                                                .coverage()
                                                .windowStartMs()
                                        < end.certificate().coverage().windowStartMs());
            }
        }
        if (isOutdated && !rejectedSites.containsKey(report.site.id)) {
            outdatedSites.add(report.site.id);
        }
        return isOutdated;
    }

    /** Returns null once a deleted ranking is forgotten. */
    private @Nullable StreamEnd findStreamEnd(String siteId, int rankingId) {
        RankingState ranking = state.rankings.find(rankingId);
        if (ranking != null) {
            return ranking.getSite(siteId).getStreamEnd();
        }
        return state.rankings.deleted.contains(rankingId)
                ? state.rankings.deleted.getStreamEnds(rankingId).getOrDefault(siteId, StreamEnd.NONE)
                : null;
    }

    private void addBase(PendingReport report, NextCertificate next) {
        RankingState ranking = state.rankings.find(next.rankingId());
        StreamEnd end = findStreamEnd(report.site.id, next.rankingId());
        if (end == null) {
            throw new MalformedDataException("ranking id=" + next.rankingId() + " no longer exists");
        }
        Certificate base = end.getBase(next);
        report.baseEntryCount += base.entries().size();
        report.bases.add(new DiffDecoder.Base(
                base,
                next.adoptedPlans(),
                ranking == null
                        ? UnaryOperator.identity()
                        : ranking.getVerifier().getKeyTable()::intern));
    }

    /** Returns why the report is invalid, or null. */
    private @Nullable String storeCertificates(PendingReport report) {
        try {
            // An earlier report can have ended the generation of a site that was merged into its sender.
            checkRange("generation", report.certify.generation(), report.site.generation, report.site.generation);
            for (int index = 0; index < report.updates.size(); index++) {
                NextCertificate next = report.certify.certificates().get(index);
                CertificateUpdate update = report.updates.get(index);
                RankingState ranking = state.rankings.find(next.rankingId());
                if (ranking == null) {
                    state.rankings.deleted.putStreamEnd(
                            next.rankingId(),
                            report.site.id,
                            new StreamEnd(next.streamId(), next.sequence(), update.certificate()));
                } else {
                    List<Coverage.MergedLog> previousLogs = ranking.getMergedLogs(report.site);
                    ranking.applyReport(report.site.id, next, update, state.monotonicMs);
                    state.sites.handleCertified(
                            report.site,
                            next.streamId().incarnationId(),
                            update.certificate().watermark());
                    if (!previousLogs.equals(ranking.getMergedLogs(report.site))) {
                        handleMergesChanged(ranking, report.site, previousLogs);
                    }
                }
            }
            return null;
        } catch (MalformedDataException exception) {
            return String.valueOf(exception.getMessage());
        }
    }

    private void handleMergesChanged(RankingState ranking, SiteRecord receiver, List<Coverage.MergedLog> previousLogs) {
        List<Coverage.MergedLog> logs = ranking.getMergedLogs(receiver);
        // A merged site takes its receiver's window, which may go back only in a new generation.
        ranking.findSitesAhead(receiver, subtract(logs, previousLogs)).forEach(state.sites::startGeneration);
        state.sites.handleMergesLost(ranking, subtract(previousLogs, logs));
        state.sites.hasChanges = true;
    }

    private static <T> List<T> subtract(List<T> elements, List<T> removed) {
        return elements.stream().filter(element -> !removed.contains(element)).toList();
    }

    /** The two ends may disagree on the certificates before an invalid report too. */
    private void endStreams(Certify certify) {
        findRankings(certify)
                .forEach(ranking -> ranking.getSite(certify.siteId()).endStream());
    }

    private List<RankingState> findRankings(Certify certify) {
        return certify.certificates().stream()
                .flatMap(next -> Stream.ofNullable(state.rankings.find(next.rankingId())))
                .toList();
    }
}
