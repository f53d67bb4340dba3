package io.edgetopk.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TimestampsTest {
    @Test
    void resultDoesNotDependOnThePreviousTime() {
        List<String> texts = List.of(
                "08/Jan/2027:10:00:10 +0000",
                "08/Jan/2027:10:00:11 +0000",
                "08/Jan/2027:10:00:10 -0130",
                "08/Jan/2027:10:00:10.12345",
                "08/Jan/2027:10:00:10 +00000",
                "08/Jan/2027:10:00:10",
                "32/Jan/2027:10:00:10 +0000");
        for (String previous : texts) {
            for (String text : texts) {
                var used = new Timestamps(null);
                parseTime(used, previous, 0);
                assertThat(parseTime(used, text, 3_600_000))
                        .as("%s after %s", text, previous)
                        .isEqualTo(parseTime(new Timestamps(null), text, 3_600_000));
            }
        }
    }

    private static long parseTime(Timestamps timestamps, String text, int defaultOffsetMs) {
        timestamps.setDefaultOffsetMs(defaultOffsetMs);
        return timestamps.parseTime(("[" + text + "]").getBytes(US_ASCII), 1, 1 + text.length());
    }
}
