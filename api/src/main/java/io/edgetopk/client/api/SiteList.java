package io.edgetopk.client.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/sites}, in order of id. */
public record SiteList(List<Site> sites) {
    /**
     * A registered site, with the labels of its last session. A coordinator of 0.3 omits {@code state} and {@code reachable}.
     *
     * @param revokedBefore its certificates that were issued before this time are refused; null if it was never revoked
     */
    public record Site(
            String id,
            Map<String, String> labels,
            TopK.@Nullable SiteState state,
            @Nullable Boolean reachable,
            @Nullable Instant revokedBefore) {}
}
