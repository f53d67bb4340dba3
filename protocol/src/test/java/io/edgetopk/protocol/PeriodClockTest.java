package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's certificate of a closing period ends after that period if a wrong clock may have moved its events. */
class PeriodClockTest {
    private final TestCluster cluster = new TestCluster(1, new CoordinatorSettings(2, false, 1000));
    private final TestSite site = cluster.sites.get(0);
    private Window.Closing period;

    /** Makes the hour due that has ended before the cluster's start. */
    @BeforeEach
    void createDuePeriod() {
        cluster.commit(Commands.putRanking("r", RankingDefinition.fromFields(Map.of("window", "hour", "grace", "5s"))));
        cluster.runFor(70_000);
        Window.Calendar calendar =
                cluster.coordinator.getCatalog().findClosing("r").orElseThrow().calendar();
        period = new Window.Closing(calendar, 0, TestCluster.START_EPOCH_MS - 3_600_000, true);
    }

    @ParameterizedTest
    @CsvSource({"30000, 0", "-30000, 0", "600000, 0", "0, 30000", "0, -30000"})
    void periodIsMistimedIfTheClocksHaveNeverAgreed(long siteErrorMs, long leaderErrorMs) {
        site.epochOffsetMs = siteErrorMs;
        cluster.leaderEpochOffsetMs = leaderErrorMs;
        cluster.runFor(3000);
        cluster.restart(site);
        closePeriod();
        cluster.runFor(20_000);

        assertThat(getCoverage().windowStartMs()).isEqualTo(period.startMs());
        assertThat(getCoverage().windowEndMs()).isGreaterThan(period.getEndMs());
    }

    @Test
    void runningSiteMovesItsWindowByUpdatedZoneRules() {
        Window.Calendar calendar = period.calendar();
        var rules = ZoneRules.of(ZoneOffset.ofTotalSeconds(-80));
        var updated = new Window.Calendar(calendar.period(), calendar.zoneId(), rules, calendar.graceMs());
        long boundaryMs = TestCluster.START_EPOCH_MS + 80_000;
        cluster.commit(Commands.updatePeriods(PeriodUpdate.ofClosings(
                cluster.coordinator.getCatalog().version(),
                new TreeMap<>(Map.of("r", new Window.Closing(updated, 0, boundaryMs, false))))));

        cluster.runFor(20_000);

        assertThat(cluster.coordinator
                        .getRankings()
                        .get("r")
                        .answer()
                        .sites()
                        .get(0)
                        .windowStartMs())
                .isEqualTo(boundaryMs);
    }

    @Test
    void clockStepOfARunningSiteMovesNoEvent() {
        site.epochOffsetMs = 30_000;
        closePeriod();
        cluster.runFor(20_000);

        assertThat(getCoverage().windowStartMs()).isEqualTo(period.startMs());
        assertThat(getCoverage().windowEndMs()).isLessThanOrEqualTo(period.getEndMs());
    }

    /** A restarted site keeps the period open for its grace, so only the longer delay has it close before the next schedule. */
    @ParameterizedTest
    @ValueSource(longs = {4000, 5500})
    void delayedFirstScheduleIsNoWrongClock(long delayMs) {
        cluster.disconnect(site);
        closePeriod();
        // A link keeps its order, so the session's first plans are as late.
        long firstPlansUntilMs = cluster.getNowMs() + 500;
        cluster.extraDelayMs = (receiver, message) ->
                message instanceof Resume || (message instanceof PlanUpdate && cluster.getNowMs() < firstPlansUntilMs)
                        ? delayMs
                        : 0;
        cluster.restart(site);
        for (int elapsedMs = 0; elapsedMs < 30_000; elapsedMs += 100) {
            cluster.runFor(100);
            assertThat(getCoverage().windowEndMs())
                    .as("at elapsedMs=%d", elapsedMs)
                    .isLessThanOrEqualTo(period.getEndMs());
        }

        assertThat(getCoverage().windowStartMs()).isEqualTo(period.startMs());
    }

    @Test
    void changeOfKKeepsALostSitesCertificateOfADuePeriod() {
        closePeriod();
        cluster.runFor(20_000);
        cluster.disconnect(site);

        assertThat(cluster.commit(Commands.putRanking(
                        "r", RankingDefinition.fromFields(Map.of("window", "hour", "grace", "5s", "k", 7)))))
                .isEmpty();
        cluster.runFor(3000);

        assertThat(getCoverage().windowStartMs()).isEqualTo(period.startMs());
        RankingCatalog.Entry entry =
                cluster.coordinator.getCatalog().findClosingEntry("r").orElseThrow();
        assertThat(cluster.coordinator.getStatus(entry).answer().k()).isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "600000, true"})
    void periodIsReportedOnceNoSenderIsAwaitedAndIsFlaggedIfOneIsStillBehind(long maxLagMs, boolean lacksInput) {
        site.awaitedLagMs = 600_000;
        site.maxLagMs = 600_000;
        closePeriod();
        cluster.runFor(20_000);
        assertThat(getCoverage().windowStartMs()).isZero();

        site.awaitedLagMs = 0;
        site.maxLagMs = maxLagMs;
        cluster.runFor(3000);

        assertThat(getCoverage().windowStartMs()).isEqualTo(period.startMs());
        assertThat(getCoverage().lacksInput()).isEqualTo(lacksInput);
    }

    @Test
    void updateThatAssumesNoSiteIsRefusedWhileASiteIsNotRetired() {
        var update = new PeriodUpdate(
                cluster.coordinator.getCatalog().version(),
                true,
                new TreeMap<>(Map.of("r", period)),
                List.of(),
                List.of(),
                List.of());

        assertThat(cluster.commit(Commands.updatePeriods(update))).isNotEmpty();
        assertThat(cluster.coordinator
                        .getCatalog()
                        .findClosing("r")
                        .orElseThrow()
                        .isDue())
                .isFalse();
    }

    private void closePeriod() {
        int version = cluster.coordinator.getCatalog().version();
        assertThat(cluster.commit(
                        Commands.updatePeriods(PeriodUpdate.ofClosings(version, new TreeMap<>(Map.of("r", period))))))
                .isEmpty();
    }

    private Coverage getCoverage() {
        RankingCatalog.Entry entry =
                cluster.coordinator.getCatalog().findClosingEntry("r").orElseThrow();
        return cluster.coordinator
                .getCertificate(entry.name(), site.id)
                .orElseThrow()
                .coverage();
    }
}
