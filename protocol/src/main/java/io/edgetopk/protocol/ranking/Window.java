package io.edgetopk.protocol.ranking;

import static io.edgetopk.protocol.ranking.Durations.DAY_MS;
import static io.edgetopk.protocol.ranking.Durations.HOUR_MS;
import static io.edgetopk.protocol.ranking.Durations.SECOND_MS;
import static io.edgetopk.protocol.ranking.Durations.formatDuration;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.stream.Stream;

/**
 * The range of event times that a ranking counts. All times are milliseconds since the epoch.
 *
 * <p>A window's start moves in steps. The times from one possible start to the next are a <i>pane</i>, so a pane is
 * either wholly inside the window or wholly before it.
 */
public sealed interface Window {
    Window ALL = new All();

    /** Returns the start of the window at {@code nowMs}. It is the start of a pane, and is monotonic in {@code nowMs}. */
    long getStartMs(long nowMs);

    /** Returns the start of the pane that contains {@code timeMs}. */
    long getPaneStartMs(long timeMs);

    /** Returns the exclusive end of the pane that contains {@code timeMs}. */
    long getPaneEndMs(long timeMs);

    /** Returns the first time after {@code nowMs} at which {@link #getStartMs} changes. */
    default long getNextStepMs(long nowMs) {
        return getPaneEndMs(nowMs);
    }

    default boolean isAllTime() {
        return this instanceof All;
    }

    /** All time, which is one pane. */
    final class All implements Window {
        private All() {}

        @Override
        public long getStartMs(long nowMs) {
            return Long.MIN_VALUE;
        }

        @Override
        public long getPaneStartMs(long timeMs) {
            return Long.MIN_VALUE;
        }

        @Override
        public long getPaneEndMs(long timeMs) {
            return Long.MAX_VALUE;
        }
    }

    /** At least the last {@code durationMs}, and less than one more step. Panes are aligned to the epoch. */
    record Sliding(long durationMs, long stepMs) implements Window {
        public static final long MIN_DURATION_MS = 10 * SECOND_MS;
        public static final long MAX_DURATION_MS = 7 * DAY_MS;

        /** Bounds the panes that a site keeps for one ranking. It allows one hour in steps of one second. */
        public static final int MAX_STEP_COUNT = 3600;

        private static final int DEFAULT_STEP_COUNT = 30;
        private static final String ROUND_STEPS = "1s 2s 5s 10s 15s 30s 1m 2m 5m 10m 15m 30m 1h 2h 3h 4h";

        public Sliding {
            if (durationMs < MIN_DURATION_MS || durationMs > MAX_DURATION_MS || durationMs % SECOND_MS != 0) {
                throw new IllegalArgumentException("window=" + formatDuration(durationMs) + " must be from 10s to 7d");
            }
            long minStepMs = -Math.floorDiv(-durationMs, MAX_STEP_COUNT * SECOND_MS) * SECOND_MS;
            if (stepMs < minStepMs || stepMs > durationMs || stepMs % SECOND_MS != 0) {
                throw new IllegalArgumentException("step=" + formatDuration(stepMs) + " must be from "
                        + formatDuration(minStepMs) + " to " + formatDuration(durationMs) + " for this window");
            }
        }

        /** Chooses the longest round step that is at most 1/30 of the duration, or one second. */
        public static Sliding withDefaultStep(long durationMs) {
            long stepMs = Stream.of(ROUND_STEPS.split(" ", -1))
                    .mapToLong(Durations::parseDuration)
                    .filter(candidateMs -> candidateMs <= durationMs / DEFAULT_STEP_COUNT)
                    .max()
                    .orElse(SECOND_MS);
            return new Sliding(durationMs, stepMs);
        }

        @Override
        public long getStartMs(long nowMs) {
            return getPaneStartMs(nowMs - durationMs);
        }

        @Override
        public long getPaneStartMs(long timeMs) {
            return timeMs - Math.floorMod(timeMs, stepMs);
        }

        @Override
        public long getPaneEndMs(long timeMs) {
            return getPaneStartMs(timeMs) + stepMs;
        }

        @Override
        public long getNextStepMs(long nowMs) {
            return getPaneEndMs(nowMs - durationMs) + durationMs;
        }
    }

    /** Declaration order is part of the binary format. */
    enum Period {
        HOUR,
        DAY
    }

    /**
     * The current hour or day in {@code zone}, which is one pane. An hour starts whenever the local time has minute 0, so
     * the hour that repeats at the end of daylight saving time is two periods. A day can have 23 or 25 hours.
     */
    record Calendar(Period period, ZoneId zone) implements Window {
        @Override
        public long getStartMs(long nowMs) {
            return getPaneStartMs(nowMs);
        }

        @Override
        public long getPaneStartMs(long timeMs) {
            if (period == Period.DAY) {
                return getDayStartMs(timeMs, 0);
            }
            long startMs = timeMs - getMsOfHour(timeMs);
            ZoneOffsetTransition transition = zone.getRules().previousTransition(Instant.ofEpochMilli(timeMs + 1));
            long transitionMs = transition == null ? Long.MIN_VALUE : transition.toEpochSecond() * SECOND_MS;
            return startMs >= transitionMs ? startMs : getPaneStartMs(transitionMs - 1);
        }

        @Override
        public long getPaneEndMs(long timeMs) {
            if (period == Period.DAY) {
                return getDayStartMs(timeMs, 1);
            }
            long endMs = timeMs - getMsOfHour(timeMs) + HOUR_MS;
            ZoneOffsetTransition transition = zone.getRules().nextTransition(Instant.ofEpochMilli(timeMs));
            long transitionMs = transition == null ? Long.MAX_VALUE : transition.toEpochSecond() * SECOND_MS;
            if (endMs < transitionMs) {
                return endMs;
            }
            return getMsOfHour(transitionMs) == 0 ? transitionMs : getPaneEndMs(transitionMs);
        }

        private long getDayStartMs(long timeMs, int addedDayCount) {
            LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), zone);
            return date.plusDays(addedDayCount).atStartOfDay(zone).toEpochSecond() * SECOND_MS;
        }

        private long getMsOfHour(long timeMs) {
            int offsetSeconds =
                    zone.getRules().getOffset(Instant.ofEpochMilli(timeMs)).getTotalSeconds();
            return Math.floorMod(timeMs + offsetSeconds * SECOND_MS, HOUR_MS);
        }
    }
}
