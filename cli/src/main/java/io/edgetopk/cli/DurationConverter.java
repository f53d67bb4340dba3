package io.edgetopk.cli;

import io.edgetopk.protocol.ranking.QuantityParser;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.ITypeConverter;

/** Parses {@code 250ms}, {@code 1.5s}, {@code 10m}, {@code 2h} or {@code 1d}. A number alone is in seconds. */
final class DurationConverter implements ITypeConverter<Duration> {
    private static final QuantityParser PARSER = new QuantityParser(
            "a duration such as 250ms, 30s, 10m or 2h",
            Map.of("ms", 1L, "", 1_000L, "s", 1_000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L));

    @Override
    public Duration convert(String text) {
        return Duration.ofMillis(SizeConverter.convertQuantity(PARSER, text));
    }
}
