package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.NamedToken;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class NamedTokenTest {
    private final TestCluster cluster = new TestCluster(1, new CoordinatorSettings(2, false, 100_000));

    @Test
    void snapshotHasTheTokensThatAreNotRevoked() {
        cluster.commit(Commands.createToken(createToken("kept", "01")));
        cluster.commit(Commands.createToken(createToken("revoked", "02")));
        cluster.commit(Commands.revokeToken("revoked"));

        var restored = new CoordinatorProtocol(new CoordinatorSettings(2, false, 100_000));
        restored.restoreSnapshot(cluster.coordinator.createSnapshot());

        assertThat(restored.getTokens()).isEqualTo(Map.of("01", createToken("kept", "01")));
    }

    @Test
    void secondTokenOfANameDoesNotReplaceTheFirst() {
        cluster.commit(Commands.createToken(createToken("acme", "01")));

        assertThat(cluster.commit(Commands.createToken(createToken("acme", "02"))))
                .get()
                .asString()
                .contains("token acme exists");
        assertThat(cluster.coordinator.getTokens()).containsOnlyKeys("01");
    }

    private static NamedToken createToken(String name, String hash) {
        return new NamedToken(name, hash, NamedToken.Scope.READ, new TreeSet<>(List.of("acme")), 1);
    }
}
