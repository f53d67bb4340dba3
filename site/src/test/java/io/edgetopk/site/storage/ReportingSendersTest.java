package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReportingSendersTest {
    private static final SenderIdentity FIRST = new SenderIdentity("a", "edge1:/é", "p1");
    private static final SenderIdentity SECOND = new SenderIdentity("b", "edge2:/a", "p2");

    @ParameterizedTest
    @ValueSource(longs = {512, 1 << 30})
    void sendersOutlastAPowerLossAndACopyToAMirror(long minSnapshotLogBytes) throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(1000, minSnapshotLogBytes, 1 << 20));
        SenderIdentity[] senders = IntStream.range(0, 10_000)
                .mapToObj(index -> new SenderIdentity("id" + index, "edge:/var/log/" + index, "p1"))
                .toArray(SenderIdentity[]::new);
        fixture.commitSenders(FIRST, senders[0]);
        fixture.commitSenders(senders);
        fixture.finishTasks();
        assertThat(fixture.store.getStatistics().snapshotCount() > 0).isEqualTo(minSnapshotLogBytes == 512);

        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.getReportingSenders().toArray()).isEqualTo(senders);
        fixture.open(StoreFixture.copyFiles(fixture.store));
        assertThat(fixture.store.getReportingSenders().toArray()).isEqualTo(senders);
    }

    @Test
    void fullDiskRefusesAChange() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        fixture.commitSenders(FIRST);
        StoreFixture.fillDisk(fixture.disk, fixture.store);

        StoreFixture.assertRefused(fixture.commitSenders(SECOND), AppendResult.Reason.DISK_FULL);

        assertThat(fixture.store.getReportingSenders()).containsExactly(FIRST);
    }
}
