package io.edgetopk.protocol.ranking;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CalendarCodecTest {
    private static final long NOW_MS = Instant.parse("2027-01-08T10:20:00Z").toEpochMilli();

    /** The bytes of a day in Asia/Tokyo, as release 0.2 wrote them. */
    private static final String VERSION_2_HEX = "51806b657980c06aa0417369612f546f6b796f11";

    @Test
    void decodedRulesGiveTheDaysOfEveryZone() {
        for (String zoneId : ZoneId.getAvailableZoneIds()) {
            RankingDefinition definition = RankingDefinition.fromFields(Map.of("window", "day", "time_zone", zoneId));
            RankingDefinition decoded = RankingDefinition.fromBytes(definition.toBytes());
            assertThat(decoded).isEqualTo(definition);
            LocalDate date = LocalDate.of(2026, 1, 1);
            long startMs = getStartMs(date, zoneId);
            for (; date.getYear() < 2029; date = date.plusDays(1)) {
                long endMs = decoded.window().getPaneEndMs(startMs);
                if (endMs != getStartMs(date.plusDays(1), zoneId)) {
                    throw new AssertionError("the day " + date + " in " + zoneId + " ends at " + endMs);
                }
                startMs = endMs;
            }
        }
    }

    @Test
    void nodeThatLacksTheZoneUsesTheRulesOfTheDefinition() {
        var tokyo = new Window.Calendar(Window.Period.DAY, ZoneId.of("Asia/Tokyo"));
        RankingDefinition definition = RankingDefinition.createDefault(1, false)
                .withWindow(new Window.Calendar(tokyo.period(), "Mars/Olympus", tokyo.zoneRules(), 0));

        assertThat(RankingDefinition.fromBytes(definition.toBytes()).window().getStartMs(NOW_MS))
                .isEqualTo(Instant.parse("2027-01-07T15:00:00Z").toEpochMilli());
    }

    @Test
    void version2DefinitionKeepsItsBytesAndUsesTheLocalRules() {
        RankingDefinition definition =
                RankingDefinition.fromBytes(HexFormat.of().parseHex(VERSION_2_HEX));

        assertThat(HexFormat.of().formatHex(definition.toBytes())).isEqualTo(VERSION_2_HEX);
        assertThat(definition.window().getStartMs(NOW_MS))
                .isEqualTo(getStartMs(LocalDate.of(2027, 1, 8), "Asia/Tokyo"));
    }

    @Test
    void version2DefinitionWithAnUnknownZoneOpensAndExpiresNothing() {
        String hex = VERSION_2_HEX.replace("546f6b796f", "546f6b7978");
        Window window =
                RankingDefinition.fromBytes(HexFormat.of().parseHex(hex)).window();

        assertThat(window.getStartMs(NOW_MS)).isNegative();
        assertThat(Instant.ofEpochMilli(window.getPaneStartMs(NOW_MS))).isEqualTo("2027-01-08T10:15:00Z");
    }

    private static long getStartMs(LocalDate date, String zoneId) {
        return date.atStartOfDay(ZoneId.of(zoneId)).toInstant().toEpochMilli();
    }
}
