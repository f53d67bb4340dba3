package io.edgetopk.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.HeapShare;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateHistoryTest {
    private static final long HEAP_BYTES = 43 << 20;
    private static final long MAX_HISTORY_BYTES = HeapShare.CERTIFICATE_HISTORY.computeBytes(HEAP_BYTES);
    private static final int REPORT_COUNT = 50;

    private final CertificateMemory memory = new CertificateMemory(HEAP_BYTES);

    /** In full, the histories of the eight large rankings would take four times the limit. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 7, 17, CertificateHistory.LENGTH - 1})
    void rankingsShareOneLimitAndStillRewind(int lostReportCount) {
        List<Ranking> rankings = IntStream.range(0, 9)
                .mapToObj(index -> new Ranking(index == 0 ? 20 : 1000))
                .toList();
        for (int tick = 0; tick < REPORT_COUNT; tick++) {
            rankings.forEach(Ranking::addReport);
            assertThat(memory.getHistoryBytes()).isLessThanOrEqualTo(MAX_HISTORY_BYTES);
        }
        assertThat(memory.getHistoryBytes()).isGreaterThan(MAX_HISTORY_BYTES / 2);

        rankings.forEach(ranking -> ranking.assertRewindsTo(REPORT_COUNT - lostReportCount));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, CertificateHistory.LENGTH - 1})
    void rankingBeyondTheLimitStartsANewStreamAndSparesTheOthers(int lostReportCount) {
        var small = new Ranking(20);
        var large = new Ranking(70_000);
        IntStream.range(0, REPORT_COUNT).forEach(tick -> small.addReport());
        large.addReport();
        large.addReport();

        assertThat(memory.getHistoryBytes()).isLessThanOrEqualTo(MAX_HISTORY_BYTES);
        small.assertRewindsTo(REPORT_COUNT - lostReportCount);
        assertThat(large.stream.rewindTo(1, CertificateCodec.computeDigest(large.getSent(1))))
                .isFalse();
        assertThat(large.stream.getLatest()).isEqualTo(SiteCertificate.EMPTY);
    }

    private final class Ranking {
        final CertificateStream stream = new CertificateStream(1, memory);
        private final List<SiteCertificate> sent = new ArrayList<>();
        private final Map<Key, Long> counts = new HashMap<>();
        private final Random random = new Random(1);
        private final CertificateBuilder builder;

        Ranking(int keyCount) {
            var plan = new Plan(false, new Limits(0, 100_000, false), List.of(), List.of());
            sent.add(new SiteCertificate(Certificate.EMPTY.adopt(plan), DormantOffsets.EMPTY));
            builder = new CertificateBuilder(sent.get(0), 1);
            IntStream.range(0, keyCount).forEach(index -> counts.put(Key.of("key-" + index), 10L));
        }

        void addReport() {
            for (int index = 0; index < 10; index++) {
                counts.merge(Key.of("key-" + random.nextInt(counts.size() + 1)), 1L + random.nextInt(9), Long::sum);
            }
            CertificateBuilder.Result result = builder.build(
                    List.of(),
                    new MapCut(Map.copyOf(counts)),
                    CertificateBuilder.CutKind.NEW,
                    1,
                    new CertificateBuilder.KeyBudget(1 << 24, 1 << 24, 1 << 24));
            stream.appendReport(0, List.of(), result);
            sent.add(result.certificate());
        }

        Certificate getSent(int sequence) {
            return sent.get(sequence).certificate();
        }

        void assertRewindsTo(int sequence) {
            assertThat(stream.rewindTo(sequence, CertificateCodec.computeDigest(getSent(sequence))))
                    .isTrue();
            assertThat(stream.getSequence()).isEqualTo(sequence);
            assertThat(stream.getLatest().certificate()).isEqualTo(getSent(sequence));
        }
    }
}
