package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.Payload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanCodecTest {
    /** Every tenth entry is watched. */
    private static final Certificate BASE = createCertificate(IntStream.rangeClosed(1, 1000));

    private static final Plan LEVEL_CHANGES = new Plan(
            false,
            null,
            List.of(),
            IntStream.rangeClosed(1, 33)
                    .mapToObj(index -> new Plan.Assignment(
                            30 * index, new Rule(SlackLevel.MAX_STEP - index % 3, Rule.NO_PREDECESSOR, 0)))
                    .toList());

    @Test
    void levelChangeTakesUnderOneByte() {
        Payload encoded = PlanCodec.encode(LEVEL_CHANGES, BASE);

        assertThat(PlanCodec.decode(encoded, BASE)).isEqualTo(LEVEL_CHANGES);
        assertThat(encoded.bytes().length)
                .isLessThan(LEVEL_CHANGES.assignments().size());
    }

    @Test
    void reportsInFlightMoveNoLevelChange() {
        Certificate evictedAndAppended =
                createCertificate(IntStream.rangeClosed(1, 1100).filter(handle -> handle % 10 == 0 || handle % 3 == 0));

        assertThat(PlanCodec.decode(PlanCodec.encode(LEVEL_CHANGES, BASE), evictedAndAppended))
                .isEqualTo(LEVEL_CHANGES);
    }

    @Test
    void changesBeyondTheWatchedEntriesAreIgnored() {
        Payload encoded = PlanCodec.encode(LEVEL_CHANGES, BASE);

        assertThat(PlanCodec.decode(encoded, createCertificate(IntStream.rangeClosed(1, 75)))
                        .assignments())
                .isEqualTo(LEVEL_CHANGES.assignments().subList(0, 2));
        assertThat(PlanCodec.decode(encoded, Certificate.EMPTY).assignments()).isEmpty();
    }

    private static Certificate createCertificate(IntStream handles) {
        List<Entry> entries = handles.mapToObj(handle -> new Entry(
                        handle,
                        Key.of("k" + handle),
                        0,
                        0,
                        0,
                        0,
                        1,
                        0,
                        0,
                        0,
                        handle % 10 == 0 ? SlackLevel.EXACT : SlackLevel.LOCAL,
                        Rule.NO_PREDECESSOR,
                        0))
                .toList();
        return new Certificate(Coverage.createAllTime(0), 0, 0, 0, Limits.NONE, Backlog.NONE, 2000, entries, 0);
    }
}
