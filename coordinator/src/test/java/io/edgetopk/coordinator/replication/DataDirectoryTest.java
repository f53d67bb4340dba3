package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    @Test
    void pathWithACommaIsRefused(@TempDir Path parent) {
        assertThatThrownBy(() -> DataDirectory.open(parent.resolve("a,b"), "a").close())
                .hasMessageContaining("has a comma");
        assertThat(parent).isEmptyDirectory();
    }

    /** A sync alone would skip the pages whose earlier sync failed. */
    @ParameterizedTest
    @ValueSource(strings = {"log_inprogress_7", "log_0-6"})
    void startWritesEachLogSegmentAgain(String name, @TempDir Path root) throws IOException {
        var content = new byte[3_000_001];
        new SplittableRandom(1).nextBytes(content);
        Path segment =
                Files.createDirectories(root.resolve("raft/group/current")).resolve(name);
        Files.write(segment, content);
        Files.setLastModifiedTime(segment, FileTime.fromMillis(0));

        DataDirectory.open(root, "a").close();

        assertThat(Files.getLastModifiedTime(segment).toMillis()).isPositive();
        assertThat(segment).hasBinaryContent(content);
    }
}
