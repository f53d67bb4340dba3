package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuotaProbeTest {
    /** A directory under the probe's name fails the write although the disk has free space. */
    @Test
    void diskIsFullWhileTheProbeCannotBeWritten(@TempDir Path directory) throws IOException {
        var clockMs = new AtomicLong();
        var probe = new QuotaProbe(directory, () -> clockMs.addAndGet(60_000));
        Path conflict = Files.createDirectory(directory.resolve("quota-probe"));
        assertThat(probe.getAsLong()).isZero();

        Files.delete(conflict);

        await().atMost(TestGroup.TIMEOUT).until(() -> probe.getAsLong() > 0);
    }

    @Test
    void measuresTheVolumeOfALinkedRaftDirectory(@TempDir Path directory) throws IOException {
        assertThat(QuotaProbe.createForReplica(directory, () -> 0).getAsLong()).isPositive();

        Files.createSymbolicLink(directory.resolve("raft"), Path.of("/proc")); // It has no free space.

        assertThat(QuotaProbe.createForReplica(directory, () -> 0).getAsLong()).isZero();
    }
}
