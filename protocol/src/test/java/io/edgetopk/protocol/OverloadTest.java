package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message.Bulk;
import io.edgetopk.protocol.message.Message.Hello;
import java.util.HexFormat;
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
        cluster.sites.forEach(site -> addKeys(site, random));
        cluster.sent.clear();
    }

    @Test
    void sitesAreThrottledAndKeepTheirSessions() {
        long startMs = cluster.getNowMs();
        cluster.runFor(60_000);
        assertAllEventsCounted();
        assertThat(cluster.sent).noneMatch(sent -> sent.message() instanceof Hello);
        assertThat(sumSentBytes(startMs + 5000, startMs + 10_000) / 5000)
                .as("bytes per ms once the windows of the bulk lanes are full")
                .isBetween(cluster.logBytesPerMs / 4L, (long) cluster.logBytesPerMs);

        addKeys(cluster.sites.get(0), new Random(2));
        long recoveryMs = cluster.getNowMs();
        cluster.runFor(6000);
        assertThat(cluster.getAnswer().sites().get(0).watermark()).isEqualTo(2 * KEYS_PER_SITE);
        long firstMs = cluster.sent.stream()
                .filter(sent -> sent.timeMs() >= recoveryMs && sent.message() instanceof Bulk)
                .findFirst()
                .orElseThrow()
                .timeMs();
        assertThat(sumSentBytes(firstMs, firstMs + 4000) / 4)
                .as("one site's bytes per second after the overload")
                .isGreaterThan(20_000);
    }

    private long sumSentBytes(long fromMs, long untilMs) {
        return cluster.sent.stream()
                .filter(sent -> sent.isFromSite()
                        && sent.message() instanceof Bulk
                        && sent.timeMs() >= fromMs
                        && sent.timeMs() < untilMs)
                .mapToLong(TestCluster.Sent::byteCount)
                .sum();
    }

    private static void addKeys(TestSite site, Random random) {
        byte[] bytes = new byte[RANDOM_BYTES_PER_KEY];
        for (int index = 0; index < KEYS_PER_SITE; index++) {
            random.nextBytes(bytes);
            site.add(HexFormat.of().formatHex(bytes), 1);
        }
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
        assertThat(cluster.coordinator.captureSnapshot())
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
