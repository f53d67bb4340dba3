package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.statistics.Statistics;

/** The verifier against brute force, on any true mix of names, locators, offsets and borders. Most locators collide. */
class LocatorVerifierTest {
    private static final List<Key> NAMES =
            IntStream.range(0, 8).mapToObj(index -> Key.of("k" + index)).toList();

    /** Larger than any count, so that it limits no bound. */
    private static final long TOTAL = 1000;

    private final Map<String, Certificate> certificates = new HashMap<>();
    private final Map<Key, Long> totals = new HashMap<>();

    @Property(tries = 30_000, seed = "1")
    void provesOnlyTheTrueRanking(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 4) int siteCount,
            @ForAll @IntRange(min = 1, max = 4) int bitCount,
            @ForAll @IntRange(min = 1, max = 3) int k) {
        Random random = new Random(seed);
        Locators locators = new Locators(seed, bitCount);
        DormantKeys dormantKeys = new DormantKeys();
        Verifier reused = new Verifier(dormantKeys, locators);
        certificates.clear();
        totals.clear();
        certificates.put("removed", certifyRandomCounts("removed", random, locators, new DormantKeys()));
        totals.clear();
        for (int site = 0; site < siteCount; site++) {
            certificates.put("s" + site, certifyRandomCounts("s" + site, random, locators, dormantKeys));
        }
        reused.replaceAll(Map.copyOf(certificates));
        certificates.remove("removed");
        reused.replaceAll(certificates);
        VerificationResult result = reused.verify(k, false);

        for (Bounds bounds : result.candidates()) {
            if (!bounds.key().isLocator()) {
                assertThat(totals.get(bounds.key())).isBetween(bounds.lower(), bounds.upper());
            }
        }
        List<Key> prefix = result.getProvedPrefix().stream().map(Bounds::key).toList();
        assertThat(prefix).isEqualTo(rankTotals(result.isProved() ? k : prefix.size()));
        Verifier fresh = new Verifier(dormantKeys, locators);
        fresh.replaceAll(certificates);
        assertThat(fresh.verify(k, false).candidates()).containsExactlyInAnyOrderElementsOf(result.candidates());
        boolean hasLocatorCandidate =
                result.candidates().stream().anyMatch(bounds -> bounds.key().isLocator());
        Statistics.collect(result.isProved() && hasLocatorCandidate && dormantKeys.getKeyCount() > 0);
        Statistics.coverage(coverage -> coverage.check(true).count(count -> count > 300));
    }

    @Property(tries = 1)
    void aSiteWithoutEventsNeedsNoName() {
        Locators locators = Locators.createForCluster(1);
        Key first = NAMES.get(0);
        Key second = NAMES.get(1);
        Verifier verifier = new Verifier(new DormantKeys(), locators);
        verifier.replaceAll(Map.of(
                "regional", createCertificate(Map.of(first, 20L, second, 19L), 2),
                "other",
                        createCertificate(
                                Map.of(locators.computeLocator(first), 0L, locators.computeLocator(second), 0L), 2)));
        VerificationResult result = verifier.verify(2, true);
        assertThat(result.isProved()).isTrue();
        assertThat(result.getRanking())
                .containsExactly(new Bounds(first, 20, 20, 20, 0), new Bounds(second, 19, 19, 19, 0));
    }

    private List<Key> rankTotals(int count) {
        return totals.entrySet().stream()
                .filter(total -> total.getValue() > 0)
                .map(total -> new KeyCount(total.getKey(), total.getValue()))
                .sorted(KeyCount.RANKING_ORDER)
                .limit(count)
                .map(KeyCount::key)
                .toList();
    }

    private Certificate certifyRandomCounts(String siteId, Random random, Locators locators, DormantKeys dormantKeys) {
        long border = random.nextInt(4);
        Map<Key, Long> entries = new TreeMap<>();
        Map<Key, Long> unnamedMaximums = new TreeMap<>();
        List<KeyCount> offsets = new ArrayList<>();
        for (int index = 0; index < NAMES.size(); index++) {
            Key name = NAMES.get(index);
            long count = random.nextInt(2 + 24 / (index + 1));
            totals.merge(name, count, Long::sum);
            int choice = random.nextInt(10);
            if (choice < (index < 3 ? 8 : 2)) {
                entries.put(name, count);
            } else if (choice == 9) {
                offsets.add(new KeyCount(name, count));
            }
            boolean isUnnamed = choice != 9 && !entries.containsKey(name);
            unnamedMaximums.merge(locators.computeLocator(name), isUnnamed ? count : 0, Math::max);
        }
        unnamedMaximums.forEach((locator, maximum) -> {
            if (maximum > border || random.nextBoolean()) {
                entries.put(locator, maximum + random.nextInt(4) / 3);
            }
        });
        dormantKeys.applyReport(siteId, true, List.of(), offsets);
        return createCertificate(entries, border);
    }

    private static Certificate createCertificate(Map<Key, Long> counts, long border) {
        List<CertificateDiff.AddedKey> added = counts.entrySet().stream()
                .map(count -> new CertificateDiff.AddedKey(count.getKey(), count.getValue(), false))
                .toList();
        Coverage coverage = Coverage.createAllTime(TOTAL);
        Backlog backlog = new Backlog(border, null, 0, false);
        return Certificate.EMPTY
                .advanceTo(coverage, 0)
                .apply(new CertificateDiff(coverage, 0, backlog, List.of(), List.of(), added, List.of(), List.of()));
    }
}
