package io.edgetopk.site.storage;

import static io.edgetopk.site.storage.StoreFixture.DEFAULT_SETTINGS;
import static io.edgetopk.site.storage.StoreFixture.createDefinition;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.simulator.disk.MemoryDisk;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AdoptionGapsTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long START_MS = 500_000 * HOUR_MS;
    private static final long CREATED_AT_MS = START_MS + 60_000;
    private static final Window.Calendar HOUR = new Window.Calendar(Window.Period.HOUR, ZoneOffset.UTC, 0);

    private RankingCatalog catalog = createCatalog(createDefinition(RecordProjection.KEY, HOUR));
    private StoreFixture fixture;

    @BeforeEach
    void registerSite() throws IOException {
        fixture = new StoreFixture(DEFAULT_SETTINGS);
        fixture.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, RankingCatalog.INITIAL));
        fixture.store.saveClockCorrection(new ClockCorrection(START_MS, 0, 0));
    }

    @ParameterizedTest
    @CsvSource({
        "-1000, false, 0",
        "1500, false, 0",
        "3000, false, 1",
        "3000, true, 0",
        "30000, true, 0",
        "3600000, false, 2"
    })
    void marksEachPeriodUpToTheLastBatchThatFollowedTheCreation(long delayMs, boolean hasSession, int expectedCount)
            throws IOException {
        fixture.commitAt(CREATED_AT_MS + delayMs, List.of("a"));

        if (hasSession) {
            fixture.store.saveCatalogUpdateAndSync(createRegistration());
        } else {
            fixture.store.saveRegistrationAndSync(createRegistration());
        }
        fixture.restartAfterPowerLoss();

        assertThat(listIncompletePeriods()).isEqualTo(List.of(0, 1).subList(0, expectedCount));
    }

    @ParameterizedTest
    @CsvSource({"-30000, 1", "-120000, 0"})
    void marksThePeriodOfAnEarlierBatchIfTheCreationTimeMayBeTooHigh(long delayMs, int expectedCount) {
        fixture.commitAt(CREATED_AT_MS + delayMs, List.of("a"));

        fixture.store.saveUndatedRegistrationAndSync(createRegistration());

        assertThat(listIncompletePeriods()).hasSize(expectedCount);
    }

    @Test
    void marksThePeriodOfABatchThatWaitsForAMirror() {
        EventBatch batch = StoreFixture.createBatch(List.of("a"));
        batch.setTimeMs(CREATED_AT_MS + 3000);
        fixture.store.append(batch, result -> {});
        fixture.store.write();
        fixture.store.sync();

        fixture.store.saveRegistrationAndSync(createRegistration());
        fixture.store.apply();

        assertThat(listIncompletePeriods()).containsExactly(0);
    }

    @Test
    void keepsTheMarkThroughACrashAtEachStepOfTheAdoption() throws IOException {
        fixture.commitAt(CREATED_AT_MS + 3000, List.of("a"));
        MemoryDisk original = fixture.disk.copy();
        RankingCatalog created = catalog;
        boolean hasCrashed = true;
        for (int operationCount = 0; hasCrashed; operationCount++) {
            catalog = created;
            fixture.open(original.copy());
            fixture.disk.crashAfterOperations(operationCount);
            try {
                fixture.store.saveRegistrationAndSync(createRegistration());
                hasCrashed = false;
            } catch (MemoryDisk.CrashException expected) {
                // The next process repeats the adoption.
            }
            fixture.restartAfterPowerLoss();

            assertThat(listIncompletePeriods()).containsExactly(0);
        }
    }

    @Test
    void marksASlidingWindowUntilTheMissingEventsHaveLeftIt() {
        catalog = createCatalog(createDefinition(RecordProjection.KEY, new Window.Sliding(60_000, 1000)));
        fixture.commitAt(CREATED_AT_MS + 3000, List.of("a"));

        fixture.store.saveRegistrationAndSync(createRegistration());

        int id = catalog.findEntry("r").orElseThrow().id();
        assertThat(fixture.store.sealCut(id, CREATED_AT_MS + 3000).isMistimed()).isTrue();
        assertThat(fixture.store.sealCut(id, CREATED_AT_MS + 4000).isMistimed()).isFalse();
    }

    @Test
    void doesNotMarkASiteThatGainsTheLabelsOfARanking() {
        var labels = new TreeMap<>(Map.of("region", "asia"));
        catalog = createCatalog(new RankingDefinition(RecordProjection.KEY, HOUR, 100, false, labels));
        fixture.store.saveRegistrationAndSync(createRegistration());
        fixture.commitAt(CREATED_AT_MS + 60_000, List.of("a"));

        fixture.store.saveRegistrationAndSync(new Registration(1, 1, false, 1, catalog, labels, Set.of()));

        assertThat(isPeriodIncomplete(new Registration(1, 1, false, 1, advanceClosing(START_MS), labels, Set.of())))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"-1, 0", "0, 1", "1, 2"})
    void marksThePeriodsThatARankingOfRelease02HasCountedWithoutItsClosingEntry(int period, int expectedCount) {
        RankingDefinition definition = createDefinition(RecordProjection.KEY, new Window.Calendar(HOUR.period(), "Z"));
        catalog = RankingCatalog.INITIAL.withRanking(1, "r", definition, RankingCatalog.UNKNOWN_TIME);
        fixture.store.saveRegistrationAndSync(createRegistration());
        fixture.commitAt(CREATED_AT_MS + period * HOUR_MS, List.of("a"));
        fixture.commitAt(0, List.of("a")); // Resets the batch times, which that release does not log.

        assertThat(listIncompletePeriods()).isEqualTo(List.of(0, 1).subList(0, expectedCount));
    }

    private static RankingCatalog createCatalog(RankingDefinition definition) {
        return RankingCatalog.INITIAL.withRanking(1, "r", definition, CREATED_AT_MS);
    }

    private Registration createRegistration() {
        return new Registration(1, 1, false, 1, catalog);
    }

    private RankingCatalog advanceClosing(long startMs) {
        catalog = catalog.withClosing(catalog.version() + 1, "r", HOUR, startMs, true);
        return catalog;
    }

    /** Reports the first three periods, and returns the indexes of those in which the site is stale. */
    private List<Integer> listIncompletePeriods() {
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            advanceClosing(START_MS + index * HOUR_MS);
            if (isPeriodIncomplete(createRegistration())) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    private boolean isPeriodIncomplete(Registration registration) {
        fixture.store.saveRegistrationAndSync(registration);
        int id = catalog.findClosingEntry("r").orElseThrow().id();
        Window.Closing closing = catalog.findClosing("r").orElseThrow();
        return fixture.store.sealCut(id, closing.startMs()).getCoverage().windowEndMs() > closing.getEndMs();
    }
}
