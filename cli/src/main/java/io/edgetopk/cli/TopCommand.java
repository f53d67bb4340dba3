package io.edgetopk.cli;

import static io.edgetopk.cli.ErrorReporter.describeFailure;

import io.edgetopk.cli.terminal.RankingCsv;
import io.edgetopk.cli.terminal.RankingDisplay;
import io.edgetopk.cli.terminal.RankingText;
import io.edgetopk.cli.terminal.Section;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(name = "top", description = "Print a ranking's current view, or watch it.")
final class TopCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(TopCommand.class);

    /** The reachable ranking and the prefix have no stream. */
    private static final long POLL_INTERVAL_MS = 500;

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

    @Option(names = "--ranking", paramLabel = "NAME", description = "The ranking to show. Default: default.")
    private String rankingName = RankingDefinition.DEFAULT_NAME;

    @Option(names = "--reachable", description = "Show the ranking over reachable sites only.")
    private boolean reachable;

    @Option(
            names = "--prefix",
            description = "Show the leading ranks that are proved now, also while the rest is blocked.")
    private boolean prefix;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description =
                    "Show the last stored answer at or before this time, such as 2027-01-08T10:00:00Z, or 10m for that long ago.")
    private @Nullable Instant time;

    @Option(
            names = "--period",
            paramLabel = "TIME|last",
            description =
                    "Show the final answer of the calendar period that contains this time, or of the last one that has ended.")
    private @Nullable String period;

    /** The ranking's entry in the list of rankings, as last read. */
    private RankingList.@Nullable Ranking summary;

    @Override
    public Integer call() throws IOException {
        if (limit < 1) {
            throw new ParameterException(spec.commandLine(), "--limit=" + limit + " must be at least 1");
        }
        boolean isPast = time != null || period != null;
        if ((reachable && prefix) || (time != null && period != null) || (isPast && (reachable || prefix || watch))) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--reachable, --prefix, --at and --period exclude each other, and the last two exclude --watch");
        }
        PrintWriter out = spec.commandLine().getOut();
        var reader = createReader(coordinators.createBuilder().build());
        if (period != null) {
            printLines(
                    out,
                    formatPeriod(reader, reader.getPeriod(parsePeriod(period)).limitRanking(limit)));
            return 0;
        }
        // Also with --watch, so that a wrong URL or token is an error and not an endless retry.
        TopK answer = readAnswer(reader);
        if (output == Output.CSV) {
            out.println(RankingCsv.HEADER);
        }
        if (time != null && output == Output.TABLE) {
            out.println("HISTORY  This is a stored answer, with the status that it had then.");
        }
        if (!watch) {
            explainScope(reader, answer).forEach(out::println);
            printAnswer(out, reader, answer);
        } else if (output == Output.TABLE) {
            try (var display = RankingDisplay.open(out, limit, Thread.currentThread()::interrupt)) {
                watchAnswers(
                        out,
                        next -> {
                            display.showNotes(explainScope(reader, next));
                            display.showSections(List.of(createSection(reader, next)));
                        },
                        failure -> display.showConnectionError(describeFailure(failure)));
            }
        } else {
            watchAnswers(
                    out,
                    next -> printAnswer(out, reader, next),
                    failure -> LOG.warn("Retrying: {}", describeFailure(failure)));
        }
        return 0;
    }

    /** A table names only a few sites, while JSON and CSV have them all. */
    private TopKReader createReader(ClientOptions options) {
        var reader = new TopKReader(coordinators.getUrls(), options, rankingName);
        return output == Output.TABLE ? reader.withSiteSummary() : reader;
    }

    /** Returns when the user quits or the reader of {@code out} has closed it. */
    private void watchAnswers(PrintWriter out, Consumer<TopK> answerListener, Consumer<IOException> retryListener)
            throws IOException {
        ClientOptions options = coordinators
                .createBuilder()
                .retryTimeout(ClientOptions.UNLIMITED)
                .retryListener(retryListener)
                .build();
        var reader = createReader(options);
        Thread watcher = Thread.currentThread();
        Consumer<TopK> listener = answer -> {
            answerListener.accept(answer.limitRanking(limit));
            if (out.checkError()) {
                watcher.interrupt();
            }
        };
        try {
            if (reachable || prefix) {
                pollAnswers(reader, listener);
            } else if (output == Output.TABLE) {
                reader.streamCurrentWithRates(listener);
            } else {
                reader.streamCurrent(listener);
            }
        } catch (IOException e) {
            if (!Thread.interrupted()) {
                throw e;
            }
        } catch (InterruptedException e) {
            LOG.debug("Stopped watching");
        }
    }

    private void pollAnswers(TopKReader reader, Consumer<TopK> listener) throws IOException, InterruptedException {
        for (long shownVersion = -1; ; Thread.sleep(POLL_INTERVAL_MS)) {
            TopK answer = readAnswer(reader);
            if (answer.version() > shownVersion) {
                shownVersion = answer.version();
                listener.accept(answer);
            }
        }
    }

    private TopK readAnswer(TopKReader reader) throws IOException {
        if (time != null) {
            return reader.getTopKAt(time);
        }
        return reachable ? reader.getReachableTopK() : prefix ? reader.getPrefix() : reader.getCurrent();
    }

    /** Returns why the table is only a prefix, which the main answer states. Missing sites explain themselves. */
    private List<String> explainScope(TopKReader reader, TopK answer) {
        if (output != Output.TABLE || time != null || answer.scope() != TopK.Scope.PREFIX) {
            return List.of();
        }
        try {
            TopK complete = reader.getTopK();
            return complete.status() == TopK.Status.BLOCKED
                    ? List.of("The complete ranking is blocked: " + RankingText.explainBlockage(complete))
                    : List.of();
        } catch (IOException e) {
            return List.of("The complete ranking cannot be read: " + describeFailure(e));
        }
    }

    /** Reads the summary again for an empty answer, and for a ranking that was created again. */
    private Section createSection(TopKReader reader, TopK answer) {
        if (summary == null || answer.ranking().isEmpty() || !Objects.equals(summary.createdAt(), answer.createdAt())) {
            try {
                summary = reader.listRankings().rankings().stream()
                        .filter(ranking -> ranking.name().equals(rankingName))
                        .findAny()
                        .orElse(null);
            } catch (IOException e) {
                LOG.debug("The answer is shown without its definition", e);
                summary = null;
            }
        }
        return new Section(rankingName, answer, summary);
    }

    /** Returns an empty text if the definition is unknown. */
    private static String getUnit(Section section) {
        return section.summary() == null ? "" : Objects.requireNonNullElse(section.getWeightField(), "events");
    }

    private void printAnswer(PrintWriter out, TopKReader reader, TopK fullAnswer) {
        TopK answer = fullAnswer.limitRanking(limit);
        List<String> lines = switch (output) {
            case TABLE -> RankingText.formatTables(List.of(createSection(reader, answer)), limit);
            case JSON -> List.of(ListingOptions.formatJson(answer));
            case CSV -> {
                RankingText.formatWarnings(answer).forEach(LOG::warn); // An empty ranking has no row for them.
                Section section = createSection(reader, answer);
                if (answer.ranking().isEmpty() && !watch) {
                    LOG.warn("{}", RankingText.explainEmptyRanking(section));
                }
                TopK.Scope requested = reachable ? TopK.Scope.REACHABLE : prefix ? TopK.Scope.PREFIX : TopK.Scope.ALL;
                yield RankingCsv.formatRows(
                        rankingName, getUnit(section), Objects.requireNonNullElse(answer.scope(), requested), answer);
            }
        };
        printLines(out, lines);
    }

    private @Nullable Instant parsePeriod(String text) {
        try {
            return text.equalsIgnoreCase("last") ? null : Main.parseTime(text);
        } catch (TypeConversionException e) {
            throw new ParameterException(spec.commandLine(), "--period must be last or a time: " + e.getMessage());
        }
    }

    private List<String> formatPeriod(TopKReader reader, PeriodAnswer period) {
        return switch (output) {
            case TABLE ->
                Stream.concat(
                                Stream.of(RankingText.describePeriod(period)),
                                RankingText.formatTables(List.of(createSection(reader, period.answer())), limit)
                                        .stream())
                        .toList();
            case JSON -> List.of(ListingOptions.formatJson(period));
            case CSV -> {
                if (!period.isFinal()) {
                    LOG.warn("{}", RankingText.describePeriod(period));
                }
                yield Stream.concat(
                                Stream.of(RankingCsv.HEADER),
                                RankingCsv.formatRows(
                                        rankingName, getUnit(createSection(reader, period.answer())), period)
                                        .stream())
                        .toList();
            }
        };
    }

    private static void printLines(PrintWriter out, List<String> lines) {
        lines.forEach(line -> out.append(line).append('\n'));
        out.flush();
    }
}
