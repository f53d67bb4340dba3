package io.edgetopk.client.api;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an answer that was requested with {@code sites=summary} has in place of the sites that it does not list.
 *
 * @param windowStart the latest of any site; null for a ranking over all time
 * @param maxFirst the largest {@link TopK.Site#first}
 * @param counts the number of sites with each {@link SiteCondition}, by its key, unless that is 0
 * @param omittedCount the sites with a condition that are not listed, because {@link #MAX_LISTED_SITES} others are
 */
public record SiteSummary(
        long watermarkSum,
        @Nullable Instant windowStart,
        long maxFirst,
        Map<String, Integer> counts,
        int omittedCount) {
    /** After a failover every site is stale, and the answers must not grow to their full size just then. */
    public static final int MAX_LISTED_SITES = 50;

    /** Returns the summary of {@code sites}, without counts. */
    static SiteSummary sumSites(List<TopK.Site> sites) {
        return new SiteSummary(
                sites.stream().mapToLong(TopK.Site::watermark).sum(),
                sites.stream()
                        .map(TopK.Site::windowStart)
                        .filter(Objects::nonNull)
                        .max(Comparator.naturalOrder())
                        .orElse(null),
                sites.stream().mapToLong(TopK.Site::first).max().orElse(1),
                Map.of(),
                0);
    }
}
