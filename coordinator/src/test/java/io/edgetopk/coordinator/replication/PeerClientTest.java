package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.transport.tls.NodeRole;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerClientTest {
    @Test
    void callToAnUnknownAddressFailsAsUnavailable(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setPeers(List.of("a"));
            try (var client = new PeerClient(group.createSettings("a", NodeRole.COORDINATOR))) {
                assertThat(client.callPeer("", PeerMethods.READ, "b", 1_000))
                        .failsWithin(TestGroup.TIMEOUT)
                        .withThrowableThat()
                        .withCauseInstanceOf(UnavailableException.class);
            }
        }
    }
}
