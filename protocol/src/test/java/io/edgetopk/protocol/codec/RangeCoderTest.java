package io.edgetopk.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeCoderTest {
    private final Random random = new Random(1);

    @Test
    void decodesAnyValueUnderAnyParameter() {
        for (int attempt = 0; attempt < 3000; attempt++) {
            long[] values = LongStream.generate(() -> random.nextLong() >> (3 + random.nextInt(61)))
                    .limit(random.nextInt(12))
                    .toArray();
            double[] parameters = random.doubles(values.length)
                    .map(share -> share < 0.1 ? 0 : Math.pow(2, 70 * share * share - 8))
                    .toArray();
            RangeCoder.Encoder encoder = new RangeCoder.Encoder();
            assertThat(codeValues(encoder, values, parameters)).isEqualTo(values);
            assertThat(codeValues(new RangeCoder.Decoder(encoder.finish()), new long[values.length], parameters))
                    .isEqualTo(values);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 5.5, 40, 1e9})
    void normalValuesTakeLittleMoreThanTheirEntropy(double deviation) {
        RangeCoder.Encoder encoder = new RangeCoder.Encoder();
        for (int index = 0; index < 8000; index++) {
            Distributions.codeNormal(encoder, Math.round(deviation * random.nextGaussian()), deviation);
        }
        double entropy = Math.log(deviation * Math.sqrt(2 * Math.PI * Math.E)) / Math.log(2);
        assertThat(encoder.finish().length / 1000.0).isBetween(entropy - 0.05, entropy + 0.1);
    }

    @Test
    void knownValuesTakeAlmostNothing() {
        RangeCoder.Encoder encoder = new RangeCoder.Encoder();
        for (int index = 0; index < 100; index++) {
            Distributions.codeNormal(encoder, 0, 0);
        }
        assertThat(encoder.getBitCount()).isLessThan(4);
    }

    /** A leading bit says which code a value takes. */
    private static long[] codeValues(RangeCoder coder, long[] values, double[] parameters) {
        long[] results = new long[values.length];
        for (int index = 0; index < values.length; index++) {
            boolean isNormal = coder.codeBits(values[index] < 0 || index % 2 == 0 ? 1 : 0, 1) == 1;
            results[index] = isNormal
                    ? Distributions.codeNormal(coder, values[index], parameters[index])
                    : Distributions.codePoisson(coder, values[index], parameters[index]);
        }
        return results;
    }
}
