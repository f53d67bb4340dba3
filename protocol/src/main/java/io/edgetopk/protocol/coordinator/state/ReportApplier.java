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
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies consecutive reports of one batch. Those that extend different certificates are decoded in parallel, which changes no
 * state. Meanwhile one thread at a time stores or rejects them in the order of the log, so the result does not depend on the threads.
 */
final class ReportApplier {
    /** More tasks than cores only add overhead. */
    private static final int MAX_TASK_COUNT = 16;

    /** The pool keeps this many rows for the reports that are decoded and not yet stored. */
    private static final int SPARE_ROW_COUNT = 1 << 18;

    /** It also keeps this fraction of all rows, because the verifiers retain up to a quarter in each tick. */
    private static final int SPARE_ROWS_DIVISOR = 3;

    /** One report, with what it extends and what it gives. */
    private static final class PendingReport {
        final Certify certify;
        final SiteRecord site;

        /** For each certificate, its ranking, or null if that has been deleted. */
        final List<@Nullable RankingState> rankings = new ArrayList<>();

        /** For each certificate, the site in its ranking. An earlier report can replace it, so see {@link #findSites}. */
        final List<@Nullable RankedSite> rankedSites = new ArrayList<>();

        /** Retained until the report is decoded, because an earlier report of another site can discard them. */
        final List<DiffDecoder.Base> bases = new ArrayList<>();

        volatile boolean isDecoded;
        List<CertificateUpdate> updates = List.of();

        @Nullable
        String error;

        PendingReport(Certify certify, SiteRecord site) {
            this.certify = certify;
            this.site = site;
        }

        void findSites() {
            for (int index = 0; index < rankings.size(); index++) {
                RankingState ranking = rankings.get(index);
                if (index == rankedSites.size()) {
                    rankedSites.add(ranking == null ? null : ranking.getSite(site.id));
                } else if (ranking != null && Objects.requireNonNull(rankedSites.get(index)).isRemoved) {
                    rankedSites.set(index, ranking.getSite(site.id));
                }
            }
        }

        void decode(DiffDecoder decoder) {
            try {
                updates = decoder.decode(bases, certify.diffs());
            } catch (MalformedDataException exception) {
                error = String.valueOf(exception.getMessage());
            }
            bases.forEach(base -> base.certificate().releaseEntries());
            isDecoded = true;
        }
    }

    private final ReplicatedState state;
    private final ParallelRunner runner;
    private final Map<String, String> rejectedSites;
    private final Set<String> outdatedSites;
    private final List<PendingReport> reports = new ArrayList<>();

    /** By site id, the ids of the rankings that {@link #reports} extend. */
    private final Map<String, IntSet> pendingRankingIds = new HashMap<>();

    /** What the limit on entries leaves, while reports are being stored. */
    private long freeUnits;

    private int nextDecodedIndex;

    /** True while a task changes the replicated state and {@link #storedCount}. */
    private boolean isStoring;

    private int storedCount;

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
        PendingReport report = new PendingReport(certify, site);
        boolean isDeleted = true;
        boolean followsPendingReport = false;
        IntSet pendingIds = pendingRankingIds.getOrDefault(site.id, IntSet.of());
        for (NextCertificate next : certify.certificates()) {
            RankingState ranking = state.rankings.find(next.rankingId());
            if (ranking != null && !ranking.selectsSite(site)) {
                return;
            }
            report.rankings.add(ranking);
            isDeleted &= ranking == null && !state.rankings.deleted.contains(next.rankingId());
            followsPendingReport |= pendingIds.contains(next.rankingId());
        }
        if (isDeleted || !site.lifecycle.acceptsReports()) {
            return;
        } else if (followsPendingReport) {
            applyReports();
        }
        for (RankingState ranking : report.rankings) {
            if (ranking != null) {
                ranking.needsVerification = true;
            }
        }
        report.findSites();
        try {
            checkRange("generation", certify.generation(), site.generation, site.generation);
            for (int index = 0; index < report.rankings.size(); index++) {
                addBase(report, index);
            }
            report.bases.forEach(base -> base.certificate().retainEntries());
            IntSet ids = pendingRankingIds.computeIfAbsent(site.id, unused -> new IntOpenHashSet());
            certify.certificates().forEach(next -> ids.add(next.rankingId()));
            reports.add(report);
        } catch (MalformedDataException exception) {
            if (!recordIfOutdated(report)) {
                rejectedSites.putIfAbsent(site.id, String.valueOf(exception.getMessage()));
            }
        }
    }

    void applyReports() {
        if (reports.isEmpty()) {
            return;
        }
        freeUnits = state.rankings.getFreeUnits();
        nextDecodedIndex = 0;
        storedCount = 0;
        runner.runAll(Collections.nCopies(Math.min(MAX_TASK_COUNT, reports.size()), this::processReports));
        storeDecodedReports();
        state.rowPool.trimTo(state.rankings.getEntryCount() / SPARE_ROWS_DIVISOR + SPARE_ROW_COUNT);
        reports.clear();
        pendingRankingIds.clear();
    }

    /** Each task takes the next report when it is free, because reports differ in size. Storing at once frees buffers for the next. */
    private void processReports() {
        DiffDecoder decoder = null;
        for (int index = takeNextIndex(); index < reports.size(); index = takeNextIndex()) {
            decoder = decoder == null ? new DiffDecoder(state.rowPool) : decoder;
            reports.get(index).decode(decoder);
            // A failure leaves the flag set, so that no other thread stores a report in the undefined state.
            if (tryBeginStoring()) {
                storeDecodedReports();
                endStoring();
            }
        }
    }

    private synchronized int takeNextIndex() {
        return nextDecodedIndex++;
    }

    private synchronized boolean tryBeginStoring() {
        boolean wasStoring = isStoring;
        isStoring = true;
        return !wasStoring;
    }

    private synchronized void endStoring() {
        isStoring = false;
    }

    private void storeDecodedReports() {
        for (; storedCount < reports.size() && reports.get(storedCount).isDecoded; storedCount++) {
            PendingReport report = reports.get(storedCount);
            storeOrReject(report);
            report.updates.forEach(update -> update.certificate().releaseEntries());
        }
    }

    private void storeOrReject(PendingReport report) {
        report.findSites();
        if (recordIfOutdated(report)) {
            return;
        } else if (listsLogOfOtherReceiver(report)) {
            // The next session brings the site the catalog, by which it drops those counts.
            outdatedSites.add(report.site.id);
            endStreams(report);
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
            endStreams(report);
        }
        freeUnits = error == null ? freeUnits - addedUnits : state.rankings.getFreeUnits();
    }

    private boolean listsLogOfOtherReceiver(PendingReport report) {
        for (CertificateUpdate update : report.updates) {
            if (!state.merges.mayCount(
                    report.site, update.certificate().coverage().mergedLogs())) {
                return true;
            }
        }
        return false;
    }

    /** Returns by how many units certificate {@code index} of {@code report} exceeds the one that it replaces. */
    private int computeAddedUnits(PendingReport report, int index) {
        RankedSite site = report.rankedSites.get(index);
        return site == null
                ? 0
                : report.updates.get(index).certificate().getCapacityUnits() - site.certificate.getCapacityUnits();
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
                RankingState ranking = report.rankings.get(index);
                if (ranking != null && computeAddedUnits(report, index) > 0) {
                    ranking.entryShare -= ranking.entryShare / 2;
                    ranking.needsVerification = true; // A restored snapshot would have scopes of the new share.
                }
            }
        }
    }

    /**
     * The state ends a stream without telling the site: when the window of an unreachable site expires, when a merge
     * ends its generation, when its handles are exhausted, or when a deleted ranking is forgotten. Returns true if that explains why {@code report} cannot be stored.
     */
    private boolean recordIfOutdated(PendingReport report) {
        boolean isOutdated = report.certify.generation() < report.site.generation;
        for (int index = 0; index < report.certify.certificates().size(); index++) {
            NextCertificate next = report.certify.certificates().get(index);
            StreamEnd end = findStreamEnd(report, index);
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
    private @Nullable StreamEnd findStreamEnd(PendingReport report, int index) {
        RankedSite site = report.rankedSites.get(index);
        if (site != null) {
            return site.getStreamEnd();
        }
        int rankingId = report.certify.certificates().get(index).rankingId();
        return state.rankings.deleted.contains(rankingId)
                ? state.rankings.deleted.getStreamEnds(rankingId).getOrDefault(report.site.id, StreamEnd.NONE)
                : null;
    }

    private void addBase(PendingReport report, int index) {
        NextCertificate next = report.certify.certificates().get(index);
        StreamEnd end = findStreamEnd(report, index);
        if (end == null) {
            throw new MalformedDataException("ranking id=" + next.rankingId() + " no longer exists");
        }
        Certificate base = end.getBase(next);

        report.bases.add(new DiffDecoder.Base(base, next.adoptedPlans()));
    }

    /** Returns why the report is invalid, or null. */
    private @Nullable String storeCertificates(PendingReport report) {
        try {
            // An earlier report can have ended the generation of a site that was merged into its sender.
            checkRange("generation", report.certify.generation(), report.site.generation, report.site.generation);
            for (int index = 0; index < report.updates.size(); index++) {
                NextCertificate next = report.certify.certificates().get(index);
                CertificateUpdate update = report.updates.get(index);
                RankingState ranking = report.rankings.get(index);
                if (ranking == null) {
                    state.rankings.deleted.putStreamEnd(
                            next.rankingId(),
                            report.site.id,
                            new StreamEnd(next.streamId(), next.sequence(), update.certificate()));
                } else {
                    RankedSite site = Objects.requireNonNull(report.rankedSites.get(index));
                    List<Coverage.MergedLog> previousLogs =
                            site.certificate.coverage().mergedLogs();
                    ranking.applyReport(site, next, update, state.monotonicMs);
                    state.sites.handleCertified(
                            report.site,
                            next.streamId().incarnationId(),
                            update.certificate().watermark());
                    if (!previousLogs.equals(site.certificate.coverage().mergedLogs())) {
                        handleMergesChanged(ranking, report.site, previousLogs);
                        report.findSites();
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
    private static void endStreams(PendingReport report) {
        report.rankedSites.stream().filter(Objects::nonNull).forEach(RankedSite::endStream);
    }
}
