package io.edgetopk.cli;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ApiException;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.TopK;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "sites", description = "List, retire or reset sites.")
final class SitesCommand {
    @Command(name = "list", description = "List every registered site, as of the latest answer.")
    void listSites(@Mixin CoordinatorOptions coordinators, @Mixin ListingOptions listing) throws IOException {
        List<TopK.Site> sites = fetchSites(coordinators.createClient());
        var table = new TextTable("SITE", "STATE", "GENERATION", "WATERMARK", "REACHABLE", "STALE", "LAG_MS");
        for (TopK.Site site : sites) {
            Long lagMs = site.lagMs() < 0 ? null : site.lagMs();
            table.addRow(
                    site.id(),
                    site.state(),
                    site.generation(),
                    site.watermark(),
                    site.reachable(),
                    site.stale(),
                    lagMs);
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

    @Command(
            name = "reset",
            description = "Give up the events of a site whose log is gone for good, and let it start a new log.")
    void resetSite(
            @Mixin CoordinatorOptions coordinators,
            @Mixin Confirmation confirmation,
            @Parameters(paramLabel = "SITE", description = "The site's id.") String siteId)
            throws IOException {
        String resource = getResource(siteId);
        confirmation.requireReply(
                "This gives up the reported events of site " + siteId
                        + " that its log no longer holds, and raises its generation.",
                siteId);
        coordinators.postCommand(resource + "/reset", null);
    }

    /** Every ranking lists all sites, so another one serves if {@code default} has been deleted. */
    private static List<TopK.Site> fetchSites(AdminClient client) throws IOException {
        try {
            return client.get("/v1/topk", TopK.class).sites();
        } catch (ApiException e) {
            List<RankingList.Ranking> rankings = e.getStatusCode() == 404
                    ? client.get("/v1/rankings", RankingList.class).rankings()
                    : List.of();
            if (rankings.isEmpty()) {
                throw e;
            }
            return client.get("/v1/rankings/" + rankings.get(0).name(), TopK.class)
                    .sites();
        }
    }

    private static String getResource(String siteId) {
        return "sites/" + new NodeIdentity(NodeRole.SITE, siteId).id();
    }
}
