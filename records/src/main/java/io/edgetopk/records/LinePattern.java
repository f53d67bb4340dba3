package io.edgetopk.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An nginx {@code log_format} string, split into its variables and the literal texts around them.
 *
 * @param literals the text before each variable, and then the text after the last
 */
record LinePattern(List<String> variables, List<String> literals) {
    /** Stands for {@code $uri$is_args$args} in a log in which nginx writes nothing for an unset variable. */
    static final String URI_WITH_ARGS = "uri_with_args";

    /** The same under nginx's default escaping, which writes {@code -} for an unset {@code $args}. */
    static final String URI_WITH_ARGS_OR_DASH = "uri_with_args_or_dash";

    private static final Pattern URI_AND_ARGS = Pattern.compile(
            "\\$\\{?(?:document_)?uri}?\\$\\{?is_args}?\\$(?:\\{(?:args|query_string)}|(?:args|query_string)\\b)");
    private static final Pattern VARIABLE = Pattern.compile("\\$(?:\\{(\\w+)}|(\\w+))");

    /** They only add empty lines to a log. */
    private static final Pattern OUTER_LINE_BREAKS =
            Pattern.compile("^(?:\\\\[rn]|[\\r\\n])++|(?:\\\\[rn]|[\\r\\n])++\\z");
    /** A comment, the end of a directive, or a string in single quotes, in double quotes or without any. */
    private static final Pattern TOKEN =
            Pattern.compile("(?s)#[^\\n]*|(;)|'((?:[^'\\\\]|\\\\.)*+)'|\"((?:[^\"\\\\]|\\\\.)*+)\"|([^\\s;]+)");

    private static final Set<String> VARIABLES_WITH_SPACES = Set.of("request", "http_user_agent", "http_cookie");
    private static final Set<String> DECODED_URI_VARIABLES =
            Set.of("uri", "document_uri", URI_WITH_ARGS, URI_WITH_ARGS_OR_DASH);

    /** Accepts the string itself, or the whole directive as it stands in nginx.conf. */
    static LinePattern parse(String logFormat) {
        List<String> tokens = splitDirective(logFormat);
        boolean isDirective = tokens.size() > 2 && tokens.get(0).equals("log_format");
        String escape = isDirective && tokens.get(2).startsWith("escape=") ? tokens.get(2) : "";
        String text = logFormat;
        if (isDirective || logFormat.strip().startsWith("'")) {
            text = String.join("", tokens.subList(isDirective ? (escape.isEmpty() ? 2 : 3) : 0, tokens.size()));
        }
        text = OUTER_LINE_BREAKS.matcher(text).replaceAll("");
        String uriVariable = escape.matches("escape=(json|none)") ? URI_WITH_ARGS : URI_WITH_ARGS_OR_DASH;
        text = URI_AND_ARGS
                .matcher(text.replaceAll("\\\\([\"'])", "$1").replace("\\t", "\t"))
                .replaceAll("\\${" + uriVariable + "}");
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

    /** Returns true if a line normally ends with several words: those of a user agent, or fields that the format omits. */
    boolean endsWithWords() {
        String lastLiteral = literals.get(variables.size());
        return lastLiteral.isEmpty()
                ? VARIABLES_WITH_SPACES.contains(variables.get(variables.size() - 1))
                : lastLiteral.endsWith(" ");
    }

    /** Returns true if a line can start like a wrapper, as it does if the format describes the wrapper too. */
    boolean canStartLikeWrapper() {
        String literal = literals.get(0);
        if (!literal.isEmpty()) {
            return !literal.startsWith("[") && !literal.startsWith("\"");
        }
        return switch (ColumnSyntax.forColumn(this, 0)) {
            case ADDRESS, FORWARDED_FOR, HOST, SERVER_NAME, NUMBER, STATUS, METHOD, SCHEME, TARGET, DECODED_URI ->
                false;
            default -> true;
        };
    }

    boolean isFollowedBySpace(int column) {
        return literals.get(column + 1).equals(" ");
    }

    boolean isDecodedUri(int column) {
        return DECODED_URI_VARIABLES.contains(variables.get(column));
    }

    boolean isQuoted(int column) {
        return literals.get(column).endsWith("\"") && literals.get(column + 1).startsWith("\"");
    }

    /** A path starts with a slash, so it can follow another variable directly, as in {@code $host$request_uri}. */
    private static void checkDelimiter(String variable, String delimiter, String nextVariable) {
        boolean isPath = nextVariable.equals("request_uri") || DECODED_URI_VARIABLES.contains(nextVariable);
        if (delimiter.isEmpty() ? !isPath : isAmbiguous(variable, delimiter)) {
            throw new IllegalArgumentException("log_format does not show where $" + variable + " ends and $"
                    + nextVariable + " starts; put $" + variable + " in quotes");
        }
    }

    private static boolean isAmbiguous(String variable, String delimiter) {
        return delimiter.equals(" ") && VARIABLES_WITH_SPACES.contains(variable);
    }

    /** Returns the strings before the first semicolon, as nginx.conf's syntax divides them. */
    private static List<String> splitDirective(String text) {
        List<String> tokens = new ArrayList<>();
        for (Matcher token = TOKEN.matcher(text); token.find() && token.group(1) == null; ) {
            Stream.of(token.group(2), token.group(3), token.group(4))
                    .filter(Objects::nonNull)
                    .forEach(tokens::add);
        }
        return tokens;
    }
}
