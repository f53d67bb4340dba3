package io.edgetopk.coordinator;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.coordinator.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * The wall time of the log's entries, for the history and for the ends of periods. It runs with the leader's monotonic
 * clock, and follows a step of its wall clock only when the sites have made the same step. Immutable.
 *
 * <p>After a start or an election the time is unknown until the sites have compared their clocks with the leader's. If
 * they disagree, it is whichever of the two times continues the previous term's. If neither does, it stays unknown.
 */
final class TrustedClock {
    static final TrustedClock UNKNOWN = new TrustedClock(new Stamp(-1, 0, 0), 0, false, OptionalLong.empty(), 0);

    /** Sites report no smaller difference between their clocks and the leader's. */
    private static final long TOLERANCE_MS = 2000;

    /** The sites' offsets follow the leader's clock within a tick for its schedule, and another for their reports. */
    private static final long COMPARISON_MS = 5000;

    private static final long MAX_ELECTION_MS = Duration.ofMinutes(1).toMillis();

    /** A step can reach the leader and the sites together, as on one machine. It deletes nothing for this long. */
    private static final long EXPIRY_DELAY_MS = Duration.ofHours(1).toMillis();

    private final Stamp stamp;

    /** The monotonic time of the term's first entry, or of the latest step of the leader's wall clock. */
    private final long steadySinceMs;

    private final boolean isKnown;

    /** The time of the latest entry. Unless {@link #isKnown}, it is an estimate that omits the elections. */
    private final OptionalLong timeMs;

    private final long expiryResumesAtMs;

    private TrustedClock(
            Stamp stamp, long steadySinceMs, boolean isKnown, OptionalLong timeMs, long expiryResumesAtMs) {
        this.stamp = stamp;
        this.steadySinceMs = steadySinceMs;
        this.isKnown = isKnown;
        this.timeMs = timeMs;
        this.expiryResumesAtMs = expiryResumesAtMs;
    }

    /** Returns the time of the latest entry. */
    OptionalLong findTimeMs() {
        return isKnown ? timeMs : OptionalLong.empty();
    }

    /** Returns the time of the latest entry, or this replica's while that is unknown. It must change no stored data. */
    long estimateTimeMs() {
        return findTimeMs().orElseGet(System::currentTimeMillis);
    }

    /** Returns the leader's wall clock in the latest entry, which may be wrong. */
    long getLeaderTimeMs() {
        return stamp.epochMs();
    }

    /**
     * Returns the time of an earlier entry, whose clock {@code earlier} did not know it. This clock's time must be known.
     * Monotonic times of different terms do not compare, so an entry of an earlier term has only its leader's stamp.
     */
    long computeTimeMs(TrustedClock earlier) {
        long nowMs = findTimeMs().orElseThrow();
        if (earlier.stamp.term() != stamp.term()) {
            return earlier.stamp.epochMs();
        }
        var monotonicEstimateMs = OptionalLong.of(nowMs - (stamp.monotonicMs() - earlier.stamp.monotonicMs()));
        return isNear(earlier.stamp.epochMs(), monotonicEstimateMs, TOLERANCE_MS)
                ? earlier.stamp.epochMs()
                : monotonicEstimateMs.getAsLong();
    }

    /** Returns the time by which stored answers may expire, which is 0 if none may. */
    long getExpiryTimeMs() {
        long nowMs = findTimeMs().orElse(0);
        return nowMs >= expiryResumesAtMs ? nowMs : 0;
    }

    /** Returns the clock after the entry with the stamp {@code next}, which has left the state with {@code sites}. */
    TrustedClock advance(Stamp next, List<RegisteredSite> sites) {
        boolean isSameTerm = next.term() == stamp.term();
        long elapsedMs = isSameTerm ? next.monotonicMs() - stamp.monotonicMs() : 0;
        boolean isSteady = isSameTerm && Math.abs(next.epochMs() - stamp.epochMs() - elapsedMs) <= TOLERANCE_MS;
        long sinceMs = isSteady ? steadySinceMs : next.monotonicMs();
        boolean wasKnown = isKnown && isSameTerm;
        OptionalLong expectedMs = timeMs.isEmpty() ? timeMs : OptionalLong.of(timeMs.getAsLong() + elapsedMs);
        if (wasKnown && isNear(next.epochMs(), expectedMs, TOLERANCE_MS)) {
            return new TrustedClock(next, sinceMs, true, OptionalLong.of(next.epochMs()), expiryResumesAtMs);
        }

        long[] offsetsMs = sites.stream()
                .filter(RegisteredSite::reachable)
                .mapToLong(RegisteredSite::clockOffsetMs)
                .sorted()
                .toArray();
        OptionalLong chosenMs = OptionalLong.empty();
        if (sites.stream().allMatch(site -> site.state() == Answer.SiteState.RETIRED)) {
            chosenMs = OptionalLong.of(next.epochMs());
        } else if (offsetsMs.length > 0 && next.monotonicMs() - sinceMs >= COMPARISON_MS) {
            chosenMs = chooseTime(next.epochMs(), offsetsMs, wasKnown ? OptionalLong.empty() : expectedMs);
        }
        if (chosenMs.isEmpty()) {
            return new TrustedClock(next, sinceMs, wasKnown, expectedMs, expiryResumesAtMs);
        }
        boolean isStep = expectedMs.isPresent() && !isNear(chosenMs.getAsLong(), expectedMs, MAX_ELECTION_MS);
        return new TrustedClock(
                next, sinceMs, true, chosenMs, isStep ? chosenMs.getAsLong() + EXPIRY_DELAY_MS : expiryResumesAtMs);
    }

    /** {@code offsetsMs} are those of the reachable sites, in order. */
    private static OptionalLong chooseTime(long leaderMs, long[] offsetsMs, OptionalLong expectedMs) {
        long medianMs = offsetsMs[offsetsMs.length / 2];
        if (medianMs == 0 || offsetsMs[(offsetsMs.length - 1) / 2] == 0) {
            return OptionalLong.of(leaderMs);
        } else if (expectedMs.isEmpty()) {
            return expectedMs;
        }
        long distanceMs = Math.abs(leaderMs - expectedMs.getAsLong());
        long nearestMs = isNear(leaderMs + medianMs, expectedMs, distanceMs) ? leaderMs + medianMs : leaderMs;
        return isNear(nearestMs, expectedMs, MAX_ELECTION_MS) ? OptionalLong.of(nearestMs) : OptionalLong.empty();
    }

    private static boolean isNear(long timeMs, OptionalLong expectedMs, long maxDistanceMs) {
        return expectedMs.isPresent() && Math.abs(timeMs - expectedMs.getAsLong()) <= maxDistanceMs;
    }
}
