package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.Payload;
import java.util.List;
import java.util.stream.Stream;

/** What leads from one certificate to the next: the encoded plans that the site has adopted, and its encoded diff. */
record ReportStep(List<Payload> plans, Payload diff) {
    static ReportStep read(BitReader reader) {
        return new ReportStep(
                reader.readList(() -> Payload.read(reader, reader::readKey)), Payload.read(reader, reader::readKey));
    }

    void write(BitWriter writer) {
        writer.writeList(plans, plan -> plan.write(writer, writer::writeKey));
        diff.write(writer, writer::writeKey);
    }

    SiteCertificate applyTo(SiteCertificate base) {
        Certificate adopted = PlanCodec.adopt(base.certificate(), plans);
        return base.apply(DiffCodec.decode(List.of(adopted), diff).get(0));
    }

    /** Returns the size of the payloads without their keys. */
    long getByteCount() {
        return streamPayloads().mapToLong(payload -> payload.bytes().length).sum();
    }

    /** Returns the {@link Limits#getCapacityUnits capacity units} of the payloads' keys. */
    long getKeyUnits() {
        return streamPayloads()
                .flatMap(payload -> payload.keys().stream())
                .mapToLong(Limits::getCapacityUnits)
                .sum();
    }

    private Stream<Payload> streamPayloads() {
        return Stream.concat(plans.stream(), Stream.of(diff));
    }
}
