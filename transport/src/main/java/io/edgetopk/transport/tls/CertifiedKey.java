package io.edgetopk.transport.tls;

import io.edgetopk.transport.Metrics;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/** A certificate chain and the private key of its first certificate. */
public record CertifiedKey(List<X509Certificate> chain, PrivateKey privateKey) {
    /** Reads two PEM files, and checks that they match: a half-copied renewal would otherwise only fail handshakes. */
    public static CertifiedKey load(Path certificateFile, Path keyFile) throws IOException {
        List<X509Certificate> chain = PemFiles.readCertificates(certificateFile);
        String algorithm = chain.get(0).getPublicKey().getAlgorithm();
        if (!algorithm.equals("EC") && !algorithm.equals("RSA")) {
            throw new IOException(certificateFile + " has a key of algorithm=" + algorithm + "; use RSA or ECDSA");
        }
        PrivateKey key = PemFiles.readPrivateKey(keyFile, algorithm);
        if (!isKeyOf(chain.get(0), key)) {
            throw new IOException(keyFile + " is not the key of " + certificateFile);
        }
        return new CertifiedKey(chain, key);
    }

    public Instant getExpiryTime() {
        return chain.get(0).getNotAfter().toInstant();
    }

    /** {@code purpose} is the value of the label {@code certificate}. */
    public static void registerMetrics(Metrics metrics, String purpose, Supplier<CertifiedKey> currentKey) {
        metrics.addGaugeSeries(
                "edgetopk_certificate_expiry_timestamp_seconds",
                "When a certificate of this node expires.",
                "certificate",
                purpose,
                () -> currentKey.get().getExpiryTime().getEpochSecond());
    }

    /** Throws if the certificate has expired or is not valid yet. {@code file} is its source. */
    public void checkValidity(Path file) throws IOException {
        try {
            chain.get(0).checkValidity();
        } catch (CertificateException e) {
            throw new IOException(file + " is not valid now: " + e.getMessage(), e);
        }
    }

    private static boolean isKeyOf(X509Certificate certificate, PrivateKey key) {
        try {
            Signature signature =
                    Signature.getInstance(key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException e) {
            return false; // As for keys of different sizes.
        }
    }
}
