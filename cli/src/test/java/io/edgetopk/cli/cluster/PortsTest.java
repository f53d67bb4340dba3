package io.edgetopk.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    /** Independent random choices of this many ranges overlap with a probability above 99.9%. */
    @Test
    void rangesThatNoNodeHasBoundYetDoNotOverlap() throws IOException {
        var ports = new ArrayList<Integer>();
        for (int index = 0; index < 50; index++) {
            int first = Ports.reserveFreeRange(105);
            IntStream.range(first, first + 105).forEach(ports::add);
        }

        assertThat(ports).doesNotHaveDuplicates();
    }
}
