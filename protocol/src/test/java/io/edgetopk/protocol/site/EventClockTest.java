package io.edgetopk.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventClockTest {
    /** The true time when the monotonic clock is 0. */
    private static final long ORIGIN_MS = 1_800_000_000_000L;

    private long nowMs;
    private long siteErrorMs;

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -5000, 5000, 3_600_000})
    void stepOfOneClockChangesNoTime(long stepMs) {
        EventClock clock = startClock();
        compare(clock, 0);
        assertThat(clock.takeCorrection()).contains(new ClockCorrection(ORIGIN_MS + nowMs + 4000, 0, 0));

        siteErrorMs = stepMs;
        assertThat(clock.readTimeMs(nowMs)).isEqualTo(ORIGIN_MS + nowMs);
        assertThat(compare(clock, 0)).isEqualTo(stepMs);
        assertThat(clock.readTimeMs(nowMs)).isEqualTo(ORIGIN_MS + nowMs);
        siteErrorMs = 0;
        assertThat(compare(clock, stepMs)).isEqualTo(-stepMs);
        assertThat(clock.readTimeMs(nowMs)).isEqualTo(ORIGIN_MS + nowMs);

        assertThat(compare(clock, 0)).isZero();
        assertThat(clock.takeCorrection()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -5000, 3_600_000})
    void siteThatStartsWithAWrongClockUsesTheLeaders(long errorMs) {
        siteErrorMs = errorMs;
        EventClock clock = startClock();
        compare(clock, 0);
        assertThat(clock.readTimeMs(nowMs)).isEqualTo(ORIGIN_MS + nowMs);

        siteErrorMs = 0;
        compare(clock, 0);
        assertThat(clock.takeCorrection()).contains(new ClockCorrection(ORIGIN_MS + nowMs + 4000, 0, 0));
    }

    @Test
    void delayedFirstScheduleChangesNoTime() {
        EventClock clock = startClock();
        compare(clock, -9000);
        assertThat(clock.readTimeMs(nowMs)).isEqualTo(ORIGIN_MS + nowMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 5000})
    void correctionCoversTheGivenAndTheTrueTimesOfEventsWithoutALeader(long errorMs) {
        siteErrorMs = errorMs;
        EventClock clock = startClock();
        clock.readTimeMs(100);
        clock.readTimeMs(700);
        siteErrorMs = 0;
        compare(clock, 0);

        assertThat(clock.takeCorrection())
                .contains(new ClockCorrection(
                        ORIGIN_MS + nowMs + 4000,
                        ORIGIN_MS + 100 + Math.min(0, errorMs),
                        ORIGIN_MS + 700 + Math.max(0, errorMs),
                        Math.abs(errorMs)));
        assertThat(clock.readTimeMs(nowMs)).isEqualTo(ORIGIN_MS + nowMs);
    }

    @ParameterizedTest
    @CsvSource({"3600000, 0", "45000, 0", "-3600000, 0", "0, 3600000", "0, -3600000"})
    void oneWrongClockExpiresNothingEarlyAndEverythingInTheEnd(long siteStepMs, long leaderErrorMs) {
        var retention = new Window.Retention(600_000, 1 << 20);
        var window = new Window.Sliding(10_000, 1000);
        siteErrorMs = siteStepMs;
        EventClock clock = startClock();

        while (nowMs < retention.durationMs()) {
            SiteTime time = clock.peekTime(nowMs);
            long trueStartMs = window.getStartMs(ORIGIN_MS + nowMs);
            assertThat(time.getRecordExpiryTimeMs(retention, ORIGIN_MS)).isLessThanOrEqualTo(ORIGIN_MS + nowMs);
            assertThat(time.getWindowStartMs(window, ORIGIN_MS)).isLessThanOrEqualTo(trueStartMs);
            assertThat(time.isWindowCurrent(window, window.getStartMs(time.eventTimeMs())))
                    .isFalse();
            compare(clock, leaderErrorMs);
        }

        nowMs += 1000;
        assertThat(clock.peekTime(nowMs).getRecordExpiryTimeMs(retention, ORIGIN_MS))
                .isEqualTo(clock.readTimeMs(nowMs));
    }

    @Test
    void windowIsCurrentOnlyWithinTheMarginOfTheAgreedTime() {
        var window = new Window.Sliding(10_000, 1000);
        EventClock clock = startClock();
        compare(clock, 0);
        siteErrorMs = 3_600_000;
        nowMs += 60_000;
        SiteTime time = clock.peekTime(nowMs);

        long startMs = time.getWindowStartMs(window, 0);
        assertThat(startMs).isEqualTo(ORIGIN_MS + nowMs - 20_000);
        assertThat(List.of(startMs - 3000, startMs, startMs + 10_000, startMs + 15_000))
                .map(candidateMs -> time.isWindowCurrent(window, candidateMs))
                .containsExactly(false, true, true, false);
    }

    private EventClock startClock() {
        return new EventClock(() -> ORIGIN_MS + nowMs + siteErrorMs, nowMs);
    }

    private long compare(EventClock clock, long leaderErrorMs) {
        nowMs += 1000;
        return clock.compareWithLeader(ORIGIN_MS + nowMs + leaderErrorMs, nowMs);
    }
}
