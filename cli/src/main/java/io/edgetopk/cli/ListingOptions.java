package io.edgetopk.cli;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The output format of a command that lists things. */
final class ListingOptions {
    enum Format {
        TABLE,
        JSON
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = "--output", paramLabel = "FORMAT", description = "table or json. Default: table.")
    private Format format = Format.TABLE;

    /** Prints {@code value} as one line of JSON, or calls {@code printTable}. */
    void printListing(Object value, Consumer<PrintWriter> printTable) {
        PrintWriter output = spec.commandLine().getOut();
        if (format == Format.JSON) {
            output.println(formatJson(value));
        } else {
            printTable.accept(output);
        }
    }

    /** The result is ASCII without control characters, so that it is safe in a terminal. */
    static String formatJson(Object value) {
        try {
            return Json.MAPPER
                    .writer()
                    .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                    .writeValueAsString(value)
                    .replace("\177", "\\u007F");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
