package io.edgetopk.workload.load;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.SiteStatus;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.LogId;
import io.edgetopk.workload.check.RankingModel;
import io.edgetopk.workload.history.RunDescription;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The state of a cluster before a run.
 *
 * @param ranking the name of {@code default}, or of another ranking if that was deleted
 * @param answer is of that ranking
 * @param sites the sites to feed
 */
public record InitialClusterState(RunDescription run, String ranking, RankingSpec spec, TopK answer, List<Site> sites) {
    private static final long POLL_INTERVAL_MS = 200;

    /** An answer for thousands of sites takes seconds over a site's link. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(20);

    /** Puts s2 before s10. */
    private static final Comparator<String> SITE_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    /** A site to feed. {@code index} selects its stream, and is its rank among all registered sites, by ID */
    public record Site(URI url, int index, SiteStatus status) {}

    /**
     * Waits until an answer lists at least {@code minSiteCount} sites.
     *
     * @param requiresAllEvents whether it must also count all events of the sites to feed, which a blocked ranking does not
     */
    public static InitialClusterState fetch(LoadSettings settings, int minSiteCount, boolean requiresAllEvents)
            throws IOException, InterruptedException {
        ClientOptions siteOptions = settings.siteClients()
                .createBuilder()
                .retryTimeout(settings.recoveryTimeout())
                .build();
        List<SiteStatus> statuses = new ArrayList<>();
        for (URI url : settings.siteUrls()) {
            SiteStatus status = new SiteClient(url, siteOptions).getStatus();
            if (statuses.stream().anyMatch(other -> other.site().equals(status.site()))) {
                throw new IOException("url=" + url + " is site " + status.site() + ", which is already in the list");
            }
            statuses.add(status);
        }
        ClientOptions options = settings.coordinatorClients()
                .createBuilder()
                .requestTimeout(ANSWER_TIMEOUT)
                .retryTimeout(settings.recoveryTimeout())
                .build();
        var definitions = RankingDefinitions.fetchDefinitions(new TopKReader(settings.coordinatorUrls(), options));
        Map.Entry<String, RankingSpec> ranking = definitions.entrySet().stream()
                .filter(entry -> entry.getValue().sites() == null)
                .min(Comparator.comparing(entry -> !entry.getKey().equals(RankingModel.DEFAULT_NAME)))
                .orElseThrow(() -> new IOException("the cluster has no ranking over all sites"));
        var reader = new TopKReader(settings.coordinatorUrls(), options, ranking.getKey());
        TopK answer = waitForAnswer(reader, settings, requiresAllEvents ? statuses : List.of(), minSiteCount);
        List<LogId> logs = answer.sites().stream()
                .map(LogId::of)
                .sorted(Comparator.comparing(LogId::siteId, SITE_ORDER))
                .toList();
        List<String> siteIds = logs.stream().map(LogId::siteId).toList();
        List<Site> sites = new ArrayList<>();
        for (SiteStatus status : statuses) {
            sites.add(new Site(settings.siteUrls().get(sites.size()), siteIds.indexOf(status.site()), status));
        }
        return new InitialClusterState(
                new RunDescription(settings.workload(), answer.k(), logs),
                ranking.getKey(),
                ranking.getValue(),
                answer,
                sites);
    }

    private static TopK waitForAnswer(
            TopKReader reader, LoadSettings settings, List<SiteStatus> statuses, int minSiteCount)
            throws IOException, InterruptedException {
        long deadlineMs = RunClock.getTimeMs() + settings.recoveryTimeout().toMillis();
        while (true) {
            TopK answer = reader.getTopK();
            Optional<String> gap = findGap(answer, statuses, minSiteCount);
            if (gap.isEmpty()) {
                return answer;
            } else if (RunClock.getTimeMs() >= deadlineMs) {
                throw new IOException("the cluster is not ready: its answer " + gap.get());
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private static Optional<String> findGap(TopK answer, List<SiteStatus> statuses, int minSiteCount) {
        if (answer.sites().size() < minSiteCount) {
            return Optional.of("lists " + answer.sites().size() + " of " + minSiteCount + " sites");
        }
        return statuses.stream()
                .filter(status -> answer.sites().stream()
                        .noneMatch(site -> site.id().equals(status.site()) && site.watermark() >= status.watermark()))
                .map(status -> "does not list site " + status.site() + " with its watermark=" + status.watermark())
                .findFirst();
    }
}
