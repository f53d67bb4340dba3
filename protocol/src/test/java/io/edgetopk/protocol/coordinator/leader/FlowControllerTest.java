package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.state.SiteRegistry;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FlowControllerTest {

    @Test
    void sharesSumToAtMostEightMegabytesPerSecond() {
        for (int siteCount = 1; siteCount <= SiteRegistry.MAX_SITES; siteCount++) {
            assertThat(siteCount * FlowController.getSiteBytesPerSecond(siteCount))
                    .as("siteCount=%d", siteCount)
                    .isBetween(7_000_000, 8_000_000);
        }
    }

    @Test
    void fewNewSitesChangeTheShare() {
        assertThat(IntStream.rangeClosed(2000, 4000)
                        .map(FlowController::getSiteBytesPerSecond)
                        .distinct())
                .hasSizeLessThan(10);
    }
}
