package io.edgetopk.transport.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The contents of a node's TLS directory at one time. */
record TlsDirectory(CertifiedKey key, List<X509Certificate> authorities, X509TrustManager chainValidator) {
    /** Throws if a file is missing or malformed, or the certificate is expired or not for {@code expected}. */
    static TlsDirectory load(Path directory, NodeIdentity expected) throws IOException {
        Path certificateFile = directory.resolve(NodeCredentials.CERTIFICATE_FILE);
        try {
            List<X509Certificate> authorities =
                    PemFiles.readCertificates(directory.resolve(NodeCredentials.AUTHORITY_FILE));
            CertifiedKey key = CertifiedKey.load(certificateFile, directory.resolve(NodeCredentials.KEY_FILE));
            NodeIdentity identity = NodeIdentity.fromCertificate(key.chain().get(0));
            key.chain().get(0).checkValidity();
            if (!identity.equals(expected)) {
                throw new CertificateException("it was issued to " + identity);
            }
            return new TlsDirectory(key, authorities, createChainValidator(authorities));
        } catch (GeneralSecurityException e) {
            throw new IOException(certificateFile + " is not valid for " + expected + ": " + e.getMessage(), e);
        }
    }

    /** Also throws if no authority of the directory has issued its certificate, as when the steps of a rotation are out of order. */
    static TlsDirectory reload(Path directory, NodeIdentity expected) throws IOException {
        TlsDirectory loaded = load(directory, expected);
        if (!loaded.trustsChain(loaded.key.chain())) {
            throw new IOException(directory.resolve(NodeCredentials.CERTIFICATE_FILE) + " is not from an authority in "
                    + directory.resolve(NodeCredentials.AUTHORITY_FILE));
        }
        return loaded;
    }

    boolean trustsChain(List<X509Certificate> chain) {
        try {
            chainValidator.checkServerTrusted(chain.toArray(X509Certificate[]::new), "UNKNOWN");
            return true;
        } catch (CertificateException e) {
            return false;
        }
    }

    private static X509TrustManager createChainValidator(List<X509Certificate> authorities)
            throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry("authority" + store.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }
}
