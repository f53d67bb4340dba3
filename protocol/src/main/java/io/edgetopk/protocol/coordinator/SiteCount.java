package io.edgetopk.protocol.coordinator;

import java.util.Map;

/** A key's count at one site: exact if the site has replied to the query, and otherwise its certified bounds. */
public record SiteCount(String siteId, long countMin, long countMax, long watermark, Map<String, String> labels) {}
