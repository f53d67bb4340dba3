package io.edgetopk.protocol.coordinator;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.Command.Certify;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies consecutive reports of one batch: the rankings' certificates in parallel, then the sites' records in order. */
final class ReportApplier {
    /** One report, and its outcome once its ranking has taken it. */
    private static final class PendingReport {
        final Certify certify;
        final SiteRecord site;
        long watermark;
        List<Coverage.MergedLog> lostLogs = List.of();
        List<SiteRecord> sitesAhead = List.of();

        @Nullable
        String error;

        PendingReport(Certify certify, SiteRecord site) {
            this.certify = certify;
            this.site = site;
        }
    }

    private final ReplicatedState state;
    private final ParallelRunner runner;
    private final Map<String, String> rejectedSites;
    private final List<PendingReport> reports = new ArrayList<>();

    /** {@code rejectedSites} receives the first cause for each site that has an invalid report. */
    ReportApplier(ReplicatedState state, ParallelRunner runner, Map<String, String> rejectedSites) {
        this.state = state;
        this.runner = runner;
        this.rejectedSites = rejectedSites;
    }

    /** Drops the report if its ranking was deleted, or the site lost its labels, while it was queued. */
    void addReport(Certify certify, SiteRecord site) {
        RankingState ranking = state.rankings.find(certify.rankingId());
        if (ranking != null && ranking.selectsSite(site)) {
            reports.add(new PendingReport(certify, site));
        }
    }

    void applyReports() {
        Map<Integer, List<PendingReport>> byRanking = new TreeMap<>();
        reports.forEach(report -> byRanking
                .computeIfAbsent(report.certify.rankingId(), id -> new ArrayList<>())
                .add(report));
        runner.runAll(byRanking.values().stream()
                .<Runnable>map(group -> () -> group.forEach(this::applyToRanking))
                .toList());
        for (PendingReport report : reports) {
            if (report.error == null) {
                state.sites.handleCertified(
                        report.site, report.certify.streamId().incarnationId(), report.watermark);
                // A merged site takes its receiver's window, which may go back only in a new generation.
                report.sitesAhead.forEach(merged -> merged.generation++);
                if (!report.lostLogs.isEmpty()) {
                    state.sites.handleMergesLost(state.rankings.get(report.certify.rankingId()), report.lostLogs);
                }
            } else {
                rejectedSites.putIfAbsent(report.site.id, report.error);
            }
        }
        reports.clear();
    }

    private void applyToRanking(PendingReport report) {
        RankingState ranking = state.rankings.get(report.certify.rankingId());
        ranking.needsVerification = true;
        try {
            checkRange("generation", report.certify.generation(), report.site.generation, report.site.generation);
            List<Coverage.MergedLog> previousLogs = ranking.getMergedLogs(report.site);
            report.watermark = ranking.applyReport(report.certify, state.featureLevel, state.monotonicMs)
                    .watermark();
            List<Coverage.MergedLog> logs = ranking.getMergedLogs(report.site);
            if (state.featureLevel > 2 && !logs.equals(previousLogs)) {
                report.lostLogs = subtract(previousLogs, logs);
                report.sitesAhead = ranking.findSitesAhead(report.site, subtract(logs, previousLogs));
            }
        } catch (MalformedDataException exception) {
            report.error = String.valueOf(exception.getMessage());
            if (state.featureLevel > 1 && report.certify.generation() == report.site.generation) {
                ranking.getSite(report.site.id)
                        .endStream(); // The two ends may disagree on the certificate before it too.
            }
        }
    }

    private static <T> List<T> subtract(List<T> elements, List<T> removed) {
        return elements.stream().filter(element -> !removed.contains(element)).toList();
    }
}
