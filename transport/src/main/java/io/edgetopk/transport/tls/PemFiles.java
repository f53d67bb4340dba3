package io.edgetopk.transport.tls;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Reads and writes certificates and PKCS#8 keys as PEM files. */
final class PemFiles {
    private static final String PRIVATE_KEY_TYPE = "PRIVATE KEY";

    private PemFiles() {}

    /** Returns the certificates in {@code file}: at least one. */
    static List<X509Certificate> readCertificates(Path file) throws IOException {
        checkExists(file);
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new IOException(file + " contains no certificate");
            }
            return certificates;
        } catch (CertificateException e) {
            throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    static PrivateKey readPrivateKey(Path file, String algorithm) throws IOException {
        checkExists(file);
        try (var reader = new PemReader(Files.newBufferedReader(file, StandardCharsets.ISO_8859_1))) {
            PemObject pem = reader.readPemObject();
            if (pem == null || !pem.getType().equals(PRIVATE_KEY_TYPE)) {
                throw new IOException(file + " is not an unencrypted PKCS#8 PEM key (BEGIN PRIVATE KEY)");
            }
            return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(pem.getContent()));
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a valid " + algorithm + " private key", e);
        }
    }

    static void writeCertificate(Path file, byte[] encoded) throws IOException {
        writeAtomically(file, new PemObject("CERTIFICATE", encoded), "rw-r--r--");
    }

    static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writeAtomically(file, new PemObject(PRIVATE_KEY_TYPE, key.getEncoded()), "rw-------");
    }

    private static void writeAtomically(Path file, PemObject pem, String permissions) throws IOException {
        Path temporary = Files.createTempFile(
                file.toAbsolutePath().getParent(),
                ".pem",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try (var writer =
                new PemWriter(Files.newBufferedWriter(temporary, StandardOpenOption.WRITE, StandardOpenOption.SYNC))) {
            writer.writeObject(pem);
        }
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void checkExists(Path file) throws IOException {
        if (!Files.exists(file)) {
            throw new IOException(file + " does not exist; create it with 'edgetopk certs'");
        }
    }
}
