package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The site of each open link of a replica, unless the link's TLS certificate is revoked. */
final class AuthenticatedLinks {
    private record Peer(String siteId, long issuedAtMs) {}

    private final Map<Long, Peer> peers = new LinkedHashMap<>();

    /** The entries with which every link has been compared. */
    private Map<String, SiteEntry> checkedEntries = Map.of();

    /** Adds the link, or closes it if {@code catalog} revokes a certificate of {@code issuedAtMs}. */
    void addLink(long linkId, String siteId, long issuedAtMs, RankingCatalog catalog, Output output) {
        var peer = new Peer(siteId, issuedAtMs);
        if (!closeIfRevoked(linkId, peer, catalog, output)) {
            peers.put(linkId, peer);
        }
    }

    void removeLink(long linkId) {
        peers.remove(linkId);
    }

    @Nullable
    String findSiteId(long linkId) {
        Peer peer = peers.get(linkId);
        return peer == null ? null : peer.siteId();
    }

    long getIssuedAtMs(long linkId) {
        return Objects.requireNonNull(peers.get(linkId)).issuedAtMs();
    }

    /** Call it after each entry. It reads the links only if the catalog's sites have changed. */
    @SuppressWarnings("ReferenceEquality") // The catalog is immutable, and shares the map until a site changes.
    void closeRevokedLinks(RankingCatalog catalog, Output output) {
        if (catalog.sites() != checkedEntries) {
            checkedEntries = catalog.sites();
            peers.forEach((linkId, peer) -> closeIfRevoked(linkId, peer, catalog, output));
        }
    }

    private static boolean closeIfRevoked(long linkId, Peer peer, RankingCatalog catalog, Output output) {
        boolean isRevoked = peer.issuedAtMs() < catalog.getRevokedBeforeMs(peer.siteId());
        if (isRevoked) {
            output.closes()
                    .add(new Output.Close(linkId, "an operator has revoked the certificate of site " + peer.siteId()));
        }
        return isRevoked;
    }
}
