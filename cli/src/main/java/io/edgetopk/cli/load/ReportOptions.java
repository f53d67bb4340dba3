package io.edgetopk.cli.load;

import io.edgetopk.workload.history.AnalysisSettings;
import io.edgetopk.workload.history.LoadReport;
import io.edgetopk.workload.history.ReportText;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how a run is checked and reported. */
public final class ReportOptions {
    @Option(
            names = "--max-delay",
            paramLabel = "DURATION",
            description = "Fail if an event takes longer from ack to answer; 2s suits a run without faults."
                    + " Default: a late answer is a violation only if it does not flag the site as stale.")
    private @Nullable Duration maxDelay;

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            description = "Leave the start of the run out of the summary and --max-delay. Default: 0s.")
    private Duration warmup = AnalysisSettings.DEFAULT.warmup();

    @Option(
            names = "--report-interval",
            paramLabel = "DURATION",
            description = "Time covered by each row of the report. Default: 10s.")
    private Duration reportInterval = AnalysisSettings.DEFAULT.reportInterval();

    @Mixin
    private OutputOptions output = new OutputOptions();

    public AnalysisSettings createSettings(Duration clockSkew) {
        return new AnalysisSettings(warmup, reportInterval, maxDelay, clockSkew);
    }

    /** Prints {@code report}, and returns the exit code. */
    public int printReport(LoadReport report, PrintWriter out) throws IOException {
        List<String> lines = new ArrayList<>(ReportText.formatIntervals(report));
        lines.add("");
        lines.addAll(ReportText.formatSummary(report));
        output.printReport(report, lines, out);
        return OutputOptions.getExitCode(report.isPassed());
    }
}
