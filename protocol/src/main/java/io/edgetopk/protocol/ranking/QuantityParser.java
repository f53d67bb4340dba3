package io.edgetopk.protocol.ranking;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses a non-negative decimal number followed by a unit in any letter case.
 *
 * @param expectedForm what an error message says was expected
 * @param unitFactors for each lower-case unit, its value in the base unit
 */
public record QuantityParser(String expectedForm, Map<String, Long> unitFactors) {
    private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) *([a-z]*)");

    /** KB, MB, GB and TB are powers of 1,000. KiB, MiB, GiB, TiB and their first letters are powers of 1,024. */
    public static final QuantityParser SIZES = new QuantityParser("a size such as 512MiB or 2GiB", createSizeUnits());

    /** Formats {@code byteCount} in the largest binary unit that divides it. */
    public static String formatSize(long byteCount) {
        List<String> units = List.of("B", "KiB", "MiB", "GiB", "TiB");
        int index = Math.min(units.size() - 1, Long.numberOfTrailingZeros(byteCount) / 10);
        return (byteCount >> (10 * index)) + units.get(index);
    }

    /** Returns the quantity in the base unit, rounded up. Throws {@link IllegalArgumentException} for any other text. */
    public long parseQuantity(String text) {
        Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
        Long factor = matcher.matches() ? unitFactors.get(matcher.group(2)) : null;
        if (factor == null) {
            throw new IllegalArgumentException("'" + text + "' is not " + expectedForm);
        }
        try {
            return new BigDecimal(matcher.group(1))
                    .multiply(BigDecimal.valueOf(factor))
                    .setScale(0, RoundingMode.CEILING)
                    .longValueExact();
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException("'" + text + "' is too large", e);
        }
    }

    private static Map<String, Long> createSizeUnits() {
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
