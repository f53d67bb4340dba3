package io.edgetopk.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

class MainTest {
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();
    private final SampleCommand sample = new SampleCommand();

    @TempDir
    private Path directory;

    @Command(name = "sample")
    static final class SampleCommand implements Callable<Integer> {
        @Option(names = "--node-id", required = true)
        String nodeId;

        @Option(names = "--peers", split = ",")
        List<String> peers;

        @Option(names = "--key-separator")
        String separator;

        @Option(names = "--log-format")
        String logFormat;

        @Option(names = "--label", split = ",")
        Map<String, String> labels;

        @Option(names = "--verbose")
        boolean verbose;

        Exception failure;

        @Override
        public Integer call() throws Exception {
            if (failure != null) {
                throw failure;
            }
            return 0;
        }
    }

    @Test
    void flagOverridesEnvironmentWhichOverridesConfigFile() throws IOException {
        String config = writeConfig("node-id=file");
        Map<String, String> environment = Map.of("EDGETOPK_NODE_ID", "variable");

        assertThat(execute(environment, "sample", "--config", config, "--node-id", "flag"))
                .isZero();
        assertThat(sample.nodeId).isEqualTo("flag");
        assertThat(execute(environment, "sample", "--config", config)).isZero();
        assertThat(sample.nodeId).isEqualTo("variable");
        assertThat(execute(Map.of(), "sample", "--config", config)).isZero();
        assertThat(sample.nodeId).isEqualTo("file");
    }

    @Test
    void switchStaysOnWhenTheEnvironmentOrTheConfigFileAlsoSetsIt() throws IOException {
        String config = writeConfig("node-id=s1\nverbose=true");

        assertThat(execute(Map.of(), "sample", "--config", config, "--verbose")).isZero();
        assertThat(sample.verbose).isTrue();
        assertThat(execute(Map.of(), "sample", "--config", config, "--verbose=false"))
                .isZero();
        assertThat(sample.verbose).isFalse();
        assertThat(execute(Map.of("EDGETOPK_VERBOSE", "true"), "sample", "--node-id=s1", "--verbose"))
                .isZero();
        assertThat(sample.verbose).isTrue();
    }

    @Test
    void readsConfigFileWithByteOrderMarkCrlfAndSpaces() throws IOException {
        String config = writeConfig("\uFEFFnode-id = s1 \r\n\r\n# comment\r\nverbose=TRUE\r\npeers=a:1,b:2");

        assertThat(execute(Map.of("EDGETOPK_CONFIG", config), "sample")).isZero();

        assertThat(sample.nodeId).isEqualTo("s1");
        assertThat(sample.verbose).isTrue();
        assertThat(sample.peers).containsExactly("a:1", "b:2");
    }

    @Test
    void failsIfTheOutputCannotBeWritten() {
        var closedOutput = new PrintWriter(new StringWriter());
        closedOutput.close();

        int exitCode = Main.createCommandLine(Map.of())
                .setOut(closedOutput)
                .setErr(new PrintWriter(err))
                .execute("--version");

        assertThat(exitCode).isEqualTo(1);
        assertThat(err.toString()).contains("cannot write to standard output");
    }

    @Test
    void refusesUnknownNameInConfigFile() throws IOException {
        String config = writeConfig("node-id=s1\npeer=a:1\n");

        assertThat(execute(Map.of(), "sample", "--config", config)).isEqualTo(2);

        assertThat(err.toString()).hasLineCount(1).contains("'peer'", config);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-id=|   # separator", "node-id=s1\t; first", "node-id=\"s1\"", "node-id = 's1' "})
    void refusesTrailingCommentOrQuotesInConfigFile(String line) throws IOException {
        assertThat(execute(Map.of(), "sample", "--config", writeConfig("# a # b\n" + line)))
                .isEqualTo(2);

        assertThat(err.toString()).hasLineCount(1).contains("edgetopk.conf:2", "part of the value");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"node-id = #|#", "node-id=a#b|a#b", "node-id=a \\#b|a #b", "node-id=\"$a\" \"$b\"|\"$a\" \"$b\""})
    void keepsLiteralCommentCharactersAndQuotesInConfigFile(String line, String expected) throws IOException {
        assertThat(execute(Map.of(), "sample", "--config", writeConfig(line))).isZero();

        assertThat(sample.nodeId).isEqualTo(expected);
    }

    @Test
    void refusesRepeatedNameInConfigFileUnlessItHasOneValue() throws IOException {
        String config = writeConfig("node-id=s1\nlabel=region=eu\nlabel : tier=edge\n");
        assertThat(execute(Map.of(), "sample", "--config", config)).isEqualTo(2);
        assertThat(err.toString()).hasLineCount(1).contains(config, "'label' is set more than once");

        assertThat(execute(Map.of(), "sample", "--config", writeConfig("node-id=s1\nnode-id = s1 \n")))
                .isZero();
    }

    @Test
    void refusesTwoValuesOfOneLabel() {
        assertThat(execute(Map.of(), "sample", "--node-id=s1", "--label=a=1", "--label=b=1,a=2"))
                .isEqualTo(2);
        assertThat(execute(Map.of("EDGETOPK_LABEL", "a=1,a=2"), "sample", "--node-id=s1"))
                .isEqualTo(2);
        assertThat(err.toString().lines())
                .hasSize(2)
                .allMatch(line -> line.contains("--label sets 'a' more than once"));

        assertThat(execute(Map.of("EDGETOPK_LABEL", "a=2"), "sample", "--node-id=s1", "--label=a=1,b=1,a=1"))
                .isZero();
        assertThat(sample.labels).isEqualTo(Map.of("a", "1", "b", "1"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"\\u0020;' '", "\\t;'\t'", "'\\ ';' '", "'\\ |\\ ';' | '", "' ,';','"})
    void keepsEscapedWhitespaceOfASeparatorInConfigFile(String written, String expected) throws IOException {
        String config = writeConfig("key-separator=" + written + "\r\nlog-format=$a \t\r\nnode-id=s1");

        assertThat(execute(Map.of(), "sample", "--config", config)).isZero();

        assertThat(sample.separator).isEqualTo(expected);
        assertThat(sample.logFormat).isEqualTo("$a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"key-separator= ", "key-separator=, ", "key-separator = | \r", "key-separator=\t"})
    void refusesUnescapedWhitespaceAfterASeparator(String line) throws IOException {
        assertThat(execute(Map.of(), "sample", "--config", writeConfig("node-id=s1\n" + line)))
                .isEqualTo(2);

        assertThat(err.toString()).hasLineCount(1).contains("edgetopk.conf:2", "\\u0020");
    }

    @Test
    void keepsWhitespaceOfASeparatorInTheEnvironment() {
        assertThat(execute(Map.of("EDGETOPK_KEY_SEPARATOR", " | \r", "EDGETOPK_NODE_ID", " s1 "), "sample"))
                .isZero();

        assertThat(sample.separator).isEqualTo(" | ");
        assertThat(sample.nodeId).isEqualTo("s1");
    }

    @Test
    void keepsVariablesOfALogFormat() throws IOException {
        String format = "${request_time}s $a $$ $${b} ${sys:java.version} 100%";

        assertThat(execute(Map.of("EDGETOPK_LOG_FORMAT", format), "sample", "--node-id=s1"))
                .isZero();
        assertThat(sample.logFormat).isEqualTo(format);
        assertThat(execute(Map.of(), "sample", "--config", writeConfig("node-id=s1\nlog-format=" + format + ".")))
                .isZero();
        assertThat(sample.logFormat).isEqualTo(format + ".");
    }

    @Test
    void refusesTextThatTheLocaleCouldNotDecode() {
        assertThat(execute(Map.of(), "sample", "--node-id", "vid\uFFFDo")).isEqualTo(2);
        assertThat(execute(Map.of("EDGETOPK_NODE_ID", "vid\uFFFDo"), "sample")).isEqualTo(2);

        assertThat(err.toString().lines()).hasSize(2).allMatch(line -> line.contains("LC_ALL=C.UTF-8"));
    }

    @Test
    void refusesMissingConfigFile() {
        String config = directory.resolve("absent.conf").toString();

        assertThat(execute(Map.of(), "sample", "--node-id", "s1", "--config", config))
                .isEqualTo(2);

        assertThat(err.toString()).hasLineCount(1).contains(config, "no such file");
    }

    @Test
    void reportsMisspelledFlagInOneLine() {
        assertThat(execute(Map.of(), "sample", "--node-id", "s1", "--verbos")).isEqualTo(2);

        assertThat(err.toString())
                .hasLineCount(1)
                .startsWith("edgetopk sample: error:")
                .contains("--verbose?");
    }

    @Test
    void reportsFailureWithItsCausesInOneLine() {
        sample.failure = new ExecutionException(
                new IOException("cannot\nstart \u001b[2J", new UncheckedIOException(new NoSuchFileException("/a"))));

        assertThat(execute(Map.of(), "sample", "--node-id", "s1")).isEqualTo(1);

        assertThat(err.toString().strip())
                .isEqualTo("edgetopk sample: error: cannot start ?[2J: /a: no such file or directory");
    }

    @Test
    void namesTheCauseOfAFailureWhosePathIsInTheOuterMessage() {
        assertThat(ErrorReporter.describeFailure(new IOException("cannot ship /a", new NoSuchFileException("/a"))))
                .isEqualTo("cannot ship /a: /a: no such file or directory");
    }

    @ParameterizedTest
    @MethodSource("listCommands")
    void everyCommandHasHelp(String command) {
        assertThat(execute(Map.of(), (command + " --help").split(" "))).isZero();

        assertThat(out.toString()).startsWith("Usage: edgetopk " + command).doesNotContain("${");
        assertThat(err.toString()).isEmpty();
    }

    @Test
    void usageLineNamesTheRequiredOptions() {
        assertThat(execute(Map.of(), "cluster", "--help")).isZero();

        assertThat(out.toString().lines()).first().isEqualTo("Usage: edgetopk cluster --data-dir DIR [OPTIONS]");
    }

    @Test
    void clusterPassesOnArgumentsThatAreAlsoItsOwnOptions() {
        CommandLine.Model.CommandSpec cluster = Main.createCommandLine(Map.of("EDGETOPK_SITE_ARG", "--log-level=debug"))
                .parseArgs(
                        "cluster", "--data-dir=d", "--coordinator-arg=--exact-counts", "--coordinator-arg", "--config")
                .subcommand()
                .commandSpec();

        assertThat(cluster.findOption("--coordinator-arg").<List<String>>getValue())
                .containsExactly("--exact-counts", "--config");
        assertThat(cluster.findOption("--site-arg").<List<String>>getValue()).containsExactly("--log-level=debug");
    }

    static Stream<String> listCommands() {
        return listDescendants(Main.createCommandLine(Map.of()))
                .map(command -> command.getCommandSpec().qualifiedName().substring("edgetopk ".length()));
    }

    static Stream<CommandLine> listDescendants(CommandLine parent) {
        return parent.getSubcommands().values().stream()
                .flatMap(child -> Stream.concat(Stream.of(child), listDescendants(child)));
    }

    private int execute(Map<String, String> environment, String... args) {
        CommandLine commandLine = Main.createCommandLine(environment).addSubcommand(sample);
        return commandLine
                .setDefaultValueProvider(commandLine.getDefaultValueProvider())
                .setParameterExceptionHandler(commandLine.getParameterExceptionHandler())
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(args);
    }

    private String writeConfig(String text) throws IOException {
        return Files.writeString(directory.resolve("edgetopk.conf"), text).toString();
    }
}
