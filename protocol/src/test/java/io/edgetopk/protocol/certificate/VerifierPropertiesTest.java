package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.MapCut;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.statistics.Statistics;

/** The verifier against brute force, on certificates that sites derive from arbitrary plans. */
class VerifierPropertiesTest {
    @Property(tries = 3000, seed = "1")
    void provesOnlyTheTrueRankingUnderMixedPlans(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 5) int siteCount,
            @ForAll @IntRange(min = 1, max = 12) int keyCount,
            @ForAll @IntRange(min = 1, max = 6) int k) {
        Random random = new Random(seed);
        // Small increments give ties and zeros. The largest bring watermarks near their limit.
        long maxIncrement =
                List.of(2L, 5L, 200L, Certificate.MAX_WATERMARK / 12 / 8).get(random.nextInt(4));
        List<CertifiedSite> sites = createSites(siteCount, keyCount);
        for (int step = 0; step < 8; step++) {
            for (CertifiedSite site : sites) {
                if (random.nextInt(4) > 0) {
                    site.addRandomEvents(random, maxIncrement);
                    site.report(random.nextBoolean() ? List.of(site.createRandomPlan(random)) : List.of());
                }
            }
            VerificationResult result = verifyAndCheck(sites, k);
            Statistics.collect(result.isProved(), result.getRanking().size() < k);
        }
        Statistics.coverage(coverage -> {
            coverage.check(true, false).percentage(percentage -> percentage > 3);
            coverage.check(true, true).percentage(percentage -> percentage > 3);
            coverage.check(false, false).percentage(percentage -> percentage > 3);
        });
    }

    @Property(tries = 500, seed = "2")
    void provesEveryRankingFromExactCounts(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 12) int keyCount,
            @ForAll @IntRange(min = 1, max = 14) int k) {
        assertThat(verifyExactCounts(new Random(seed), keyCount, k).isProved()).isTrue();
    }

    @Property(tries = 3, seed = "3")
    void provesTheLargestRankingWithManyTies(@ForAll long seed) {
        VerificationResult result = verifyExactCounts(new Random(seed), 12_000, 10_000);
        assertThat(result.isProved()).isTrue();
        assertThat(result.getRanking()).hasSize(10_000);
    }

    private static VerificationResult verifyExactCounts(Random random, int keyCount, int k) {
        List<CertifiedSite> sites = createSites(3, keyCount);
        for (CertifiedSite site : sites) {
            site.addRandomEvents(random, 4);
            site.report(List.of(new Plan(true, new Limits(0, Limits.MAX_CAPACITY, false), List.of(), List.of())));
        }
        return verifyAndCheck(sites, k);
    }

    private static List<CertifiedSite> createSites(int siteCount, int keyCount) {
        List<Key> keys = new ArrayList<>();
        for (int index = 0; index < keyCount; index++) {
            keys.add(Key.of((index % 3 == 0 ? "é" : "k") + index)); // Signed bytes would sort the prefixes in reverse.
        }
        List<CertifiedSite> sites = new ArrayList<>();
        while (sites.size() < siteCount) {
            sites.add(new CertifiedSite(keys));
        }
        return sites;
    }

    private static VerificationResult verifyAndCheck(List<CertifiedSite> sites, int k) {
        Verifier verifier = new Verifier();
        sites.forEach(site -> verifier.add(site.getCertificate()));
        VerificationResult result = verifier.verify(k, false);
        List<MapCut> cuts = sites.stream().map(CertifiedSite::getCut).toList();
        for (VerificationResult.Bounds bounds : result.candidates()) {
            long total =
                    cuts.stream().mapToLong(cut -> cut.getCount(bounds.key())).sum();
            assertThat(total).isBetween(bounds.lower(), bounds.upper());
        }
        if (result.isProved()) {
            assertThat(result.getRanking().stream()
                            .map(VerificationResult.Bounds::key)
                            .toList())
                    .isEqualTo(MapCut.rankTotals(cuts, k).stream()
                            .map(KeyCount::key)
                            .toList());
        }
        return result;
    }
}
