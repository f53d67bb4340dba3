package io.edgetopk.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ContainerTest {
    @Test
    void defaultMemoryLimitFitsASmallContainer() {
        assertThat(MemoryLimits.chooseLimit(null, 500_000_000)).isEqualTo(300_000_000);
        assertThat(MemoryLimits.chooseLimit(null, 64L << 30)).isEqualTo(1L << 30);
        assertThat(MemoryLimits.chooseLimit(400_000_000L, 500_000_000)).isEqualTo(400_000_000);
    }

    @Test
    void kubernetesExampleHasValidArguments() throws IOException {
        assertThat(readManifest().stream()
                        .flatMap(document -> document.findValues("args").stream())
                        .map(arguments ->
                                arguments.valueStream().map(JsonNode::asText).toArray(String[]::new))
                        .map(arguments -> Main.createCommandLine(Map.of())
                                .parseArgs(arguments)
                                .subcommand()
                                .commandSpec()
                                .name()))
                .containsExactly("coordinator", "site", "ship");
    }

    @Test
    void kubernetesExampleMountsExactlyTheTokensThatAnEdgePodReads() throws IOException {
        List<JsonNode> edgePods = readManifest().stream()
                .filter(document -> document.findValuesAsText("path").contains("ingest.token"))
                .toList();

        assertThat(edgePods)
                .hasSize(2)
                .allSatisfy(pod -> assertThat(
                                pod.findValuesAsText("path").stream().filter(path -> path.endsWith(".token")))
                        .containsExactlyInAnyOrderElementsOf(pod.findValue("args")
                                .valueStream()
                                .map(JsonNode::asText)
                                .filter(argument -> argument.contains("=/tokens/"))
                                .map(argument -> argument.replaceFirst(".*/", ""))
                                .toList()));
    }

    /** Without a tag, Kubernetes would pull {@code edgetopk:latest} from a public registry at every start. */
    @Test
    void kubernetesExampleRunsTheImageThatTheDockerfileBuildsForThisVersion() throws IOException {
        String image =
                "edgetopk:" + Files.readString(Path.of("pom.xml")).replaceFirst("(?s).*?<version>(.*?)<.*", "$1");

        assertThat(Path.of("../examples/container/Dockerfile")).content().contains("-t " + image + " ");
        assertThat(readManifest().stream().flatMap(document -> document.findParents("image").stream()))
                .hasSize(3)
                .allSatisfy(container -> {
                    assertThat(container.get("image").asText()).isEqualTo(image);
                    assertThat(container.path("imagePullPolicy").asText()).isEqualTo("IfNotPresent");
                });
    }

    private static List<JsonNode> readManifest() throws IOException {
        return new YAMLMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(new File("../examples/container/kubernetes.yaml"))
                .readAll();
    }
}
