package io.edgetopk.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.message.Message.StreamId;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlowControllerTest {
    private final ProposalQueue queue = new ProposalQueue(1, 0, new CoordinatorSettings(1, false, 1000));
    private final FlowController controller = new FlowController();

    @Test
    void onlyLastingBacklogLowersTheRate() {
        for (int sequence = 1; sequence <= 3; sequence++) {
            queue.add(new Command.Certify("s1", 1, StreamId.NONE, sequence, 0, List.of(), new byte[1 << 20]));
        }
        assertThat(proposeAndGetRate(1000, 1200)).isEqualTo(8_000_000);
        assertThat(proposeAndGetRate(1400, 1600)).isEqualTo(4_000_000);
        assertThat(proposeAndGetRate(1800, 2600)).as("after the last batch").isEqualTo(4_800_000);
    }

    private int proposeAndGetRate(long proposeAtMs, long tickAtMs) {
        queue.proposeNextBatch(/* isEarly= */ false, proposeAtMs, Output.create());
        controller.handleTick(queue.getBacklogMs(tickAtMs));
        return controller.getSiteBytesPerSecond(1);
    }
}
