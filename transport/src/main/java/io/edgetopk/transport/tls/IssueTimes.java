package io.edgetopk.transport.tls;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.bouncycastle.asn1.ASN1GeneralizedTime;
import org.bouncycastle.asn1.DERGeneralizedTime;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERTaggedObject;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.PrivateKeyUsagePeriod;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;

/**
 * When a certificate was issued, which decides whether a revocation covers it. The validity starts a day earlier and has whole
 * seconds, so the authority states the time in the extension "private key usage period".
 */
final class IssueTimes {
    private static final DateTimeFormatter GENERALIZED_TIME = new DateTimeFormatterBuilder()
            .appendPattern("uuuuMMddHHmmss")
            .appendFraction(ChronoField.MILLI_OF_SECOND, 0, 3, true)
            .appendLiteral('Z')
            .toFormatter(Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private IssueTimes() {}

    /** Without the extension it returns the start of the validity, so a revocation covers such a certificate at least as long. */
    static Instant readIssueTime(X509Certificate certificate) throws CertificateException {
        byte[] extension = certificate.getExtensionValue(Extension.privateKeyUsagePeriod.getId());
        try {
            ASN1GeneralizedTime time = extension == null
                    ? null
                    : PrivateKeyUsagePeriod.getInstance(JcaX509ExtensionUtils.parseExtensionValue(extension))
                            .getNotBefore();
            return time == null
                    ? certificate.getNotBefore().toInstant()
                    : GENERALIZED_TIME.parse(time.getTimeString(), Instant::from);
        } catch (IOException | IllegalArgumentException | DateTimeException e) {
            throw new CertificateException("the certificate has an invalid private key usage period", e);
        }
    }

    static Extension createExtension(Instant issueTime) throws IOException {
        var notBefore = new DERTaggedObject(false, 0, new DERGeneralizedTime(GENERALIZED_TIME.format(issueTime)));
        return Extension.create(Extension.privateKeyUsagePeriod, false, new DERSequence(notBefore));
    }
}
