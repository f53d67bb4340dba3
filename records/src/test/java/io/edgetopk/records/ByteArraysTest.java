package io.edgetopk.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteArraysTest {
    /** A line feed, its neighbours in value and in the high bit, and the extremes. */
    private static final byte[] RARE_BYTES = {
        '\n', '\n' + 1, '\n' - 1, (byte) ('\n' | 0x80), 0, '\r', '\r' + 1, 0x7f, (byte) 0xff
    };

    @Test
    void wordSearchesMatchByteSearches() {
        for (int seed = 0; seed < 50_000; seed++) {
            var random = new Random(seed);
            byte[] bytes = new byte[random.nextInt(50)];
            for (int index = 0; index < bytes.length; index++) {
                bytes[index] = random.nextInt(6) == 0 ? RARE_BYTES[random.nextInt(RARE_BYTES.length)] : (byte) 'a';
            }
            int end = random.nextInt(bytes.length + 1);
            int start = random.nextInt(end + 1);
            int[] expected = {
                IntStream.range(start, end).filter(i -> bytes[i] == '\n').min().orElse(end),
                IntStream.range(start, end)
                        .filter(i -> bytes[i] == '\n' || bytes[i] < 0)
                        .min()
                        .orElse(end),
                IntStream.range(start, end).filter(i -> bytes[i] <= '\r').min().orElse(end),
                IntStream.range(start, end).filter(i -> bytes[i] < 0).min().orElse(end),
                IntStream.range(start, end).filter(i -> bytes[i] < 0).max().orElse(start - 1) + 1,
                (int) IntStream.range(start, end).filter(i -> bytes[i] == '\n').count()
            };
            int[] actual = {
                ByteArrays.find(bytes, start, end, '\n'),
                ByteArrays.findLineFeedOrNonAscii(bytes, start, end),
                ByteArrays.findControl(bytes, start, end, true),
                ByteArrays.findNonAscii(bytes, start, end),
                ByteArrays.findNonAsciiEnd(bytes, start, end),
                ByteArrays.count(bytes, start, end, '\n')
            };
            assertThat(actual).as("seed=%d", seed).isEqualTo(expected);
        }
    }
}
