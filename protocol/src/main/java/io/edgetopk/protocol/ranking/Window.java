package io.edgetopk.protocol.ranking;

import static io.edgetopk.protocol.ranking.Durations.DAY_MS;
import static io.edgetopk.protocol.ranking.Durations.HOUR_MS;
import static io.edgetopk.protocol.ranking.Durations.MINUTE_MS;
import static io.edgetopk.protocol.ranking.Durations.SECOND_MS;
import static io.edgetopk.protocol.ranking.Durations.formatDuration;

import io.edgetopk.protocol.Key;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** Returns whether counts that were made for this window serve {@code other} too. */
    default boolean countsSameEvents(Window other) {
        return equals(other);
    }

    default boolean isAllTime() {
        return this instanceof All;
    }

    /** Returns true if the sites' logs keep the counts of this window. */
    default boolean isLogged() {
        return !(this instanceof Past || this instanceof Retention);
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
    }

    /** Declaration order is part of the binary format. */
    enum Period {
        HOUR,
        DAY,
        WEEK,
        MONTH
    }

    /**
     * The current hour, day, week from Monday, or month in a time zone, which is one pane. An hour starts whenever the local time has minute 0, so
     * the hour that repeats at the end of daylight saving time is two periods. A day can have 23 or 25 hours.
     *
     * <p>The definition carries the zone's rules, so that all nodes agree whatever their JDKs know. Release 0.2 stored
     * only {@code zoneId}. Until the rules are added to such a ranking, a node uses its JDK's. If that lacks the zone,
     * the window has no start, and its panes fit the periods of every zone.
     *
     * @param zoneRules null in a definition of release 0.2
     * @param graceMs how long after a period's end its events still count in the final answer
     */
    record Calendar(Period period, String zoneId, @Nullable ZoneRules zoneRules, long graceMs) implements Window {
        public static final long DEFAULT_GRACE_MS = MINUTE_MS;

        /** Every offset in use is a multiple of this. */
        private static final long UNKNOWN_ZONE_PANE_MS = 15 * MINUTE_MS;

        public Calendar {
            if (graceMs < 0 || graceMs > DAY_MS || graceMs % SECOND_MS != 0) {
                throw new IllegalArgumentException("grace=" + formatDuration(graceMs) + " must be from 0s to 1d");
            }
        }

        /** Creates a window with the rules that this JDK has for {@code zone}. */
        public Calendar(Period period, ZoneId zone, long graceMs) {
            this(period, zone.getId(), CalendarCodec.removeOldTransitions(zone.getRules()), graceMs);
        }

        /** Creates a window of format version 2. */
        public Calendar(Period period, String zoneId) {
            this(period, zoneId, null, DEFAULT_GRACE_MS);
        }

        public Calendar(Period period, ZoneId zone) {
            this(period, zone, DEFAULT_GRACE_MS);
        }

        /** Returns this window with the definition's rules or else this JDK's, or nothing if neither has the zone. */
        public Optional<Calendar> resolveZone() {
            try {
                return Optional.of(zoneRules != null ? this : new Calendar(period, ZoneId.of(zoneId), graceMs));
            } catch (DateTimeException unknownZone) {
                return Optional.empty();
            }
        }

        /** Returns whether the period that contains {@code timeMs} has the same bounds in {@code other}. */
        public boolean hasSamePeriod(Calendar other, long timeMs) {
            return getPaneStartMs(timeMs) == other.getPaneStartMs(timeMs)
                    && getPaneEndMs(timeMs) == other.getPaneEndMs(timeMs);
        }

        @Override
        public boolean countsSameEvents(Window other) {
            return other instanceof Calendar calendar && period == calendar.period && zoneId.equals(calendar.zoneId);
        }

        @Override
        public long getStartMs(long nowMs) {
            return findRules() == null ? -1 : getPaneStartMs(nowMs);
        }

        @Override
        public long getPaneStartMs(long timeMs) {
            ZoneRules rules = findRules();
            if (rules == null) {
                return timeMs - Math.floorMod(timeMs, UNKNOWN_ZONE_PANE_MS);
            } else if (period != Period.HOUR) {
                return getMidnightMs(rules, timeMs, 0);
            }
            long startMs = timeMs - getMsOfHour(rules, timeMs);
            ZoneOffsetTransition transition = rules.previousTransition(Instant.ofEpochMilli(timeMs + 1));
            long transitionMs = transition == null ? Long.MIN_VALUE : transition.toEpochSecond() * SECOND_MS;
            return startMs >= transitionMs ? startMs : getPaneStartMs(transitionMs - 1);
        }

        @Override
        public long getPaneEndMs(long timeMs) {
            ZoneRules rules = findRules();
            if (rules == null) {
                return getPaneStartMs(timeMs) + UNKNOWN_ZONE_PANE_MS;
            } else if (period != Period.HOUR) {
                return getMidnightMs(rules, timeMs, 1);
            }
            long endMs = timeMs - getMsOfHour(rules, timeMs) + HOUR_MS;
            ZoneOffsetTransition transition = rules.nextTransition(Instant.ofEpochMilli(timeMs));
            long transitionMs = transition == null ? Long.MAX_VALUE : transition.toEpochSecond() * SECOND_MS;
            if (endMs < transitionMs) {
                return endMs;
            }
            return getMsOfHour(rules, transitionMs) == 0 ? transitionMs : getPaneEndMs(transitionMs);
        }

        private @Nullable ZoneRules findRules() {
            return zoneRules != null
                    ? zoneRules
                    : resolveZone().map(Calendar::zoneRules).orElse(null);
        }

        /** Returns the start of the day, week or month that is {@code addedCount} after the one at {@code timeMs}. */
        private long getMidnightMs(ZoneRules rules, long timeMs, int addedCount) {
            Instant time = Instant.ofEpochMilli(timeMs);
            LocalDate date = LocalDate.ofInstant(time, rules.getOffset(time));
            LocalDate firstDay = switch (period) {
                case HOUR, DAY -> date.plusDays(addedCount);
                case WEEK -> date.with(DayOfWeek.MONDAY).plusWeeks(addedCount);
                case MONTH -> date.withDayOfMonth(1).plusMonths(addedCount);
            };
            LocalDateTime midnight = firstDay.atStartOfDay();
            ZoneOffsetTransition transition = rules.getTransition(midnight);
            boolean isSkipped = transition != null && transition.isGap();
            return SECOND_MS
                    * (isSkipped ? transition.toEpochSecond() : midnight.toEpochSecond(rules.getOffset(midnight)));
        }

        private static long getMsOfHour(ZoneRules rules, long timeMs) {
            int offsetSeconds = rules.getOffset(Instant.ofEpochMilli(timeMs)).getTotalSeconds();
            return Math.floorMod(timeMs + offsetSeconds * SECOND_MS, HOUR_MS);
        }
    }

    /**
     * The oldest period of a calendar ranking that has no final answer yet. It is the window of an internal ranking,
     * which keeps the counts of that period and of all later ones. A site's cut has that period alone, and is empty,
     * with the start 0, until the grace has ended.
     *
     * @param countsId names the counts at the sites. The internal ranking itself has a new id for each period.
     * @param isDue true once the sites report the period. Until then it costs no traffic.
     */
    record Closing(Calendar calendar, int countsId, long startMs, boolean isDue) implements Window {
        public long getEndMs() {
            return getPaneEndMs(startMs);
        }

        public long getGraceEndMs() {
            return getEndMs() + calendar.graceMs();
        }

        @Override
        public boolean countsSameEvents(Window other) {
            return other instanceof Closing closing && calendar.countsSameEvents(closing.calendar);
        }

        @Override
        public long getStartMs(long nowMs) {
            return nowMs >= getGraceEndMs() ? startMs : 0;
        }

        @Override
        public long getPaneStartMs(long timeMs) {
            return calendar.getPaneStartMs(timeMs);
        }

        @Override
        public long getPaneEndMs(long timeMs) {
            return calendar.getPaneEndMs(timeMs);
        }
    }

    /**
     * The times {@code [fromMs, toMs)} of a query, which are one pane. It is the window of an internal ranking, which each site counts from
     * its retained records. Until a site has finished, its cut is empty and ends before {@code toMs}, in proportion to its progress.
     *
     * @param matches what a record must meet besides the conditions
     */
    record Past(long fromMs, long toMs, List<KeyMatch> matches) implements Window {
        // Every site receives the keys.
        private static final int MAX_MATCH_COUNT = 8;
        private static final int MAX_MATCH_BYTES = 2 * Key.MAX_LENGTH;

        public Past {
            matches = List.copyOf(matches);
            if (fromMs < 1 || toMs <= fromMs) {
                throw new IllegalArgumentException("from=" + Instant.ofEpochMilli(fromMs)
                        + " must be after 1970 and before to=" + Instant.ofEpochMilli(toMs));
            } else if (matches.size() > MAX_MATCH_COUNT
                    || matches.stream()
                                    .mapToInt(match -> match.key().getLength())
                                    .sum()
                            > MAX_MATCH_BYTES) {
                throw new IllegalArgumentException(
                        "match may have " + MAX_MATCH_COUNT + " values, of " + MAX_MATCH_BYTES + " bytes in all");
            }
        }

        @Override
        public long getStartMs(long nowMs) {
            return fromMs;
        }

        @Override
        public long getPaneStartMs(long timeMs) {
            return fromMs;
        }

        @Override
        public long getPaneEndMs(long timeMs) {
            return toMs;
        }
    }

    /**
     * The records that each site keeps: those that it has saved in the last {@code durationMs}, within {@code maxBytes}. It is the window of
     * an internal entry, whose key fields are the retained fields, and which has neither counts nor certificates.
     */
    record Retention(long durationMs, long maxBytes) implements Window {
        private static final long MIN_BYTES = 1 << 20;

        public Retention {
            if (durationMs < MINUTE_MS || durationMs > Sliding.MAX_DURATION_MS) {
                throw new IllegalArgumentException(
                        "retention=" + formatDuration(durationMs) + " must be from 1m to 7d");
            } else if (maxBytes < MIN_BYTES) {
                throw new IllegalArgumentException("max_size=" + maxBytes + " must be at least 1MiB");
            }
        }

        @Override
        public long getStartMs(long nowMs) {
            return nowMs - durationMs;
        }

        @Override
        public long getPaneStartMs(long timeMs) {
            return timeMs;
        }

        @Override
        public long getPaneEndMs(long timeMs) {
            return timeMs + 1;
        }
    }
}
