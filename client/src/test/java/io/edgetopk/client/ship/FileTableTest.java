package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileTableTest {
    @TempDir
    private Path directory;

    @Test
    void tablesOfOneDirectoryShareTheirRowsAcrossCompactions() throws IOException {
        var first = new FileTable(directory);
        var second = new FileTable(directory);
        Generation generation = addGeneration(first, "x".repeat(1000));
        Generation shared = second.compute(() -> second.getGeneration(generation.id));
        for (int step = 0; step < 3000; step++) {
            FileTable table = step % 7 == 0 ? second : first;
            Generation row = step % 7 == 0 ? shared : generation;
            table.update(
                    () -> {
                        row.size++;
                        table.put(row);
                    },
                    false);
        }
        assertThat(second.compute(() -> shared.size)).isEqualTo(3000);
        assertThat(Files.size(directory.resolve("files"))).isLessThan(2 << 20);
    }

    @Test
    void failedTransactionChangesNothing() throws IOException {
        var table = new FileTable(directory);
        Generation generation = addGeneration(table, "a");
        assertThatThrownBy(() -> table.update(() -> {
                    generation.size = 5;
                    table.put(new Generation());
                    throw new IOException("expected");
                }))
                .hasMessage("expected");
        assertThat(table.compute(() -> List.copyOf(table.getGenerations()))).containsExactly(generation);
        assertThat(generation.size).isZero();
    }

    @Test
    void ignoresATornAppendAndRefusesAnEarlierCorruptionOrANewerVersion() throws IOException {
        var table = new FileTable(directory);
        addGeneration(table, "first");
        addGeneration(table, "second");
        Path path = directory.resolve("files");
        String text = Files.readString(path);
        for (int length = text.lastIndexOf('\n', text.length() - 2) + 1; length < text.length(); length += 37) {
            Files.writeString(path, text.substring(0, length));
            var reopened = new FileTable(directory);
            addGeneration(reopened, "third");
            assertThat(readHeads()).containsExactly("first", "third");
        }
        Files.writeString(path, text.replace("first", "fir5t"));
        assertThatThrownBy(this::readHeads).hasMessageContaining("corrupt");
        Files.writeString(path, text.replace("version 6", "version 7"));
        assertThatThrownBy(this::readHeads).hasMessageContaining("newer");
    }

    @Test
    void findsTheHeadsThatAreAPrefixOrAnExtension() throws IOException {
        var table = new FileTable(directory);
        for (String head : List.of("a", "aa", "ab", "aba", "abc", "abcd", "abd", "b")) {
            addGeneration(table, head);
        }
        assertThat(table.compute(() -> table.listByHead("abc")))
                .map(generation -> generation.fingerprint.head())
                .containsExactlyInAnyOrder("a", "ab", "abc", "abcd");
    }

    @Test
    void extendsAChecksumAsIfAllBytesWereReadAtOnce() {
        byte[] bytes = new byte[100_000];
        new Random(1).nextBytes(bytes);
        for (int split : new int[] {0, 1, 777, bytes.length}) {
            assertThat(Checksums.extendCrc32c(Checksums.computeCrc32c(bytes, 0, split), bytes, split, bytes.length))
                    .isEqualTo(Checksums.computeCrc32c(bytes, 0, bytes.length));
        }
    }

    private List<String> readHeads() throws IOException {
        var table = new FileTable(directory);
        return table.compute(() -> table.getGenerations().stream()
                .map(generation -> generation.fingerprint.head())
                .toList());
    }

    private static Generation addGeneration(FileTable table, String head) throws IOException {
        var generation = new Generation();
        generation.fingerprint = new Fingerprint(0, head, head.length(), 0, 0);
        table.update(() -> table.put(generation));
        return generation;
    }

    @Test
    void continuesATableOfVersion5AndReplacesItAtItsFirstChange() throws IOException {
        Path path = Files.copy(Path.of("src/test/resources/ship-state-v5.files"), directory.resolve("files"));
        assertThat(new HeldFiles(directory).listProblems())
                .singleElement()
                .asString()
                .contains("access.log.7 is held");
        assertThat(path).content().startsWith("edgetopk ship state, version 5");
        var table = new FileTable(directory);
        addGeneration(table, "new");
        assertThat(path).content().startsWith("edgetopk ship state, version 6");
        var reopened = new FileTable(directory);
        reopened.update(() -> assertThat(reopened.getGenerations())
                .filteredOn(generation -> generation.fingerprint.head().startsWith("first"))
                .singleElement()
                .satisfies(generation ->
                        assertThat(generation.getResumeOffset(null)).isEqualTo("first\n".length())));
        assertThat(new HeldFiles(directory).listProblems()).hasSize(1);
    }

    @Test
    void keepsACheckpointBeforeTheNulsOfAPowerLoss() throws IOException {
        String streamId = UUID.randomUUID().toString();
        var checkpoints = new Checkpoints(directory, "log");
        checkpoints.add(5, streamId, 0, 100);
        Files.write(TestLog.listDirectory(directory).get(0), new byte[64], StandardOpenOption.APPEND);
        assertThat(checkpoints.readCut(5).offsets()).containsEntry(streamId, 100L);
    }
}
