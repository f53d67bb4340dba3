package io.edgetopk.client.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code PUT} and the response of {@code GET /v1/admin/records}: what every site keeps of its records for queries.
 *
 * @param retention a duration from {@code 1m} to {@code 7d}
 * @param maxSize on each site's disk, such as {@code 20GiB}
 * @param since when the retention was turned on; null in a request
 * @param siteBytes by id, the size that each site last reported, rounded down by up to 3%; null in a request
 */
public record RecordRetention(
        @Nullable String retention,
        @Nullable List<String> fields,
        @Nullable String maxSize,
        @Nullable Instant since,
        @Nullable Map<String, Long> siteBytes) {
    /** Creates a request. */
    public RecordRetention(@Nullable String retention, @Nullable List<String> fields, @Nullable String maxSize) {
        this(retention, fields, maxSize, null, null);
    }

    public RecordRetention withSiteBytes(Map<String, Long> sizes) {
        return new RecordRetention(retention, fields, maxSize, since, sizes);
    }
}
