package io.edgetopk.client.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code PUT} and the response of {@code GET /v1/admin/records}: what every site keeps of its records for queries.
 *
 * @param retention a duration from {@code 1m} to {@code 7d}
 * @param maxSize on each site's disk, such as {@code 20GiB}
 * @param since when the retention was turned on; null in a request
 */
public record RecordRetention(
        @Nullable String retention,
        @Nullable List<String> fields,
        @Nullable String maxSize,
        @Nullable Instant since) {}
