package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotationTest {
    private static final List<String> REPLICA_IDS = List.of("c1", "c2", "c3");
    private static final String SITE_EXPIRY = "edgetopk_site_certificate_expiry_timestamp_seconds";
    private static final String OWN_EXPIRY = "edgetopk_certificate_expiry_timestamp_seconds{certificate=\"node\"}";

    @TempDir
    private Path directory;

    @Test
    void runningNodesMoveToAnotherAuthorityAndDropASiteOfTheOldOne() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2", "c3")) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            TestSite site = cluster.connectSite("s1");
            cluster.connectSite("leaked");
            var authority = CertificateAuthority.openOrCreate(directory.resolve("new"));
            String newAuthority = Files.readString(directory.resolve("new/ca.crt"));
            List<NodeIdentity> nodes = Stream.concat(
                            Stream.of(new NodeIdentity(NodeRole.SITE, "s1")),
                            REPLICA_IDS.stream().map(id -> new NodeIdentity(NodeRole.COORDINATOR, id)))
                    .toList();
            for (NodeIdentity node : nodes) {
                authority.issueCertificate(
                        node,
                        List.of(),
                        Duration.ofDays(10),
                        directory.resolve("new").resolve(node.id()));
            }
            awaitMetrics(cluster, metrics -> metrics.containsKey(SITE_EXPIRY + "{site=\"leaked\"}"));

            installCertificate("c1"); // Before its authority.
            await().atMost(TestCoordinators.TIMEOUT)
                    .until(() -> readMetrics(cluster, "c1").get("edgetopk_reload_failed{files=\"node\"}") == 1);
            assertThat(isRenewed(readMetrics(cluster, "c1").get(OWN_EXPIRY))).isFalse();

            for (NodeIdentity node : nodes) {
                Files.writeString(getTlsFile(node.id(), "ca.crt"), newAuthority, StandardOpenOption.APPEND);
                installCertificate(node.id());
            }
            awaitMetrics(
                    cluster,
                    metrics -> isRenewed(metrics.get(OWN_EXPIRY))
                            && isRenewed(metrics.get(SITE_EXPIRY + "{site=\"s1\"}")));

            for (NodeIdentity node : nodes) {
                Files.writeString(getTlsFile(node.id(), "ca.crt"), newAuthority);
            }
            awaitMetrics(cluster, metrics -> !metrics.containsKey(SITE_EXPIRY + "{site=\"leaked\"}"));

            // It starts with the new authority alone, and needs new connections to and from the other two.
            cluster.stopServer("c3");
            cluster.startServer("c3");
            site.addEvents("a", 5);
            cluster.awaitAnswer(
                    "c3", "/v1/topk/current", answer -> answer.ranking().size() == 1);
        }
    }

    private void installCertificate(String id) throws IOException {
        for (String name : List.of("node.crt", "node.key")) {
            Files.copy(
                    directory.resolve("new").resolve(id).resolve(name),
                    getTlsFile(id, name),
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private Path getTlsFile(String id, String name) {
        return directory.resolve("tls").resolve(id).resolve(name);
    }

    private static boolean isRenewed(Double expirySeconds) {
        return expirySeconds != null
                && expirySeconds < Instant.now().plus(Duration.ofDays(11)).getEpochSecond();
    }

    private static void awaitMetrics(TestCoordinators cluster, Predicate<Map<String, Double>> condition) {
        REPLICA_IDS.forEach(
                id -> await().atMost(TestCoordinators.TIMEOUT).until(() -> readMetrics(cluster, id), condition));
    }

    private static Map<String, Double> readMetrics(TestCoordinators cluster, String id) {
        return cluster.sendGet(id, "/metrics")
                .body()
                .lines()
                .filter(line -> line.matches("edgetopk_(.*expiry|reload).*"))
                .map(line -> line.split(" ", 2))
                .collect(Collectors.toMap(words -> words[0], words -> Double.parseDouble(words[1])));
    }
}
