package io.edgetopk.cli;

import io.edgetopk.protocol.ranking.QuantityParser;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a byte count such as {@code 4096}, {@code 512MiB} or {@code 1.5g}: see {@link QuantityParser#SIZES}. */
final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        return convertQuantity(QuantityParser.SIZES, text);
    }

    /** Throws the exception whose message picocli shows as it is. */
    static long convertQuantity(QuantityParser parser, String text) {
        try {
            return parser.parseQuantity(text);
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }
}
