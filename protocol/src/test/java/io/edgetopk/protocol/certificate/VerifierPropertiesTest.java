package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.certificate.CertifiedSite.Kind;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.statistics.Statistics;

/** The verifier against brute force, on certificates that sites derive from arbitrary plans. */
class VerifierPropertiesTest {
    private static final int STEP_COUNT = 12;
    private static final long UNLIMITED_BYTES = 1 << 20;

    @Property(tries = 3000, seed = "1")
    void provesOnlyTheTrueRankingUnderMixedPlans(
            @ForAll long seed,
            @ForAll Kind kind,
            @ForAll @IntRange(min = 1, max = 5) int siteCount,
            @ForAll @IntRange(min = 1, max = 12) int keyCount,
            @ForAll @IntRange(min = 1, max = 6) int k) {
        Random random = new Random(seed);
        // Small increments give ties and zeros. The largest bring the totals near their limits.
        long limit = kind == Kind.WEIGHTED_WINDOW ? Coverage.MAX_PROGRESS : Certificate.MAX_WATERMARK;
        long maxIncrement = List.of(2L, 5L, 200L, limit / keyCount / STEP_COUNT).get(random.nextInt(4));
        double activeShare = random.nextBoolean() ? 1 : 0.3;
        DormantKeys dormantKeys = new DormantKeys();
        List<CertifiedSite> sites = createSites(siteCount, keyCount, kind, dormantKeys);
        Verifier reused = new Verifier(dormantKeys, CertifiedSite.LOCATORS);
        for (int step = 0; step < STEP_COUNT; step++) {
            dormantKeys.trimSiteOffsets(random.nextInt(60));
            for (CertifiedSite site : sites) {
                if (random.nextInt(4) > 0) {
                    runRandomStep(site, random, maxIncrement, activeShare);
                    checkReusedVerifier(
                            reused,
                            sites.stream()
                                    .filter(unused -> random.nextInt(8) > 0)
                                    .toList(),
                            dormantKeys,
                            k);
                }
            }
            verifyAndCheck(sites.stream().filter(site -> random.nextBoolean()).toList(), dormantKeys, k);
            VerificationResult result = verifyAndCheck(sites, copyThroughCodec(dormantKeys), k);
            Statistics.label("proved")
                    .collect(result.isProved(), result.getRanking().size() < k);
            Statistics.label("prefix")
                    .collect(!result.isProved() && !result.getProvedPrefix().isEmpty());
            Statistics.label("dormant").collect(result.isProved() && dormantKeys.getKeyCount() > 0);
        }
        Statistics.label("proved").coverage(coverage -> {
            coverage.check(true, false).percentage(percentage -> percentage > 3);
            coverage.check(true, true).percentage(percentage -> percentage > 3);
            coverage.check(false, false).percentage(percentage -> percentage > 3);
        });
        for (String label : List.of("prefix", "dormant")) {
            Statistics.label(label).coverage(coverage -> coverage.check(true).count(count -> count > 100));
        }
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

    @Property(tries = 30, seed = "4")
    void oneSiteProvesTiesWithKEntries(@ForAll long seed, @ForAll @IntRange(min = 1, max = 50) int k) {
        DormantKeys dormantKeys = new DormantKeys();
        List<CertifiedSite> sites = createSites(1, 500, Kind.ALL_TIME, dormantKeys);
        sites.get(0).addRandomEvents(new Random(seed), 2, 1);
        sites.get(0).report(List.of(createLimitsPlan(new Limits(0, k, false))), UNLIMITED_BYTES);
        assertThat(verifyAndCheck(sites, dormantKeys, k).isProved()).isTrue();
    }

    @Property(tries = 5000, seed = "6")
    void tieBordersOfSeveralSitesProveOnlyTheTrueRanking(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 3) int siteCount,
            @ForAll @IntRange(min = 1, max = 6) int k) {
        Random random = new Random(seed);
        DormantKeys dormantKeys = new DormantKeys();
        List<CertifiedSite> sites = createSites(siteCount, 12, Kind.ALL_TIME, dormantKeys);
        for (CertifiedSite site : sites) {
            site.addRandomEvents(random, 2 + random.nextInt(2), 1);
            site.report(List.of(createLimitsPlan(new Limits(0, 1 + random.nextInt(8), false))), UNLIMITED_BYTES);
        }
        VerificationResult result = verifyAndCheck(sites, dormantKeys, k);
        long borderSum = sites.stream()
                .mapToLong(site -> site.getCertificate().getBorder())
                .sum();
        Statistics.collect(siteCount > 1 && borderSum > 0 && result.isProved() && result.getKthEstimate() == borderSum);
        Statistics.coverage(coverage -> coverage.check(true).count(count -> count > 30));
    }

    /** More keys are dormant than the verifier takes as candidates, and each round reactivates only what it names. */
    @Property(tries = 10, seed = "5")
    void roundsFindTheRankingAmongDormantKeys(@ForAll long seed, @ForAll @IntRange(min = 1, max = 20) int k) {
        Random random = new Random(seed);
        DormantKeys dormantKeys = new DormantKeys();
        List<CertifiedSite> sites = createSites(3, 1500, Kind.ALL_TIME, dormantKeys);
        for (CertifiedSite site : sites) {
            site.addRandomEvents(random, 9, 1);
            site.report(List.of(createLimitsPlan(new Limits(0, 2000, false, 8, 0))), UNLIMITED_BYTES);
            site.report(List.of(), UNLIMITED_BYTES);
            assertThat(site.getCertificate().entries()).hasSizeLessThan(9);
        }
        List<Key> unproved = List.copyOf(verifyAndCheck(sites, dormantKeys, k).unprovedKeys());
        Rule exact = new Rule(SlackLevel.EXACT, Rule.NO_PREDECESSOR, 0);
        Plan round = new Plan(
                true,
                null,
                unproved,
                IntStream.range(-unproved.size(), 0)
                        .mapToObj(reference -> new Plan.Assignment(reference, exact))
                        .toList());
        sites.forEach(site -> site.report(List.of(round), UNLIMITED_BYTES));
        assertThat(unproved).hasSizeBetween(k, k + 250);
        assertThat(verifyAndCheck(sites, dormantKeys, k).isProved()).isTrue();
    }

    /** Replicas have different histories, so a verifier's result must not depend on its earlier certificates. */
    private static void checkReusedVerifier(
            Verifier reused, List<CertifiedSite> sites, DormantKeys dormantKeys, int k) {
        reused.replaceAll(getCertificates(sites));
        VerificationResult actual = reused.verify(k, false);
        VerificationResult expected = verifyAndCheck(sites, dormantKeys, k);
        assertThat(new HashSet<>(actual.candidates())).isEqualTo(new HashSet<>(expected.candidates()));
        assertThat(actual.unprovedKeys()).isEqualTo(expected.unprovedKeys());
        assertThat(actual.getProvedPrefix()).isEqualTo(expected.getProvedPrefix());
        assertThat(actual.trackedKeyCount()).isEqualTo(expected.trackedKeyCount());
    }

    private static void runRandomStep(CertifiedSite site, Random random, long maxIncrement, double activeShare) {
        if (random.nextInt(30) == 0) {
            site.startStream();
        } else if (random.nextInt(10) == 0) {
            site.startSession();
        }
        if (random.nextInt(5) > 0) {
            site.addRandomEvents(random, maxIncrement, activeShare);
        }
        site.report(
                Stream.generate(() -> site.createRandomPlan(random))
                        .limit(Math.max(0, random.nextInt(-2, 3)))
                        .toList(),
                random.nextInt(4) == 0 ? random.nextInt(10) : UNLIMITED_BYTES);
    }

    private static VerificationResult verifyExactCounts(Random random, int keyCount, int k) {
        DormantKeys dormantKeys = new DormantKeys();
        List<CertifiedSite> sites = createSites(3, keyCount, Kind.ALL_TIME, dormantKeys);
        for (CertifiedSite site : sites) {
            site.addRandomEvents(random, 4, 1);
            site.report(List.of(createLimitsPlan(new Limits(0, Limits.MAX_CAPACITY, false))), UNLIMITED_BYTES);
        }
        return verifyAndCheck(sites, dormantKeys, k);
    }

    private static Plan createLimitsPlan(Limits limits) {
        return new Plan(true, limits, List.of(), List.of());
    }

    private static List<CertifiedSite> createSites(int siteCount, int keyCount, Kind kind, DormantKeys dormantKeys) {
        List<Key> keys = new ArrayList<>();
        for (int index = 0; index < keyCount; index++) {
            keys.add(Key.of((index % 3 == 0 ? "é" : "k") + index)); // Signed bytes would sort the prefixes in reverse.
        }
        List<CertifiedSite> sites = new ArrayList<>();
        while (sites.size() < siteCount) {
            sites.add(new CertifiedSite("s" + sites.size(), keys, kind, dormantKeys));
        }
        return sites;
    }

    private static Map<String, Certificate> getCertificates(List<CertifiedSite> sites) {
        return sites.stream().collect(Collectors.toMap(site -> site.id, CertifiedSite::getCertificate));
    }

    private static DormantKeys copyThroughCodec(DormantKeys dormantKeys) {
        BitWriter writer = new BitWriter();
        dormantKeys.captureSnapshot().accept(() -> writer);
        return DormantKeys.readSnapshot(new BitReader(writer.toByteArray()));
    }

    private static VerificationResult verifyAndCheck(List<CertifiedSite> sites, DormantKeys dormantKeys, int k) {
        Verifier verifier = new Verifier(dormantKeys, CertifiedSite.LOCATORS);
        verifier.replaceAll(getCertificates(sites));
        VerificationResult result = verifier.verify(k, false);
        List<MapCut> cuts = sites.stream().map(CertifiedSite::getCut).toList();
        for (Bounds bounds : result.candidates()) {
            long total =
                    cuts.stream().mapToLong(cut -> cut.getCount(bounds.key())).sum();
            assertThat(total).isBetween(bounds.lower(), bounds.upper());
        }
        List<Key> prefix = result.getProvedPrefix().stream().map(Bounds::key).toList();
        assertThat(prefix)
                .isEqualTo(MapCut.rankTotals(cuts, result.isProved() ? k : prefix.size()).stream()
                        .map(KeyCount::key)
                        .toList());
        if (result.isProved()) {
            assertThat(result.getRanking()).isEqualTo(result.getProvedPrefix());
        }
        return result;
    }
}
