package io.edgetopk.client.api;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/queries/ID}: the exact, ordered top-k of the records that {@code sites} have retained of an interval.
 * Until it is complete, the lists are empty and the nullable fields are null.
 *
 * @param complete true once the query has ended. The answer then never changes.
 * @param progress the mean share of their records that the reachable sites have scanned, from 0 to 1
 * @param query with its defaults filled in, and its times absolute
 * @param status degraded if records are missing; blocked if {@code ranking} has only the leading ranks that could be proved
 * @param excludedSites those that may have records of the interval, and are not counted
 */
public record QueryAnswer(
        String id,
        boolean complete,
        double progress,
        QuerySpec query,
        int k,
        TopK.@Nullable Status status,
        TopK.@Nullable BlockedReason blockedReason,
        @Nullable Instant asOf,
        List<TopK.Entry> ranking,
        @Nullable BigInteger total,
        List<Site> sites,
        List<String> excludedSites) {
    /** The response of {@code POST /v1/queries}. */
    public record Started(String id) {}

    /** One site's part: its positions up to {@code watermark}, without {@code gaps}. The other fields are those of {@link TopK.Site}. */
    public record Site(
            String id,
            int generation,
            long watermark,
            List<Gap> gaps,
            @Nullable Boolean forked,
            @Nullable Long clockOffsetMs,
            int laggingSenders,
            @Nullable Instant lostBefore) {}

    /**
     * The positions {@code first..last}, which are not counted and may have records of the interval.
     *
     * @param until none of their records is later; null if that is unknown
     */
    public record Gap(long first, long last, @Nullable Instant until) {}
}
