package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.LinkScheduler;
import io.edgetopk.protocol.message.Message.Hello;
import io.edgetopk.protocol.ranking.Labels;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class PlanSenderTest {
    @Test
    void routinePlanThatExceedsADatagramTakesOneFrame() {
        int version = FormatVersion.LATEST;
        var hello = new Hello(
                version,
                version,
                1,
                1,
                1,
                1,
                new TreeMap<>(),
                32_000,
                0,
                RankingCatalog.INITIAL,
                Labels.NONE,
                Set.of(),
                0,
                true);
        KeyNames names = new KeyNames(UnaryOperator.identity());
        var sender = new PlanSender(new SiteLink(1, "s1", 0, hello), 1, () -> names);
        sender.addPlan(
                0, 0, /* isInternal= */ false, new Payload(new byte[LinkScheduler.MAX_FRAME_BYTES + 1], List.of()));
        Output output = Output.create();
        sender.sendDuePlans(0, output);
        assertThat(output.sends()).hasSize(1);
    }
}
