package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
    /** Ratis makes the second call when its search of the directory has preceded the first. */
    @Test
    void searchThatFoundNothingKeepsTheFirstSnapshot() {
        var store = new SnapshotStore();
        var first = new SingleFileSnapshotInfo(new FileInfo(Path.of("snapshot.1_5"), null), TermIndex.valueOf(1, 5));
        store.updateLatestSnapshot(first);

        store.updateLatestSnapshot(null);

        assertThat(store.getLatestSnapshot()).isSameAs(first);
    }

    @Test
    void abandonedTransferIsDeletedAndIsNoProgress(@TempDir Path root) throws IOException {
        for (int index = 1; index <= 2; index++) {
            Path transfer = Files.createDirectory(root.resolve("request-" + index));
            Files.write(transfer.resolve("snapshot"), new byte[100 / index]);
            Files.setLastModifiedTime(transfer, FileTime.fromMillis(24_000L * index));
        }

        assertThat(SnapshotStore.measureLatestTransferBytes(root.toFile())).isEqualTo(50);
        assertThat(root.resolve("request-1")).doesNotExist();
    }
}
