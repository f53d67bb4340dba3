package io.edgetopk.site.ingest.otlp;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Gives each number one spelling, because keys and {@code =} conditions compare text. */
final class OtlpNumbers {
    /** The bounds keep the conversions cheap. */
    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,400}(\\.\\d{1,400})?([eE][+-]?\\d{1,3})?");

    private static final double MIN_PLAIN_DOUBLE = 1e-6;
    private static final double MAX_PLAIN_DOUBLE = 1e21;

    private OtlpNumbers() {}

    /** Returns the shortest decimal that identifies {@code value}, without an exponent where JavaScript writes none. */
    static String formatDouble(double value) {
        if (value == 0) {
            return "0";
        }
        String shortest = NumberOutput.toString(value, /* useFastWriter= */ true);
        boolean isPlain = Math.abs(value) >= MIN_PLAIN_DOUBLE && Math.abs(value) < MAX_PLAIN_DOUBLE;
        return isPlain ? formatPlain(shortest) : shortest;
    }

    /** Returns any other text than a number, such as {@code NaN}, unchanged. */
    static String normalizeDouble(String text) {
        return NUMBER.matcher(text).matches() ? formatDouble(Double.parseDouble(text)) : text;
    }

    /** Protobuf's JSON mapping allows a fraction of zeros and an exponent in an integer. */
    static String normalizeInteger(String text) {
        boolean isPlain = text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
        return isPlain || !NUMBER.matcher(text).matches() ? text : formatPlain(text);
    }

    private static String formatPlain(String number) {
        return new BigDecimal(number).stripTrailingZeros().toPlainString();
    }
}
