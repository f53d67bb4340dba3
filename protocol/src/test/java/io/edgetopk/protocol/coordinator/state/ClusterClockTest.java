package io.edgetopk.protocol.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.message.Message.SiteStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
    private static final long DAY_MS = 86_400_000;

    private ClusterClock clock = new ClusterClock();
    private long term = 1;
    private long nowMs = 1_800_000_000_000L;
    private long[] reportedOffsetsMs = {0, 0, 0};

    @ParameterizedTest
    @ValueSource(longs = {-60_000, 5000, 40 * DAY_MS})
    void ignoresAStepOfTheLeader(long errorMs) {
        runFor(10, 0, 0, 0, 0);
        assertThat(runFor(600, errorMs, 0, 0, 0)).containsExactly(0L);
        assertThat(runFor(20, 0, 0, 0, 0)).containsExactly(0L);
        assertThat(clock.getReading().expiryTimeMs()).isEqualTo(nowMs);
    }

    @Test
    void latestTimeIgnoresAStepBackThatNoSiteHasReportedYet() {
        runFor(10, 0, 0, 0, 0);
        runFor(1, -DAY_MS, 0, 0, 0);

        assertThat(clock.getLatestTimeMs(List.of(createSite(0)))).isEqualTo(nowMs);
    }

    @Test
    void ignoresAStepOfAllSites() {
        runFor(10, 0, 0, 0, 0);
        assertThat(runFor(60, 0, DAY_MS, DAY_MS, DAY_MS)).containsExactly(0L);
        term++;
        assertThat(runFor(60, 0, DAY_MS, DAY_MS, DAY_MS)).containsExactly(0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, 30_000, 40 * DAY_MS})
    void takesTheSitesTimeFromANewLeaderWithAWrongClock(long errorMs) {
        runFor(10, 0, 0, 0, 0);
        term++;
        assertThat(runFor(60, errorMs, 0, 0, DAY_MS)).containsExactly(0L);
    }

    @Test
    void staysUnknownIfTheClocksDisagreeFromTheStart() {
        assertThat(runFor(60, 40 * DAY_MS, 0, 0, 0)).isEmpty();
        assertThat(clock.getReading().expiryTimeMs()).isZero();
        assertThat(runFor(10, 0, 0, 0, DAY_MS)).containsExactly(0L);
    }

    @Test
    void followsAStepOfAllNodesButDelaysExpiry() {
        long errorMs = 40 * DAY_MS;
        runFor(10, 0, 0, 0, 0);
        assertThat(runFor(600, errorMs, errorMs, errorMs, errorMs)).containsExactly(0L, errorMs);
        assertThat(clock.getReading().expiryTimeMs()).isZero();
        runFor((int) Duration.ofHours(1).toSeconds(), errorMs, errorMs, errorMs, errorMs);
        assertThat(clock.getReading().expiryTimeMs()).isEqualTo(nowMs + errorMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {70_000, 40 * DAY_MS})
    void jumpDelaysOnlyTheExpiryOfEarlierRankingsAndByNoMoreThanItsLength(long outageMs) {
        runFor(10, 0, 0, 0, 0);
        long earlierMs = nowMs;
        term++;
        nowMs += outageMs;
        runFor(10, 0, 0, 0, 0);

        assertThat(clock.getExpiryTimeMs(earlierMs)).isBetween(earlierMs + 60_000, earlierMs + 70_000);
        assertThat(clock.getExpiryTimeMs(earlierMs + outageMs)).isEqualTo(nowMs);
        runFor(3600, 0, 0, 0, 0);
        assertThat(clock.getExpiryTimeMs(earlierMs)).isEqualTo(nowMs);
    }

    /** Applies an entry a second, and returns the errors of the known times. The sites' offsets arrive 3 s late. */
    private Set<Long> runFor(int seconds, long leaderErrorMs, long... siteErrorsMs) {
        Set<Long> errorsMs = new TreeSet<>();
        for (int second = 0; second < seconds; second++) {
            nowMs += 1000;
            if (second == 3) {
                reportedOffsetsMs = Arrays.stream(siteErrorsMs)
                        .map(errorMs -> errorMs - leaderErrorMs)
                        .toArray();
            }
            List<SiteRecord> sites = Arrays.stream(reportedOffsetsMs)
                    .mapToObj(ClusterClockTest::createSite)
                    .toList();
            restoreSnapshot();
            clock.advance(new Stamp(term, nowMs - term * DAY_MS, nowMs + leaderErrorMs), sites);
            clock.getReading().timeMs().ifPresent(timeMs -> errorsMs.add(timeMs - nowMs));
        }
        return errorsMs;
    }

    private void restoreSnapshot() {
        var writer = new BitWriter();
        clock.write(writer);
        clock = new ClusterClock();
        clock.read(new BitReader(writer.toByteArray()));
    }

    private static SiteRecord createSite(long offsetMs) {
        var site = new SiteRecord("s");
        site.reachable = true;
        site.status = new SiteStatus(offsetMs, 0, new TreeMap<>(), null);
        return site;
    }
}
