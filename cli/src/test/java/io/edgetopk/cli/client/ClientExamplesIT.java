package io.edgetopk.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.cli.process.ProgramRun;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/clients} with Python and Go. */
@Tag("system")
class ClientExamplesIT {
    private static final Path EXAMPLES = Path.of(System.getProperty("edgetopk.home"), "examples/clients");

    @TempDir
    private Path directory;

    @Test
    void sendWatchAndReadPastAStoppedReplica() throws Exception {
        try (var cluster = new TestCluster(directory, 1, 3, 0)) {
            cluster.killNode("c3");
            try (ProgramRun watch = startProgram(
                            "python3",
                            EXAMPLES.resolve("watch_entries.py"),
                            "default",
                            cluster.getUrl("c3"),
                            cluster.getUrl("c1"));
                    ProgramRun send =
                            startProgram("python3", EXAMPLES.resolve("send_records.py"), cluster.getUrl("s1"))) {
                assertThat(send.waitForSuccess()).contains("'watermark': 3");
                watch.waitForStdout("1 \"cdn.example/a.mp4\"\n2 \"cdn.example/b.mp4\"\n");
            }
            cluster.assertCounts(Map.of("cdn.example/a.mp4", 2, "cdn.example/b.mp4", 1));
            try (ProgramRun read = startProgram(
                    "go",
                    "run",
                    EXAMPLES.resolve("print_ranking.go"),
                    "default",
                    cluster.getUrl("c3"),
                    cluster.getUrl("c1"))) {
                assertThat(read.waitForSuccess())
                        .endsWith("1 \"cdn.example/a.mp4\" 2..2\n2 \"cdn.example/b.mp4\" 1..1\n");
            }
        }
    }

    @Test
    void watchExitsWhenItsOutputIsClosed() throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            Process watch = new ProcessBuilder(
                            "python3",
                            EXAMPLES.resolve("watch_entries.py").toString(),
                            "default",
                            cluster.getUrl("c1").toString())
                    .start();
            try {
                watch.getInputStream().close();
                cluster.addEvents("s1", Map.of("/a", 1));

                assertThat(watch.onExit()).succeedsWithin(ProgramRun.TIMEOUT);
                assertThat(watch.getErrorStream())
                        .asString(StandardCharsets.UTF_8)
                        .contains("cannot write to standard output");
            } finally {
                watch.destroy();
            }
        }
    }

    private ProgramRun startProgram(Object... command) throws IOException {
        return new ProgramRun(
                new ProcessBuilder(Stream.of(command).map(Object::toString).toList()), directory);
    }
}
