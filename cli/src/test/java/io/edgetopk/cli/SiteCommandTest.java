package io.edgetopk.cli;

import static org.awaitility.Awaitility.await;

import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class SiteCommandTest {
    @Test
    void storeCountsTheHeapOfTheProcessAgainstTheMemoryLimit(@TempDir Path directory) throws IOException {
        Path tlsDirectory = directory.resolve("s1");
        CertificateAuthority.openOrCreate(directory)
                .issueCertificate(
                        new NodeIdentity(NodeRole.SITE, "s1"), List.of("localhost"), Duration.ofDays(1), tlsDirectory);
        var command = new SiteCommand();
        new CommandLine(command)
                .parseArgs(
                        "--id=s1",
                        "--data-dir=" + directory.resolve("data"),
                        "--tls-dir=" + tlsDirectory,
                        "--coordinators=127.0.0.1:7010");

        LongSupplier heapBytes = command.createSettings().store().processHeapBytes();

        // A collection can resize the heap between the two reads.
        await().atMost(Duration.ofMinutes(1))
                .until(
                        heapBytes::getAsLong,
                        bytes -> bytes == Runtime.getRuntime().totalMemory());
    }
}
