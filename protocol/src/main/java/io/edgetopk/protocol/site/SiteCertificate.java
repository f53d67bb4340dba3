package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateUpdate;
import io.edgetopk.protocol.certificate.DiffCodec;

/** A certificate with the offsets of its dormant keys, which only the site has. Immutable. */
public record SiteCertificate(Certificate certificate, DormantOffsets offsets) {
    public static final SiteCertificate EMPTY = new SiteCertificate(Certificate.EMPTY, DormantOffsets.EMPTY);

    /** Returns the result of {@code step}. */
    SiteCertificate apply(DiffCodec.Step step) {
        return apply(step.toUpdate());
    }

    SiteCertificate apply(CertificateUpdate update) {
        return new SiteCertificate(
                update.certificate(), offsets.update(update.reactivatedKeys(), update.deactivatedKeys()));
    }
}
