package io.edgetopk.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Refuses arguments that would not reach their command as they were given. */
final class ArgumentChecks {
    private static final String REPLACEMENT_CHARACTER = "\uFFFD";

    private ArgumentChecks() {}

    /** The JVM replaces each byte that the locale's charset cannot decode. */
    static void checkArgumentEncoding(CommandLine command, List<String> arguments) {
        for (String argument : arguments) {
            if (argument.contains(REPLACEMENT_CHARACTER) && !isOnCommandLine(argument)) {
                throw createError(command, "argument '" + argument + "'");
            }
        }
    }

    static void checkVariableEncoding(CommandLine command, String name, String value) {
        if (value.contains(REPLACEMENT_CHARACTER)) {
            throw createError(command, "variable " + name);
        }
    }

    /** picocli would keep only the last value of a name in an option such as {@code --label}. */
    static void checkMapKeys(CommandLine command) {
        for (OptionSpec option : command.getCommandSpec().options()) {
            if (option.typeInfo().isMap()) {
                String defaultValue = option.defaultValueString(false);
                boolean isGiven = command.getParseResult().hasMatchedOption(option);
                Map<String, String> entriesByKey = new HashMap<>();
                String entries = isGiven ? String.join(",", option.originalStringValues()) : defaultValue;
                for (String entry : entries.split(",", -1)) {
                    String key = entry.split("=", 2)[0];
                    if (!entriesByKey.computeIfAbsent(key, unused -> entry).equals(entry)) {
                        throw new ParameterException(
                                command, option.longestName() + " sets '" + key + "' more than once");
                    }
                }
            }
        }
    }

    /** A key can contain U+FFFD itself. Only the original bytes tell, and only Linux has them. */
    private static boolean isOnCommandLine(String argument) {
        try {
            return Files.readString(Path.of("/proc/self/cmdline")).contains(argument);
        } catch (IOException missingOrNotUtf8) {
            return false;
        }
    }

    private static ParameterException createError(CommandLine command, String subject) {
        return new ParameterException(
                command,
                subject + " is not valid text in the locale's charset, " + System.getProperty("native.encoding")
                        + "; pass UTF-8, with a locale such as LC_ALL=C.UTF-8");
    }
}
