package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.site.CertificateBuilder;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.SiteCertificate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Decoders either accept a frame or reject it with {@link MalformedDataException}. */
class MalformedFrameTest {
    private final Random random = new Random(1);

    @Test
    void closesLinkWithAnotherWireVersion() {
        BitWriter hello = new BitWriter();
        hello.writeUnsigned(2); // The type of a hello.
        hello.writeUnsigned(FormatVersion.LATEST + 1);
        CoordinatorProtocol coordinator = new CoordinatorProtocol(new CoordinatorSettings(1, false, 1));
        coordinator.handleConnected(5, "s1", 0);
        assertThat(coordinator.handleMessage(5, hello.toByteArray(), 0).closes())
                .containsExactly(
                        new Output.Close(
                                5,
                                "site s1: malformed frame: the site has wire version=7, and the coordinator has 6: upgrade the coordinators"));
    }

    @Test
    void rejectsOrDecodesMutatedMessages() {
        TestCluster cluster = new TestCluster(2, new CoordinatorSettings(2, false, 1000));
        cluster.sites.forEach(site -> Map.of("a", 30L, "b", 20L, "c", 19L).forEach(site::add));
        cluster.runFor(7000);
        for (TestCluster.Sent sent : cluster.sent) {
            assertThat(countRejectedMutations(MessageCodec.encode(sent.message()), MessageCodec::decode))
                    .isPositive();
        }
    }

    @Test
    void rejectsOrAppliesMutatedPlansAndDiffs() {
        Plan.Assignment watch = new Plan.Assignment(-1, new Rule(SlackLevel.EXACT, Rule.NO_PREDECESSOR, 0));
        Plan plan = new Plan(false, new Limits(0, 10, false), List.of(Key.of("a")), List.of(watch));
        SiteCertificate empty = SiteCertificate.EMPTY;
        Payload encodedPlan = PlanCodec.encode(plan);
        assertThat(countRejectedMutations(
                        encodedPlan.bytes(),
                        bytes -> PlanCodec.adopt(empty.certificate(), List.of(new Payload(bytes, encodedPlan.keys())))))
                .isPositive();

        Certificate draft = empty.certificate().adopt(plan);
        MapCut cut = new MapCut(Map.of(Key.of("a"), 900L, Key.of("b"), 70L, Key.of("bc"), 5L));
        Payload diff = new CertificateBuilder(empty, 1)
                .build(List.of(encodedPlan), cut, CertificateBuilder.CutKind.NEW, 1, new KeyBudget(1000, 1000, 1000))
                .payload();
        int rejectedCount = countRejectedMutations(diff.bytes(), bytes -> {
            Verifier verifier = new Verifier(new DormantKeys(), Locators.createForCluster(1));
            verifier.replaceAll(Map.of(
                    "s1",
                    DiffCodec.decode(List.of(draft), new Payload(bytes, diff.keys()))
                            .get(0)
                            .certificate()));
            verifier.verify(2, false);
        });
        assertThat(rejectedCount).isPositive();
    }

    private int countRejectedMutations(byte[] valid, Consumer<byte[]> decoder) {
        int rejectedCount = 0;
        for (int attempt = 0; attempt < 3000; attempt++) {
            byte[] mutated = Arrays.copyOf(valid, random.nextBoolean() ? valid.length : 1 + random.nextInt(40));
            for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
                mutated[random.nextInt(mutated.length)] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
            }
            try {
                decoder.accept(mutated);
            } catch (MalformedDataException expected) {
                rejectedCount++;
            }
        }
        return rejectedCount;
    }
}
