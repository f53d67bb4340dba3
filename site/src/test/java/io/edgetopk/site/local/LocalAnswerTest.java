package io.edgetopk.site.local;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.StoreFixture;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalAnswerTest {
    private static final long CREATED_AT_MS = 1_800_000_000_000L;

    private record EmptyCut(Coverage coverage) implements Cut {
        @Override
        public Coverage getCoverage() {
            return coverage;
        }

        @Override
        public long getWatermark() {
            return coverage.watermark();
        }

        @Override
        public long getCount(Key key) {
            return 0;
        }

        @Override
        public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
            return new LargestKeys(List.of(), 0, true);
        }
    }

    @ParameterizedTest
    @CsvSource({"300000, 1, DEGRADED", "300001, , LIVE"})
    void statesTheStartOfABackfillAndAGapThatReachesIt(
            long gapAgeMs, Long expectedGapFirst, TopK.Status expectedStatus) {
        QueryCommand retain = QueryCommand.ofRetain("", List.of("key"), new Window.Retention(600_000, 1 << 20));
        RankingCatalog catalog = RankingCatalog.INITIAL
                .withRanking(1, RankingCatalog.RETENTION_NAME, requireNonNull(retain.definition()), 1)
                .withRanking(2, "hot", RankingDefinition.fromFields(Map.of("backfill", "5m")), CREATED_AT_MS);

        TopK answer = createAnswer(catalog, List.of(new Coverage.Gap(1, 7, CREATED_AT_MS - gapAgeMs)));

        assertThat(answer.countedFrom()).isEqualTo(Instant.ofEpochMilli(CREATED_AT_MS - 300_000));
        assertThat(answer.sites().get(0).gapFirst()).isEqualTo(expectedGapFirst);
        assertThat(answer.status()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({"4, 5", "7, "})
    void statesWhatTheSiteSavedBetweenACreationAndItsAdoption(long absentWatermark, Long expectedGapFirst) {
        RankingCatalog catalog = RankingCatalog.INITIAL
                .withRanking(1, "hot", RankingDefinition.fromFields(Map.of()), CREATED_AT_MS)
                .withCreation("hot", Map.of("s1", absentWatermark), true);

        assertThat(createAnswer(catalog, List.of()).sites().get(0).gapFirst()).isEqualTo(expectedGapFirst);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1000, 1000})
    void statesALossAfterTheCreation(long lossAfterMs) {
        long lostBeforeMs = CREATED_AT_MS + lossAfterMs;
        var reset = new SiteEntry(1, "s1", 2, lostBeforeMs, SiteEntry.NOT_ENDED, false, 0, 0, null, null, 0);
        RankingCatalog catalog = RankingCatalog.INITIAL
                .withRanking(1, "hot", RankingDefinition.fromFields(Map.of()), CREATED_AT_MS)
                .withSites(List.of(reset));

        TopK answer = createAnswer(catalog, List.of());

        assertThat(answer.sites().get(0).lostBefore())
                .isEqualTo(lossAfterMs > 0 ? Instant.ofEpochMilli(lostBeforeMs) : null);
        assertThat(answer.status()).isEqualTo(TopK.Status.LIVE);
    }

    /** Returns the answer of the ranking {@code hot}, which counts from position 8 on. */
    private static TopK createAnswer(RankingCatalog catalog, List<Coverage.Gap> gaps) {
        var ranking = new LocalRanking(catalog.findEntry("hot").orElseThrow());
        var cut = new EmptyCut(new Coverage(8, 7, 0, 0, false, false, Coverage.NO_WINDOW, Coverage.NO_WINDOW, List.of())
                .withGaps(gaps));
        var site = new LocalRanking.SiteFacts("s1", 1, 0, catalog, StoreFixture.createAgreedTime(CREATED_AT_MS));
        ranking.publishAnswer(new LocalRanking.SealedCut(cut, 0), LocalTopK.search(cut, 10, 0), site, 0);
        return ranking.findFreshAnswer(0).orElseThrow();
    }
}
