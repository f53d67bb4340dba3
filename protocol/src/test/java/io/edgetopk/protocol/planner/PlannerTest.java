package io.edgetopk.protocol.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.LocatorMode;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.planner.Targets.Target;
import io.edgetopk.protocol.site.CertificateBuilder;
import io.edgetopk.protocol.site.CertificateBuilder.CutKind;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.SiteCertificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The planner against sites that adopt its plans at once. A tick runs rounds until the planner needs none. */
class PlannerTest {
    private static final int K = 3;

    /** The relative change of a rate in a tick. */
    private static final double DRIFT = 0.03;

    private final Planner planner = new Planner(tasks -> tasks.forEach(Runnable::run));
    private final DormantKeys dormantKeys = new DormantKeys();
    private final Verifier verifier = new Verifier(dormantKeys, Locators.createForCluster(1));
    private final List<Site> sites = List.of(new Site("s0"), new Site("s1"), new Site("s2"));
    private final Random random = new Random(1);
    private Targets targets = Targets.NONE;
    private int maxCapacity = 10_000;
    private int rankingCount = 1;
    private int k = K;
    private long nowMs;
    private int roundCount;
    private int planCount;
    private Set<Key> roundKeys = Set.of();

    @Test
    void roundAsksForANameThatALocatorCoversUnderBordersOfZero() {
        sites.get(1).counts.putAll(Map.of(Key.of("b"), 3L, Key.of("c"), 3L));
        runTicks(40, Map.of("a", 100));
        Key name = Key.of("/videos/channel-1/playlist.m3u8");
        sites.get(1).counts.put(name, 2L);
        sites.get(1).report(CutKind.NEW);
        sites.get(0).counts.put(name, 1L);
        sites.get(0)
                .plans
                .add(PlanCodec.encode(new Plan(
                        false,
                        targets.limits().withLocators(Locators.MAX_BIT_COUNT, LocatorMode.PAUSED),
                        List.of(Locators.createForCluster(1).computeLocator(name)),
                        List.of(new Plan.Assignment(-1, Rule.LOCAL)))));
        sites.get(0).report(CutKind.NEW);
        assertThat(sites).allMatch(site -> site.certificate.getBorder() == 0);
        assertThat(verify().unprovedKeys()).contains(name);

        runPlanner();

        assertThat(roundKeys).contains(name);
    }

    @Test
    void emptyClusterAsksForAFewKeysPerRank() {
        runTicks(1, Map.of());
        assertThat(targets.limits()).isEqualTo(new Limits(0, 3 * K, false));
    }

    @Test
    void bordersSumToHalfOfTheKthCount() {
        runTicks(50, Map.of("a", 4000, "b", 3000, "c", 2000, "d", 100));
        long borderSum =
                sites.stream().mapToLong(site -> site.certificate.getBorder()).sum();
        assertThat((double) borderSum / verify().getKthEstimate()).isBetween(0.4, 0.625);
        assertThat(targets.watchList()).containsOnlyKeys(Key.of("a"), Key.of("b"), Key.of("c"));
    }

    @Test
    void closeKeysAreExactAndDistantOnesHaveSlack() {
        runTicks(100, Map.of("a", 9000, "b", 2000, "c", 2000));
        assertThat(getTarget("a").guard()).isGreaterThan(SlackLevel.EXACT);
        assertThat(List.of(getTarget("b"), getTarget("c"))).allMatch(target -> target.guard() == SlackLevel.EXACT);
    }

    @Test
    void driftingRankingHasExactRoundedAndSilentKeys() {
        PlannerTest test = runZipfRanking(1, DRIFT);

        assertThat(test.targets.watchList().values())
                .extracting(Target::guard)
                .contains(SlackLevel.EXACT)
                .anyMatch(level -> level >= SlackLevel.MIN_STEP && level <= SlackLevel.MAX_STEP)
                .anyMatch(level -> level > SlackLevel.MAX_STEP);
        assertThat(test.roundCount).isLessThan(4);
    }

    @Test
    void steadyNeighborsKeepTheirOrderByTheOrderRule() {
        PlannerTest test = runZipfRanking(1, 0);

        assertThat(test.sites)
                .allMatch(site -> site.certificate.entries().stream()
                        .anyMatch(entry -> entry.predecessor() != Rule.NO_PREDECESSOR));
        assertThat(test.roundCount).isZero();
    }

    @Test
    void busyLeaderSendsFewerPlans() {
        int lightLoadPlanCount = runZipfRanking(1, DRIFT).planCount;
        assertThat(lightLoadPlanCount).isGreaterThan(10);
        assertThat(runZipfRanking(8000, DRIFT).planCount).isLessThan(lightLoadPlanCount * 3 / 4);
    }

    /** Returns the fixture after 400 ticks, with the plans and rounds of the last 300. */
    private static PlannerTest runZipfRanking(int rankingCount, double drift) {
        PlannerTest test = new PlannerTest();
        test.rankingCount = rankingCount;
        test.k = 100;
        double[] rates = IntStream.rangeClosed(1, 150)
                .mapToDouble(rank -> 10_000.0 / rank)
                .toArray();
        for (int tick = 0; tick < 400; tick++) {
            if (tick == 100) {
                test.planCount = test.roundCount = 0;
            }
            Map<String, Integer> tickRates = new HashMap<>();
            for (int index = 0; index < rates.length; index++) {
                rates[index] *= Math.exp(drift * test.random.nextGaussian());
                tickRates.put("k" + index, (int) rates[index] + 20);
            }
            test.runTicks(1, tickRates);
        }
        return test;
    }

    @Test
    void stableRankingNeedsNoMessage() {
        Map<String, Integer> rates = Map.of("a", 4000, "b", 3000, "c", 2000, "d", 1200);
        runTicks(100, rates);
        roundCount = planCount = 0;
        runTicks(100, rates);
        assertThat(roundCount + planCount).isZero();
    }

    @Test
    void smallChangesOfTheShareNeedNoPlanAtRest() {
        maxCapacity = 332;
        runTicks(20, Map.of("a", 4000, "b", 3000, "c", 2000));
        runTicks(20, Map.of());
        planCount = 0;
        for (int tick = 0; tick < 10; tick++) {
            maxCapacity = tick % 2 == 0 ? 335 : 332;
            runTicks(1, Map.of());
        }
        assertThat(planCount).isZero();
    }

    @Test
    void foreseenCrossingNeedsNoRound() {
        runTicks(50, Map.of("a", 9000, "b", 6000, "c", 3000, "d", 2000));
        roundCount = 0;
        runTicks(80, Map.of("a", 9000, "b", 6000, "c", 3000, "d", 4500));
        assertThat(verify().getRanking().get(2).key()).isEqualTo(Key.of("d"));
        assertThat(roundCount).isZero();
    }

    @Test
    void surpriseTakesOneRoundThatSkipsTheExactSite() {
        runTicks(20, Map.of("a", 9000, "b", 6000, "c", 30, "d", 30));
        assertThat(List.of(getTarget("c"), getTarget("d"))).allMatch(target -> target.guard() == SlackLevel.EXACT);
        roundCount = 0;
        sites.forEach(site -> site.planCount = 0);
        sites.get(0).counts.put(Key.of("new"), verify().getKthEstimate() - 50);
        runTicks(1, Map.of());
        assertThat(roundCount).isOne();
        assertThat(getTarget("new").guard()).isEqualTo(SlackLevel.EXACT);
        assertThat(sites).extracting(site -> site.planCount).containsExactly(0, 1, 1);
    }

    @Test
    void surpriseAmongRoundedCountsTakesOneRound() {
        runTicks(20, Map.of("a", 9000, "b", 6000, "c", 3000));
        assertThat(getTarget("c").guard()).isGreaterThan(SlackLevel.EXACT);
        roundCount = 0;
        sites.forEach(site -> site.planCount = 0);
        sites.get(0).counts.put(Key.of("new"), verify().getKthEstimate() - 5000);
        runTicks(1, Map.of());
        assertThat(roundCount).isOne();
        assertThat(getTarget("new").guard()).isEqualTo(SlackLevel.EXACT);
        assertThat(sites).extracting(site -> site.planCount).containsExactly(0, 1, 1);
    }

    @Test
    void segmentsThatAllSitesTrackNeedNoRound() {
        for (int tick = 0; tick < 100; tick++) {
            roundCount = tick == 20 ? 0 : roundCount;
            runTicks(1, Map.of("s" + tick, 10_000, "s" + (tick + 1), 10_000, "s" + (tick + 2), 10_000));
        }
        assertThat(roundCount).isZero();
        assertThat(targets.watchList()).hasSizeLessThan(3 * K);
    }

    @Test
    void bordersFallWhilePlansKeepNamingKeys() {
        for (int tick = 0; tick < 60; tick++) {
            for (int index = 0; index < 5; index++) {
                sites.get(0).counts.put(Key.of(tick + "-" + index), 8000L + random.nextInt(2000));
            }
            runTicks(1, Map.of("steady", 100));
        }
        assertThat(sites.stream()
                        .mapToLong(site -> site.certificate.getBorder())
                        .sum())
                .isLessThan(verify().getKthEstimate() / 3);
    }

    /** Each rate is a mean number of events at each site in a tick. */
    private void runTicks(int tickCount, Map<String, Integer> rates) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowMs += 1500;
            for (Site site : sites) {
                new TreeMap<>(rates)
                        .forEach((key, rate) -> site.counts.merge(
                                Key.of(key), rate + (long) (Math.sqrt(rate) * random.nextGaussian()), Long::sum));
                site.report(CutKind.NEW);
            }
            for (int remaining = 5; runPlanner(); remaining--) {
                assertThat(remaining).isPositive();
            }
            assertThat(verify().isProved()).isTrue();
        }
    }

    /** Returns true if it ran a round. */
    private boolean runPlanner() {
        VerificationResult result = verify();
        List<PlannerInput.Site> inputSites = sites.stream()
                .map(site -> new PlannerInput.Site(verifier.getCertificate(site.id), true))
                .toList();
        Planner.Decision decision = planner.update(new PlannerInput(
                inputSites,
                verifier.getKeyTable(),
                result,
                result,
                false,
                maxCapacity,
                0,
                true,
                Map.of(),
                rankingCount,
                1500,
                nowMs));
        boolean isChanged = !decision.targets().equals(targets);
        targets = decision.targets();
        roundKeys = decision.unprovedKeys();
        PlanBuilder builder = new PlanBuilder(targets, Locators.createForCluster(1));
        for (Site site : sites) {
            if (decision.urgent()
                    ? decision.unprovedKeys().isEmpty()
                            || !builder.isExactFor(site.certificate, decision.unprovedKeys())
                    : isChanged) {
                site.addPlan(builder.computeDelta(site.certificate, decision.urgent(), Integer.MAX_VALUE)
                        .plan());
            }
        }
        roundCount += decision.urgent() ? 1 : 0;
        planCount += isChanged ? 1 : 0;
        return decision.urgent();
    }

    private VerificationResult verify() {
        verifier.replaceAll(sites.stream().collect(Collectors.toMap(site -> site.id, site -> site.certificate)));
        return verifier.verify(k, false);
    }

    private Target getTarget(String key) {
        return targets.watchList().get(Key.of(key));
    }

    private static final class Site {
        final String id;
        final Map<Key, Long> counts = new HashMap<>();
        final CertificateBuilder builder = new CertificateBuilder(SiteCertificate.EMPTY, 1);
        final List<Payload> plans = new ArrayList<>();
        Certificate certificate = Certificate.EMPTY;
        int planCount;

        Site(String id) {
            this.id = id;
        }

        void addPlan(Plan plan) {
            planCount++;
            plans.add(PlanCodec.encode(plan));
            if (plan.urgent()) {
                report(CutKind.SAME);
            }
        }

        void report(CutKind kind) {
            certificate = builder.build(plans, new MapCut(counts), kind, 1, new KeyBudget(1 << 20, 1 << 20, 1 << 20))
                    .certificate()
                    .certificate();
            plans.clear();
        }
    }
}
