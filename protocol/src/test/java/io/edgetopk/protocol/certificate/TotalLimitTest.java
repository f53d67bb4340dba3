package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.site.CertificateBuilder;
import io.edgetopk.protocol.site.SiteCertificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TotalLimitTest {
    private static final Key FIRST = Key.of("a");
    private static final Key SECOND = Key.of("b");
    private static final long HALF = Coverage.MAX_PROGRESS / 2;

    private final Verifier verifier = new Verifier(new DormantKeys(), Locators.createForCluster(1));
    private final Map<String, Certificate> certificates = new HashMap<>();

    @Test
    void sumsAtTheLimitAreExactAndOneMoreSiteStopsTheProof() {
        addSite("s1", certify(HALF - 1, HALF + 1, false));
        addSite("s2", certify(HALF, HALF, false));
        addSite("s3", certify(HALF, HALF, false));
        addSite("s4", certify(HALF, HALF - 1, false));
        assertThat(verifier.verify(2, true).getProvedPrefix())
                .extracting(VerificationResult.Bounds::lower)
                .containsExactly(Verifier.MAX_KEY_SUM, Verifier.MAX_KEY_SUM - 1);

        addSite("s5", certify(HALF, 0, false));
        assertThat(verifier.verify(2, true).limitReached()).isTrue();
        assertThat(verifier.verify(2, true).isProved()).isFalse();
    }

    /** The sum of the first key is 2^64 + 5, which a long cannot tell from 5. */
    @Test
    void sumThatWrapsAroundStopsTheProofUntilItFalls() {
        addSite("s0", certify(5, 7, false));
        for (int index = 1; index <= 32; index++) {
            addSite("s" + index, certify(HALF, 0, false));
        }
        assertThat(verifier.verify(2, true).limitReached()).isTrue();

        for (int index = 1; index <= 32; index++) {
            addSite("s" + index, certify(1, 0, false));
        }
        assertThat(verifier.verify(2, true).getProvedPrefix())
                .extracting(VerificationResult.Bounds::lower)
                .containsExactly(37L, 7L);
    }

    /** The borders sum to 2^64, which a long cannot tell from 0. */
    @Test
    void bordersThatWrapAroundProveNothingAndAreNoLimit() {
        addSite("s0", certify(5, 7, false));
        for (int index = 1; index <= 16; index++) {
            addSite("s" + index, certify(HALF, HALF, false).withoutEntries());
        }
        assertThat(verifier.verify(2, true).getProvedPrefix()).isEmpty();
        assertThat(verifier.verify(2, true).limitReached()).isFalse();
    }

    @Test
    void stoppedSiteStopsTheProof() {
        addSite("s1", certify(5, 3, true));
        assertThat(verifier.verify(2, false).limitReached()).isTrue();
        assertThat(verifier.verify(2, false).getProvedPrefix()).isEmpty();
    }

    /** Returns the certificate that the coordinator decodes. */
    private static Certificate certify(long firstCount, long secondCount, boolean stopped) {
        long total = firstCount + secondCount;
        Coverage coverage =
                new Coverage(1, 9, total, total, true, stopped, Coverage.NO_WINDOW, Coverage.NO_WINDOW, List.of());
        SiteCertificate empty = SiteCertificate.EMPTY;
        Plan plan = new Plan(true, new Limits(0, 10, false), List.of(), List.of());
        MapCut cut = new MapCut(Map.of(FIRST, firstCount, SECOND, secondCount), coverage, null);
        Payload diff = new CertificateBuilder(empty, 1)
                .build(
                        List.of(PlanCodec.encode(plan)),
                        cut,
                        CertificateBuilder.CutKind.NEW,
                        1,
                        new CertificateBuilder.KeyBudget(1000, 1000, 1000))
                .payload();
        return DiffCodec.decode(List.of(empty.certificate().adopt(plan)), diff)
                .get(0)
                .certificate();
    }

    private void addSite(String siteId, Certificate certificate) {
        certificates.put(siteId, certificate);
        verifier.replaceAll(certificates);
    }
}
