package io.edgetopk.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/queries}. A null field takes its default, and the first five and {@code k} are those of a {@link RankingSpec}.
 *
 * @param match the keys under which a record must count
 * @param from an RFC 3339 time, or a duration before now such as {@code 10m}. The default is 5 minutes before {@code to}.
 * @param to exclusive, in the same forms. The default, and the limit, is now.
 */
public record QuerySpec(
        @Nullable List<String> key,
        @Nullable String separator,
        @Nullable List<String> where,
        @Nullable String weight,
        @Nullable Map<String, String> sites,
        @Nullable List<Match> match,
        @Nullable String from,
        @Nullable String to,
        @Nullable Integer k) {
    public QuerySpec withInterval(@Nullable String newFrom, @Nullable String newTo) {
        return new QuerySpec(key, separator, where, weight, sites, match, newFrom, newTo, k);
    }

    /** Selects the records whose fields {@code key}, joined by {@code separator}, are exactly {@code value}. */
    public record Match(List<String> key, @Nullable String separator, String value) {}
}
