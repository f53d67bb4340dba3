package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.coordinator.replication.patch.MetadataFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit of 0 on the size of files acts like a full disk: a file is created, and its first write fails. */
class FailedFirstWriteTest {
    /** Runs in the child process, which has the limit. */
    public static void main(String[] arguments) throws IOException {
        openFile(arguments[0], Path.of(arguments[1]));
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit-mark", "format", "group/current/raft-meta"})
    @Timeout(150)
    void startSucceedsAfterOneThatCouldNotWrite(String fileName, @TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -f 0 && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FailedFirstWriteTest.class.getName(),
                        fileName,
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("java.io.IOException");
        assertThat(process.waitFor()).isNotZero();

        openFile(fileName, directory);

        assertThat(directory.resolve(fileName)).isNotEmptyFile();
    }

    private static void openFile(String fileName, Path directory) throws IOException {
        switch (fileName) {
            case "format" -> DataDirectory.open(directory, "a").close();
            case "commit-mark" -> CommitMark.open(directory).close();
            default -> MetadataFiles.prepareDirectory(directory.resolve("group"), SizeInBytes.ONE_KB);
        }
    }
}
