package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A temporary directory that is mounted noexec keeps the native TLS library from loading, as the property here does. */
class JdkTlsTest {
    /** Runs in the child process, because Netty loads the library once in a JVM. */
    public static void main(String[] arguments) {
        try (var group = new TestGroup(Path.of(arguments[0]))) {
            group.startGroup("a", "b");
            group.writeValue("a", "value");
            System.out.println("read " + group.readValues("b"));
        } catch (IOException | RuntimeException | LinkageError e) {
            System.out.println(e);
        }
        System.exit(0);
    }

    @Test
    @Timeout(150)
    void replicasCommunicateWithoutTheNativeLibrary(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-Dorg.apache.ratis.thirdparty.io.netty.handler.ssl.noOpenSsl=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        JdkTlsTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("read [value]");
    }
}
