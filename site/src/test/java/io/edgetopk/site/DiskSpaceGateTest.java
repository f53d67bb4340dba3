package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.mirror.ReplicaDirectory;
import io.edgetopk.site.storage.StoreSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class DiskSpaceGateTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final IngestQueue queue = new IngestQueue(new WakeupSignal());

    @Test
    void refusesWithTheCauseUntilSpaceReturns() throws IOException, InterruptedException {
        disk.setCapacityBytes(100);
        List<String> refusals = new ArrayList<>();

        boolean isWritable = DiskSpaceGate.waitUntilWritable(disk, queue, () -> {
            refusals.add(queue.getRefusal().orElseThrow());
            disk.setCapacityBytes(refusals.size() < 2 ? 100 : Long.MAX_VALUE);
            return false;
        });

        assertThat(isWritable).isTrue();
        assertThat(refusals.get(1)).contains("when it can write to data directory", "No space left");
        assertThat(queue.getRefusal()).contains(IngestQueue.RECOVERING);
        assertThat(disk.listFiles()).isEmpty();
    }

    @Test
    void recoveryThatNeedsSpaceIsRepeatedLater() throws IOException {
        var settings = StoreSettings.forMemoryLimit(StoreSettings.MIN_MEMORY_LIMIT_BYTES);
        ReplicaDirectory.open("s1", disk, settings, Runnable::run)
                .promote(new SplittableRandom(1))
                .close();
        disk.enableCopyOnWrite();
        disk.setCapacityBytes(0);
        var replica = new ReplicaDirectory("s1", disk, settings, Runnable::run);

        DiskSpaceGate.tryRecover(replica);

        disk.setCapacityBytes(Long.MAX_VALUE);
        replica.recover();
        assertThat(replica.promote(new SplittableRandom(2)).getWriteRefusal()).isEmpty();
    }

    @Test
    void stopRequestEndsTheWait() throws IOException, InterruptedException {
        disk.setCapacityBytes(0);

        assertThat(DiskSpaceGate.waitUntilWritable(
                        disk, queue, () -> !queue.getRefusal().orElseThrow().equals(IngestQueue.RECOVERING)))
                .isFalse();
    }
}
