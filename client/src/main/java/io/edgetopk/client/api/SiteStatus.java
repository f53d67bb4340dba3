package io.edgetopk.client.api;

/**
 * The response of {@code GET /v1/status} on a site.
 *
 * @param watermark the number of saved events
 */
public record SiteStatus(String site, long watermark, WanCounters wan) {}
