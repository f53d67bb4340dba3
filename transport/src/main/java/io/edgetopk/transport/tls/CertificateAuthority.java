package io.edgetopk.transport.tls;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority, stored as {@code ca.crt} and {@code ca.key}. Keys are ECDSA P-256. */
public final class CertificateAuthority {
    public static final Duration DEFAULT_NODE_VALIDITY = Duration.ofDays(825);

    private static final String KEY_FILE = "ca.key";
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final X509Certificate certificate;
    private final PrivateKey privateKey;

    private CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
        this.certificate = certificate;
        this.privateKey = privateKey;
    }

    /** Opens the authority in {@code directory}, after creating it if there is no {@code ca.crt}. */
    public static CertificateAuthority openOrCreate(Path directory) throws IOException {
        if (!Files.exists(directory.resolve(NodeCredentials.AUTHORITY_FILE))) {
            createFiles(directory);
        }
        return open(directory);
    }

    public static CertificateAuthority open(Path directory) throws IOException {
        X509Certificate certificate = PemFiles.readCertificates(directory.resolve(NodeCredentials.AUTHORITY_FILE))
                .get(0);
        return new CertificateAuthority(certificate, PemFiles.readPrivateKey(directory.resolve(KEY_FILE), "EC"));
    }

    /** Issues a certificate with the default validity and no host names but the loopback ones. */
    public void issueCertificate(NodeIdentity identity, Path tlsDirectory) throws IOException {
        issueCertificate(identity, List.of(), DEFAULT_NODE_VALIDITY, tlsDirectory);
    }

    /**
     * Writes {@code ca.crt}, {@code node.crt} and a new {@code node.key} to {@code tlsDirectory}, replacing old ones.
     *
     * @param hosts DNS names and IP addresses for HTTPS clients, besides the loopback ones; links do not check them
     */
    public void issueCertificate(NodeIdentity identity, List<String> hosts, Duration validity, Path tlsDirectory)
            throws IOException {
        GeneralName[] names = Stream.concat(hosts.stream(), LOOPBACK_HOSTS.stream())
                .distinct()
                .map(CertificateAuthority::toGeneralName)
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = generateKeys();
            X509v3CertificateBuilder builder = createBuilder(
                            certificate.getSubjectX500Principal(), identity.toSubject(), keys.getPublic(), validity)
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(IssueTimes.createExtension(Instant.now()))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            createDirectory(tlsDirectory);
            PemFiles.writeCertificate(tlsDirectory.resolve(NodeCredentials.AUTHORITY_FILE), certificate.getEncoded());
            PemFiles.writePrivateKey(tlsDirectory.resolve(NodeCredentials.KEY_FILE), keys.getPrivate());
            PemFiles.writeCertificate(
                    tlsDirectory.resolve(NodeCredentials.CERTIFICATE_FILE), signCertificate(builder, privateKey));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot issue a certificate for " + identity + ": " + e.getMessage(), e);
        }
    }

    /** Returns the hosts that the certificate in {@code tlsDirectory} names besides the loopback ones, if it exists. */
    public static List<String> readHosts(Path tlsDirectory) throws IOException {
        Path file = tlsDirectory.resolve(NodeCredentials.CERTIFICATE_FILE);
        if (!Files.exists(file)) {
            return List.of();
        }
        try {
            Collection<List<?>> names = PemFiles.readCertificates(file).get(0).getSubjectAlternativeNames();
            List<GeneralName> loopbackNames = LOOPBACK_HOSTS.stream()
                    .map(CertificateAuthority::toGeneralName)
                    .toList();
            return Stream.ofNullable(names)
                    .flatMap(Collection::stream)
                    .map(name -> String.valueOf(name.get(1)))
                    .filter(host -> !loopbackNames.contains(toGeneralName(host)))
                    .toList();
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot read the host names of " + file + ": " + e.getMessage(), e);
        }
    }

    /** Throws {@link IllegalArgumentException} unless a certificate can name {@code host}. */
    public static void checkHost(String host) {
        if (!isIpAddress(host) && !host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
            throw new IllegalArgumentException(
                    "host='" + host + "' must be a DNS name or an IP address, without a port");
        }
    }

    private static void createFiles(Path directory) throws IOException {
        if (Files.exists(directory.resolve(KEY_FILE))) {
            throw new IOException(directory + " has ca.key but no ca.crt; restore ca.crt from any node");
        }
        try {
            KeyPair keys = generateKeys();
            var subject = new X500Principal("CN=edgetopk CA " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
            X509v3CertificateBuilder builder = createBuilder(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY)
                    .addExtension(
                            Extension.subjectKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            byte[] encoded = signCertificate(builder, keys.getPrivate());
            createDirectory(directory);
            PemFiles.writePrivateKey(directory.resolve(KEY_FILE), keys.getPrivate());
            PemFiles.writeCertificate(directory.resolve(NodeCredentials.AUTHORITY_FILE), encoded);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create a certificate authority in " + directory + ": " + e.getMessage(), e);
        }
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, PublicKey key, Duration validity) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(127, RANDOM),
                Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                Date.from(now.plus(validity)),
                subject,
                key);
    }

    private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws OperatorCreationException, IOException {
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                .getEncoded();
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static GeneralName toGeneralName(String host) {
        checkHost(host);
        return new GeneralName(isIpAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    /** On older JDKs, {@link Files#createDirectories} rejects a symbolic link to a directory (JDK-8294193). */
    private static void createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory);
        }
    }

    private static boolean isIpAddress(String host) {
        return NetUtil.createByteArrayFromIpAddressString(host) != null && !host.startsWith("[");
    }
}
