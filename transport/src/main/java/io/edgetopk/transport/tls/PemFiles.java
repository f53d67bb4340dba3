package io.edgetopk.transport.tls;

import java.io.IOException;
import java.io.StringReader;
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
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Reads and writes certificates and PKCS#8 keys as PEM files. */
final class PemFiles {
    private static final String PRIVATE_KEY_TYPE = "PRIVATE KEY";
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private PemFiles() {}

    /** Returns the certificates in {@code file}: at least one. It may hold a key too. */
    static List<X509Certificate> readCertificates(Path file) throws IOException {
        List<X509Certificate> certificates = new ArrayList<>();
        try {
            for (Object object : readObjects(file)) {
                if (object instanceof X509CertificateHolder holder) {
                    certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
                }
            }
        } catch (CertificateException e) {
            throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
        }
        if (certificates.isEmpty()) {
            throw new IOException(file + " contains no certificate");
        }
        return certificates;
    }

    /** Returns the first unencrypted key in {@code file}, in PKCS#8 or OpenSSL's traditional form. */
    static PrivateKey readPrivateKey(Path file, String algorithm) throws IOException {
        for (Object object : readObjects(file)) {
            if ((object instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : object) instanceof PrivateKeyInfo key) {
                try {
                    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()));
                } catch (GeneralSecurityException e) {
                    throw new IOException(file + " is not a valid " + algorithm + " private key", e);
                }
            }
        }
        throw new IOException(file + " contains no unencrypted PEM private key");
    }

    static void writeCertificate(Path file, byte[] encoded) throws IOException {
        writeAtomically(file, new PemObject("CERTIFICATE", encoded), "rw-r--r--");
    }

    static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writeAtomically(file, new PemObject(PRIVATE_KEY_TYPE, key.getEncoded()), "rw-------");
    }

    private static List<Object> readObjects(Path file) throws IOException {
        checkExists(file);
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace(BYTE_ORDER_MARK, "");
        List<Object> objects = new ArrayList<>();
        try (var parser = new PEMParser(new StringReader(text))) {
            for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
                objects.add(object);
            }
        } catch (IOException e) {
            throw new IOException(file + " is not a valid PEM file: " + e.getMessage(), e);
        }
        return objects;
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
