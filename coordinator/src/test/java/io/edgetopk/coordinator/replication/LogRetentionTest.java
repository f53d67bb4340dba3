package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRetentionTest {
    /** A new segment is empty until the log's thread has written its header. */
    @Test
    void purgeKeepsASegmentThatIsBeingCreated(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory)) {
            group.setSnapshotThresholdBytes(1);
            group.startGroup("a");
            RaftNode node = group.getNode("a");
            await().atMost(TestGroup.TIMEOUT).until(() -> {
                group.writeValue("a", UUID.randomUUID().toString());
                return node.getSnapshotIndex() >= 0;
            });
            RaftServer.Division division = node.getDivision();
            Path logDirectory =
                    division.getRaftStorage().getStorageDir().getCurrentDir().toPath();
            Path segment = Files.createFile(logDirectory.resolve("log_inprogress_1000000"));
            var retention = new LogRetention(division);

            // A purge ends early if a snapshot is replaced meanwhile.
            for (int count = 0; count < 3; count++) {
                retention.purgeLog();
            }

            assertThat(segment).exists();
        }
    }
}
