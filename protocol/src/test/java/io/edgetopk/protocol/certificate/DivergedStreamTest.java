package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.Payload;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DivergedStreamTest {

    @ParameterizedTest
    @CsvSource({
        "certificate-stream-1.txt, 1",
        "certificate-stream-2-dormant.txt, 2",
        "certificate-stream-2-window.txt, 2"
    })
    @Test
    void divergedStreamIsRejected() {
        Random random = new Random(1);
        List<Key> keys = List.of(Key.of("a"), Key.of("b"));
        int rejectedCount = 0;
        for (int attempt = 0; attempt < 200; attempt++) {
            CertifiedSite site = new CertifiedSite("s1", keys, CertifiedSite.Kind.ALL_TIME, new DormantKeys());
            site.addRandomEvents(random, 100_000, 1);
            site.report(List.of(new Plan(true, new Limits(0, 10, false), List.of(), List.of())), 1000);
            Certificate base = site.getCertificate();
            site.addRandomEvents(random, 100_000, 1);
            Payload diff = site.report(List.of(), 1000);
            try {
                DiffCodec.decode(List.of(withChangedSlope(base)), diff);
            } catch (MalformedDataException expected) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).as("at least 8 check bits miss 1 in 256").isGreaterThan(196);
    }

    /** Returns what a build with another slope filter would have derived. */
    private static Certificate withChangedSlope(Certificate base) {
        List<Entry> entries = base.entries().stream().map(Entry::copy).toList();
        entries.forEach(entry ->
                entry.setEstimate(entry.anchorProgress(), entry.anchorCount(), entry.slope() / 100 * 99, 0, 1, 0));
        return new Certificate(
                base.coverage(),
                base.progressPerTick(),
                0,
                base.planEpoch(),
                base.limits(),
                base.backlog(),
                base.nextHandle(),
                entries,
                base.digest());
    }
}
