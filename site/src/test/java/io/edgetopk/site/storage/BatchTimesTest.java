package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BatchTimesTest {
    private static final long AGREED_MS = 1_800_000_000_000L;

    @Test
    void wrongTimesOfAnEndedProcessFlagNoWindowThatStartsAfterTheNextAgreement() throws IOException {
        var site = new StoreFixture(StoreFixture.createSettings(150, 1 << 20, 1 << 20), 1);
        site.saveRankings(StoreFixture.createDefinition(RecordProjection.KEY, new Window.Sliding(60_000, 2000)));
        site.store.saveClockCorrection(new ClockCorrection(AGREED_MS - 6000, 0, 0));
        site.commitAt(AGREED_MS - 10_000, List.of("a"));
        site.restartAfterPowerLoss();
        site.commitAt(AGREED_MS - 5_000_000, List.of("a"));
        site.restartAfterPowerLoss();

        site.store.saveClockCorrection(new ClockCorrection(AGREED_MS + 4000, 0, 0));

        assertThat(site.store.sealCut(0, AGREED_MS).isMistimed()).isTrue();
        assertThat(site.store.sealCut(0, AGREED_MS + 2000).isMistimed()).isFalse();
    }
}
