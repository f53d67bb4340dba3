package io.edgetopk.cli;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.ITypeConverter;

/**
 * Parses a byte count such as {@code 4096}, {@code 512MiB} or {@code 1.5g}. KB, MB, GB and TB are powers of 1,000;
 * KiB, MiB, GiB, TiB and their first letters are powers of 1,024.
 */
final class SizeConverter implements ITypeConverter<Long> {
    private static final QuantityParser PARSER = new QuantityParser("a size such as 512MiB or 2GiB", createUnits());

    @Override
    public Long convert(String text) {
        return PARSER.parseQuantity(text);
    }

    private static Map<String, Long> createUnits() {
        var units = new HashMap<>(Map.of("", 1L, "b", 1L));
        long binary = 1;
        long decimal = 1;
        for (String prefix : new String[] {"k", "m", "g", "t"}) {
            binary *= 1024;
            decimal *= 1000;
            units.putAll(Map.of(prefix, binary, prefix + "ib", binary, prefix + "b", decimal));
        }
        return units;
    }
}
