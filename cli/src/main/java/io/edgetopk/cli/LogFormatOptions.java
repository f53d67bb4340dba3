package io.edgetopk.cli;

import io.edgetopk.records.LogFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that say how a log line is read. Each is a parameter of {@link LogFormat}. */
final class LogFormatOptions {
    /** Where an error message of {@link LogFormat} names a parameter. */
    private static final Pattern PARAMETER_NAME =
            Pattern.compile("\\b(?:(format|wrapper|header)=|(log_format|key_[a-z]+|time_[a-z]+|line_field)\\b=?)");

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description =
                    "combined (common or combined access log), json (one object a line), keys (each line is a"
                            + " key), w3c, csv, tsv, alb, s3, haproxy, squid, or nginx (with --log-format). A file needs this or --log-format.")
    private @Nullable String format;

    @Option(names = "--log-format", paramLabel = "STRING", description = "The log_format string of nginx.")
    private @Nullable String logFormat;

    @Option(names = "--wrapper", paramLabel = "NAME", description = "What encloses each line: syslog, cri or docker.")
    private @Nullable String wrapper;

    @Option(
            names = "--line-field",
            paramLabel = "NAME",
            description = "Each line is JSON, with the log line in this field.")
    private @Nullable String lineField;

    @Option(names = "--header", paramLabel = "LINE", description = "The header of CSV or TSV files that have none.")
    private @Nullable String header;

    @Option(
            names = "--key",
            paramLabel = "PART",
            description = "The key of an access log: target (as written), path (without the query) or host-path."
                    + " Default: target.")
    private @Nullable String keyPart;

    @Option(
            names = "--key-field",
            split = ",",
            paramLabel = "NAME",
            description = "The fields that are joined into the key, such as host,request.uri. Default: key.")
    private @Nullable List<String> keyFields;

    @Option(
            names = "--key-separator",
            paramLabel = "TEXT",
            description = "The text between those fields. Default: none.")
    private @Nullable String keySeparator;

    @Option(
            names = "--time-field",
            paramLabel = "NAME",
            description = "The field with the event time, in ISO 8601 or since the epoch. Default: the time stamp of an"
                    + " access log, and otherwise the time of the acknowledgement.")
    private @Nullable String timeField;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The zone of times without an offset, such as Europe/Berlin. Default: the offset in the"
                    + " syslog header, or UTC.")
    private @Nullable String timeZone;

    boolean namesFormat() {
        return format != null || logFormat != null;
    }

    /** An option that the format would ignore is refused: counts of the wrong keys cannot be undone. */
    LogFormat createFormat() {
        var parameters = new HashMap<String, @Nullable String>();
        parameters.put("format", format);
        parameters.put("log_format", logFormat);
        parameters.put("wrapper", wrapper);
        parameters.put("line_field", lineField);
        parameters.put("header", header);
        parameters.put("key_part", keyPart);
        parameters.put("key_field", keyFields == null ? null : String.join(",", keyFields));
        parameters.put("key_separator", keySeparator);
        parameters.put("time_field", timeField);
        parameters.put("time_zone", timeZone);
        parameters.values().removeIf(Objects::isNull);
        try {
            return LogFormat.fromParameters(parameters);
        } catch (IllegalArgumentException e) {
            String message = PARAMETER_NAME
                    .matcher(String.valueOf(e.getMessage()))
                    .replaceAll(name ->
                            "--" + name.group().replace("key_part", "key").replace('_', '-'));
            throw new ParameterException(spec.commandLine(), message, e);
        }
    }
}
