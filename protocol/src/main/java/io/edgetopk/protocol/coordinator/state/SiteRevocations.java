package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.coordinator.log.Command.Revoke;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Revokes the TLS certificates of sites. The catalog holds each revocation, so every site saves it, and a rebuilt or restored cluster
 * learns it from the first that connects. A revocation is no state of the {@link SiteLifecycle}: the site can return with a new certificate.
 */
record SiteRevocations(RankingRegistry rankings, SiteRegistry sites) {
    /** Returns why the command is refused, or null. The site need not be registered, because it may never have connected. */
    @Nullable
    String revoke(Revoke command) {
        SiteRecord site = sites.find(command.siteId());
        Map<String, SiteEntry> entries = rankings.catalog.sites();
        if (site == null && !entries.containsKey(command.siteId()) && entries.size() >= SiteRegistry.MAX_SITES) {
            return "the cluster has reached its limit of " + SiteRegistry.MAX_SITES + " sites";
        }
        String refusal =
                site != null && command.discardsReports() ? sites.reset(site, /* discardsReports= */ true) : null;
        if (refusal == null) {
            rankings.catalog =
                    rankings.catalog.withSites(List.of(createEntry(command.siteId(), command.issuedBeforeMs())));
        }
        return refusal;
    }

    /** Takes the revocations of {@code saved} that are later than the cluster's. */
    void adoptRevocations(RankingCatalog saved) {
        rankings.catalog = rankings.catalog.withSites(saved.sites().values().stream()
                .filter(entry -> entry.revokedBeforeMs() > rankings.catalog.getRevokedBeforeMs(entry.siteId()))
                .map(entry -> createEntry(entry.siteId(), entry.revokedBeforeMs()))
                .toList());
    }

    private SiteEntry createEntry(String siteId, long revokedBeforeMs) {
        return rankings.catalog.getSite(siteId).withRevocation(revokedBeforeMs);
    }
}
