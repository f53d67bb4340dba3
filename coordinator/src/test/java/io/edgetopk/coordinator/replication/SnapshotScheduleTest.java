package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotScheduleTest {
    @ParameterizedTest
    @CsvSource({
        // A small state: 16 MiB of log, or 250 ms of replay.
        "1, 10, 1000, 1, 17",
        "1, 10, 1, 100, 3",
        // A large state: about its own size of log, or four times its own time.
        "140, 700, 1000, 1, 148",
        "140, 700, 1000, 100, 29"
    })
    void intervalGrowsWithTheState(int snapshotMib, int snapshotMs, int entryKib, int entryMs, int expectedEntryCount) {
        var schedule = new SnapshotSchedule(ReplicaSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES);
        schedule.addEntry(Integer.MAX_VALUE / 2, Long.MAX_VALUE / 2);
        schedule.handleCaptured();
        schedule.handleWritten(
                new SnapshotStore.Cost((long) snapshotMib << 20, TimeUnit.MILLISECONDS.toNanos(snapshotMs)));

        int entryCount = 0;
        for (; !schedule.isDue(); entryCount++) {
            schedule.addEntry(entryKib << 10, TimeUnit.MILLISECONDS.toNanos(entryMs));
        }

        assertThat(entryCount).isEqualTo(expectedEntryCount);
    }
}
