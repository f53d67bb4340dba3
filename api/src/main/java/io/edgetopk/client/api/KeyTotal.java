package io.edgetopk.client.api;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/rankings/NAME/count?key=KEY}: a key's count in all, and at each site.
 *
 * @param total the sum of all keys' counts over the same events; null if a site of release 0.2 leaves it unknown
 * @param groups the sums by the label that {@code group_by} names, largest first; null without that parameter
 */
public record KeyTotal(
        String key,
        long countMin,
        long countMax,
        List<SiteCount> sites,
        @Nullable List<Group> groups,
        @Nullable BigInteger total) {
    /**
     * The count at {@code watermark}.
     *
     * @param stale true if the site has not replied, so that these are its last certified bounds
     * @param mergedInto the site whose count includes this one's events, or null
     */
    public record SiteCount(
            String id,
            long countMin,
            long countMax,
            long watermark,
            Map<String, String> labels,
            @Nullable Long total,
            boolean stale,
            @Nullable String mergedInto) {
        /** Creates the count of a site that is not merged. */
        public SiteCount(
                String id,
                long countMin,
                long countMax,
                long watermark,
                Map<String, String> labels,
                @Nullable Long total,
                boolean stale) {
            this(id, countMin, countMax, watermark, labels, total, stale, null);
        }
    }

    /** The sum over the sites whose label has {@code value}, or over those without the label if it is null. After a merge
     * across groups, the receiver's count can belong to either, so both have a range and no {@code total}. */
    public record Group(
            @Nullable String value,
            int siteCount,
            long countMin,
            long countMax,
            @Nullable BigInteger total) {}
}
