package io.edgetopk.importer;

import io.edgetopk.importer.v4.Key;
import io.edgetopk.importer.v4.certificate.Backlog;
import io.edgetopk.importer.v4.certificate.Certificate;
import io.edgetopk.importer.v4.certificate.Coverage;
import io.edgetopk.importer.v4.certificate.Entry;
import io.edgetopk.importer.v4.certificate.FixedPointRatio;
import io.edgetopk.importer.v4.certificate.Limits;
import io.edgetopk.importer.v4.certificate.SlackLevel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Format 5 has other levels, and no precision of weights. */
class LevelConversionTest {
    private static final long TOTAL = 1L << 40;

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "20, 0, 0", "20, 0, 1000000", "20, 1000000, 0", "20, 1000000, 1000000"})
    void everyLevelKeepsItsBounds(int precisionBits, long expiredShare, long borderShare) {
        List<Entry> entries = new ArrayList<>();
        for (int guard = SlackLevel.EXACT; guard <= SlackLevel.LOCAL; guard++) {
            for (long anchorProgress : new long[] {TOTAL, TOTAL / 2}) {
                boolean isWatched = guard < SlackLevel.LOCAL;
                int handle = entries.size() + 1;
                entries.add(new Entry(
                        handle,
                        Key.of("k" + handle),
                        anchorProgress,
                        TOTAL >> 8,
                        FixedPointRatio.ONE >> 8,
                        0,
                        1000,
                        0,
                        0,
                        10,
                        guard,
                        isWatched ? handle - 1 : 0,
                        isWatched && handle > 1 ? guard : 0));
            }
        }
        Certificate old = new Certificate(
                Certificate.FORMAT_VERSION,
                new Coverage(1, 1000, TOTAL, TOTAL, true, false, 0, 60_000, List.of()),
                TOTAL >> 10,
                expiredShare,
                0,
                new Limits(borderShare, 100, false, 0, precisionBits),
                Backlog.NONE,
                entries.size() + 1,
                entries,
                List.of(),
                0);

        Statements.checkSameBounds(old, new CertificateConverter().convertCertificate(old));
    }
}
