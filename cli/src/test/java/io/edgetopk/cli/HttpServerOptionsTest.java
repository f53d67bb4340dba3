package io.edgetopk.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HttpServerOptionsTest {
    @Test
    void serverKnowsTheHostNamesOfItsCertificate(@TempDir Path directory) throws IOException {
        Path tlsDirectory = directory.resolve("s1");
        CertificateAuthority.openOrCreate(directory)
                .issueCertificate(
                        new NodeIdentity(NodeRole.SITE, "s1"),
                        List.of("s1.example.org"),
                        Duration.ofDays(1),
                        tlsDirectory);

        assertThat(new HttpServerOptions(7100).createSettings(tlsDirectory).hostNames())
                .containsExactly("s1.example.org");
    }
}
