package io.edgetopk.site.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SectionsTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eitherDecoderReadsEverySection(boolean prefersNative) {
        byte[] noise = new byte[100_000];
        new SplittableRandom(1).nextBytes(noise);
        byte[] digits = HexFormat.of().formatHex(noise).getBytes(UTF_8);
        List<byte[]> contents = List.of(new byte[0], new byte[] {7}, new byte[5000], digits, noise);
        var output = new ByteWriter();
        for (byte[] bytes : contents) {
            var content = new ByteWriter();
            content.writeBytes(bytes, 0, bytes.length);
            Sections.writeSection(output, content);
        }
        assertThat(output.getSize()).isLessThan(205_000);

        ByteReader input = output.toReader();
        for (byte[] bytes : contents) {
            ByteReader section = Sections.readSection(input, prefersNative);
            int offset = section.skip(0);
            assertThat(Arrays.copyOfRange(section.getBytes(), offset, offset + section.getRemainingBytes()))
                    .isEqualTo(bytes);
        }
    }
}
