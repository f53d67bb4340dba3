package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The encoding of a whole certificate for snapshots and digests. The caller chooses how the entries' keys are stored.
 */
public final class CertificateCodec {
    private CertificateCodec() {}

    public static void writeCertificate(BitWriter writer, Certificate certificate, Consumer<Key> keyWriter) {
        writer.writeList(certificate.getKeys(), keyWriter);
        writeWithoutKeys(writer, certificate);
    }

    /** For a caller that has written the keys in a form of its own. */
    public static void writeWithoutKeys(BitWriter writer, Certificate certificate) {
        CoverageCodec.writeCoverage(writer, certificate.coverage());
        writer.writeUnsigned(certificate.expiredShare());
        writer.writeLong(certificate.digest());
        writer.writeUnsigned(certificate.progressPerTick());
        writer.writeUnsigned(certificate.planEpoch());
        PlanCodec.writeLimits(writer, certificate.limits());
        BacklogCodec.writeBacklog(writer, certificate.backlog(), Certificate.EMPTY, List.of());
        writer.writeUnsigned(certificate.nextHandle());
        certificate.getEntryList().writeRows(writer);
    }

    public static Certificate readCertificate(BitReader reader, Supplier<Key> keyReader) {
        return readWithoutKeys(reader, reader.readList(keyReader).toArray(Key[]::new), RowPool.NONE);
    }

    /** The result keeps {@code keys}, and has one reference to its entries. */
    public static Certificate readWithoutKeys(BitReader reader, Key[] keys, RowPool pool) {
        Coverage coverage = CoverageCodec.readCoverage(reader);
        long expiredShare = reader.readUnsigned();
        long digest = reader.readLong();
        return new Certificate(
                coverage,
                reader.readUnsigned(),
                expiredShare,
                reader.readUnsigned(),
                PlanCodec.readLimits(reader),
                BacklogCodec.readBacklog(reader, Certificate.EMPTY, List.of()),
                reader.readInt("nextHandle"),
                EntryList.readRows(reader, keys, pool),
                digest);
    }

    /**
     * Returns a checksum with which the two ends of a link confirm that they have the same certificate.
     * It differs between builds with different estimators.
     */
    public static int computeDigest(Certificate certificate) {
        return (int) Estimator.extendDigest(mixDeltaBases(certificate), Estimator.FINGERPRINT);
    }

    /**
     * Extends the stream's digest by the other values that the next report is coded against. Two processes of an idle site
     * can write certificates with one sequence number that differ in nothing else.
     */
    private static long mixDeltaBases(Certificate certificate) {
        Coverage coverage = certificate.coverage();
        long digest = certificate.digest();
        for (long value : new long[] {
            coverage.first(),
            coverage.windowStartMs(),
            coverage.windowEndMs(),
            coverage.weighted() ? 1 : 0,
            (coverage.stopped() ? 1 : 0) + (coverage.lacksInput() ? 2 : 0) + (coverage.findsLocators() ? 4 : 0),
            Objects.hashCode(certificate.backlog().tieKey())
        }) {
            digest = Estimator.extendDigest(digest, value);
        }
        for (Coverage.MergedLog log : coverage.mergedLogs()) {
            digest = Estimator.extendDigest(
                    Estimator.extendDigest(Estimator.extendDigest(digest, log.logId()), log.first()), log.watermark());
        }
        return digest;
    }
}
