package io.edgetopk.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLayoutTest {
    @TempDir
    private Path directory;

    @Test
    void largestClusterHasDistinctPortsFromTheBasePort() throws IOException {
        ClusterLayout layout = ClusterLayout.resolve(createSettings()
                .siteCount(5000)
                .coordinatorCount(9)
                .basePort(30_000)
                .build());

        assertThat(layout.getAllPorts()).hasSize(5027).doesNotHaveDuplicates().allMatch(port -> port >= 30_000);
        assertThat(layout.getCoordinatorPort(0)).isEqualTo(30_000);
        assertThat(layout.getSitePort(0)).isEqualTo(30_100);
    }

    @Test
    void reopeningKeepsOmittedSettings() throws IOException {
        ClusterLayout stored = storeLayout();

        assertThat(ClusterLayout.resolve(createSettings().build())).isEqualTo(stored);
    }

    @Test
    void reopeningKeepsTheArgumentsOfTheNodesUnlessOthersAreGiven() throws IOException {
        ClusterLayout.resolve(createSettings()
                        .exactCounts(true)
                        .siteArguments(List.of("--label=region=eu"))
                        .coordinatorArguments(List.of("--history-retention=365d"))
                        .build())
                .saveTo(directory);

        ClusterLayout reopened = ClusterLayout.resolve(createSettings()
                .coordinatorArguments(List.of("--history-retention=400d"))
                .build());

        assertThat(reopened.exactCounts()).isTrue();
        assertThat(reopened.siteArguments()).containsExactly("--label=region=eu");
        assertThat(reopened.coordinatorArguments()).containsExactly("--history-retention=400d");
    }

    @Test
    void reopeningRefusesFewerSitesAndOtherCoordinators() throws IOException {
        storeLayout();

        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        ClusterLayout.resolve(createSettings().siteCount(6).build()))
                .withMessageContaining("--sites 7 --coordinators 1");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterLayout.resolve(
                        createSettings().coordinatorCount(3).build()))
                .withMessageContaining("--sites 7 --coordinators 1");
    }

    @Test
    void refusesPortsAboveTheLastOne() {
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        ClusterLayout.resolve(createSettings().basePort(65_500).build()))
                .withMessageContaining("--base-port 65500");
    }

    private ClusterLayout storeLayout() throws IOException {
        ClusterLayout layout = ClusterLayout.resolve(createSettings()
                        .siteCount(7)
                        .coordinatorCount(1)
                        .k(10)
                        .basePort(8000)
                        .build())
                .toInitialized();
        layout.saveTo(directory);
        return layout;
    }

    private ClusterSettings.Builder createSettings() {
        return ClusterSettings.builder(directory);
    }
}
