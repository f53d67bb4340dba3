package io.edgetopk.benchmarks.wan.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PoissonSamplerTest {
    private static final int SAMPLE_SIZE = 500_000;

    @ParameterizedTest
    @ValueSource(floats = {0.1f, 0.25f, 1, 7.3f, 15.99f, 16, 85, 1e6f})
    void meanAndVarianceEqualTheRate(float mean) {
        var sampler = new PoissonSampler(new SplittableRandom(1));
        var counts = new long[SAMPLE_SIZE];
        Arrays.setAll(counts, index -> sampler.draw(mean));
        long sum = Arrays.stream(counts).sum();

        assertThat((double) sum / SAMPLE_SIZE).isCloseTo(mean, within(0.003 + 0.001 * mean));
        double variance = Arrays.stream(counts)
                .mapToDouble(count -> Math.pow(count - (double) mean, 2))
                .average()
                .orElseThrow();
        assertThat(variance).isCloseTo(mean, withinPercentage(2));
    }
}
