package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The encoding of a whole certificate for snapshots and digests. The caller chooses how the entries' keys are stored.
 */
public final class CertificateCodec {
    /** The orders of the exponential Golomb codes: about the typical width of each value. */
    private static final int PROGRESS_ORDER = 12;

    private static final int COUNT_ORDER = 16;
    private static final int SLOPE_ORDER = 36;

    private CertificateCodec() {}

    public static void writeCertificate(BitWriter writer, Certificate certificate, Consumer<Key> keyWriter) {
        CoverageCodec.writeCoverage(writer, certificate.coverage());
        writer.writeUnsigned(certificate.expiredShare());
        writer.writeLong(certificate.digest());
        writer.writeUnsigned(certificate.progressPerTick());
        writer.writeUnsigned(certificate.planEpoch());
        PlanCodec.writeLimits(writer, certificate.limits());
        DiffLayout.writeBacklog(writer, certificate.backlog(), Certificate.EMPTY);
        writer.writeUnsigned(certificate.nextHandle());
        writer.writeList(certificate.getKeys(), keyWriter);
        Entry entry = certificate.createEntryView();
        for (int index = 0, previousHandle = 0; index < certificate.entries().size(); index++) {
            writer.writeUnsigned(entry.moveTo(index).handle() - previousHandle);
            previousHandle = entry.handle();
            writer.writeSigned(certificate.coverage().progress() - entry.anchorProgress(), PROGRESS_ORDER);
            writer.writeSigned(entry.anchorCount(), COUNT_ORDER);
            writer.writeUnsigned(entry.slope(), SLOPE_ORDER);
            PlanCodec.writeRule(writer, entry.getRule(), entry.handle());
            writer.writeUnsigned(entry.exactAllowance());
            if (certificate.coverage().weighted()) {
                writer.writeBits(Float.floatToIntBits(entry.dispersion()), Integer.SIZE);
                writer.writeUnsigned(entry.dispersionSampleCount());
            }
            writer.writeSigned(
                    (Float.floatToIntBits(Entry.UNKNOWN_SHARE) - Float.floatToIntBits(entry.expiryShare()))
                            >> Entry.SHARE_SHIFT,
                    0);
            writer.writeUnsigned(entry.errorWidth());
        }
    }

    public static Certificate readCertificate(BitReader reader, Supplier<Key> keyReader) {
        return readCertificate(reader, keyReader, RowPool.NONE);
    }

    /** The result has one reference to its entries. */
    public static Certificate readCertificate(BitReader reader, Supplier<Key> keyReader, RowPool pool) {
        Coverage coverage = CoverageCodec.readCoverage(reader);
        long expiredShare = reader.readUnsigned();
        long digest = reader.readLong();
        return new Certificate(
                coverage,
                reader.readUnsigned(),
                expiredShare,
                reader.readUnsigned(),
                PlanCodec.readLimits(reader),
                DiffLayout.readBacklog(reader, Certificate.EMPTY),
                reader.readInt("nextHandle"),
                readEntries(reader, coverage, keyReader, pool),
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

    private static EntryList readEntries(BitReader reader, Coverage coverage, Supplier<Key> keyReader, RowPool pool) {
        EntryList entries = EntryList.create(reader.readList(keyReader).toArray(Key[]::new), pool);
        Entry entry = entries.createView();
        for (int index = 0, handle = 0; index < entries.size(); index++) {
            handle += reader.readInt("handle gap", 0, Integer.MAX_VALUE - handle);
            long anchorProgress = coverage.progress() - reader.readSigned(PROGRESS_ORDER);
            long anchorCount = reader.readSigned(COUNT_ORDER);
            long slope = checkRange("slope", reader.readUnsigned(SLOPE_ORDER), 0, FixedPointRatio.ONE);
            Rule rule = PlanCodec.readRule(reader, handle, 0);
            entry.moveTo(index).setUnreported(handle, rule.guard());
            entry.setRule(rule.guard(), rule.predecessor(), rule.slack());
            entry.setEstimate(
                    anchorProgress,
                    anchorCount,
                    slope,
                    reader.readInt("exactAllowance", 0, Estimator.EXACT_REPORT_ALLOWANCE),
                    coverage.weighted() ? Float.intBitsToFloat((int) reader.readBits(Integer.SIZE)) : 1,
                    coverage.weighted()
                            ? reader.readInt("dispersionSampleCount", 0, Estimator.DISPERSION_SAMPLE_COUNT)
                            : 0);
            entry.setDetails(
                    Float.intBitsToFloat(Float.floatToIntBits(Entry.UNKNOWN_SHARE)
                            - ((int) reader.readSigned(0) << Entry.SHARE_SHIFT)),
                    1L << reader.readInt("errorWidth", 0, Long.SIZE - 1) >>> 1);
        }
        return entries;
    }
}
