package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.state.SiteRegistry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FlowControllerTest {
    private final FlowController flow = new FlowController();
    private long nowMs;

    @Test
    void logWithIdleTimeLimitsNothing() {
        commitBatches(100, 1_000_000, 90, 10);
        assertThat(flow.getSiteBytesPerSecond(4000, nowMs)).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void saturatedLogLimitsTheSitesToItsThroughputUntilItRecovers() {
        commitBatches(40, 1_000_000, 25, 0);
        assertThat(4000L * flow.getSiteBytesPerSecond(4000, nowMs)).isBetween(20_000_000L, 40_000_000L);

        commitBatches(30, 1000, 10, 90);
        assertThat(flow.getSiteBytesPerSecond(4000, nowMs)).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void sharesAfterAStallSumToAboutEightMegabytesPerSecond() {
        commitBatches(1, 1000, 3000, 0);
        for (int siteCount = 1; siteCount <= SiteRegistry.MAX_SITES; siteCount++) {
            assertThat(siteCount * flow.getSiteBytesPerSecond(siteCount, nowMs))
                    .as("siteCount=%d", siteCount)
                    .isBetween(7_000_000, 8_000_000);
        }
    }

    @Test
    void fewNewSitesChangeTheShare() {
        commitBatches(1, 1000, 3000, 0);
        assertThat(IntStream.rangeClosed(2000, 4000)
                        .map(siteCount -> flow.getSiteBytesPerSecond(siteCount, nowMs))
                        .distinct())
                .hasSizeLessThan(10);
    }

    private void commitBatches(int batchCount, int byteCount, long durationMs, long idleMs) {
        Certify update = new Certify("s1", 1, List.of(), new Payload(new byte[byteCount], List.of()));
        for (int batch = 0; batch < batchCount; batch++) {
            flow.handleCommitted(List.of(update), nowMs);
            nowMs += durationMs;
            flow.handlePublished(nowMs);
            nowMs += idleMs;
        }
    }
}
