package io.edgetopk.cli;

import io.edgetopk.client.format.AccessLogParser;
import io.edgetopk.client.format.AccessLogParser.KeyPart;
import io.edgetopk.client.format.JsonLineParser;
import io.edgetopk.client.format.KeyParser;
import io.edgetopk.client.format.WholeLineParser;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The options that choose the key of a log line. */
final class LogFormatOptions {
    enum Format {
        KEYS,
        COMBINED,
        JSON
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "keys (each line is a key), combined (common or combined access log) or json (one object a"
                    + " line). Default: keys.")
    private Format format = Format.KEYS;

    @Option(
            names = "--key",
            paramLabel = "PART",
            converter = KeyPartConverter.class,
            description = "With --format combined: target (as written), path (without the query) or host-path."
                    + " Default: target.")
    private @Nullable KeyPart keyPart;

    @Option(
            names = "--key-field",
            split = ",",
            paramLabel = "NAME",
            description = "With --format json: the fields that are joined into the key, such as host,request.uri."
                    + " Default: key.")
    private @Nullable List<String> keyFields;

    @Option(
            names = "--key-separator",
            paramLabel = "TEXT",
            description = "With --format json: the text between the fields. Default: none.")
    private @Nullable String keySeparator;

    /** Creates a parser. An option of another format is refused: counts of the wrong keys cannot be taken back. */
    KeyParser createParser() {
        if (keyPart != null && format != Format.COMBINED) {
            throw new ParameterException(spec.commandLine(), "--key needs --format combined");
        } else if ((keyFields != null || keySeparator != null) && format != Format.JSON) {
            throw new ParameterException(spec.commandLine(), "--key-field and --key-separator need --format json");
        }
        return switch (format) {
            case KEYS -> new WholeLineParser();
            case COMBINED -> new AccessLogParser(Objects.requireNonNullElse(keyPart, KeyPart.TARGET));
            case JSON ->
                new JsonLineParser(
                        Objects.requireNonNullElse(keyFields, List.of("key")),
                        Objects.requireNonNullElse(keySeparator, ""));
        };
    }

    static final class KeyPartConverter implements ITypeConverter<KeyPart> {
        @Override
        public KeyPart convert(String text) {
            try {
                return KeyPart.valueOf(text.toUpperCase(Locale.ROOT).replace('-', '_'));
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException("expected target, path or host-path but was '" + text + "'");
            }
        }
    }
}
