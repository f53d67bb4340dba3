package io.edgetopk.cli.process;

import static io.edgetopk.cli.process.ProgramRun.runEdgetopk;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the directory that release 0.1.0 wrote for {@code cluster --sites 2 --coordinators 1 --mirrors 1}, after {@code
 * load} with the options below. The archive also has that cluster's last answer. It lacks {@code tls/}, which expires.
 */
class ReleasedDirectoryIT {
    @TempDir
    private Path directory;

    @Test
    void keepsEveryEventAndVersionAndCountsMore() throws Exception {
        extractArchive("/cluster-0.1.0.zip");
        TopK before = Json.MAPPER.readValue(directory.resolve("answer.json").toFile(), TopK.class);

        try (LocalCluster cluster = LocalCluster.start(
                ClusterSettings.builder(directory.resolve("data")).basePort(0).build())) {
            var urls = List.of(cluster.getManifest().coordinators().get(0).url());
            TopK after = new TopKReader(urls, ClientOptions.createDefault()).getTopK();
            assertThat(after.version()).isGreaterThan(before.version());
            assertThat(after.status()).isEqualTo(TopK.Status.LIVE);
            assertThat(listKeys(after)).hasSize(100).isEqualTo(listKeys(before));
            assertThat(after.sites())
                    .extracting(TopK.Site::generation, TopK.Site::watermark)
                    .isEqualTo(before.sites().stream()
                            .map(site -> tuple(site.generation(), site.watermark()))
                            .toList());

            assertThat(runEdgetopk(
                            directory,
                            "load",
                            "--cluster=data",
                            "--workload=ties",
                            "--rate=500",
                            "--keys=1000",
                            "--duration=2s"))
                    .contains("PASSED");
        }
    }

    private static List<String> listKeys(TopK answer) {
        return answer.ranking().stream().map(TopK.Entry::key).toList();
    }

    private void extractArchive(String resource) throws IOException {
        try (var archive = new ZipInputStream(getClass().getResourceAsStream(resource))) {
            for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
                if (entry.isDirectory()) {
                    Files.createDirectories(directory.resolve(entry.getName()));
                } else {
                    Files.copy(archive, directory.resolve(entry.getName()));
                }
            }
        }
    }
}
