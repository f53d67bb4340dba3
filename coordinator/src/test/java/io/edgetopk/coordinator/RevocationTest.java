package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.TopK;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkListener;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationTest {
    @Test
    void everyReplicaRefusesARevokedSiteUntilItHasANewCertificate(@TempDir Path directory) throws Exception {
        List<String> ids = List.of("c1", "c2", "c3");
        try (var cluster = new TestCoordinators(directory, "c1", "c2", "c3")) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            cluster.connectSite("s1").addEvents("honest", 5);
            TestSite revoked = cluster.connectSite("s2");
            revoked.addEvents("invented", 90);
            cluster.awaitAnswer("c1", "/v1/topk", answer -> listKeys(answer).equals(List.of("invented", "honest")));

            assertThat(cluster.sendPost("c2", "/v1/admin/sites/s2/revoke?discard=true", "")
                            .statusCode())
                    .isEqualTo(200);

            assertThat(cluster.sendGet("c3", "/v1/topk").body()).doesNotContain("invented");
            assertThat(cluster.sendGet("c3", "/v1/sites").body()).containsOnlyOnce("revoked_before");
            String leaderId = cluster.awaitLeader("c1");
            cluster.stopServer(leaderId);
            cluster.startServer(leaderId);
            for (String id : ids) {
                await().atMost(TestCoordinators.TIMEOUT).untilAsserted(() -> {
                    assertThat(cluster.sendGet(id, "/metrics").body()).contains("edgetopk_site_links 1.0");
                    assertThat(connectOnce(revoked, cluster.getSiteAddress(id))).containsIgnoringCase("revoked");
                });
            }
            assertThat(cluster.sendGet("c1", "/v1/topk").body()).doesNotContain("invented");

            revoked.close();
            cluster.connectSite("s2").addEvents("new", 7);
            cluster.awaitAnswer("c1", "/v1/topk", answer -> listKeys(answer).equals(List.of("new", "honest")));
        }
    }

    @Test
    void invalidRevocationChangesNothing(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            assertThat(cluster.sendPost("c1", "/v1/admin/sites/s1/revoke", "").body())
                    .contains("not initialized");
            cluster.sendPost("c1", "/v1/admin/init", "");
            cluster.connectSite("s1").addEvents("a", 5);

            assertThat(cluster.sendPost("c1", "/v1/admin/sites/s1/revoke?discard=maybe", "")
                            .statusCode())
                    .isEqualTo(400);
            assertThat(cluster.sendPost("c1", "/v1/admin/sites/s%201/revoke", "")
                            .statusCode())
                    .isEqualTo(400);
            assertThat(cluster.sendPost("c1", "/v1/admin/sites/s11/revoke", "").body())
                    .contains("has never connected");

            cluster.awaitAnswer("c1", "/v1/topk", answer -> listKeys(answer).equals(List.of("a")));
            assertThat(cluster.sendGet("c1", "/v1/sites").body()).doesNotContain("revoked_before", "s11");
        }
    }

    /** Returns why the link ended. In TLS 1.3 a client learns of a refused certificate after its own handshake. */
    private static String connectOnce(TestSite site, InetSocketAddress address) throws Exception {
        var closeReason = new CompletableFuture<String>();
        var unused = site.getClient()
                .connect(address, new LinkListener() {
                    @Override
                    public void handleConnected(Link link) {}

                    @Override
                    public void handleMessage(Link link, byte[] frame) {}

                    @Override
                    public void handleDisconnected(Link link, String reason) {
                        closeReason.complete(reason);
                    }
                })
                .exceptionally(failure -> {
                    closeReason.complete(failure.toString());
                    return null;
                });
        return closeReason.get(TestCoordinators.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    private static List<String> listKeys(TopK answer) {
        return answer.ranking().stream().map(TopK.Entry::key).toList();
    }
}
