package io.edgetopk.cli.load;

import io.edgetopk.cli.terminal.TerminalText;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The format in which a report is printed. */
public final class OutputOptions {
    enum Format {
        TEXT,
        JSON
    }

    @Option(names = "--output", paramLabel = "FORMAT", description = "text or json. Default: text.")
    private Format format = Format.TEXT;

    /** Prints {@code report} as JSON, or its text form {@code lines}. */
    public void printReport(Object report, List<String> lines, PrintWriter out) throws IOException {
        if (format == Format.JSON) {
            out.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report));
            out.flush();
        } else {
            printLines(lines, out);
        }
    }

    static void printLines(List<String> lines, PrintWriter out) {
        lines.forEach(line -> out.println(TerminalText.escape(line)));
        out.flush();
    }

    public static int getExitCode(boolean isPassed) {
        return isPassed ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
