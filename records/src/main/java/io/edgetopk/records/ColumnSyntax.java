package io.edgetopk.records;

import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/** The values that an nginx variable can have. They show which column of a line contains a surplus delimiter. */
enum ColumnSyntax {
    STATUS("\\d{3}", "-?\\d{0,3}"),
    NUMBER(Fragments.NUMBER),
    NUMBER_LIST(Fragments.NUMBER + "(?:(?:, | : )" + Fragments.NUMBER + ")*+"),
    WORD(Fragments.WORD),
    WORD_LIST(Fragments.WORD_LIST),
    FORWARDED_FOR(Fragments.WORD_LIST, ".*"),
    SCHEME("[a-z]++", "[\\w-]*+"),
    HOST(Fragments.HOST, "\\S*+"),
    SERVER_NAME("~(?:[^\\s|,;(]++|\\([^\\s)]*+\\))*+|" + Fragments.HOST, "\\S*+"),
    METHOD("[A-Z][A-Z_-]*+", Fragments.WORD),
    PROTOCOL("HTTP/[\\d.]++", Fragments.WORD),
    ADDRESS("[\\da-f]*+:[\\da-f:.]++|[\\d.]{7,15}+|unix:", Fragments.WORD),
    ISO_TIME("\\d{4}-\\d\\d-\\d\\dT[\\d:.+Z-]++", Fragments.WORD),
    LOCAL_TIME(Fragments.WORD + "(?: [+-]\\d{4})?"),
    REQUEST("\\S++ \\S++ HTTP/[\\d.]++", ".*"),
    TARGET("(?:/|[a-z]++://)\\S*+", "(?:/|[a-z]++://).*|[^\\s|,;]*:\\d++|[-*]?"),
    DECODED_URI("/.*", ".*"),
    /** In {@code $uri?$args}, a question mark before {@code name=} usually starts the query. */
    DECODED_URI_BEFORE_QUERY("/(?:[^?]++|\\?(?![^ ?=]*+=))*+", ".*"),
    /** A final {@code ?-} is usually the delimiter of {@code $uri?$args} and an unset query. */
    QUERY("(?:[^ ?]++|\\?(?!-(?:[\\s\"|,;]|$)))*+", ".*"),
    REFERER("[a-z-]++://\\S*+|-?", ".*"),
    CONTENT_TYPE("[\\w.+-]++/[\\w.+-]++(?:; ?[\\w-]++=[^\\s|,;]*+)*+|-?", ".*"),
    TEXT_WITHOUT_SPACES("[^ ]*+", ".*"),
    TEXT(".*");

    private static final Set<ColumnSyntax> SINGLE_WORDS =
            EnumSet.of(STATUS, NUMBER, WORD, SCHEME, HOST, METHOD, PROTOCOL, ADDRESS, ISO_TIME, LOCAL_TIME);
    /** Words can shift through these columns without becoming impossible. */
    private static final Set<ColumnSyntax> ARBITRARY_WORDS =
            EnumSet.of(WORD, WORD_LIST, FORWARDED_FOR, HOST, SERVER_NAME, QUERY, REFERER, CONTENT_TYPE, TEXT);

    private static final Pattern WORD_DELIMITER = Pattern.compile("[\\s|,;]");

    private static final class Fragments {
        static final String NUMBER = "[\\d.+-]*+";
        static final String WORD = "[^\\s|,;]*+";
        static final String HOST = "[^\\s|,;/()]*+";
        static final String WORD_LIST = WORD + "(?:(?:, ?| : )" + WORD + ")*+";
    }

    /** The values of an ordinary request. The first match of each pattern must be its longest. */
    final Pattern usual;

    /** Also those of an invalid request, or of another server. */
    final Pattern possible;

    ColumnSyntax(String regex) {
        this(regex, regex);
    }

    ColumnSyntax(String usualRegex, String possibleRegex) {
        usual = Pattern.compile(usualRegex, Pattern.DOTALL);
        possible = Pattern.compile(possibleRegex, Pattern.DOTALL);
    }

    /** Returns true if the value of {@code column} always ends at the first occurrence of the next literal. */
    static boolean endsAtFirstDelimiter(LinePattern pattern, int column) {
        return pattern.isQuoted(column)
                || (SINGLE_WORDS.contains(forColumn(pattern, column))
                        && WORD_DELIMITER
                                .matcher(pattern.literals().get(column + 1))
                                .find());
    }

    /** Returns true if a value is never free text, so that text after it and a delimiter is another field. */
    boolean allowsAppendedFields() {
        return SINGLE_WORDS.contains(this) || this == SERVER_NAME || this == NUMBER_LIST || this == WORD_LIST;
    }

    static ColumnSyntax forColumn(LinePattern pattern, int column) {
        if (pattern.isQuoted(column)) {
            return TEXT;
        } else if (pattern.isDecodedUri(column)) {
            return pattern.literals().get(column + 1).equals("?") ? DECODED_URI_BEFORE_QUERY : DECODED_URI;
        }
        ColumnSyntax syntax = findByName(pattern.variables().get(column));
        return syntax == TEXT
                        && pattern.endsWithWords()
                        && pattern.isFollowedBySpace(column)
                        && !competesWithUri(pattern, column)
                ? TEXT_WITHOUT_SPACES
                : syntax;
    }

    private static ColumnSyntax findByName(String name) {
        return switch (name) {
            case "status" -> STATUS;
            case "body_bytes_sent",
                    "bytes_sent",
                    "request_length",
                    "content_length",
                    "request_time",
                    "msec",
                    "duration_us",
                    "duration_ms",
                    "duration_s",
                    "connection",
                    "connection_requests",
                    "connection_time",
                    "gzip_ratio",
                    "pid",
                    "remote_port",
                    "server_port" -> NUMBER;
            case "upstream_status",
                    "upstream_connect_time",
                    "upstream_header_time",
                    "upstream_response_time",
                    "upstream_response_length",
                    "upstream_bytes_received",
                    "upstream_bytes_sent" -> NUMBER_LIST;
            case "host", "http_host", "hostname" -> HOST;
            case "server_name" -> SERVER_NAME;
            case "scheme" -> SCHEME;
            case "request_id", "request_completion", "pipe", "ssl_protocol", "ssl_cipher", "upstream_cache_status" ->
                WORD;
            case "upstream_addr" -> WORD_LIST;
            case "http_x_forwarded_for", "proxy_add_x_forwarded_for" -> FORWARDED_FOR;
            case "request_method" -> METHOD;
            case "server_protocol" -> PROTOCOL;
            case "remote_addr", "realip_remote_addr", "server_addr" -> ADDRESS;
            case "time_iso8601" -> ISO_TIME;
            case "time_local" -> LOCAL_TIME;
            case "request" -> REQUEST;
            case "request_uri" -> TARGET;
            case "http_referer" -> REFERER;
            case "args", "query_string" -> QUERY;
            case "content_type", "http_content_type", "sent_http_content_type", "upstream_http_content_type" ->
                CONTENT_TYPE;
            default -> TEXT;
        };
    }

    /** Returns true if a decoded URI would take the surplus words of {@code column}, because the next one takes none. */
    private static boolean competesWithUri(LinePattern pattern, int column) {
        int previous = column - 1;
        while (previous >= 0
                && !pattern.isDecodedUri(previous)
                && !pattern.isQuoted(previous)
                && ARBITRARY_WORDS.contains(findByName(pattern.variables().get(previous)))) {
            previous--;
        }
        return previous >= 0
                && pattern.isDecodedUri(previous)
                && column + 2 < pattern.variables().size()
                && (pattern.isQuoted(column + 1) || forColumn(pattern, column + 1) != TEXT_WITHOUT_SPACES);
    }
}
