package io.edgetopk.protocol.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.List;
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

    @Test
    void olderProofLacksWhatABackfillHasAddedDownToTheFirstPosition() {
        var adoptions = new LateAdoptions(new RankingCatalog.Entry(
                1, "r", RankingDefinition.fromFields(Map.of("window", "1m")), 100_000, Map.of(), 96_000, true));
        var snapshot = new BitWriter();
        snapshot.writeList(List.of("s1"), siteId -> {
            snapshot.writeString(siteId);
            snapshot.writeEnum(LateAdoptions.Phase.ADOPTED);
            snapshot.writeUnsigned(21);
            snapshot.writeLong(105_000);
        });
        adoptions.read(new BitReader(snapshot.toByteArray()));

        LateAdoptions.Gap gap = adoptions.findGap("s1", Coverage.createAllTime(25));

        assertThat(gap.findFirst(26, 40_000)).isEqualTo(1);
        assertThat(gap.findFirst(15, 40_000)).isEqualTo(1);
        assertThat(gap.findFirst(1, 40_000)).isEqualTo(LateAdoptions.NO_GAP);
    }

    /** The site was absent at watermark 20, and has been filled back to position 17, which is after the proof that is published. */
    @Test
    void olderProofLacksWhatABackfillHasAddedBeforeTheGapOfAnAbsentSite() {
        var ranking = new RankingCatalog.Entry(
                1,
                "r",
                RankingDefinition.fromFields(Map.of("window", "1m")),
                100_000,
                Map.of("s1", 20L),
                96_000,
                false);
        Coverage coverage = new Coverage(
                17,
                25,
                9,
                9,
                false,
                false,
                40_000,
                100_000,
                List.of(),
                false,
                false,
                List.of(new Coverage.Gap(1, 16, 95_000)));

        LateAdoptions.Gap gap = new LateAdoptions(ranking).findGap("s1", coverage);

        assertThat(gap.findFirst(26, 40_000)).isEqualTo(17);
        assertThat(gap.findFirst(21, 40_000)).isEqualTo(17);
        assertThat(gap.findFirst(17, 40_000)).isEqualTo(LateAdoptions.NO_GAP);
    }
}
