package io.edgetopk.protocol.ranking;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Gives a calendar newer rules of its zone, without moving a boundary by which sites have counted. */
public final class ZoneRuleUpdates {
    /** A later difference is found when it comes within this time. */
    private static final Duration COMPARED_DURATION = Duration.ofDays(400);

    private ZoneRuleUpdates() {}

    /**
     * Returns {@code calendar} with its own rules before {@code fromMs} and {@code newRules} after it, or empty if that
     * changes no offset. If their offsets differ at {@code fromMs}, the new ones apply from the end of that period.
     */
    public static Optional<Window.Calendar> findUpdate(Window.Calendar calendar, ZoneRules newRules, long fromMs) {
        ZoneRules oldRules = Objects.requireNonNull(calendar.zoneRules());
        Instant from = Instant.ofEpochSecond(Math.floorDiv(fromMs, 1000));
        Instant change = oldRules.getOffset(from).equals(newRules.getOffset(from))
                ? from
                : Instant.ofEpochMilli(calendar.getPaneEndMs(fromMs));
        ZoneRules joined = joinRules(oldRules, newRules, change);
        Instant until = from.plus(COMPARED_DURATION);
        return listTransitions(joined, from, until).equals(listTransitions(oldRules, from, until))
                ? Optional.empty()
                : Optional.of(new Window.Calendar(calendar.period(), calendar.zoneId(), joined, calendar.graceMs()));
    }

    private static ZoneRules joinRules(ZoneRules oldRules, ZoneRules newRules, Instant change) {
        Instant lastOld = change.minusSeconds(1);
        List<ZoneOffsetTransition> transitions =
                new ArrayList<>(listTransitions(oldRules, CalendarCodec.OLDEST_TIME, lastOld));
        ZoneOffset before = oldRules.getOffset(lastOld);
        ZoneOffset after = newRules.getOffset(change);
        if (!before.equals(after)) {
            transitions.add(ZoneOffsetTransition.of(LocalDateTime.ofInstant(change, before), before, after));
        }
        // Yearly rules apply from the last listed transition on, so one after the change must be listed.
        Stream.concat(
                        Stream.ofNullable(newRules.nextTransition(change)),
                        newRules.getTransitions().stream()
                                .filter(transition -> transition.getInstant().isAfter(change)))
                .distinct()
                .forEach(transitions::add);
        ZoneOffset first = oldRules.getOffset(CalendarCodec.OLDEST_TIME);
        return ZoneRules.of(first, first, List.of(), transitions, newRules.getTransitionRules());
    }

    /** Returns the transitions after {@code from}, up to and including {@code until}. */
    private static List<ZoneOffsetTransition> listTransitions(ZoneRules rules, Instant from, Instant until) {
        return Stream.iterate(
                        rules.nextTransition(from),
                        next -> next != null && !next.getInstant().isAfter(until),
                        previous -> rules.nextTransition(previous.getInstant()))
                .toList();
    }
}
