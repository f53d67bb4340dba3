package io.edgetopk.transport.tls;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertifiedKeyTest {
    @Test
    void namesAnUnsupportedAlgorithmInsteadOfAMismatch(@TempDir Path directory) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        var name = new X500Name("CN=localhost");
        Date time = Date.from(Instant.EPOCH);
        PemFiles.writeCertificate(
                directory.resolve("web.crt"),
                new JcaX509v3CertificateBuilder(name, BigInteger.ONE, time, time, name, keys.getPublic())
                        .build(new JcaContentSignerBuilder("Ed25519").build(keys.getPrivate()))
                        .getEncoded());
        PemFiles.writePrivateKey(directory.resolve("web.key"), keys.getPrivate());

        assertThatThrownBy(() -> CertifiedKey.load(directory.resolve("web.crt"), directory.resolve("web.key")))
                .hasMessageContainingAll("algorithm=Ed", "use RSA or ECDSA");
    }
}
