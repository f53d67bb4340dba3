package io.edgetopk.cli;

import static io.edgetopk.cli.ErrorReporter.describeFailure;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.edgetopk.cli.terminal.RankingDisplay;
import io.edgetopk.cli.terminal.RankingText;
import io.edgetopk.cli.terminal.Section;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "top", description = "Print the ranking, or watch it.")
final class TopCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(TopCommand.class);
    private static final long REACHABLE_POLL_INTERVAL_MS = 1000;

    enum Output {
        TABLE,
        JSON,
        CSV
    }

    @Spec
    private CommandSpec spec;

    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions(Duration.ofSeconds(5));

    @Option(
            names = "--watch",
            description = "Show each new version: full screen in a terminal, else one after another.")
    private boolean watch;

    @Option(names = "--output", paramLabel = "FORMAT", description = "table, json or csv. Default: table.")
    private Output output = Output.TABLE;

    @Option(names = "--limit", paramLabel = "N", description = "Show the first N keys. Default: all k.")
    private int limit = Integer.MAX_VALUE;

    @Option(names = "--reachable", description = "Show the ranking over reachable sites only.")
    private boolean reachable;

    @Override
    public Integer call() throws IOException {
        if (limit < 1) {
            throw new ParameterException(spec.commandLine(), "--limit=" + limit + " must be at least 1");
        }
        PrintWriter out = spec.commandLine().getOut();
        // Also with --watch, so that a wrong URL or token is an error and not an endless retry.
        TopK answer = readAnswer(new TopKReader(
                coordinators.getUrls(), coordinators.createBuilder().build()));
        if (output == Output.CSV) {
            out.println(RankingText.CSV_HEADER);
        }
        if (!watch) {
            printAnswer(out, answer.limitRanking(limit));
            if (out.checkError()) {
                throw new IOException("cannot write to standard output");
            }
        } else if (output == Output.TABLE) {
            try (var display = RankingDisplay.open(out, limit, Thread.currentThread()::interrupt)) {
                watchAnswers(
                        out,
                        next -> display.showSections(List.of(new Section("All sites", next, true))),
                        failure -> display.showConnectionError(describeFailure(failure)));
            }
        } else {
            watchAnswers(
                    out, next -> printAnswer(out, next), failure -> LOG.warn("Retrying: {}", describeFailure(failure)));
        }
        return 0;
    }

    /** Returns when the user quits or the reader of {@code out} has closed it. */
    private void watchAnswers(PrintWriter out, Consumer<TopK> answerListener, Consumer<IOException> retryListener)
            throws IOException {
        ClientOptions options = coordinators
                .createBuilder()
                .retryTimeout(ClientOptions.UNLIMITED)
                .retryListener(retryListener)
                .build();
        var reader = new TopKReader(coordinators.getUrls(), options);
        Consumer<TopK> listener = answer -> {
            answerListener.accept(answer.limitRanking(limit));
            if (out.checkError()) {
                Thread.currentThread().interrupt();
            }
        };
        try {
            if (reachable) {
                pollReachable(reader, listener);
            } else {
                reader.streamTopK(listener);
            }
        } catch (IOException e) {
            if (!Thread.interrupted()) {
                throw e;
            }
        } catch (InterruptedException e) {
            LOG.debug("Stopped watching");
        }
    }

    private static void pollReachable(TopKReader reader, Consumer<TopK> listener)
            throws IOException, InterruptedException {
        for (long shownVersion = -1; ; Thread.sleep(REACHABLE_POLL_INTERVAL_MS)) {
            TopK answer = reader.getReachableTopK();
            if (answer.version() > shownVersion) {
                shownVersion = answer.version();
                listener.accept(answer);
            }
        }
    }

    private TopK readAnswer(TopKReader reader) throws IOException {
        return reachable ? reader.getReachableTopK() : reader.getTopK();
    }

    private void printAnswer(PrintWriter out, TopK answer) {
        List<String> lines = switch (output) {
            case TABLE -> RankingText.formatTables(List.of(new Section("All sites", answer, true)), limit);
            case JSON -> List.of(formatJson(answer));
            case CSV -> {
                RankingText.formatWarnings(answer).forEach(LOG::warn); // CSV has no field for them.
                yield RankingText.formatCsvRows(answer);
            }
        };
        lines.forEach(line -> out.append(line).append('\n'));
        out.flush();
    }

    /** The output is ASCII without control characters, so that it is safe in a terminal. */
    private static String formatJson(TopK answer) {
        try {
            return Json.MAPPER
                    .writer()
                    .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                    .writeValueAsString(answer)
                    .replace("\177", "\\u007F");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
