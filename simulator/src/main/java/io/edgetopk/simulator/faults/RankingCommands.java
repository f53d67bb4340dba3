package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;
import static io.edgetopk.simulator.faults.RandomChoices.drawLogUniform;

import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** An operator's random changes of the rankings other than {@code default}. */
final class RankingCommands {
    private static final int NAME_COUNT = 3;

    /** The ranking with this name has only the sites with the labels {@link #REGION}. */
    private static final String REGIONAL_NAME = "r2";

    private static final String TEMPORARY_NAME = "temporary";

    static final Map<String, String> REGION = Map.of("region", "asia");

    /** These periods end while the random faults last. */
    private static final List<Long> PERIOD_END_SECONDS = List.of(8L, 14L, 20L);

    private static final long GRACE_MS = 2000;

    /** Short, so that they move many times in a run. */
    private static final List<Window> WINDOWS = List.of(
            Window.ALL,
            new Window.Sliding(10_000, 1000),
            new Window.Sliding(10_000, 5000),
            new Window.Sliding(12_000, 2000),
            createCalendar(PERIOD_END_SECONDS));

    /** After this time without events, every sliding window is empty. */
    static final long MAX_WINDOW_US = 15 * Scheduler.SECOND_US;

    private RankingCommands() {}

    static byte[] drawCommand(RandomGenerator random) {
        return drawChance(random, 0.3) ? Commands.deleteRanking(drawName(random)) : drawCreation(random);
    }

    static byte[] drawCreation(RandomGenerator random) {
        return drawCreation(random, drawName(random), WINDOWS, drawLogUniform(random, 1, 50));
    }

    /** Creates or deletes a ranking whose name no other command uses. */
    static byte[] drawTemporaryChange(RandomGenerator random, boolean isCreation) {
        return isCreation
                ? drawCreation(random, TEMPORARY_NAME, WINDOWS, drawLogUniform(random, 1, 50))
                : Commands.deleteRanking(TEMPORARY_NAME);
    }

    /** Creates a ranking with any backfill, including none and the default. */
    static byte[] drawBackfilledCreation(RandomGenerator random, String name) {
        long backfillMs = drawElement(random, List.of(RankingDefinition.DEFAULT_BACKFILL, 0L, 4000L, 20_000L));
        return Commands.putRanking(
                name,
                new RankingDefinition(
                        random.nextBoolean() ? RecordProjection.KEY : Event.WEIGHTED,
                        drawElement(random, WINDOWS),
                        drawLogUniform(random, 1, 50),
                        false,
                        new TreeMap<>(drawChance(random, 0.15) ? REGION : Map.of()),
                        RankingDefinition.NO_TTL,
                        backfillMs));
    }

    static byte[] drawCalendarCreation(RandomGenerator random) {
        return drawCalendarCreation(random, drawName(random), PERIOD_END_SECONDS);
    }

    static byte[] drawCalendarCreation(RandomGenerator random, String name, List<Long> endSeconds) {
        return drawCreation(random, name, List.of(createCalendar(endSeconds)), drawLogUniform(random, 1, 50));
    }

    /** With this k the ranking claims its half of a low limit on entries, so that keys of the other become dormant. */
    static byte[] drawWindowCreation(RandomGenerator random) {
        return drawCreation(
                random,
                drawName(random),
                WINDOWS.stream().filter(window -> !window.isAllTime()).toList(),
                100);
    }

    private static byte[] drawCreation(RandomGenerator random, String name, List<Window> windows, int k) {
        RecordProjection projection = random.nextBoolean() ? RecordProjection.KEY : Event.WEIGHTED;
        var labels = new TreeMap<>(name.equals(REGIONAL_NAME) ? REGION : Map.of());
        return Commands.putRanking(
                name,
                new RankingDefinition(projection, drawElement(random, windows), k, drawChance(random, 0.15), labels));
    }

    /** Returns hours in a zone whose clocks are set to a full hour at each of {@code endSeconds}, which count from the run's start. */
    private static Window.Calendar createCalendar(List<Long> endSeconds) {
        ZoneOffset first = ZoneOffset.ofTotalSeconds(-1800);
        List<ZoneOffsetTransition> transitions = new ArrayList<>();
        ZoneOffset offset = first;
        for (long endSecond : endSeconds) {
            long epochSecond = Clock.toTrueEpochMs(endSecond * Scheduler.SECOND_US) / 1000;
            ZoneOffset next = ZoneOffset.ofTotalSeconds(Math.floorMod(-epochSecond, 3600));
            transitions.add(ZoneOffsetTransition.of(LocalDateTime.ofEpochSecond(epochSecond, 0, offset), offset, next));
            offset = next;
        }
        return new Window.Calendar(
                Window.Period.HOUR,
                "Simulated",
                ZoneRules.of(first, first, List.of(), transitions, List.of()),
                GRACE_MS);
    }

    private static String drawName(RandomGenerator random) {
        return "r" + random.nextInt(NAME_COUNT);
    }
}
