package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.site.JournalStore.Mode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalFilesTest {
    private static final byte[] FIRST = {1, 2, 3};
    private static final byte[] SECOND = {4, 5};

    @TempDir
    Path dataDirectory;

    @Test
    void readsWhatWasWrittenSinceTheLastReplacement() {
        JournalFiles files = new JournalFiles(dataDirectory);
        files.writeRecords(7, List.of(SECOND, SECOND), Mode.REPLACE);
        files.writeRecords(7, List.of(FIRST), Mode.REPLACE);
        files.writeRecords(7, List.of(SECOND), Mode.APPEND_AND_SYNC);
        files.writeRecords(8, List.of(FIRST), Mode.REPLACE);
        files.writeRecords(8, List.of(), Mode.REPLACE);
        assertThat(files.writeRecords(8, List.of(SECOND), Mode.APPEND)).isFalse();

        assertThat(files.readRecords()).containsOnlyKeys(7);
        assertThat(files.readRecords().get(7)).containsExactly(FIRST, SECOND);
    }

    @Test
    void failedReplacementLeavesNoKeysBehind() throws IOException {
        Path directory = dataDirectory.resolve("certificates");
        Files.createDirectories(directory.resolve("7/obstacle"));

        assertThat(new JournalFiles(dataDirectory).writeRecords(7, List.of(FIRST), Mode.REPLACE))
                .isFalse();
        assertThat(directory.resolve("7.tmp")).doesNotExist();
    }

    @Test
    void readsTheJournalOfAnyRankingId() {
        JournalFiles files = new JournalFiles(dataDirectory);
        files.writeRecords(Integer.MAX_VALUE, List.of(FIRST), Mode.REPLACE);

        assertThat(files.readRecords()).containsOnlyKeys(Integer.MAX_VALUE);
    }

    @Test
    void damagedOrIncompleteRecordEndsTheList() throws IOException {
        JournalFiles files = new JournalFiles(dataDirectory);
        files.writeRecords(0, List.of(FIRST, SECOND), Mode.REPLACE);
        Path file = dataDirectory.resolve("certificates/0");
        byte[] intact = Files.readAllBytes(file);
        for (int index = 8 + FIRST.length; index < intact.length; index++) {
            byte[] damaged = intact.clone();
            damaged[index] ^= (byte) 0x81;
            for (byte[] content : List.of(damaged, Arrays.copyOf(intact, index))) {
                Files.write(file, content);
                assertThat(files.readRecords().get(0)).containsExactly(FIRST);
            }
        }
    }
}
