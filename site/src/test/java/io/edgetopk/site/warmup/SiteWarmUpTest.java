package io.edgetopk.site.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.Condition;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.ActiveProjections;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class SiteWarmUpTest {
    private static final ActiveProjections ACTIVE = new ActiveProjections(
            Set.of(
                    RecordProjection.KEY,
                    new RecordProjection(List.of("path"), "", List.of(Condition.parse("host=a")), "bytes")),
            true);

    @Test
    void everySyntheticEventReachesTheStore() throws IOException {
        assertThat(SiteWarmUp.run(ACTIVE, () -> false)).isEqualTo(SiteWarmUp.BATCH_COUNT * SiteWarmUp.BATCH_SIZE);
    }

    @Test
    void cancellationEndsItAfterTheCurrentBatch() throws IOException {
        var pollCount = new AtomicInteger();

        assertThat(SiteWarmUp.run(ActiveProjections.INITIAL, () -> pollCount.incrementAndGet() > 3))
                .isEqualTo(3 * SiteWarmUp.BATCH_SIZE);
    }
}
