package io.edgetopk.protocol.ranking;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ZoneRuleUpdatesTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long DAY_MS = 24 * HOUR_MS;
    private static final List<String> ZONES =
            List.of("UTC", "Europe/Berlin", "Africa/Lagos", "Europe/Athens", "Asia/Kabul", "America/Santiago");
    private static final List<String> TIMES =
            List.of("2030-01-10T22:40:00.123Z", "2030-03-31T00:59:59.500Z", "2030-07-01T00:00:00Z");

    @ParameterizedTest
    @EnumSource(Window.Period.class)
    void earlierPeriodsKeepTheirBoundariesAndLaterOnesFollowTheNewRules(Window.Period period) {
        for (String time : TIMES) {
            for (String oldZone : ZONES) {
                for (String newZone : ZONES) {
                    checkUpdate(period, oldZone, newZone, Instant.parse(time).toEpochMilli());
                }
            }
        }
    }

    private static void checkUpdate(Window.Period period, String oldZone, String newZone, long fromMs) {
        var previous = new Window.Calendar(period, ZoneId.of(oldZone));
        var target = new Window.Calendar(period, ZoneId.of(newZone));
        ZoneRules newRules = target.zoneRules();
        String description = oldZone + " to " + newZone + " at " + fromMs;

        Optional<Window.Calendar> update = ZoneRuleUpdates.findUpdate(previous, newRules, fromMs);

        assertThat(update.isEmpty()).as(description).isEqualTo(oldZone.equals(newZone));
        Window.Calendar updated = update.orElse(previous);
        RankingDefinition definition = RankingDefinition.createDefault(1, false).withWindow(updated);
        assertThat(RankingDefinition.fromBytes(definition.toBytes())).isEqualTo(definition);
        for (long timeMs = fromMs; timeMs > fromMs - 400 * DAY_MS; timeMs -= 23 * HOUR_MS) {
            assertThat(updated.getPaneStartMs(timeMs)).as(description).isEqualTo(previous.getPaneStartMs(timeMs));
        }
        long settledMs = fromMs
                + 3
                        * DAY_MS
                        * switch (period) {
                            case HOUR, DAY -> 1;
                            case WEEK -> 7;
                            case MONTH -> 31;
                        };
        for (long timeMs = fromMs - DAY_MS; timeMs < settledMs; timeMs = updated.getPaneEndMs(timeMs)) {
            long endMs = updated.getPaneEndMs(timeMs);
            assertThat(updated.getPaneStartMs(endMs)).as(description).isEqualTo(endMs);
            assertThat(updated.getPaneStartMs(endMs - 1)).as(description).isEqualTo(updated.getPaneStartMs(timeMs));
            assertThat(ZoneRuleUpdates.findUpdate(updated, newRules, Math.max(timeMs, fromMs)))
                    .as(description)
                    .isEmpty();
        }
        for (long timeMs = settledMs; timeMs < fromMs + 800 * DAY_MS; timeMs += 23 * HOUR_MS) {
            assertThat(updated.hasSamePeriod(target, timeMs)).as(description).isTrue();
        }
    }
}
