package io.edgetopk.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/sites}, in order of id. */
public record SiteList(List<Site> sites) {
    /** A registered site, with the labels of its last session. A coordinator of 0.3 omits the last two fields. */
    public record Site(
            String id,
            Map<String, String> labels,
            TopK.@Nullable SiteState state,
            @Nullable Boolean reachable) {}
}
