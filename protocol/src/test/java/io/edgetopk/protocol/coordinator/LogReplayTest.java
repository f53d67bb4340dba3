package io.edgetopk.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.GoldenFile;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replicas of different builds must derive the same state from one log. A snapshot holds all of it, the answers too. */
class LogReplayTest {
    private static final CoordinatorSettings SETTINGS = new CoordinatorSettings(1, false, 1);

    static Stream<Path> listLogs() throws IOException {
        try (Stream<Path> files = Files.list(GoldenFile.getPath("golden"))) {
            return files.filter(file -> file.getFileName().toString().startsWith("log-")).sorted().toList().stream();
        }
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void recordedLogGivesRecordedSnapshots(Path log) throws IOException {
        CoordinatorProtocol replica = new CoordinatorProtocol(
                SETTINGS, tasks -> tasks.parallelStream().forEach(Runnable::run));
        CoordinatorProtocol restored = new CoordinatorProtocol(SETTINGS);
        List<String> entries = Files.readAllLines(log).stream()
                .filter(line -> !line.startsWith("#"))
                .toList();
        for (String entry : entries) {
            String[] fields = entry.split(" ", -1);
            Stamp stamp = new Stamp(Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
            byte[] command = Base64.getDecoder().decode(fields[3]);
            CommandCodec.Decoded decoded = CommandCodec.decode(command);
            assertThat(CommandCodec.encode(decoded.command(), decoded.formatVersion()))
                    .isEqualTo(command);

            restored.restoreSnapshot(replica.createSnapshot());
            for (CoordinatorProtocol tested : List.of(replica, restored)) {
                tested.handleCommitted(stamp, command, 0);

                assertThat(GoldenFile.formatChecksum(tested.createSnapshot()))
                        .as("the snapshot after %s", stamp)
                        .isEqualTo(fields[4]);
            }
        }
        assertThat(entries).isNotEmpty();
    }
}
