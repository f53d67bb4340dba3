package io.edgetopk.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Supplies the options that are absent from the command line. For {@code --data-dir}, the environment variable
 * {@code EDGETOPK_DATA_DIR} comes first, then the property {@code data-dir} of the config file.
 */
final class OptionDefaults implements IDefaultValueProvider {
    static final String CONFIG_OPTION = "--config";
    static final String VARIABLE_PREFIX = "EDGETOPK_";

    /** The options in whose values whitespace at either end counts. */
    private static final Set<String> FREE_TEXT_OPTIONS =
            Set.of("--key-separator", "--separator", "--where", "--log-format", "--header");

    private final Map<String, String> environment;
    private final Supplier<@Nullable Path> configFlag;
    private @Nullable Path loadedFile;
    private Properties loadedProperties = new Properties();

    OptionDefaults(Map<String, String> environment, Supplier<@Nullable Path> configFlag) {
        this.environment = environment;
        this.configFlag = configFlag;
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        CommandLine command = option.command().commandLine();
        String value = getVariable(command, option.longestName());
        if (value == null) {
            value = loadConfig(command).getProperty(option.longestName().replaceFirst("^-+", ""));
        }
        if (value == null) {
            return null;
        }
        String text = FREE_TEXT_OPTIONS.contains(option.longestName())
                ? value.replaceFirst("[\\r\\n]+\\z", "")
                : value.strip();
        return text.replace("$", "$$"); // picocli replaces ${name} in a default value, and $$ with $.
    }

    /** picocli sets a switch to the negation of its default, so a default of true would turn the switch off. */
    static void enableGivenSwitches(ParseResult parseResult) {
        for (CommandLine command : parseResult.asCommandLineList()) {
            for (OptionSpec option : command.getParseResult().matchedOptions()) {
                if (option.typeInfo().isBoolean() && parseResult.originalArgs().contains(option.longestName())) {
                    option.setValue(true);
                }
            }
        }
    }

    /** Refuses a config file with a name that is no option of {@code commands}, so that a typo is not ignored. */
    void checkConfigNames(List<CommandLine> commands) {
        CommandLine last = commands.get(commands.size() - 1);
        for (String name : new TreeSet<>(loadConfig(last).stringPropertyNames())) {
            if (commands.stream()
                    .noneMatch(command -> command.getCommandSpec().optionsMap().containsKey("--" + name))) {
                throw new ParameterException(last, "Unknown option '" + name + "' in config file " + loadedFile);
            }
        }
    }

    private @Nullable String getVariable(CommandLine command, String optionName) {
        String suffix = optionName.replaceFirst("^-+", "").replace('-', '_').toUpperCase(Locale.ROOT);
        String value = environment.get(VARIABLE_PREFIX + suffix);
        if (value != null) {
            ArgumentChecks.checkVariableEncoding(command, VARIABLE_PREFIX + suffix, value);
        }
        return value == null || value.isEmpty() ? null : value;
    }

    private Properties loadConfig(CommandLine command) {
        Path file = configFlag.get();
        String variable = getVariable(command, CONFIG_OPTION);
        if (file == null && variable != null) {
            file = Path.of(variable);
        }
        if (file != null && !file.equals(loadedFile)) {
            try {
                loadedProperties = ConfigFiles.readProperties(file);
            } catch (IOException e) {
                throw new ParameterException(command, "Invalid --config: " + ErrorReporter.describeFailure(e), e);
            }
            loadedFile = file;
        }
        return loadedProperties;
    }
}
