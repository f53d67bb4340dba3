package io.edgetopk.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What one ranking does with some valid records. Each record is in one count, apart from {@code untimed} and {@code future}.
 *
 * @param filtered records for which a condition is false
 * @param skipped records that lack a field of the ranking
 * @param invalid records with a weight, a number or a time stamp that cannot be read
 * @param tooOld records whose time the window has passed
 * @param untimed counted records that lack the time of their format, and get the site's
 * @param future counted records whose time is over 10 minutes ahead, and that get the site's
 * @param overLimit records that are left out, because the ranking's total at the site would pass 2^60
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record RankingOutcome(
        long counted,
        long filtered,
        long skipped,
        long invalid,
        long tooOld,
        long untimed,
        long future,
        long overLimit) {
    /** Creates the outcome of a ranking that is within its limit. */
    public RankingOutcome(
            long counted, long filtered, long skipped, long invalid, long tooOld, long untimed, long future) {
        this(counted, filtered, skipped, invalid, tooOld, untimed, future, 0);
    }

    public RankingOutcome add(RankingOutcome other) {
        return new RankingOutcome(
                counted + other.counted,
                filtered + other.filtered,
                skipped + other.skipped,
                invalid + other.invalid,
                tooOld + other.tooOld,
                untimed + other.untimed,
                future + other.future,
                overLimit + other.overLimit);
    }

    /** Returns the number of records that the ranking leaves out although no condition does, or counts at another time. */
    public long countProblems() {
        return skipped + invalid + tooOld + untimed + future + overLimit;
    }

    /** Returns the number of records that the ranking counts, or leaves out by a condition. */
    public long countUsable() {
        return counted + filtered;
    }
}
