package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.Lane;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class ReportKeyDecoderTest {
    private static final List<Key> KEYS = List.of(Key.of("/videos/first.mp4"), Key.of("/videos/second.mp4"));

    private final KeyNames site = new KeyNames(UnaryOperator.identity());
    private final ReportKeyDecoder decoder = new ReportKeyDecoder(new KeyNames(UnaryOperator.identity()));

    @Test
    void laterFramesOfBothLanesReferToKeysThatWereNotRequestedYet() {
        ReportKeyDecoder.Keys first = addFrame(Lane.ROUTINE);
        ReportKeyDecoder.Keys second = addFrame(Lane.ROUTINE);
        assertThat(first.isDecoded()).isFalse();

        assertThat(second.decode()).isEqualTo(KEYS);
        assertThat(addFrame(Lane.BULK).decode()).isEqualTo(KEYS);
        assertThat(first.decode()).isEqualTo(KEYS);
    }

    @Test
    void planRefersToTheKeysOfAQueuedReport() {
        byte[] keyNames = site.encodeKeys(KEYS, Lane.ROUTINE, true, 0);
        var unused = decoder.addFrame(keyNames, Lane.ROUTINE);

        byte[] plan = decoder.getNames().encodeKeys(KEYS, Lane.ROUTINE, true, 0);

        assertThat(plan.length).isLessThan(keyNames.length / 2);
        assertThat(site.decodeKeys(plan, Lane.ROUTINE)).isEqualTo(KEYS);
    }

    @Test
    void noFrameAfterAMalformedOneIsDecoded() {
        ReportKeyDecoder.Keys first = addFrame(Lane.ROUTINE);
        ReportKeyDecoder.Keys malformed = decoder.addFrame(new byte[1], Lane.ROUTINE);
        ReportKeyDecoder.Keys withoutKeys = decoder.addFrame(new byte[0], Lane.ROUTINE);

        assertThat(withoutKeys.decode()).isNull();
        assertThat(malformed.decode()).isNull();
        assertThat(first.decode()).isEqualTo(KEYS);
        assertThat(decoder.getError()).isNotNull();
    }

    private ReportKeyDecoder.Keys addFrame(Lane lane) {
        return decoder.addFrame(site.encodeKeys(KEYS, lane, true, 0), lane);
    }
}
