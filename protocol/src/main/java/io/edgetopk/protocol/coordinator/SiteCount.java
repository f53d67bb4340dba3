package io.edgetopk.protocol.coordinator;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A key's count at one site.
 *
 * @param total the sum of all keys' counts at {@code watermark}; null if a stored certificate of version 2 leaves it unknown
 * @param stale true if the site has not replied to the query, so that the count has its certified bounds
 * @param mergedInto the site whose count includes this one's events, while the ranking can have any
 */
public record SiteCount(
        String siteId,
        long countMin,
        long countMax,
        long watermark,
        Map<String, String> labels,
        @Nullable Long total,
        boolean stale,
        @Nullable String mergedInto) {}
