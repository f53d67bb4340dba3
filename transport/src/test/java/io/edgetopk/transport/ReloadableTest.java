package io.edgetopk.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadableTest {
    private final Metrics metrics = new Metrics();
    private Path file;
    private Reloadable<Integer> number;

    @BeforeEach
    void loadFile(@TempDir Path directory) throws IOException {
        file = Files.writeString(directory.resolve("number"), "1");
        number = new Reloadable<>(List.of(file), () -> Integer.parseInt(Files.readString(file)));
        number.registerMetrics(metrics, "number");
    }

    @Test
    void changeIsLoadedOnceTwoPollsAgree() throws IOException {
        var loaded = new ArrayList<Integer>();
        number.addListener(() -> loaded.add(number.get()));
        Files.writeString(file, "2");
        number.pollFiles();
        Files.writeString(file, "23");
        pollFiles(4);

        assertThat(loaded).containsExactly(23);
    }

    @Test
    void invalidOrMissingFileKeepsTheValueUntilItIsCorrected() throws IOException {
        Files.writeString(file, "invalid");
        pollFiles(2);
        assertState(1, true);

        Files.delete(file);
        pollFiles(2);
        assertState(1, true);

        Files.writeString(file, "1");
        pollFiles(1);
        assertState(1, false);

        Files.writeString(file, "2");
        pollFiles(2);
        assertState(2, false);
    }

    private void pollFiles(int pollCount) {
        for (int index = 0; index < pollCount; index++) {
            number.pollFiles();
        }
    }

    private void assertState(int expectedValue, boolean hasFailed) {
        assertThat(number.get()).isEqualTo(expectedValue);
        assertThat(new String(metrics.scrape(), StandardCharsets.UTF_8))
                .contains("edgetopk_reload_failed{files=\"number\"} " + (hasFailed ? 1 : 0));
    }
}
