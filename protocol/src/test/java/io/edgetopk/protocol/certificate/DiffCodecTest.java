package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.DiffCodec.Step;
import io.edgetopk.protocol.codec.Payload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DiffCodecTest {
    @Test
    void quietRankingTakesOneBit() {
        Step busy = createEmptyStep(Coverage.createAllTime(60_000), Coverage.createAllTime(121_234), 60_000);
        Step idle = createEmptyStep(createUnmatchedCoverage(60_000), createUnmatchedCoverage(121_234), 0);
        List<Step> steps = new ArrayList<>(Collections.nCopies(41, busy));
        steps.addAll(Collections.nCopies(40, idle));

        assertThat(encodeAndCheck(steps).bytes())
                .hasSize(encodeAndCheck(List.of(busy)).bytes().length + 80 / Byte.SIZE);
    }

    @Test
    void tieKeyIsNotSentAgain() {
        Key key = Key.of("/video/3f9a1c07/segment-18273.ts");
        Certificate draft = Certificate.EMPTY.advanceTo(Coverage.createAllTime(100), 0);
        var diff = new CertificateDiff(
                draft.coverage(),
                0,
                new Backlog(5, key, 0, false),
                List.of(),
                List.of(),
                List.of(new CertificateDiff.AddedKey(key, 5, false)),
                List.of(),
                List.of());

        assertThat(encodeAndCheck(List.of(new Step(Certificate.EMPTY, draft, diff, draft.apply(diff))))
                        .bytes())
                .hasSizeLessThan(10);
    }

    /** Two rankings of each kind have the same events, and different plans. */
    @Test
    void decodesRandomDiffsTogether() {
        List<Key> keys =
                IntStream.range(0, 12).mapToObj(index -> Key.of("k" + index)).toList();
        Random random = new Random(1);
        for (int trial = 0; trial < 100; trial++) {
            List<CertifiedSite> rankings = Stream.of(CertifiedSite.Kind.values())
                    .flatMap(kind -> Stream.of(kind, kind))
                    .map(kind -> new CertifiedSite("s1", keys, kind, new DormantKeys()))
                    .toList();
            long maxIncrement = 3L << random.nextInt(20);
            for (int tick = 0; tick < 20; tick++) {
                long seed = random.nextLong();
                List<Step> steps = new ArrayList<>();
                for (CertifiedSite ranking : rankings) {
                    ranking.addRandomEvents(new Random(seed), maxIncrement, tick % 7 / 6.0);
                    boolean hasPlan = tick == 0 || random.nextInt(4) == 0;
                    ranking.report(hasPlan ? List.of(ranking.createRandomPlan(random)) : List.of(), 1000);
                    steps.add(ranking.getLastStep());
                }
                Collections.swap(steps, random.nextInt(steps.size()), random.nextInt(steps.size()));
                encodeAndCheck(steps);
            }
        }
    }

    /** Returns the encoded {@code steps}, which must decode to the same certificates. */
    static Payload encodeAndCheck(List<Step> steps) {
        Payload payload = DiffCodec.encode(steps);
        assertThat(DiffCodec.decode(steps.stream().map(Step::base).toList(), payload))
                .isEqualTo(steps.stream().map(Step::toUpdate).toList());
        return payload;
    }

    private static Coverage createUnmatchedCoverage(long watermark) {
        return new Coverage(1, watermark, 0, 0, false, false, Coverage.NO_WINDOW, Coverage.NO_WINDOW, List.of());
    }

    private static Step createEmptyStep(Coverage from, Coverage to, long progressPerTick) {
        Certificate base = Certificate.EMPTY.advanceTo(from, progressPerTick);
        Certificate draft = base.advanceTo(to, progressPerTick);
        CertificateDiff diff = CertificateDiff.createEmpty(draft);
        return new Step(base, draft, diff, draft.apply(diff));
    }
}
