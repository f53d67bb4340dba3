package io.edgetopk.client.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.format.AccessLogParser.KeyPart;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lines are written with one byte a character, so that they can hold invalid UTF-8. */
class KeyParserTest {
    private static final String TIME = "[07/Jan/2027:23:00:00 +0000]";
    private static final String COMBINED_LINE =
            "cdn.example:443 192.0.2.1 - ann " + TIME + " \"GET /a/b?c=d HTTP/1.1\" 200 12 \"-\" \"curl/8\"";

    /** An independent statement of the access-log grammar. Group 2 is the request line. */
    private static final Pattern REFERENCE_LINE =
            Pattern.compile("(?s)(?>(.*?)\\] \")((?:[^\"\\\\]|\\\\.)*+)\" [-0-9].*");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            192.0.2.1 - - TIME "GET /a?b=1 HTTP/1.0" 200 5                      | /a?b=1  | /a | MISSING_HOST
            2001:db8::1 - - TIME "GET /a HTTP/2.0" 304 - "-" "x" 0.003 "HIT"    | /a      | /a | MISSING_HOST
            proxy.example - jo doe TIME "POST /a HTTP/1.1" 200 5                | /a      | /a | MISSING_HOST
            192.0.2.1, 192.0.2.2 - - TIME "GET /a HTTP/1.1" 200 5               | /a      | /a | MISSING_HOST
            "192.0.2.1, ::1" - "" TIME "GET /a HTTP/1.1" 200 5                  | /a      | /a | MISSING_HOST
            h.example:443 192.0.2.1 - - TIME "GET /a?b HTTP/1.1" 200 5          | /a?b    | /a | h.example/a
            h.example 192.0.2.1, ::1 - - TIME "GET /a HTTP/1.1" 200 5           | /a      | /a | h.example/a
            [::1]:80 ::1 - - TIME "GET /a HTTP/1.1" 200 5                       | /a      | /a | [::1]/a
            ::1 - - TIME "GET http://h:81/a?b HTTP/1.1" 200 5           | http://h:81/a?b | /a | h/a
            ::1 - - TIME "GET http://h?b HTTP/1.1" 200 5                     | http://h?b | /  | h/
            h ::1 - - TIME "GET /a" 200 5                                       | /a      | /a | h/a
            h ::1 - - TIME "GET  /a b  HTTP/1.1" 400 5                          | /a b    | /a b | h/a b
            h ::1 - - TIME "GET /\\x22%20 HTTP/1.1" 200 5              | /\\x22%20 | /\\x22%20 | h/\\x22%20
            h ::1 - - TIME "GET /\\"\\\\" 200 5                        | /\\"\\\\  | /\\"\\\\  | h/\\"\\\\
            h ::1 - x] \\"GET /b TIME "GET /a HTTP/1.1" 401 5 "-" "unterminated | /a      | /a | h/a
            h ::1 - - TIME "OPTIONS * HTTP/1.1" 200 5                           | *       | *  | h*
            """)
    void findsTheKeyOfAnAccessLogLine(String template, String target, String path, String hostPath) {
        String line = template.replace("TIME", TIME);
        assertThat(parse(new AccessLogParser(KeyPart.TARGET), line)).isEqualTo(target);
        assertThat(parse(new AccessLogParser(KeyPart.PATH), line)).isEqualTo(path);
        assertThat(parse(new AccessLogParser(KeyPart.HOST_PATH), line)).isEqualTo(hostPath);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ::1 - - TIME "" 400 0 "-" "-"                 | EMPTY_REQUEST
            ::1 - - TIME "-" 408 -                        | EMPTY_REQUEST
            ::1 - - TIME "\\x16\\x03\\x01 \\x00" 400 157  | INVALID_REQUEST
            ::1 - - TIME "quit" 400 157                   | INVALID_REQUEST
            ::1 - - TIME "GET HTTP/1.1" 400 157           | INVALID_REQUEST
            ::1 - - TIME "GET /cut-short                  | NOT_AN_ACCESS_LOG_LINE
            ::1 - - TIME "GET /a HTTP/1.1"                | NOT_AN_ACCESS_LOG_LINE
            /just/a/key                                   | NOT_AN_ACCESS_LOG_LINE
            """)
    void rejectsAnAccessLogLineWithoutATarget(String template, String cause) {
        assertThat(parse(new AccessLogParser(KeyPart.TARGET), template.replace("TIME", TIME)))
                .isEqualTo(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"host": "h", "request": {"uri": "/a\\u00e9"}}                | h /aÃ©
            {"request.uri": 1.50, "x": [{"host": "no"}], "host": "h"}     | h 1.50
            {"host": "h", "request": {"uri": "/a", "agent": "ÿ"}}         | h /a
            {"host": "h", "request": {"uri": "/ÿ"}}                       | KEY_NOT_UTF8
            {"host": "h", "request": {"uri": "\\ud800"}}                  | KEY_NOT_UTF8
            {"host": "h", "request": {"uri": null}}                       | MISSING_FIELD
            {"host": "h", "uri": "/a"}                                    | MISSING_FIELD
            {"host": "h", "request": {"uri": "/a"}                        | INVALID_JSON
            {"host": "h", "request.uri": "/a"} {}                         | INVALID_JSON
            ["h"]                                                         | INVALID_JSON
            """)
    void joinsJsonFields(String line, String expected) {
        assertThat(parse(new JsonLineParser(List.of("host", "request.uri"), " "), line))
                .isEqualTo(expected);
    }

    @Test
    void rejectsJsonBeyondTheNestingLimit() {
        var parser = new JsonLineParser(List.of("key"), "");
        String format = "{\"key\":\"a\",\"b\":%s%s}";
        assertThat(parse(parser, format.formatted("[".repeat(63), "]".repeat(63))))
                .isEqualTo("a");
        assertThat(parse(parser, format.formatted("[".repeat(64), "]".repeat(64))))
                .isEqualTo("INVALID_JSON");
    }

    @Test
    void agreesWithTheReferenceGrammarOnMutatedAccessLogLines() {
        var random = new Random(1);
        var parser = new AccessLogParser(KeyPart.TARGET);
        for (int i = 0; i < 100_000; i++) {
            String line = mutate(COMBINED_LINE, random);
            assertThat(parse(parser, line)).as(line).isEqualTo(findReferenceTarget(line));
        }
    }

    @Test
    void readsNoByteOutsideAMutatedLine() {
        var random = new Random(2);
        String jsonLine = "{\"host\":\"h\",\"request\":{\"uri\":\"/a\\n\",\"n\":[1.5,null]}}";
        var jsonParser = new JsonLineParser(List.of("host", "request.uri"), "");
        for (int i = 0; i < 30_000; i++) {
            for (KeyPart part : KeyPart.values()) {
                assertIndependentOfContext(new AccessLogParser(part), mutate(COMBINED_LINE, random));
            }
            assertIndependentOfContext(jsonParser, mutate(jsonLine, random));
        }
    }

    private static void assertIndependentOfContext(KeyParser parser, String line) {
        String text = COMBINED_LINE + line + COMBINED_LINE;
        int start = COMBINED_LINE.length();
        assertThat(parse(parser, text, start, start + line.length())).as(line).isEqualTo(parse(parser, line));
    }

    private static String findReferenceTarget(String line) {
        Matcher fields = REFERENCE_LINE.matcher(line);
        if (!fields.matches() || !fields.group(1).contains("[")) {
            return "NOT_AN_ACCESS_LOG_LINE";
        } else if (fields.group(2).matches("-?")) {
            return "EMPTY_REQUEST";
        }
        String withoutProtocol = fields.group(2).replaceFirst(" HTTP/[^ ]*\\z", "");
        Matcher request = Pattern.compile("(?s)[A-Za-z_-]+ ++(.+?) *").matcher(withoutProtocol);
        return request.matches() ? request.group(1) : "INVALID_REQUEST";
    }

    private static String mutate(String line, Random random) {
        String alphabet = " \"\\[]-:/?,{}0aÿ\0\r";
        var text = new StringBuilder(line);
        for (int count = 1 + random.nextInt(6); count > 0 && !text.isEmpty(); count--) {
            int index = random.nextInt(text.length());
            if (random.nextBoolean()) {
                text.insert(index, alphabet.charAt(random.nextInt(alphabet.length())));
            } else {
                text.delete(index, index + 1 + random.nextInt(random.nextInt(10) == 0 ? 100 : 6));
            }
        }
        return text.toString();
    }

    private static String parse(KeyParser parser, String line) {
        return parse(parser, line, 0, line.length());
    }

    /** Returns the key, or the name of the rejection. */
    private static String parse(KeyParser parser, String text, int start, int end) {
        Rejection rejection = parser.parse(text.getBytes(ISO_8859_1), start, end);
        return rejection != null
                ? rejection.name()
                : new String(parser.getKeyBuffer(), parser.getKeyOffset(), parser.getKeyLength(), ISO_8859_1);
    }
}
