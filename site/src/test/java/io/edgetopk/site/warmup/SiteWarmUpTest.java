package io.edgetopk.site.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class SiteWarmUpTest {
    @Test
    void everySyntheticEventReachesTheStore() throws IOException {
        assertThat(SiteWarmUp.run(() -> false)).isEqualTo(SiteWarmUp.BATCH_COUNT * SiteWarmUp.BATCH_SIZE);
    }

    @Test
    void cancellationEndsItAfterTheCurrentBatch() throws IOException {
        var pollCount = new AtomicInteger();

        assertThat(SiteWarmUp.run(() -> pollCount.incrementAndGet() > 3)).isEqualTo(3 * SiteWarmUp.BATCH_SIZE);
    }
}
