package io.edgetopk.transport.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Trusts a peer whose certificate chains to the authority and has the expected role. Host names are not checked. */
final class RoleTrustManager extends X509ExtendedTrustManager {
    private final X509TrustManager chainValidator;
    private final NodeRole expectedRole;

    RoleTrustManager(X509TrustManager chainValidator, NodeRole expectedRole) {
        this.chainValidator = chainValidator;
        this.expectedRole = expectedRole;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        chainValidator.checkClientTrusted(chain, authType);
        checkRole(chain[0]);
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
        chainValidator.checkServerTrusted(chain, authType);
        checkRole(chain[0]);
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
        return chainValidator.getAcceptedIssuers();
    }

    private void checkRole(X509Certificate certificate) throws CertificateException {
        NodeIdentity peer = NodeIdentity.fromCertificate(certificate);
        if (peer.role() != expectedRole) {
            throw new CertificateException("peer is " + peer + ", expected role=" + expectedRole);
        }
    }
}
