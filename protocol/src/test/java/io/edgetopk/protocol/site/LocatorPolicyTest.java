package io.edgetopk.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.LocatorMode;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.site.Cut.LargestKeys;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which new keys of 60 bytes a site names without a request, for k = 100. */
class LocatorPolicyTest {
    private static final long TOTAL = 1_000_000;

    private final LocatorPolicy policy = new LocatorPolicy(1);

    @Test
    void firstReportNamesUpToKKeysThatOmitNone() {
        assertThat(countFirstNames(false, 100, index -> 1, 0)).isEqualTo(100);
        assertThat(countFirstNames(false, 101, index -> 1, 0)).isZero();
    }

    @Test
    void firstReportNamesOnlyTheCountsAboveATieAtRankK() {
        assertThat(countFirstNames(false, 300, index -> 1000 - index, 700)).isEqualTo(100);
        assertThat(countFirstNames(false, 300, index -> index < 30 ? 2 : 1, 1)).isEqualTo(30);
    }

    @Test
    void firstReportNamesNoneOfTheLargestSumsOfWeights() {
        assertThat(countFirstNames(true, 300, index -> 1000 - index, 700)).isZero();
    }

    @Test
    void onlyTheLargestOfManyKeysThatRiseAtOnceAreNamed() {
        policy.startReport(createDraft(false), /* sealsNewCut= */ true, /* minRisingCount= */ 10);
        List<KeyCount> keys = createKeys(300, index -> 1000 - index);

        assertThat(keys.stream().filter(key -> !policy.prefersLocator(key)).toList())
                .isEqualTo(keys.subList(0, 20));
    }

    private long countFirstNames(boolean isWeighted, int keyCount, IntToLongFunction counts, long maxOmittedCount) {
        List<KeyCount> keys = createKeys(keyCount, counts);
        policy.startReport(createDraft(isWeighted), /* sealsNewCut= */ false, Long.MAX_VALUE);
        policy.observeLargestKeys(new LargestKeys(keys, maxOmittedCount, true));
        return keys.stream().filter(key -> !policy.prefersLocator(key)).count();
    }

    private static Certificate createDraft(boolean isWeighted) {
        Limits limits = new Limits(0, 300, false).withLocators(Locators.MAX_BIT_COUNT, LocatorMode.ON);
        var coverage = new Coverage(
                1, TOTAL, TOTAL, TOTAL, isWeighted, false, Coverage.NO_WINDOW, Coverage.NO_WINDOW, List.of());
        return Certificate.EMPTY
                .adopt(new Plan(true, limits, List.of(), List.of()))
                .advanceTo(coverage.withFindsLocators(true), TOTAL);
    }

    private static List<KeyCount> createKeys(int keyCount, IntToLongFunction counts) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> new KeyCount(Key.of(String.format("%060d", index)), counts.applyAsLong(index)))
                .toList();
    }
}
