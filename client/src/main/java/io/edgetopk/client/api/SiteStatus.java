package io.edgetopk.client.api;

/**
 * The response of {@code GET /v1/status} on a site.
 *
 * @param logId the identity of the site's log, which is new for each empty data directory
 * @param watermark the number of saved events
 */
public record SiteStatus(String site, String logId, long watermark, WanCounters wan) {}
