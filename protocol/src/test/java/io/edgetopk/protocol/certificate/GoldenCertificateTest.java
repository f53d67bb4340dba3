package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.Payload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Replays recorded certificate streams. A failure means that a codec or a constant of {@link Estimator} has changed,
 * which needs a new format version, never a new golden file.
 */
class GoldenCertificateTest {
    private static final HexFormat HEX = HexFormat.of();

    @ParameterizedTest
    @CsvSource({
        "certificate-stream-1.txt, 1",
        "certificate-stream-2-dormant.txt, 2",
        "certificate-stream-2-window.txt, 2"
    })
    void recordedStreamGivesRecordedBounds(String fileName, int formatVersion) throws IOException {
        Certificate certificate = Certificate.createEmpty(formatVersion);
        int reportCount = 0;
        for (String line : readLines(fileName)) {
            String[] fields = line.split(" ", 2);
            switch (fields[0]) {
                case "plan" -> certificate = adoptPlan(certificate, HEX.parseHex(fields[1]));
                case "diff" -> {
                    certificate = applyDiff(certificate, HEX.parseHex(fields[1]));
                    reportCount++;
                }
                case "bounds" -> assertThat(describeBounds(certificate)).isEqualTo(fields[1]);
                case "certificate" -> checkEncoding(certificate, HEX.parseHex(fields[1]));
                default -> assertThat(line).startsWith("#");
            }
        }
        assertThat(reportCount).isGreaterThan(50);
    }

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
                DiffCodec.decode(List.of(withChangedSlope(base)), diff, index -> key -> key);
            } catch (MalformedDataException expected) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).as("at least 8 check bits miss 1 in 256").isGreaterThan(196);
    }

    /** Release 0.1 recorded a checksum of the whole encoding. */
    private static int computeDigest(Certificate certificate) {
        if (certificate.formatVersion() > 1) {
            return CertificateCodec.computeDigest(certificate);
        }
        BitWriter writer = new BitWriter();
        CertificateCodec.writeCertificate(
                writer, certificate, key -> writer.writeBits(Integer.toUnsignedLong(key.hashCode()), Integer.SIZE));
        CRC32C checksum = new CRC32C();
        checksum.update(writer.toByteArray());
        return (int) checksum.getValue();
    }

    static String describeBounds(Certificate certificate) {
        StringBuilder text =
                new StringBuilder("digest=" + computeDigest(certificate) + " border=" + certificate.getBorder());
        for (Entry entry : certificate.entries()) {
            text.append(" " + entry.handle() + "=" + certificate.getLowerBound(entry) + ".."
                    + certificate.getUpperBound(entry));
            int index = certificate.findIndex(entry.predecessor());
            if (index >= 0) {
                text.append("/" + certificate.getSlack(certificate.entries().get(index), entry));
            }
        }
        return text.toString();
    }

    /** Returns what a build with another slope filter would have derived. */
    private static Certificate withChangedSlope(Certificate base) {
        List<Entry> entries = base.entries().stream()
                .map(entry -> entry.withEstimate(
                        entry.anchorProgress(), entry.anchorCount(), entry.slope() / 100 * 99, 0, 1, 0))
                .toList();
        return new Certificate(
                base.formatVersion(),
                base.coverage(),
                base.progressPerTick(),
                0,
                base.planEpoch(),
                base.limits(),
                base.backlog(),
                base.nextHandle(),
                entries,
                base.namedKeys(),
                base.digest());
    }

    /** Compressed bytes depend on the JDK's zlib, so only what has no keys must be encoded to the same bytes again. */
    private static Certificate adoptPlan(Certificate draft, byte[] bytes) {
        Plan plan = PlanCodec.decode(readPayload(bytes, draft), draft, key -> key);
        assertThat(PlanCodec.decode(PlanCodec.encode(plan, draft), draft, key -> key))
                .isEqualTo(plan);
        return draft.adopt(plan);
    }

    private static Certificate applyDiff(Certificate base, byte[] bytes) {
        Payload payload = readPayload(bytes, base);
        List<DiffCodec.Step> steps = DiffCodec.decode(List.of(base), payload, index -> key -> key);
        if (base.formatVersion() == Certificate.FORMAT_VERSION
                && steps.get(0).diff().backlog().tieKey() == null) {
            assertThat(DiffCodec.encode(steps).bytes()).isEqualTo(payload.bytes());
        }
        return steps.get(0).certificate();
    }

    private static Payload readPayload(byte[] bytes, Certificate base) {
        BitReader reader = new BitReader(bytes);
        return base.formatVersion() < 3
                ? new Payload(bytes, List.of())
                : Payload.read(reader, base.formatVersion(), reader::readKey);
    }

    private static void checkEncoding(Certificate certificate, byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        assertThat(CertificateCodec.readCertificate(reader, certificate.formatVersion(), reader::readKey))
                .isEqualTo(certificate);
        if (certificate.backlog().tieKey() == null) {
            BitWriter writer = new BitWriter();
            CertificateCodec.writeCertificate(writer, certificate, writer::writeKey);
            assertThat(writer.toByteArray()).isEqualTo(bytes);
        }
    }

    private static List<String> readLines(String fileName) throws IOException {
        try (InputStream input = GoldenCertificateTest.class.getResourceAsStream("/golden/" + fileName)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }
    }
}
