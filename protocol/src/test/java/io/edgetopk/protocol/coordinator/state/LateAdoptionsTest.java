package io.edgetopk.protocol.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LateAdoptionsTest {
    @Test
    void proofFromTheMiddleOfABackfillKeepsItsGapWhenAResetEmptiesTheCertificate() {
        var ranking = new RankingCatalog.Entry(
                1, "r", RankingDefinition.fromFields(Map.of("window", "1m")), 100_000, Map.of(), 40_000, true);

        LateAdoptions.Gap gap = new LateAdoptions(ranking).findGap("s1", Coverage.createAllTime(0));

        assertThat(gap.findFirst(241, 40_000)).isEqualTo(1);
        assertThat(gap.findFirst(1, 40_000)).isEqualTo(LateAdoptions.NO_GAP);
    }
}
