package io.edgetopk.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertsCommandTest {
    private static final NodeIdentity SITE = new NodeIdentity(NodeRole.SITE, "s1");

    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void bindsRoleIdAndHostsAndKeepsKeysPrivate() throws Exception {
        assertThat(runCerts("--coordinator", "c1=top.example.org+2001:db8::1", "--site", "s1,s2"))
                .isZero();
        assertThat(NodeCredentials.load(directory.resolve("s1"), SITE).getIdentity())
                .isEqualTo(SITE);
        assertThatThrownBy(() -> NodeCredentials.load(directory.resolve("s2"), SITE))
                .hasMessageContaining("is not valid for site s1: it was issued to site s2");
        try (InputStream input = Files.newInputStream(directory.resolve("c1/node.crt"))) {
            var certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            assertThat(certificate.getSubjectAlternativeNames().toString()).contains("top.example.org", "2001:db8:");
        }
        for (String keyFile : List.of("ca.key", "s1/node.key")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(keyFile))))
                    .isEqualTo("rw-------");
        }
        assertThat(directory.resolve("s1/ca.key")).doesNotExist();
    }

    @Test
    void replacesCertificateOnlyWhenAsked() throws IOException {
        runCerts("--site", "s1", "--days", "1");
        String authority = Files.readString(directory.resolve("ca.crt"));
        Instant limit = Instant.now().plus(Duration.ofDays(2));
        assertThat(runCerts("--site", "s1")).isZero();
        assertThat(NodeCredentials.load(directory.resolve("s1"), SITE).getExpiryTime())
                .isBefore(limit);
        assertThat(runCerts("--site", "s1", "--renew")).isZero();
        assertThat(NodeCredentials.load(directory.resolve("s1"), SITE).getExpiryTime())
                .isAfter(limit);
        assertThat(directory.resolve("s1/ca.crt")).hasContent(authority);
    }

    @Test
    void renewalKeepsHostsUnlessNewOnesAreGiven() throws IOException {
        runCerts("--site", "s1=edge.example+192.0.2.7");
        assertThat(runCerts("--site", "s1", "--renew")).isZero();
        assertThat(CertificateAuthority.readHosts(directory.resolve("s1")))
                .containsExactly("edge.example", "192.0.2.7");
        assertThat(runCerts("--site", "s1=other.example", "--renew")).isZero();
        assertThat(CertificateAuthority.readHosts(directory.resolve("s1"))).containsExactly("other.example");
    }

    @Test
    void keyOfAnotherCertificateIsRefusedAtStart() throws IOException {
        runCerts("--site", "s1,s2");
        Files.write(directory.resolve("s1/node.key"), Files.readAllBytes(directory.resolve("s2/node.key")));
        assertThatThrownBy(() -> NodeCredentials.load(directory.resolve("s1"), SITE))
                .hasMessageContaining("node.key is not the key of");
    }

    @Test
    void refusesBadArgumentsBeforeWritingAnything() {
        assertThat(runCerts("--site", "s1,../s2")).isEqualTo(2);
        assertThat(runCerts("--site", "s1=host:7100")).isEqualTo(2);
        assertThat(runCerts("--site", "n1", "--coordinator", "n1")).isEqualTo(2);
        assertThat(runCerts("--site", "s1", "--renew")).isEqualTo(1);
        assertThat(output.toString()).contains("id='../s2'", "without a port", "more than once", "does not exist");
        assertThat(directory).isEmptyDirectory();
    }

    private int runCerts(String... arguments) {
        return Main.createCommandLine(Map.of())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(Stream.of("certs", "--dir", directory.toString()), Stream.of(arguments))
                        .toArray(String[]::new));
    }
}
