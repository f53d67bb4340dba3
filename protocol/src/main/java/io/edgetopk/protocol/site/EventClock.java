package io.edgetopk.protocol.site;

import static io.edgetopk.protocol.ClockOffsets.TOLERANCE_MS;

import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time that a site gives to events: its monotonic clock plus an offset. The offset follows the site's wall clock only
 * while that agrees with the leader's, so a step of either alone changes no event's time.
 */
final class EventClock {
    /** A delayed schedule makes the leader's clock seem behind, but a link times out long before this. */
    private static final long MAX_SCHEDULE_DELAY_MS = 60_000;

    private record Offset(long offsetMs, long sinceMs) {}

    private final LongSupplier siteEpochMs;
    private long offsetMs;
    private boolean hasAgreed;

    /** That of the earlier wall clock at the last comparison, while they have never agreed. */
    private OptionalLong earlierOffsetMs = OptionalLong.empty();

    /** The offset has been within the tolerance of this one ever since. */
    private Offset steady;

    private boolean wasLeaderAhead;
    private @Nullable ClockCorrection correction;

    /** The offset at the last {@link #reviewAgreement}, or at the first agreement. */
    private @Nullable Offset reviewed;

    // The monotonic time and the offset of each reading since the last agreement.
    private LongSummaryStatistics usedTimesMs = new LongSummaryStatistics();
    private LongSummaryStatistics usedOffsetsMs = new LongSummaryStatistics();

    EventClock(LongSupplier siteEpochMs, long nowMs) {
        this.siteEpochMs = siteEpochMs;
        offsetMs = siteEpochMs.getAsLong() - nowMs;
        steady = new Offset(offsetMs, nowMs);
    }

    long readTimeMs(long nowMs) {
        usedTimesMs.accept(nowMs);
        usedOffsetsMs.accept(offsetMs);
        return nowMs + offsetMs;
    }

    SiteTime peekTime(long nowMs) {
        OptionalLong passedOffsetMs = hasAgreed ? OptionalLong.of(offsetMs) : earlierOffsetMs;
        return new SiteTime(
                nowMs + offsetMs,
                passedOffsetMs.isPresent() ? OptionalLong.of(nowMs + passedOffsetMs.getAsLong()) : passedOffsetMs,
                hasAgreed,
                nowMs - steady.sinceMs());
    }

    /** Takes a lower bound on the leader's wall clock. Returns the site's minus that. */
    long compareWithLeader(long leaderEpochMs, long nowMs) {
        long epochMs = siteEpochMs.getAsLong();
        long differenceMs = epochMs - leaderEpochMs;
        if (Math.abs(differenceMs) <= TOLERANCE_MS) {
            adoptAgreedTime(epochMs, nowMs);
            wasLeaderAhead = false;
            return differenceMs;
        } else if (!hasAgreed) {
            // Nothing shows which clock is wrong, and the leader's is the one that all other sites check.
            boolean mayBeDelay = differenceMs > 0 && differenceMs <= MAX_SCHEDULE_DELAY_MS;
            setOffset((mayBeDelay ? epochMs : leaderEpochMs) - nowMs, nowMs);
            earlierOffsetMs = OptionalLong.of(Math.min(epochMs, leaderEpochMs) - nowMs);
        }
        wasLeaderAhead = isInFuture(leaderEpochMs, nowMs);
        return differenceMs;
    }

    /**
     * Takes a better reading of the leader's clock, and undoes an agreement that it contradicts. A wall clock that has stepped back
     * agrees with a schedule that is read as much too late.
     */
    void reviewAgreement(long leaderEpochMs, long nowMs) {
        if (reviewed == null) {
            return;
        }
        long earlierTimeMs = nowMs + reviewed.offsetMs();
        if (reviewed.offsetMs() - offsetMs > TOLERANCE_MS
                && isInFuture(leaderEpochMs, nowMs)
                && Math.abs(earlierTimeMs - leaderEpochMs) <= TOLERANCE_MS) {
            long fromMs = reviewed.sinceMs() + offsetMs;
            correction = new ClockCorrection(
                    earlierTimeMs + 2 * TOLERANCE_MS,
                    correction == null || correction.untilMs() <= 0 ? fromMs : Math.min(fromMs, correction.fromMs()),
                    earlierTimeMs);
            setOffset(reviewed.offsetMs(), nowMs);
            usedTimesMs = new LongSummaryStatistics();
            usedOffsetsMs = new LongSummaryStatistics();
        }
        reviewed = new Offset(offsetMs, nowMs);
    }

    /** Returns true if {@code epochMs} is later than the events' present time by more than the clocks' tolerance. */
    boolean isInFuture(long epochMs, long nowMs) {
        return epochMs > nowMs + offsetMs + TOLERANCE_MS;
    }

    /** Returns true if the leader's clock was {@link #isInFuture} at the last comparison. */
    boolean wasLeaderAhead() {
        return wasLeaderAhead;
    }

    /** Returns true once the site's wall clock has agreed with the leader's. Until then, either can be the wrong one. */
    boolean hasAgreed() {
        return hasAgreed;
    }

    /** Returns what the log must learn before the next cut: the first agreement, and each that found wrong times. */
    Optional<ClockCorrection> takeCorrection() {
        Optional<ClockCorrection> taken = Optional.ofNullable(correction);
        correction = null;
        return taken;
    }

    private void setOffset(long newOffsetMs, long nowMs) {
        offsetMs = newOffsetMs;
        steady = Math.abs(offsetMs - steady.offsetMs()) > TOLERANCE_MS ? new Offset(offsetMs, nowMs) : steady;
    }

    private void adoptAgreedTime(long epochMs, long nowMs) {
        setOffset(epochMs - nowMs, nowMs);
        long latestTimeMs = epochMs + 2 * TOLERANCE_MS;
        usedOffsetsMs.accept(offsetMs);
        if (usedOffsetsMs.getMax() - usedOffsetsMs.getMin() > TOLERANCE_MS) {
            correction = new ClockCorrection(
                    latestTimeMs,
                    usedTimesMs.getMin() + usedOffsetsMs.getMin(),
                    usedTimesMs.getMax() + usedOffsetsMs.getMax(),
                    usedOffsetsMs.getMax() - usedOffsetsMs.getMin());
        } else if (!hasAgreed) {
            correction = new ClockCorrection(latestTimeMs, 0, 0);
        }
        reviewed = hasAgreed ? reviewed : new Offset(offsetMs, nowMs);
        hasAgreed = true;
        usedTimesMs = new LongSummaryStatistics();
        usedOffsetsMs = new LongSummaryStatistics();
    }
}
