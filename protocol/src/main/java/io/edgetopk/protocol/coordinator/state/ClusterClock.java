package io.edgetopk.protocol.coordinator.state;

import static io.edgetopk.protocol.ClockOffsets.TOLERANCE_MS;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.period.ClockReading;
import java.time.Duration;
import java.util.Collection;
import java.util.OptionalLong;

/**
 * The wall time of the log's entries, from their stamps and the sites' clock offsets. It runs with the leader's monotonic clock,
 * and follows a step of its wall clock only when the sites have made the same step.
 *
 * <p>After an election the time is unknown until the sites have compared their clocks with the leader's. If they disagree, it is
 * whichever of the two times continues the previous term's. If neither does, it stays unknown.
 */
final class ClusterClock {
    /** The sites' offsets follow the leader's clock within a tick for its schedule, and another for their reports. */
    private static final long COMPARISON_MS = 5000;

    private static final long MAX_ELECTION_MS = Duration.ofMinutes(1).toMillis();

    /** A step can reach the leader and the sites together, as on one machine. It deletes nothing early for this long. */
    private static final long EXPIRY_DELAY_MS = Duration.ofHours(1).toMillis();

    private Stamp stamp = new Stamp(0, 0, 0);

    /** The monotonic time of the term's first entry, or of the latest step of the leader's wall clock. */
    private long steadySinceMs;

    private boolean isKnown;

    /** The time of the latest entry. Unless {@link #isKnown}, it is an estimate that omits the elections. */
    private OptionalLong timeMs = OptionalLong.empty();

    private long expiryResumesAtMs;

    /** How far the time has jumped ahead beyond an election's length, in the jumps that delay the expiry now. */
    private long jumpMs;

    /** Moves to the entry with the stamp {@code next}, which has left the state with {@code sites}. */
    void advance(Stamp next, Collection<SiteRecord> sites) {
        boolean isSameTerm = next.term() == stamp.term();
        long elapsedMs = isSameTerm ? next.monotonicMs() - stamp.monotonicMs() : 0;
        if (!isSameTerm || Math.abs(next.epochMs() - stamp.epochMs() - elapsedMs) > TOLERANCE_MS) {
            steadySinceMs = next.monotonicMs();
        }
        stamp = next;
        isKnown &= isSameTerm;
        timeMs = timeMs.isEmpty() ? timeMs : OptionalLong.of(timeMs.getAsLong() + elapsedMs);
        OptionalLong chosenMs =
                isKnown && isNear(next.epochMs(), TOLERANCE_MS) ? OptionalLong.of(next.epochMs()) : chooseTimeMs(sites);
        if (chosenMs.isPresent()) {
            if (timeMs.isPresent() && !isNear(chosenMs.getAsLong(), MAX_ELECTION_MS)) {
                jumpMs = (timeMs.getAsLong() < expiryResumesAtMs ? jumpMs : 0)
                        + Math.max(0, chosenMs.getAsLong() - timeMs.getAsLong() - MAX_ELECTION_MS);
                expiryResumesAtMs = chosenMs.getAsLong() + EXPIRY_DELAY_MS;
            }
            isKnown = true;
            timeMs = chosenMs;
        }
    }

    ClockReading getReading() {
        OptionalLong knownMs = isKnown ? timeMs : OptionalLong.empty();
        return new ClockReading(stamp, knownMs, knownMs.orElse(0) >= expiryResumesAtMs ? knownMs.orElse(0) : 0);
    }

    /**
     * Returns the time by which a ranking that was created at {@code createdAtMs} expires, or 0 if the time is unknown. A jump can be an
     * outage or a step of all clocks, so it adds nothing to the age of an earlier ranking until it has lasted.
     */
    long getExpiryTimeMs(long createdAtMs) {
        long knownMs = isKnown ? timeMs.orElse(0) : 0;
        // A jump is seen only once the time is known, and no creation before it is within an election's length of that.
        long jumpStartMs = expiryResumesAtMs - EXPIRY_DELAY_MS - MAX_ELECTION_MS;
        boolean precedesRecentJump = knownMs < expiryResumesAtMs && createdAtMs < jumpStartMs;
        return Math.max(0, precedesRecentJump ? knownMs - jumpMs : knownMs);
    }

    /**
     * Returns the time of a creation in the {@code next} entry. It is the leader's unless that is behind: an early time would
     * shorten a time to live, and claim events from before the creation. The sites' offsets take no part while
     * the time is unknown, because they can refer to the previous leader's clock.
     */
    long getCreationTimeMs(Stamp next) {
        long elapsedMs = next.term() == stamp.term() ? next.monotonicMs() - stamp.monotonicMs() : 0;
        long otherMs = timeMs.orElse(0) + elapsedMs;
        return otherMs > next.epochMs() + TOLERANCE_MS ? otherMs : next.epochMs();
    }

    /** Returns true if the time is known, and the wall clock of the {@code next} entry agrees with it. */
    boolean confirmsTime(Stamp next) {
        return isKnown
                && next.term() == stamp.term()
                && isNear(next.epochMs() - (next.monotonicMs() - stamp.monotonicMs()), TOLERANCE_MS);
    }

    /** Returns a time that both the leader and most reachable sites have passed, if their clocks are compared. */
    OptionalLong findPassedTimeMs(Collection<SiteRecord> sites) {
        long[] offsetsMs = listOffsetsMs(sites);
        boolean hasWitness = offsetsMs.length > 0 || sites.stream().allMatch(SiteRecord::isRetired);
        return hasWitness && isCompared()
                ? OptionalLong.of(stamp.epochMs() + Math.min(0, getLowerMedian(offsetsMs)) - TOLERANCE_MS)
                : OptionalLong.empty();
    }

    /** Returns the latest of this clock's time, the leader's, and that of most reachable sites. */
    long getLatestTimeMs(Collection<SiteRecord> sites) {
        return Math.max(timeMs.orElse(0), stamp.epochMs() + Math.max(0, getLowerMedian(listOffsetsMs(sites))));
    }

    void write(BitWriter writer) {
        writer.writeUnsigned(stamp.term());
        writer.writeLong(stamp.monotonicMs());
        writer.writeLong(stamp.epochMs());
        writer.writeLong(steadySinceMs);
        writer.writeBoolean(isKnown);
        writer.writeBoolean(timeMs.isPresent());
        timeMs.ifPresent(writer::writeLong);
        writer.writeLong(expiryResumesAtMs);
        writer.writeLong(jumpMs);
    }

    void read(BitReader reader) {
        stamp = new Stamp(reader.readUnsigned(), reader.readLong(), reader.readLong());
        steadySinceMs = reader.readLong();
        isKnown = reader.readBoolean();
        timeMs = reader.readBoolean() ? OptionalLong.of(reader.readLong()) : OptionalLong.empty();
        expiryResumesAtMs = reader.readLong();
        jumpMs = reader.getFormatVersion() >= 6 ? reader.readLong() : expiryResumesAtMs;
    }

    private OptionalLong chooseTimeMs(Collection<SiteRecord> sites) {
        long leaderMs = stamp.epochMs();
        long[] offsetsMs = listOffsetsMs(sites);
        if (sites.stream().allMatch(SiteRecord::isRetired)) {
            return OptionalLong.of(leaderMs);
        } else if (offsetsMs.length == 0 || !isCompared()) {
            return OptionalLong.empty();
        }
        long medianMs = offsetsMs[offsetsMs.length / 2];
        if (medianMs == 0 || getLowerMedian(offsetsMs) == 0) {
            return OptionalLong.of(leaderMs);
        } else if (isKnown || timeMs.isEmpty()) {
            return OptionalLong.empty();
        }
        long nearestMs =
                isNear(leaderMs + medianMs, Math.abs(leaderMs - timeMs.getAsLong())) ? leaderMs + medianMs : leaderMs;
        return isNear(nearestMs, MAX_ELECTION_MS) ? OptionalLong.of(nearestMs) : OptionalLong.empty();
    }

    private boolean isCompared() {
        return stamp.monotonicMs() - steadySinceMs >= COMPARISON_MS;
    }

    private boolean isNear(long otherMs, long maxDistanceMs) {
        return timeMs.isPresent() && Math.abs(otherMs - timeMs.getAsLong()) <= maxDistanceMs;
    }

    private static long getLowerMedian(long[] offsetsMs) {
        return offsetsMs.length == 0 ? 0 : offsetsMs[(offsetsMs.length - 1) / 2];
    }

    private static long[] listOffsetsMs(Collection<SiteRecord> sites) {
        return sites.stream()
                .filter(SiteRecord::isReachable)
                .mapToLong(site -> site.status.clockOffsetMs())
                .map(offsetMs -> Math.abs(offsetMs) > TOLERANCE_MS ? offsetMs : 0)
                .sorted()
                .toArray();
    }
}
