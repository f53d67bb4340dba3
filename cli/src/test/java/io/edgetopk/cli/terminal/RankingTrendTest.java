package io.edgetopk.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.TopK;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankingTrendTest {
    private static final long RATE_PER_MS = 2;

    private final RankingTrend trend = new RankingTrend();

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 100_000})
    void boundsTheTrueRateAndNeverLowersACountWhileTheBoundsMove(int maxMargin) {
        var random = new Random(maxMargin);
        long shownCount = 0;
        for (int tick = 0; tick < 200; tick++) {
            long cutMs = 1_000_000 + 1500L * tick;
            long lagMs = random.nextInt(500);
            long count = RATE_PER_MS * cutMs;
            var entry = new TopK.Entry(
                    1, "/a", count - random.nextInt(maxMargin + 1), count + random.nextInt(maxMargin + 1));
            TopK.Entry shown = trend.addAnswer(createAnswer(cutMs + lagMs, entry, createSite(1, count, lagMs)))
                    .get(0);
            assertThat(shown.countMin()).isBetween(shownCount, count);
            shownCount = shown.countMin();
            if (tick > 0) {
                for (RateBounds rate : List.of(
                        trend.findKeyRate("/a").orElseThrow(),
                        trend.findEventRate().orElseThrow())) {
                    assertThat(1000.0 * RATE_PER_MS).isBetween(rate.min(), rate.max());
                }
            }
        }
    }

    @Test
    void givesNoRateWhileEverySiteIsStaleOrAcrossACatchUp() {
        addExactAnswer(0, 100, createSite(1, 100, 10));
        addExactAnswer(1000, 200, createSite(1, 200, 10));
        assertThat(trend.findEventRate()).isPresent();
        addExactAnswer(1000, 200, createSite(1, 200, 2001));
        assertThat(trend.findEventRate()).isEmpty();
        addExactAnswer(60_000, 9000, createSite(1, 9000, 10));
        assertThat(trend.findKeyRate("/a")).isEmpty();
    }

    @Test
    void lowersACountAfterASiteIsReset() {
        addExactAnswer(0, 100, createSite(1, 100, 10));
        assertThat(addExactAnswer(1000, 5, createSite(2, 5, 10)).countMin()).isEqualTo(5);
        assertThat(trend.findKeyRate("/a")).isEmpty();
    }

    @Test
    void lowersACountAndKeepsTheEventRateWhenTheWindowMoves() {
        addExactAnswer(0, 100, createSite(1, 100, 0));
        var moved =
                new TopK.Site("s1", 1, 150, false, true, TopK.SiteState.ACTIVE, 0, 1, Instant.EPOCH, null, null, null);
        assertThat(addExactAnswer(1000, 60, moved).countMin()).isEqualTo(60);
        assertThat(trend.findKeyRate("/a")).isEmpty();
        assertThat(trend.findEventRate()).contains(new RateBounds(50, 50));
    }

    @Test
    void formatsARateWithItsErrorOrAsAnUpperBound() {
        assertThat(new RateBounds(0, 0).format()).isEqualTo("0");
        assertThat(new RateBounds(64, 74).format()).isEqualTo("69.0 ±5.0");
        assertThat(new RateBounds(0, 184).format()).isEqualTo("<184");
    }

    private TopK.Entry addExactAnswer(long timeMs, long count, TopK.Site site) {
        return trend.addAnswer(createAnswer(timeMs, new TopK.Entry(1, "/a", count, count), site))
                .get(0);
    }

    private static TopK.Site createSite(int generation, long watermark, long lagMs) {
        return new TopK.Site("s1", generation, watermark, lagMs > 2000, true, TopK.SiteState.ACTIVE, lagMs);
    }

    private static TopK createAnswer(long timeMs, TopK.Entry entry, TopK.Site site) {
        return new TopK(
                timeMs,
                1,
                TopK.Status.LIVE,
                Instant.ofEpochMilli(timeMs),
                List.of(),
                null,
                List.of(entry),
                List.of(site),
                List.of());
    }
}
