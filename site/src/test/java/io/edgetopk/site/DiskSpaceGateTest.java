package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.simulator.disk.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
    void stopRequestEndsTheWait() throws IOException, InterruptedException {
        disk.setCapacityBytes(0);

        assertThat(DiskSpaceGate.waitUntilWritable(
                        disk, queue, () -> !queue.getRefusal().orElseThrow().equals(IngestQueue.RECOVERING)))
                .isFalse();
    }
}
