package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.http.Router;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Asserts the symptom of a known issue. */
class KnownConcurrentChangeTest {
    /** Both requests see the state from before either, as they do if both barriers precede both commits. */
    @Test
    void knownBugOneOfTwoConcurrentChangesIsLostAtFeatureLevel3(@TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.featureLevel = 3;
        states.applyEntry(0);
        try (var cluster = new TestCoordinators(directory, "c1");
                var loops = new EventLoops("test", 1)) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/r", "{\"window\":\"hour\"}");
            InetSocketAddress address = AdminApiTest.startApi(cluster, loops, new Router(), states);

            AdminApiTest.sendPut(address, "r", "{\"window\":\"hour\",\"k\":50}");
            assertThat(cluster.sendGet("c1", "/v1/rankings").body()).contains("\"k\":50");
            AdminApiTest.sendPut(address, "r", "{\"window\":\"hour\",\"grace\":\"5s\"}");

            assertThat(cluster.sendGet("c1", "/v1/rankings").body())
                    .contains("\"grace\":\"5s\"")
                    .doesNotContain("\"k\":50");
        }
    }
}
