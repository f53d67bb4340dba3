package io.edgetopk.protocol.ranking;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowTest {
    @ParameterizedTest
    @CsvSource({"10s, 1s", "1m, 2s", "5m, 10s", "1h, 2m", "1d, 30m", "7d, 4h"})
    void defaultStepIsAboutOneThirtieth(String window, String expectedStep) {
        assertThat(RankingDefinition.fromFields(Map.of("window", window)).toFields())
                .containsEntry("step", expectedStep);
    }

    @Test
    void slidingWindowCoversItsDurationAndLessThanOneMoreStep() {
        var window = new Window.Sliding(10_000, 3000);
        for (long nowMs = -20_000; nowMs < 20_000; nowMs += 250) {
            long startMs = window.getStartMs(nowMs);
            assertThat(nowMs - startMs).isBetween(10_000L, 12_999L);
            assertThat(startMs % 3000).isZero();
            assertThat(window.getStartMs(startMs + 12_999)).isEqualTo(startMs);
            assertThat(window.getStartMs(startMs + 13_000)).isEqualTo(startMs + 3000);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "DAY, Europe/Berlin, 2027-03-28T12:00+02:00, 2027-03-28T00:00+01:00, 2027-03-29T00:00+02:00",
        "WEEK, Europe/Berlin, 2027-03-28T23:59+02:00, 2027-03-22T00:00+01:00, 2027-03-29T00:00+02:00",
        "WEEK, UTC, 2026-12-28T00:00Z, 2026-12-28T00:00Z, 2027-01-04T00:00Z",
        "MONTH, Asia/Tokyo, 2028-01-31T15:00Z, 2028-02-01T00:00+09:00, 2028-03-01T00:00+09:00",
        "MONTH, America/Asuncion, 2023-10-31T23:59-03:00, 2023-10-01T01:00-03:00, 2023-11-01T00:00-03:00",
        "DAY, America/Santiago, 2022-09-11T12:00-03:00, 2022-09-11T01:00-03:00, 2022-09-12T00:00-03:00",
        "HOUR, Europe/Berlin, 2027-10-31T02:30+02:00, 2027-10-31T02:00+02:00, 2027-10-31T02:00+01:00",
        "HOUR, Europe/Berlin, 2027-10-31T02:30+01:00, 2027-10-31T02:00+01:00, 2027-10-31T03:00+01:00",
        "HOUR, Asia/Kathmandu, 2027-01-08T10:59+05:45, 2027-01-08T10:00+05:45, 2027-01-08T11:00+05:45",
        "HOUR, Australia/Lord_Howe, 2027-04-04T01:45+10:30, 2027-04-04T01:00+11:00, 2027-04-04T02:00+10:30"
    })
    void calendarPeriodFollowsLocalTime(
            Window.Period period, ZoneId zone, OffsetDateTime now, OffsetDateTime start, OffsetDateTime end) {
        var window = new Window.Calendar(period, zone);
        long nowMs = now.toInstant().toEpochMilli();
        assertThat(Instant.ofEpochMilli(window.getStartMs(nowMs))).isEqualTo(start.toInstant());
        assertThat(Instant.ofEpochMilli(window.getPaneEndMs(nowMs))).isEqualTo(end.toInstant());
    }

    @Test
    void calendarPanesPartitionTimeAroundTheTransitionsOfEveryZone() {
        for (String zoneId : ZoneId.getAvailableZoneIds()) {
            ZoneId zone = ZoneId.of(zoneId);
            ZoneOffsetTransition transition = zone.getRules().nextTransition(Instant.parse("2027-01-01T00:00:00Z"));
            for (int count = 0; count < 2 && transition != null; count++) {
                for (Window.Period period : Window.Period.values()) {
                    checkPanes(new Window.Calendar(period, zone), transition.toEpochSecond() * 1000);
                }
                transition = zone.getRules().nextTransition(transition.getInstant());
            }
        }
    }

    private static void checkPanes(Window window, long transitionMs) {
        for (long timeMs = transitionMs - 7_200_000; timeMs < transitionMs + 7_200_000; timeMs += 900_000) {
            long startMs = window.getPaneStartMs(timeMs);
            long endMs = window.getPaneEndMs(timeMs);
            assertThat(timeMs).as("%s", window).isBetween(startMs, endMs - 1);
            assertThat(window.getPaneStartMs(endMs - 1)).as("%s", window).isEqualTo(startMs);
            assertThat(window.getPaneStartMs(endMs)).as("%s", window).isEqualTo(endMs);
        }
    }
}
