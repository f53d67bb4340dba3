package io.edgetopk.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.GoldenFile;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Checks that replicas derive the same state from one log, with any threads and from a snapshot of any entry. */
public final class LogReplay {
    private static final CoordinatorSettings SETTINGS = new CoordinatorSettings(1, false, 1);

    private static final int ENCODING_DELAY_ENTRIES = 5;

    private LogReplay() {}

    public static void checkReplay(List<String> entries) {
        CoordinatorProtocol replica = new CoordinatorProtocol(
                SETTINGS, tasks -> tasks.parallelStream().forEach(Runnable::run));
        CoordinatorProtocol restored = new CoordinatorProtocol(SETTINGS);
        Deque<Runnable> delayedChecks = new ArrayDeque<>();
        for (String entry : entries) {
            String[] fields = entry.split(" ", -1);
            Stamp stamp = new Stamp(Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
            byte[] command = Base64.getDecoder().decode(fields[3]);
            assertThat(CommandCodec.encode(CommandCodec.decode(command))).isEqualTo(command);

            restored.restoreSnapshot(replica.createSnapshot());
            for (CoordinatorProtocol tested : List.of(replica, restored)) {
                tested.handleCommitted(stamp, command, 0);

                assertThat(GoldenFile.formatChecksum(tested.createSnapshot()))
                        .as("the snapshot after %s", stamp)
                        .isEqualTo(fields[4]);
            }
            Stream<byte[]> captured = replica.captureSnapshot();
            delayedChecks.add(() -> {
                ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
                captured.forEach(snapshot::writeBytes);
                assertThat(GoldenFile.formatChecksum(snapshot.toByteArray()))
                        .as("the snapshot that was captured after %s, and encoded later", stamp)
                        .isEqualTo(fields[4]);
            });
            if (delayedChecks.size() > ENCODING_DELAY_ENTRIES) {
                delayedChecks.remove().run();
            }
        }
        assertThat(entries).isNotEmpty();
    }
}
