package io.edgetopk.client.api;

import java.util.List;

/**
 * An event of {@code GET /v1/rankings/NAME/stream?changes=true}: the keys that have entered and left the ranking since
 * the previous event of the same connection.
 *
 * @param initial whether this is the connection's first event, in which every ranked key enters
 * @param scope {@code all}, except in {@code /current/stream}
 */
public record RankingChange(
        long version,
        boolean initial,
        List<TopK.Entry> entered,
        List<String> exited,
        TopK.Status status,
        TopK.Scope scope) {}
