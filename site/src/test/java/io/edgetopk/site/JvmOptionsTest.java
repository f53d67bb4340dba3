package io.edgetopk.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Sections;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JvmOptionsTest {
    private static final long DURATION_MS = 3000;

    /** Native compression pins its arrays, which blocks the collector while other threads allocate. */
    static final class CompressionLoad {
        private CompressionLoad() {}

        public static void main(String[] args) throws InterruptedException {
            var content = new ByteWriter();
            new SplittableRandom(1)
                    .ints(8000)
                    .forEach(id -> content.writeByteArray(("/objects/video/" + id).getBytes(UTF_8)));
            var section = new ByteWriter();
            Sections.writeSection(section, content);
            var latest = new AtomicReference<Object>();
            List<byte[]> liveArrays = new ArrayList<>();
            for (int count = 0; count < 2; count++) {
                startLoop(() -> Sections.writeSection(new ByteWriter(), content));
                startLoop(() -> latest.set(Sections.readSection(section.toReader())));
                startLoop(() -> latest.set(new byte[700_000]));
            }
            startLoop(() -> {
                liveArrays.add(new byte[200_000]);
                if (liveArrays.size() > 300) {
                    liveArrays.clear();
                    Runtime.getRuntime().gc();
                }
            });
            Thread.sleep(DURATION_MS);
        }

        private static void startLoop(Runnable task) {
            var thread = new Thread(() -> {
                while (true) {
                    task.run();
                }
            });
            thread.setDaemon(true);
            thread.start();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"site", "coordinator"})
    void compressionDoesNotExhaustAHeapThatHasRoom(String command) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../conf/jvm/" + command + ".options",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CompressionLoad.class.getName())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }
}
