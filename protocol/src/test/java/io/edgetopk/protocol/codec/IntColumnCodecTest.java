package io.edgetopk.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntColumnCodecTest {
    @ParameterizedTest
    @CsvSource({
        "7, 7, 0",
        "-1, 254, 1",
        "-1, 255, 2",
        "2147418111, 2147483647, 3",
        "0, 16777216, 4",
        "-2147483648, 2147483647, 4"
    })
    void valuesTakeTheBytesOfTheirRange(int min, int max, int expectedWidth) {
        int[] values = new int[100];
        Arrays.setAll(values, index -> index % 3 == 0 ? max : min);
        BitWriter writer = new BitWriter();
        IntColumnCodec.writeColumn(writer, values);

        int[] decoded = new int[values.length];
        IntColumnCodec.readColumn(new BitReader(writer.toByteArray()), decoded);

        assertThat(decoded).isEqualTo(values);
        assertThat(writer.getByteCount() / values.length).isEqualTo(expectedWidth);
    }

    @Test
    void reusedWriterGivesTheSameBytes() {
        BitWriter writer = new BitWriter();
        IntColumnCodec.writeColumn(writer, new int[] {-1, Integer.MAX_VALUE, -1, 0});
        var unused = writer.takeBytes();
        BitWriter fresh = new BitWriter();

        for (BitWriter each : List.of(writer, fresh)) {
            IntColumnCodec.writeColumn(each, new int[] {1, 2, 3});
            each.writeUnsigned(1L << 40);
        }

        assertThat(writer.takeBytes()).isEqualTo(fresh.toByteArray());
    }

    @Test
    void columnOfAnotherLengthIsRejected() {
        BitWriter writer = new BitWriter();
        IntColumnCodec.writeColumn(writer, new int[] {1, 2, 3});

        assertThatExceptionOfType(MalformedDataException.class)
                .isThrownBy(() -> IntColumnCodec.readColumn(new BitReader(writer.toByteArray()), new int[4]));
    }
}
