package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.message.Message.RateLimit;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sites' links together are five times as fast as the replicated log, and the proof needs every key. */
@Tag("system")
class OverloadTest {
    private static final int SITE_COUNT = 100;
    private static final int KEYS_PER_SITE = 100;
    private static final int RANDOM_BYTES_PER_KEY = 1000;

    private final TestCluster cluster = new TestCluster(SITE_COUNT, new CoordinatorSettings(2, false, 4_000_000));

    @BeforeEach
    void addDistinctKeys() {
        cluster.logBytesPerMs = 540;
        cluster.checksRestoredReplica = false; // Each snapshot would have 20 MB.
        Random random = new Random(1);
        byte[] bytes = new byte[RANDOM_BYTES_PER_KEY];
        for (TestSite site : cluster.sites) {
            for (int index = 0; index < KEYS_PER_SITE; index++) {
                random.nextBytes(bytes);
                site.add(HexFormat.of().formatHex(bytes), 1);
            }
        }
        cluster.sent.clear();
    }

    @Test
    void sitesAreThrottledAndKeepTheirSessions() {
        cluster.runFor(60_000);
        assertAllEventsCounted();
        assertThat(cluster.sent).noneMatch(sent -> sent.message() instanceof Hello);
        List<Integer> limits = cluster.sent.stream()
                .filter(sent -> sent.site() == cluster.sites.get(0) && sent.message() instanceof RateLimit)
                .map(sent -> ((RateLimit) sent.message()).bytesPerSecond())
                .toList();
        assertThat(limits).anyMatch(limit -> limit * SITE_COUNT < 1000 * cluster.logBytesPerMs);
        assertThat(limits).last().as("the limit after the overload").matches(limit -> limit > 20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {4_000, 7_000})
    void failoverDuringBacklogLosesNothing(int failoverMs) {
        cluster.runFor(failoverMs);
        cluster.failOver();
        cluster.runFor(60_000);
        assertAllEventsCounted();
    }

    @Test
    void largeSnapshotHasSmallChunksAndIsRestored() {
        cluster.runFor(60_000);
        assertThat(cluster.coordinator.captureSnapshot().get())
                .hasSizeGreaterThan(20)
                .allMatch(chunk -> chunk.length < 1 << 20);
        cluster.failOver();
        cluster.runFor(60_000);
        assertAllEventsCounted();
    }

    private void assertAllEventsCounted() {
        Answer answer = cluster.getAnswer();
        assertThat(answer.status()).isEqualTo(Answer.Status.LIVE);
        assertThat(answer.sites()).hasSize(SITE_COUNT).allMatch(site -> site.watermark() == KEYS_PER_SITE);
    }
}
