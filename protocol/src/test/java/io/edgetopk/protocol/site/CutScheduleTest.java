package io.edgetopk.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Coverage;
import org.junit.jupiter.api.Test;

class CutScheduleTest {
    @Test
    void releasedCutIsSealedOnceAlthoughTheNextHoldHasArrived() {
        var cuts = new CutSchedule(() -> 2);
        cuts.handleSealed(Coverage.createAllTime(1), 0);
        cuts.handleHeld();

        cuts.handleLimits(/* holdsCut= */ false, /* isUrgent= */ false, 2000);
        cuts.handleLimits(/* holdsCut= */ true, /* isUrgent= */ true, 2000);

        assertThat(cuts.takeDueCut(1000, 2000)).isEqualTo(CutSchedule.DueCut.EXTRA);
        assertThat(cuts.isCutRequired()).isTrue();
        cuts.handleSealed(Coverage.createAllTime(2), 2000);
        assertThat(cuts.isCutRequired()).isFalse();
    }
}
