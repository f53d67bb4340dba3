package io.edgetopk.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;

class CertificateJournalTest implements JournalStore {
    private final List<byte[]> records = new ArrayList<>();
    private final Map<Key, Long> counts = new HashMap<>();
    private final CertificateJournal journal = new CertificateJournal(this, 0);
    private SiteCertificate latest = new SiteCertificate(
            Certificate.EMPTY.adopt(new Plan(false, new Limits(0, 1000, false, 8, 0), List.of(), List.of())),
            DormantOffsets.EMPTY);
    private final CertificateBuilder builder = new CertificateBuilder(latest, 1);
    private long sequence;
    private int replacementCount;

    @Test
    void offsetsAreWrittenAgainOnlyWhenTheJournalHasOutgrownThem() {
        for (int tick = 0; tick < 2100; tick++) {
            counts.merge(Key.of("segment/" + Math.min(tick, 1200) / 3), 1L, Long::sum);
            counts.merge(Key.of("segment/" + tick % 97), tick % 10 == 0 ? 1000L : 0L, Long::sum);
            counts.values().remove(0L);
            addReport();
            if (tick == 1500) {
                assertThat(latest.offsets().getKeyCount()).isGreaterThan(300);
                assertThat(replacementCount).isEqualTo(1);
                assertRestored();
            }
        }
        assertRestored();

        for (int tick = 0; tick < 6000 && replacementCount == 1; tick++) {
            counts.merge(Key.of("segment/" + tick % 97), 1000L, Long::sum);
            addReport();
        }
        assertThat(replacementCount).isEqualTo(2);
        assertRestored();
    }

    private void addReport() {
        CertificateBuilder.Result result = builder.build(
                List.of(),
                new MapCut(Map.copyOf(counts)),
                CertificateBuilder.CutKind.NEW,
                1,
                new CertificateBuilder.KeyBudget(10_000, 10_000, 10_000));
        journal.addReport(sequence++, latest, List.of(), result);
        latest = result.certificate();
    }

    private void assertRestored() {
        var stream = new CertificateStream(1, new CertificateMemory(1 << 30));
        CertificateJournal.restore(records, stream);
        assertThat(stream.getSequence()).isEqualTo(sequence);
        assertThat(CertificateCodec.computeDigest(stream.getLatest().certificate()))
                .isEqualTo(CertificateCodec.computeDigest(latest.certificate()));
        assertThat(stream.getLatest().offsets().toList())
                .containsExactlyInAnyOrderElementsOf(latest.offsets().toList());
    }

    @Override
    public Map<Integer, List<byte[]>> readRecords() {
        return Map.of(0, records);
    }

    @Override
    public boolean writeRecords(int rankingId, List<byte[]> added, Mode mode) {
        if (mode == Mode.REPLACE) {
            records.clear();
            replacementCount++;
        }
        return records.addAll(added);
    }
}
