package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.certificate.DiffCodec.Step;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.site.CertificateBuilder;
import io.edgetopk.protocol.site.CertificateBuilder.CutKind;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.SiteCertificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a ranking adds to a report that has others over the same keys. */
class SharedIncrementsTest {
    private static final List<Key> KEYS =
            IntStream.range(0, 200).mapToObj(index -> Key.of("k" + index)).toList();
    private static final int TICK_COUNT = 12;
    private static final int TICK_RECORDS = 1_000_000;

    private final Step exact = createStep(SlackLevel.EXACT, 1, 0);

    @Test
    void precisionIsPaidForOnce() {
        Step coarse = createStep(SlackLevel.MAX_STEP - 1, 1, 0);

        assertThat(countBytes(exact)).isGreaterThan(KEYS.size() * 6 / Byte.SIZE);
        assertThat(countBytes(coarse, exact, exact) - countBytes(coarse, exact)).isLessThan(5);
    }

    @Test
    void rankingThatMissesSomeEventsPaysOnlyForThose() {
        Step filtered = createStep(SlackLevel.EXACT, 1, 0.03);

        assertThat(countBytes(exact, filtered) - countBytes(exact)).isLessThan(countBytes(filtered) * 3 / 4);
    }

    @Test
    void otherCountsOfTheSameKeysCostNoMoreThanAlone() {
        Step other = createStep(SlackLevel.EXACT, 2, 0);

        assertThat(countBytes(exact, other, other) - countBytes(exact)).isLessThan(countBytes(other) + 5);
    }

    private static int countBytes(Step... steps) {
        return DiffCodecTest.encodeAndCheck(List.of(steps)).bytes().length;
    }

    /** Returns the last report of a ranking whose keys have {@code level}, and which omits {@code missedShare} of the events of {@code seed}. */
    private static Step createStep(int level, long seed, double missedShare) {
        Plan plan = new Plan(
                false,
                new Limits(FixedPointRatio.ONE, 1000, false),
                KEYS,
                IntStream.range(-KEYS.size(), 0)
                        .mapToObj(reference -> new Plan.Assignment(reference, new Rule(level, Rule.NO_PREDECESSOR, 0)))
                        .toList());
        CertificateBuilder builder = new CertificateBuilder(SiteCertificate.EMPTY, 1);
        Random events = new Random(seed);
        Random misses = new Random(-seed);
        Map<Key, Long> counts = new HashMap<>();
        Step step = null;
        for (int tick = 1; tick <= TICK_COUNT; tick++) {
            for (Key key : KEYS) {
                long gained = Math.round(events.nextGaussian(400, 20));
                counts.merge(
                        key,
                        misses.doubles(gained)
                                .filter(draw -> draw >= missedShare)
                                .count(),
                        Long::sum);
            }
            long total = MapCut.sumCounts(counts);
            Coverage coverage = new Coverage(
                    1,
                    (long) tick * TICK_RECORDS,
                    total,
                    total,
                    false,
                    false,
                    Coverage.NO_WINDOW,
                    Coverage.NO_WINDOW,
                    List.of());
            List<Payload> plans = tick == 1 ? List.of(PlanCodec.encode(plan)) : List.of();
            step = builder.build(
                            plans,
                            new MapCut(counts, coverage, null),
                            CutKind.NEW,
                            1,
                            new KeyBudget(1 << 20, 1 << 20, 1 << 20))
                    .step();
        }
        return step;
    }
}
