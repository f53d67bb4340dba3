package io.edgetopk.site.storage;

import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.site.storage.count.WindowDamage;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;

/**
 * The times of a log's batches, to within {@link #RESOLUTION_MS}. A time is <i>checked</i> if its process had found that
 * its clock agrees with the leader's. A later process treats the others as wrong.
 *
 * @param checkedMs the latest checked time, or 0
 * @param fromMs with {@code untilMs}, the range of the unchecked times since then. Both are 0 if there is none.
 */
record BatchTimes(long checkedMs, long fromMs, long untilMs) {
    static final BatchTimes NONE = new BatchTimes(0, 0, 0);

    private static final long RESOLUTION_MS = 1000;

    /** Two clocks that each agree with the leader's can differ by this much. */
    private static final long TOLERANCE_MS = 4000;

    static BatchTimes readFrom(ByteReader input) {
        return new BatchTimes(input.readVarint(), input.readVarint(), input.readVarint());
    }

    void writeTo(ByteWriter output) {
        output.writeVarint(checkedMs);
        output.writeVarint(fromMs);
        output.writeVarint(untilMs);
    }

    /** Returns an equal value if {@code timeMs} needs no record. */
    BatchTimes addTime(long timeMs, boolean isChecked) {
        if (isChecked) {
            return untilMs == 0 && Math.abs(timeMs - checkedMs) < RESOLUTION_MS ? this : new BatchTimes(timeMs, 0, 0);
        }
        return new BatchTimes(
                checkedMs,
                untilMs == 0 ? timeMs : Math.min(fromMs, timeMs),
                timeMs < untilMs ? untilMs : timeMs + RESOLUTION_MS);
    }

    /** Returns whether a batch is known to be later than {@code timeMs}. */
    boolean hasBatchAfter(long timeMs) {
        return Math.max(checkedMs, untilMs - RESOLUTION_MS) > timeMs;
    }

    /** Returns an upper bound on the time of the latest batch, or 0 if the log has no times. */
    long getMaxTimeMs() {
        return equals(NONE) ? 0 : Math.max(checkedMs + RESOLUTION_MS, untilMs) - 1;
    }

    /** Adds the unchecked times to {@code correction} with their true times, which lie between the checked time and the present. */
    ClockCorrection extendCorrection(ClockCorrection correction) {
        if (untilMs == 0) {
            return correction;
        }
        // The true times precede the agreement. A later end would flag a whole period that starts just after it.
        long agreedMs = correction.latestTimeMs() - TOLERANCE_MS;
        return new ClockCorrection(
                correction.latestTimeMs(),
                Math.min(Math.min(fromMs, checkedMs), correction.untilMs() == 0 ? fromMs : correction.fromMs()),
                Math.max(Math.max(untilMs, correction.untilMs()), agreedMs));
    }

    /** Returns the times once {@code correction} has judged the unchecked ones. Those that precede it still bound the latest batch. */
    BatchTimes applyCorrection(ClockCorrection correction) {
        long agreedMs = correction.latestTimeMs() - TOLERANCE_MS;
        return new BatchTimes(Math.max(checkedMs, Math.min(untilMs - RESOLUTION_MS, agreedMs)), 0, 0);
    }

    /** Returns what the unchecked times may have done to the windows of a log that no process will check again. */
    WindowDamage estimateDamage() {
        return untilMs == 0
                ? WindowDamage.NONE
                : new WindowDamage(Math.min(fromMs, checkedMs), Math.max(untilMs, checkedMs), 0);
    }
}
