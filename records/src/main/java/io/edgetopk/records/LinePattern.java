package io.edgetopk.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An nginx {@code log_format} string, split into its variables and the literal texts around them.
 *
 * @param literals the text before each variable, and then the text after the last
 */
record LinePattern(List<String> variables, List<String> literals) {
    private static final Pattern VARIABLE = Pattern.compile("\\$(?:\\{(\\w+)}|(\\w+))");
    private static final Pattern DIRECTIVE_START = Pattern.compile("\\s*log_format\\s+\\S+\\s+(?:escape=\\w+\\s+)?");
    private static final Pattern QUOTED_STRING =
            Pattern.compile("(?s)'((?:[^'\\\\]|\\\\.)*+)'|\"((?:[^\"\\\\]|\\\\.)*+)\"");
    private static final Set<String> VARIABLES_WITH_SPACES = Set.of("request", "http_user_agent", "http_cookie");
    private static final Set<String> PATH_VARIABLES = Set.of("request_uri", "uri");

    /** Accepts the string itself, or the whole directive as it stands in nginx.conf. */
    static LinePattern parse(String logFormat) {
        String text = joinDirectiveStrings(logFormat)
                .replaceAll("\\\\([\"'])", "$1")
                .replace("\\t", "\t")
                .replace("$uri$is_args$args", "$request_uri");
        List<String> variables = new ArrayList<>();
        List<String> literals = new ArrayList<>();
        int literalStart = 0;
        for (Matcher matcher = VARIABLE.matcher(text); matcher.find(); literalStart = matcher.end()) {
            literals.add(text.substring(literalStart, matcher.start()));
            variables.add(matcher.group(matcher.group(1) != null ? 1 : 2));
        }
        literals.add(text.substring(literalStart));
        if (variables.isEmpty()) {
            throw new IllegalArgumentException(
                    "log_format='" + logFormat + "' has no $variable; in a shell, put it in single quotes");
        } else if (text.matches("(?s)\\s*\\{\\s*\".*")) {
            throw new IllegalArgumentException("log_format writes JSON; use format=json and key_field instead");
        }
        for (int index = 1; index < variables.size(); index++) {
            checkDelimiter(variables.get(index - 1), literals.get(index), variables.get(index));
        }
        return new LinePattern(variables, literals);
    }

    /** A path starts with a slash, so it can follow another variable directly, as in {@code $host$request_uri}. */
    private static void checkDelimiter(String variable, String delimiter, String nextVariable) {
        if (delimiter.isEmpty() ? !PATH_VARIABLES.contains(nextVariable) : isAmbiguous(variable, delimiter)) {
            throw new IllegalArgumentException("log_format does not show where $" + variable + " ends and $"
                    + nextVariable + " starts; put $" + variable + " in quotes");
        }
    }

    private static boolean isAmbiguous(String variable, String delimiter) {
        return delimiter.equals(" ") && VARIABLES_WITH_SPACES.contains(variable);
    }

    private static String joinDirectiveStrings(String logFormat) {
        Matcher directive = DIRECTIVE_START.matcher(logFormat);
        boolean isDirective = directive.lookingAt();
        if (!isDirective && !logFormat.strip().startsWith("'")) {
            return logFormat;
        }
        var text = new StringBuilder();
        Matcher string = QUOTED_STRING.matcher(logFormat).region(isDirective ? directive.end() : 0, logFormat.length());
        while (string.find()) {
            text.append(string.group(string.group(1) != null ? 1 : 2));
        }
        return text.toString();
    }
}
