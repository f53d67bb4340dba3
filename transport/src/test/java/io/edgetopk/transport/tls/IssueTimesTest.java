package io.edgetopk.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IssueTimesTest {
    @TempDir
    private Path directory;

    @Test
    void certificateStatesTheMillisecondOfItsIssue() throws Exception {
        var authority = CertificateAuthority.openOrCreate(directory);
        Instant before = Instant.ofEpochMilli(System.currentTimeMillis());
        authority.issueCertificate(new NodeIdentity(NodeRole.SITE, "s1"), directory.resolve("s1"));

        assertThat(IssueTimes.readIssueTime(readCertificate("s1/node.crt"))).isBetween(before, Instant.now());
    }

    /** As those of release 0.4, and of other programs. */
    @Test
    void certificateWithoutTheExtensionCountsAsIssuedAtTheStartOfItsValidity() throws Exception {
        CertificateAuthority.openOrCreate(directory);
        X509Certificate certificate = readCertificate("ca.crt");

        assertThat(IssueTimes.readIssueTime(certificate))
                .isEqualTo(certificate.getNotBefore().toInstant());
    }

    private X509Certificate readCertificate(String name) throws IOException {
        return PemFiles.readCertificates(directory.resolve(name)).get(0);
    }
}
