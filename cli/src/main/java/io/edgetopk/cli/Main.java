package io.edgetopk.cli;

import io.edgetopk.cli.load.DemoCommand;
import io.edgetopk.cli.load.LoadCommand;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/**
 * The {@code edgetopk} program. Every command inherits the options of this class.
 *
 * <p>A command reports a failure by throwing: see {@link ErrorReporter}. It writes results to stdout, and logs to
 * stderr through SLF4J. The JVM exits when the command returns, so a server blocks until it is stopped.
 */
@Command(
        name = "edgetopk",
        description = "The exact, ordered, live top-k of keys counted at many remote sites.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        sortOptions = false,
        usageHelpAutoWidth = true,
        usageHelpWidth = 110)
public final class Main {
    /** In the order of the help text. */
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            CoordinatorCommand.class,
            SiteCommand.class,
            MirrorCommand.class,
            InitCommand.class,
            RankingsCommand.class,
            RecordsCommand.class,
            SitesCommand.class,
            TokensCommand.class,
            ReplicasCommand.class,
            MirrorsCommand.class,
            MergeCommand.class,
            CertsCommand.class,
            ShipCommand.class,
            TopCommand.class,
            CountCommand.class,
            QueryRunCommand.class,
            ExplainCommand.class,
            LoadCommand.class,
            CdsCommand.class,
            CompletionCommand.class);

    @Option(
            names = OptionDefaults.CONFIG_OPTION,
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "Read options from a file of name=value lines, such as data-dir=/srv/edgetopk."
                    + " A flag overrides the environment (EDGETOPK_DATA_DIR), which overrides this file.")
    private @Nullable Path configFile;

    @Option(
            names = "--log-level",
            paramLabel = "LEVEL",
            scope = ScopeType.INHERIT,
            description = "Lowest level logged to stderr: error, warn, info or debug. Default: info.")
    private Logging.Threshold logLevel = Logging.Threshold.INFO;

    private Main() {}

    public static void main(String[] args) {
        System.exit(createCommandLine(System.getenv(), args).execute(args));
    }

    /** Creates a parser that is fit for {@code args}, with option defaults taken from {@code environment}. */
    public static CommandLine createCommandLine(Map<String, String> environment, String... args) {
        return createCommandLine(selectCommands(args), environment);
    }

    /** Creates a parser for {@code commands}, with the common options, converters and error reports. */
    public static CommandLine createCommandLine(List<Class<?>> commands, Map<String, String> environment) {
        var main = new Main();
        var defaults = new OptionDefaults(environment, () -> main.configFile);
        var errorReporter = new ErrorReporter();
        var commandLine = new CommandLine(main);
        commands.forEach(commandLine::addSubcommand);
        var helpSections = new LinkedHashMap<>(commandLine.getHelpSectionMap());
        helpSections.put(UsageMessageSpec.SECTION_KEY_SYNOPSIS, new Synopsis());
        return commandLine
                .setHelpSectionMap(helpSections)
                // Unlike System.out, this writer does not depend on the locale, and reports a closed pipe.
                .setOut(new PrintWriter(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8))
                .registerConverter(URI.class, Main::parseUrl)
                .registerConverter(Instant.class, Main::parseTime)
                .registerConverter(Duration.class, new DurationConverter())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setDefaultValueProvider(defaults)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter)
                .setExecutionStrategy(parseResult -> {
                    ArgumentChecks.checkArgumentEncoding(commandLine, parseResult.originalArgs());
                    parseResult.asCommandLineList().forEach(ArgumentChecks::checkMapKeys);
                    defaults.checkConfigNames(parseResult.asCommandLineList());
                    OptionDefaults.enableGivenSwitches(parseResult);
                    Logging.setThreshold(main.logLevel);
                    int exitCode = new RunLast().execute(parseResult);
                    if (commandLine.getOut().checkError()) {
                        throw new CommandLine.ExecutionException(commandLine, "cannot write to standard output");
                    }
                    return exitCode;
                });
    }

    /** Modelling a command loads its classes, so only the named one is modelled, unless the output describes all. */
    private static List<Class<?>> selectCommands(String[] args) {
        return COMMANDS.stream()
                .filter(type -> args.length > 0 && type != CompletionCommand.class)
                .filter(type -> type.getAnnotation(Command.class).name().equals(args[0]))
                .findFirst()
                .<List<Class<?>>>map(List::of)
                .orElse(COMMANDS);
    }

    /** Takes an RFC 3339 time, or a duration with a unit for that long ago. */
    static Instant parseTime(String text) {
        if (text.matches("[0-9]+[smhd]")) {
            return Instant.now().minus(new DurationConverter().convert(text));
        }
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw new CommandLine.TypeConversionException("'" + text
                    + "' must be an RFC 3339 time with an offset, such as 2027-01-08T10:00:00Z, or an age such as 10m");
        }
    }

    private static URI parseUrl(String text) {
        if (!text.matches("(?i)https?://.+")) {
            throw new CommandLine.TypeConversionException("'" + text + "' must start with http:// or https://");
        }
        return URI.create(text);
    }

    /** Reads the version from the manifest of the runnable jar. */
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = Main.class.getPackage().getImplementationVersion();
            return new String[] {"edgetopk " + (version == null ? "(not packaged)" : version)};
        }
    }
}
