package io.edgetopk.cli;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses a non-negative decimal number followed by a unit in any letter case.
 *
 * @param expectedForm what an error message says was expected
 * @param unitFactors for each lower-case unit, its value in the base unit
 */
record QuantityParser(String expectedForm, Map<String, Long> unitFactors) {
    private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) *([a-z]*)");

    /** Returns the quantity in the base unit, rounded up. */
    long parseQuantity(String text) {
        Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
        Long factor = matcher.matches() ? unitFactors.get(matcher.group(2)) : null;
        if (factor == null) {
            throw new TypeConversionException("'" + text + "' is not " + expectedForm);
        }
        try {
            return new BigDecimal(matcher.group(1))
                    .multiply(BigDecimal.valueOf(factor))
                    .setScale(0, RoundingMode.CEILING)
                    .longValueExact();
        } catch (ArithmeticException e) {
            throw new TypeConversionException("'" + text + "' is too large");
        }
    }
}
