package io.edgetopk.site.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class VarintTest {
    @Test
    void pairsAndArraysHaveTheBytesOfSingleVarints() {
        long[] values = LongStream.range(0, Long.SIZE)
                .flatMap(shift -> LongStream.of((1L << shift) - 1, 1L << shift))
                .toArray();
        for (long first : values) {
            for (long second : values) {
                var single = new ByteWriter();
                single.writeVarint(first);
                single.writeVarint(second);
                var pair = new ByteWriter();
                pair.writeVarintPair(first, second);
                long[] read = new long[2];

                ByteReader input = pair.toReader();
                input.readVarints(read, 2);

                assertThat(pair.toByteArray()).isEqualTo(single.toByteArray());
                assertThat(read).containsExactly(first, second);
                assertThat(input.hasRemaining()).isFalse();
            }
        }
    }
}
