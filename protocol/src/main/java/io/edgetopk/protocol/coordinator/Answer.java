package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.ClockOffsets;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.state.AnswerSites;
import io.edgetopk.protocol.coordinator.state.LateAdoptions;
import io.edgetopk.protocol.ranking.SiteEntry;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One published version: the exact, ordered top-k over the events up to the watermarks of {@code sites}.
 *
 * @param asOfEpochMs the leader's wall clock when the ranking was proved
 * @param blockedReason null unless {@code status} is {@link Status#BLOCKED}
 * @param excludedSites empty, except in the ranking over reachable sites
 * @param total the sum of all keys' counts over the same events, which can exceed 64 bits; null if it has no exact value
 * @param scope null, except in the current view
 */
public record Answer(
        long version,
        int k,
        Status status,
        long asOfEpochMs,
        List<String> blockedBy,
        @Nullable BlockedReason blockedReason,
        List<RankedKey> ranking,
        AnswerSites sites,
        List<String> excludedSites,
        @Nullable BigInteger total,
        @Nullable Scope scope) {

    /** {@code sites} is in order of id. */
    public Answer(
            long version,
            int k,
            Status status,
            long asOfEpochMs,
            List<String> blockedBy,
            @Nullable BlockedReason blockedReason,
            List<RankedKey> ranking,
            List<Site> sites,
            List<String> excludedSites,
            @Nullable BigInteger total,
            @Nullable Scope scope) {
        this(
                version,
                k,
                status,
                asOfEpochMs,
                blockedBy,
                blockedReason,
                ranking,
                AnswerSites.of(sites),
                excludedSites,
                total,
                scope);
    }
    /** Which of a ranking's answers the current view shows. Declaration order is part of the snapshot format. */
    public enum Scope {
        ALL,
        REACHABLE,
        PREFIX
    }

    public enum Status {
        LIVE,
        DEGRADED,
        BLOCKED
    }

    public enum BlockedReason {
        /** The proof needs counts from sites that do not report. */
        UNREACHABLE_SITES,
        /** Reachable sites are still sending the counts that the proof needs. */
        RESOLVING,
        /** The proof needs more entries than the coordinator may hold. */
        STATE_LIMIT,
        /** The proof needs every key, and new ones arrive faster than the links can carry them. */
        LINK_LIMIT,
        /** A site's total has reached 2^60, or the sum of all has passed 2^61. */
        TOTAL_LIMIT,
        /** A log was merged into two sites, or has more events than its merged copy. */
        MERGE_CONFLICT
    }

    public enum SiteState {
        ACTIVE,
        /** The site returned with an empty or rolled-back log. Its last certificate is still counted. */
        LOG_LOST,
        /** An operator retired the site, or it has neither the ranking's labels nor its counts. Its last certificate is still counted. */
        RETIRED
    }

    /** A key whose true count is in {@code [countMin, countMax]}. */
    public record RankedKey(Key key, long countMin, long countMax) {}

    /**
     * One site's part of the answer.
     *
     * @param lagMs upper bound on the age of the watermark when the version was made, or -1 if it is unknown
     * @param forked true if a second process of the site has acknowledged events that the counted log lacks
     * @param clockOffsetMs the site's wall clock minus the leader's: see {@link ClockOffsets}
     * @param first the position of the first event that the ranking covers
     * @param windowStartMs earlier events are not counted; {@link Coverage#NO_WINDOW} for a ranking over all time
     * @param mergedInto the site whose counts include those of this one, or null
     * @param lostBeforeMs events that the site saved before this time may be missing, or {@link SiteEntry#NO_LOSS}
     * @param gapFirst the events from this position to before {@code first} may have followed the ranking's creation; or {@link LateAdoptions#NO_GAP}
     */
    public record Site(
            String id,
            int generation,
            long watermark,
            boolean stale,
            boolean reachable,
            SiteState state,
            long lagMs,
            boolean forked,
            long clockOffsetMs,
            long first,
            long windowStartMs,
            @Nullable String mergedInto,
            int laggingSenders,
            long gapFirst,
            long lostBeforeMs) {
        /** Creates the part of a site without a gap or a loss. */
        public Site(
                String id,
                int generation,
                long watermark,
                boolean stale,
                boolean reachable,
                SiteState state,
                long lagMs,
                boolean forked,
                long clockOffsetMs,
                long first,
                long windowStartMs,
                @Nullable String mergedInto,
                int laggingSenders) {
            this(
                    id,
                    generation,
                    watermark,
                    stale,
                    reachable,
                    state,
                    lagMs,
                    forked,
                    clockOffsetMs,
                    first,
                    windowStartMs,
                    mergedInto,
                    laggingSenders,
                    LateAdoptions.NO_GAP,
                    SiteEntry.NO_LOSS);
        }
    }
}
