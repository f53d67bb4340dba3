package io.edgetopk.protocol.site;

import java.util.List;

/** The last certificates in one ranking's journal of an earlier format: at least one, numbered from {@code firstSequence}. */
public record ImportedCertificates(long firstSequence, List<SiteCertificate> certificates) {
    void restoreInto(CertificateStream stream) {
        stream.restore(firstSequence, certificates.get(0));
        certificates.stream().skip(1).forEach(certificate -> stream.append(certificate, null));
    }
}
