package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.site.CertificateBuilder;
import io.edgetopk.protocol.site.CertificateBuilder.CutKind;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.SiteCertificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a site rounds, what that saves, and when it is exact again. Each report is decoded and checked against the counts. */
class RoundedCountsTest {
    private static final List<Key> KEYS =
            IntStream.range(0, 50).mapToObj(index -> Key.of("k" + index)).toList();
    private static final int GUARD_LEVEL = SlackLevel.findLevel(4);
    private static final long EVENT_WEIGHT = 1_000_000;

    private final Random random = new Random(1);
    private final Map<Key, Long> counts = new HashMap<>();
    private final CertificateBuilder builder = new CertificateBuilder(SiteCertificate.EMPTY, 1);
    private Certificate certificate = Certificate.EMPTY;
    private boolean isWeighted;
    private long watermark;

    @Test
    void stepOfOneDeviationTakesUnderAThirdOfTheBytes() {
        startAtLevel(SlackLevel.EXACT);
        int exactBytes = runTicks(20, this::drawIncrement);
        assertThat(countRanges()).isZero();

        assignLevel(SlackLevel.findLevel(1));
        int roundedBytes = runTicks(20, this::drawIncrement);

        assertThat(countRanges()).isEqualTo(KEYS.size());
        assertThat(roundedBytes).isLessThan(exactBytes / 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roundGetsTheExactCountsOfTheSameCut(boolean hasWeights) {
        isWeighted = hasWeights;
        startAtLevel(SlackLevel.MAX_STEP);
        assertThat(countRanges()).isPositive();

        assignLevel(SlackLevel.EXACT);

        assertThat(countRanges()).isZero();
    }

    @Test
    void releasedKeyIsExactUnderABorderOfZero() {
        startAtLevel(SlackLevel.MAX_STEP);
        assignLevel(SlackLevel.LOCAL);
        assertThat(countRanges()).isZero();
    }

    @Test
    void idleSiteIsExact() {
        startAtLevel(SlackLevel.MAX_STEP);
        runTicks(10, () -> 0);
        assertThat(certificate.progressPerTick()).isZero();
        assertThat(countRanges()).isZero();
    }

    @Test
    void repairIsRoundedUnlessTheCountHasJumped() {
        startAtLevel(GUARD_LEVEL);
        Entry near = certificate.entries().get(0);
        Entry far = certificate.entries().get(1);
        long guard = (long) (4 * certificate.getDeviation(near));
        counts.put(near.key(), certificate.getEstimate(near) + 5 * guard / 4);
        counts.put(far.key(), certificate.getEstimate(far) + 4 * guard);

        report(List.of(), CutKind.NEW);

        assertThat(certificate.getAnchorError(certificate.entries().get(0))).isBetween(1L, guard / 3);
        assertThat(certificate.getGuardWidth(certificate.entries().get(1))).isZero();
    }

    @Test
    void rareHeavyEventsTakeFewBitsInTheTicksWithoutOne() {
        isWeighted = true;
        startAtLevel(SlackLevel.EXACT);
        LongSupplier rareEvent = () -> random.nextInt(4) == 0 ? EVENT_WEIGHT + random.nextInt(1000) : 0;
        runTicks(100, rareEvent);

        double bitsPerCount = 8.0 * runTicks(40, rareEvent) / 40 / KEYS.size();

        assertThat(bitsPerCount).isLessThan(11);
    }

    private void startAtLevel(int level) {
        runTicks(1, this::drawIncrement);
        assignLevel(level);
        runTicks(20, this::drawIncrement);
    }

    /** Sends a round, so the site reports the same cut again. */
    private void assignLevel(int level) {
        List<Plan.Assignment> assignments = IntStream.range(-KEYS.size(), 0)
                .mapToObj(reference -> new Plan.Assignment(reference, new Rule(level, Rule.NO_PREDECESSOR, 0)))
                .toList();
        report(List.of(PlanCodec.encode(new Plan(true, new Limits(0, 100, false), KEYS, assignments))), CutKind.SAME);
    }

    /** Returns the bytes of the reports. */
    private int runTicks(int tickCount, LongSupplier increments) {
        int byteCount = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            long total = MapCut.sumCounts(counts);
            KEYS.forEach(key -> counts.merge(key, increments.getAsLong(), Long::sum));
            watermark += MapCut.sumCounts(counts) > total ? 100 : 0;
            byteCount += report(List.of(), CutKind.NEW);
        }
        return byteCount;
    }

    private long drawIncrement() {
        return 10_000 + (long) (100 * random.nextGaussian());
    }

    private int report(List<Payload> plans, CutKind kind) {
        long total = MapCut.sumCounts(counts);
        Coverage coverage = isWeighted
                ? new Coverage(
                        1, watermark, total, total, true, false, Coverage.NO_WINDOW, Coverage.NO_WINDOW, List.of())
                : Coverage.createAllTime(total);
        CertificateBuilder.Result result = builder.build(
                plans, new MapCut(counts, coverage, null, false), kind, 1, new KeyBudget(1 << 20, 1 << 20, 1 << 20));
        certificate = DiffCodec.decode(List.of(PlanCodec.adopt(certificate, plans)), result.payload())
                .get(0)
                .certificate();
        for (Entry entry : certificate.entries()) {
            assertThat(counts.get(entry.key()))
                    .isBetween(certificate.getLowerBound(entry), certificate.getUpperBound(entry));
        }
        return result.payload().bytes().length;
    }

    private long countRanges() {
        assertThat(certificate.entries()).hasSameSizeAs(KEYS);
        return certificate.entries().stream()
                .filter(entry -> certificate.getLowerBound(entry) < certificate.getUpperBound(entry))
                .count();
    }
}
