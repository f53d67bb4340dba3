package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;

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
}
