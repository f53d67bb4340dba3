package io.edgetopk.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("system")
class PausedCommandIT {
    @Test
    void commandThatWaitedThroughAPauseIsNotExecuted(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        var settings = ClusterSettings.builder(directory)
                .siteCount(1)
                .coordinatorCount(3)
                .basePort(0);
        try (var cluster = new FaultCluster(settings.build(), false, UnaryOperator.identity())) {
            cluster.runAdminCommand("c1", "rankings", "create", "kept");

            // A follower that has lost its leader in the pause refuses the command for that reason.
            await().atMost(Duration.ofMinutes(3)).pollInSameThread().until(() -> {
                String response = deleteDuringPause(cluster);
                assertThat(response).startsWith("HTTP/1.1 503");
                return response.contains("pause of the server");
            });

            assertThat(cluster.runAdminCommand("c1", "rankings", "list")).contains("kept");
        }
    }

    /** The socket stays open, as that of a proxy can after its own client has timed out. */
    private static String deleteDuringPause(FaultCluster cluster) throws Exception {
        String followerId =
                cluster.getCoordinatorIdsExcept(cluster.waitForLeader()).get(0);
        URI url = cluster.getSpec(followerId).url();
        cluster.pauseNode(followerId);
        try (var proxy = new Socket(url.getHost(), url.getPort())) {
            String request = "DELETE /v1/admin/rankings/kept HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
            proxy.getOutputStream().write(request.getBytes(UTF_8));
            Thread.sleep(3000);
            cluster.resumeNode(followerId);
            return new String(proxy.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
