package io.edgetopk.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.edgetopk.cli.terminal.TerminalText;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.SiteList;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "sites", description = "List, retire, reset or revoke sites.")
final class SitesCommand {
    private record LabelledSite(
            @JsonUnwrapped TopK.Site site,
            Map<String, String> labels,
            @Nullable Instant revokedBefore) {}

    @Command(name = "list", description = "List every registered site, as of its latest report.")
    void listSites(@Mixin CoordinatorOptions coordinators, @Mixin ListingOptions listing) throws IOException {
        AdminClient client = coordinators.createClient();
        Map<String, TopK.Site> rankedSites = fetchRankedSites(client);
        List<Object> sites = new ArrayList<>();
        var table = new TextTable(
                "SITE",
                "STATE",
                "GENERATION",
                "WATERMARK",
                "REACHABLE",
                "STALE",
                "LAG_MS",
                "LAGGING_SENDERS",
                "LABELS");
        for (SiteList.Site registered : client.get("/v1/sites", SiteList.class).sites()) {
            TopK.Site site = rankedSites.get(registered.id());
            String labels = registered.labels().isEmpty() ? null : TerminalText.formatLabels(registered.labels());
            if (site == null
                    || (site.state() == TopK.SiteState.RETIRED && registered.state() == TopK.SiteState.ACTIVE)) {
                // No ranking selects the site, or it has not reported since a rebuild or a restore.
                sites.add(registered);
                table.addRow(
                        registered.id(),
                        registered.state(),
                        null,
                        null,
                        registered.reachable(),
                        null,
                        null,
                        null,
                        labels);
            } else {
                sites.add(new LabelledSite(site, registered.labels(), registered.revokedBefore()));
                table.addRow(
                        site.id(),
                        site.state(),
                        site.generation(),
                        site.watermark(),
                        site.reachable(),
                        site.stale(),
                        site.lagMs() < 0 ? null : site.lagMs(),
                        site.laggingSenders(),
                        labels);
            }
        }
        listing.printListing(Map.of("sites", sites), table::printTo);
    }

    @Command(name = "retire", description = "Stop alerting on a site that is gone. Its reported events stay counted.")
    void retireSite(
            @Mixin CoordinatorOptions coordinators,
            @Parameters(paramLabel = "SITE", description = "The site's id.") String siteId)
            throws IOException {
        coordinators.postCommand(getResource(siteId) + "/retire", null);
    }

    @Command(name = "reset", description = "Let a site whose log is permanently lost start with another one.")
    void resetSite(
            @Mixin CoordinatorOptions coordinators,
            @Mixin Confirmation confirmation,
            @Option(
                            names = "--discard",
                            description = "Remove the site's reported events from every ranking. By default they stay"
                                    + " counted, as those of a retired site log-LOG_ID.")
                    boolean discardsReports,
            @Parameters(paramLabel = "SITE", description = "The site's id.") String siteId)
            throws IOException {
        String resource = getResource(siteId);
        confirmation.requireReply(
                discardsReports
                        ? "This gives up the reported events of site " + siteId
                                + " that its log no longer holds, and raises its generation. A site that was merged"
                                + " into it and that its log lacks stays uncounted until you merge that directory again."
                        : "This gives up the unreported events of site " + siteId
                                + " that its log no longer holds, and raises its generation. If it runs on a restored"
                                + " backup, the backup's events replace what it has reported.",
                siteId);
        coordinators.postCommand(resource + "/reset" + (discardsReports ? "?discard=true" : ""), null);
    }

    @Command(
            name = "revoke",
            description =
                    "Refuse every certificate issued to a site so far. One that 'certs --renew' issues later admits it again.")
    void revokeSite(
            @Mixin CoordinatorOptions coordinators,
            @Mixin Confirmation confirmation,
            @Option(names = "--discard", description = "Also remove the site's reported events from every ranking.")
                    boolean discardsReports,
            @Parameters(paramLabel = "SITE", description = "The site's id.") String siteId)
            throws IOException {
        String checkedId = new NodeIdentity(NodeRole.SITE, siteId).id();
        if (discardsReports) {
            confirmation.requireReply(
                    "This removes the events of site " + siteId
                            + " from every ranking, and raises its generation. They return only if"
                            + " the site is admitted again with its present data directory.",
                    siteId);
        }
        coordinators
                .getOutput()
                .println(coordinators
                        .createClient()
                        .revokeSite(checkedId, discardsReports)
                        .message());
    }

    /**
     * Reads prefixes, which have each site's latest report also while a ranking is blocked. One ranking over all sites
     * suffices. In that of a region, a site that has moved to another is retired.
     */
    private static Map<String, TopK.Site> fetchRankedSites(AdminClient client) throws IOException {
        List<RankingList.Ranking> rankings = client.get("/v1/rankings", RankingList.class).rankings().stream()
                .sorted(Comparator.comparing((RankingList.Ranking ranking) ->
                                ranking.definition().sites() != null)
                        .thenComparing(ranking -> !ranking.name().equals(RankingDefinition.DEFAULT_NAME)))
                .toList();
        var sites = new TreeMap<String, TopK.Site>();
        for (RankingList.Ranking ranking : rankings) {
            fetchSites(client, ranking)
                    .forEach(site -> sites.merge(
                            site.id(),
                            site,
                            (first, second) -> first.state() == TopK.SiteState.RETIRED ? second : first));
            if (ranking.definition().sites() == null) {
                break;
            }
        }
        return sites;
    }

    /** A rebuilt or restored cluster has no prefix until every site has reported, and no view until a majority has. */
    private static List<TopK.Site> fetchSites(AdminClient client, RankingList.Ranking ranking) throws IOException {
        if (ranking.scope() == null) {
            return List.of();
        }
        String resource = ranking.version() == null && ranking.scope() == TopK.Scope.REACHABLE ? "/current" : "/prefix";
        return client.get("/v1/rankings/" + ranking.name() + resource + "?limit=1", TopK.class)
                .sites();
    }

    private static String getResource(String siteId) {
        return "sites/" + new NodeIdentity(NodeRole.SITE, siteId).id();
    }
}
