package io.edgetopk.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a ranking: the body of {@code PUT /v1/admin/rankings/NAME}. A null field takes its default.
 *
 * @param key the fields that form the key, joined by {@code separator}
 * @param where conditions that must all hold, such as {@code status>=500}
 * @param weight the field that is summed in place of 1
 * @param window {@code all}, a duration such as {@code 5m}, or the calendar period {@code hour}, {@code day}, {@code week} or {@code month}
 * @param step how far the start of a duration window moves at a time
 * @param timeZone of a calendar period
 * @param sites the labels that a site must all have to be ranked
 * @param grace how long after the end of a calendar period its events still count in its final answer
 * @param ttl how long after its creation the ranking is deleted, or {@code none}
 * @param backfill how far before its creation it counts from the retained records, or {@code none}. By default a window starts full.
 */
public record RankingSpec(
        @Nullable List<String> key,
        @Nullable String separator,
        @Nullable List<String> where,
        @Nullable String weight,
        @Nullable String window,
        @Nullable String step,
        @Nullable String timeZone,
        @Nullable Integer k,
        @Nullable Boolean exactCounts,
        @Nullable Map<String, String> sites,
        @Nullable String grace,
        @Nullable String ttl,
        @Nullable String backfill) {
    /** Creates a definition with only the fields of release 0.4. */
    public RankingSpec(
            @Nullable List<String> key,
            @Nullable String separator,
            @Nullable List<String> where,
            @Nullable String weight,
            @Nullable String window,
            @Nullable String step,
            @Nullable String timeZone,
            @Nullable Integer k,
            @Nullable Boolean exactCounts,
            @Nullable Map<String, String> sites,
            @Nullable String grace) {
        this(key, separator, where, weight, window, step, timeZone, k, exactCounts, sites, grace, null, null);
    }

    /** Creates a definition with only the fields of release 0.2. */
    public RankingSpec(
            @Nullable List<String> key,
            @Nullable String separator,
            @Nullable List<String> where,
            @Nullable String weight,
            @Nullable String window,
            @Nullable String step,
            @Nullable String timeZone,
            @Nullable Integer k,
            @Nullable Boolean exactCounts) {
        this(key, separator, where, weight, window, step, timeZone, k, exactCounts, null, null);
    }
}
