package io.edgetopk.transport.tls;

import java.net.Socket;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertPathValidatorException.BasicReason;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Trusts a peer whose certificate chains to the authority and has the expected role, unless it is revoked. Host names are not checked. */
final class RoleTrustManager extends X509ExtendedTrustManager {
    private final Supplier<X509TrustManager> chainValidator;
    private final NodeRole expectedRole;
    private final Predicate<PeerCertificate> isRevoked;

    RoleTrustManager(
            Supplier<X509TrustManager> chainValidator, NodeRole expectedRole, Predicate<PeerCertificate> isRevoked) {
        this.isRevoked = isRevoked;
        this.chainValidator = chainValidator;
        this.expectedRole = expectedRole;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        chainValidator.get().checkClientTrusted(chain, authType);
        checkPeer(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        chainValidator.get().checkServerTrusted(chain, authType);
        checkPeer(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return chainValidator.get().getAcceptedIssuers();
    }

    private void checkPeer(X509Certificate[] chain) throws CertificateException {
        PeerCertificate certificate = PeerCertificate.fromChain(chain);
        NodeIdentity peer = certificate.identity();
        if (peer.role() != expectedRole) {
            throw new CertificateException("peer is " + peer + ", expected role=" + expectedRole);
        } else if (isRevoked.test(certificate)) {
            // This cause selects the TLS alert certificate_revoked, which the peer logs.
            throw new CertificateException(new CertPathValidatorException(
                    "an operator has revoked the certificate of " + peer + " that was issued at "
                            + certificate.issueTime(),
                    null,
                    null,
                    -1,
                    BasicReason.REVOKED));
        }
    }
}
