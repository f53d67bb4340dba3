package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FileDiskTest {
    @ParameterizedTest
    @CsvSource({",700", "755,700", "777,700", "750,750", "1777,1777"})
    void directoryBecomesPrivateUnlessItIsShared(String initialMode, String expectedMode, @TempDir Path parent)
            throws IOException {
        Path dataDirectory = parent.resolve("data");
        if (initialMode != null) {
            Files.setAttribute(Files.createDirectory(dataDirectory), "unix:mode", Integer.parseInt(initialMode, 8));
        }

        FileDisk.open(dataDirectory).close();

        assertThat(Integer.toOctalString((int) Files.getAttribute(dataDirectory, "unix:mode") & 01777))
                .isEqualTo(expectedMode);
    }

    @Test
    void openingAnExistingDirectoryKeepsItsMode() throws IOException {
        Files.setAttribute(directory, "unix:mode", 0755);

        FileDisk.openExisting(directory).close();

        assertThat((int) Files.getAttribute(directory, "unix:mode") & 0777).isEqualTo(0755);
    }

    @TempDir
    Path directory;

    @Test
    void locksTheDirectoryUntilClosed() throws IOException {
        Path dataDirectory = directory.resolve("a/b");
        try (FileDisk disk = FileDisk.open(dataDirectory)) {
            assertThat(disk.listFiles()).isEmpty();
            assertThatThrownBy(() -> FileDisk.open(dataDirectory)).hasMessageContaining(dataDirectory + " is locked");
        }
        FileDisk.open(dataDirectory).close();
    }

    @Test
    void refusesAFileAsTheDirectory() throws IOException {
        Path file = Files.createFile(directory.resolve("file"));
        assertThatThrownBy(() -> FileDisk.open(file)).hasMessageContaining(file + " is not a directory");
    }

    @Test
    void countsStayExactWithConcurrentBackgroundWork() throws IOException {
        ExecutorService executor = Executors.newCachedThreadPool();
        var random = new SplittableRandom(1);
        long[] expected = new long[100_000];
        StoreSettings settings = StoreFixture.createSettings(20_000, 16 << 10, 1 << 20);
        for (int start = 0; start < 4; start++) {
            try (FileDisk disk = FileDisk.open(directory);
                    SiteStore store = SiteStore.open(disk, settings, executor, random)) {
                for (int batch = 0; batch < 100; batch++) {
                    int[] ids = random.doubles(2000)
                            .mapToInt(x -> (int) (x * x * expected.length))
                            .toArray();
                    store.append(
                            StoreFixture.createBatch(
                                    IntStream.of(ids).mapToObj(id -> "key" + id).toList()),
                            result -> {});
                    store.commit();
                    IntStream.of(ids).forEach(id -> expected[id]++);
                    assertThat(store.sealCut().getCount(Key.of("key" + ids[0]))).isEqualTo(expected[ids[0]]);
                }
                long[] actual = new long[expected.length];
                Cut cut = store.sealCut();
                await().atMost(Duration.ofMinutes(2))
                        .until(
                                () -> cut.findLargest(0, Integer.MAX_VALUE, Long.MAX_VALUE),
                                largest -> largest.maxOmittedCount() == 0)
                        .keys()
                        .forEach(entry ->
                                actual[Integer.parseInt(entry.key().toString().substring(3))] = entry.count());
                assertThat(actual).isEqualTo(expected);
            }
        }
        executor.shutdown();
    }
}
