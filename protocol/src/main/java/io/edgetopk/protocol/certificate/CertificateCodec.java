package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** The encoding of a whole certificate, for snapshots and digests. The caller chooses how keys are stored. */
public final class CertificateCodec {
    private CertificateCodec() {}

    public static void writeCertificate(BitWriter writer, Certificate certificate, Consumer<Key> keyWriter) {
        writer.writeUnsigned(certificate.watermark());
        writer.writeUnsigned(certificate.eventsPerTick());
        writer.writeUnsigned(certificate.planEpoch());
        PlanCodec.writeLimits(writer, certificate.limits());
        writer.writeUnsigned(certificate.raisedBorder());
        writer.writeUnsigned(certificate.nextHandle());
        writer.writeList(certificate.entries(), entry -> {
            writer.writeUnsigned(entry.handle());
            keyWriter.accept(entry.key());
            writer.writeUnsigned(entry.anchorWatermark(), 30);
            writer.writeUnsigned(entry.anchorCount(), 16);
            writer.writeUnsigned(entry.slope(), 36);
            PlanCodec.writeRule(writer, entry.getRule(), entry.handle());
        });
    }

    public static Certificate readCertificate(BitReader reader, Supplier<Key> keyReader) {
        return new Certificate(
                reader.readUnsigned(),
                reader.readUnsigned(),
                reader.readUnsigned(),
                PlanCodec.readLimits(reader),
                reader.readUnsigned(),
                reader.readInt("nextHandle"),
                reader.readList(() -> {
                    int handle = reader.readInt("handle");
                    return new Entry(
                            handle,
                            keyReader.get(),
                            reader.readUnsigned(30),
                            reader.readUnsigned(16),
                            reader.readUnsigned(36),
                            PlanCodec.readRule(reader, handle, 0));
                }));
    }

    /**
     * Returns a checksum with which the two ends confirm that they resume from the same certificate. A new leader
     * computes it for every site, so it covers each key's hash code instead of its bytes.
     */
    public static int computeDigest(Certificate certificate) {
        BitWriter writer = new BitWriter();
        writeCertificate(
                writer, certificate, key -> writer.writeBits(Integer.toUnsignedLong(key.hashCode()), Integer.SIZE));
        CRC32C checksum = new CRC32C();
        checksum.update(writer.toByteArray());
        return (int) checksum.getValue();
    }
}
