package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TornLogTailTest {
    private static final int SECTOR_BYTES = 512;
    private static final int ENTRY_BYTES = 4_000;

    private TestGroup group;
    private Path segment;

    @BeforeEach
    void writeLog(@TempDir Path directory) throws IOException {
        group = new TestGroup(directory);
        group.startGroup("a");
        group.writeValue("a", "synced");
        group.stopReplica("a");
        try (var files = Files.walk(group.getDataDirectory("a"))) {
            segment = files.filter(file -> file.toString().contains("log_inprogress_"))
                    .findAny()
                    .orElseThrow();
        }
    }

    @AfterEach
    void closeGroup() throws IOException {
        group.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, ENTRY_BYTES / 2, ENTRY_BYTES - 1})
    void replicaStartsWithoutAnEntryThatLacksASector(int lostOffset) throws IOException {
        byte[] synced = Files.readAllBytes(segment);
        byte[] torn = Arrays.copyOf(synced, synced.length + 2 * ENTRY_BYTES);
        Arrays.fill(torn, synced.length, synced.length + ENTRY_BYTES, (byte) 'x');
        // The length takes two bytes, and the checksum four.
        CodedOutputStream.newInstance(torn, synced.length, 2).writeUInt32NoTag(ENTRY_BYTES - 6);
        int sectorStart = (synced.length + lostOffset) / SECTOR_BYTES * SECTOR_BYTES;
        Arrays.fill(torn, Math.max(sectorStart, synced.length), sectorStart + SECTOR_BYTES, (byte) 0);
        Files.write(segment, torn);

        group.startReplica("a");
        group.writeValue("a", "later");
        group.stopReplica("a");
        group.startReplica("a");

        assertThat(group.readValues("a")).containsExactly("synced", "later");
    }

    @Test
    void changedByteFailsTheStartAndLeavesTheFile() throws IOException {
        byte[] damaged = Files.readAllBytes(segment);
        damaged[new String(damaged, ISO_8859_1).indexOf("synced")] = 'x';
        damaged = Arrays.copyOf(damaged, damaged.length + 4 * SECTOR_BYTES);
        Files.write(segment, damaged);

        assertThatThrownBy(() -> group.startReplica("a"))
                .isInstanceOf(IOException.class)
                .hasStackTraceContaining("checksum");
        assertThat(segment).hasBinaryContent(damaged);
    }
}
