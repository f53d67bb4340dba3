package io.edgetopk.transport.tls;

import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** What a node needs of the certificate that a peer has presented. */
public record PeerCertificate(
        NodeIdentity identity, Instant issueTime, Instant expiryTime, List<X509Certificate> chain) {
    /** Reads {@code chain}, whose first element is the peer's own. It does not verify it. */
    public static PeerCertificate fromChain(Certificate[] chain) throws CertificateException {
        var own = (X509Certificate) chain[0];
        return new PeerCertificate(
                NodeIdentity.fromCertificate(own),
                IssueTimes.readIssueTime(own),
                own.getNotAfter().toInstant(),
                Stream.of(chain).map(X509Certificate.class::cast).toList());
    }
}
