package io.edgetopk.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/status} on a site.
 *
 * @param logId the identity of the site's log, which is new for each empty data directory
 * @param clusterId null until the site has registered with a coordinator
 * @param watermark the number of saved events
 */
public record SiteStatus(
        String site, String logId, @Nullable String clusterId, long watermark, WanCounters wan) {}
