package io.edgetopk.records;

import static io.edgetopk.records.ReadResult.readText;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CombinedLineParserTest {
    private static final String TIME = "[07/Jan/2027:23:00:00 -0130]";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            192.0.2.1 - - TIME "GET /a?b=1 HTTP/1.0" 200 5                      | /a?b=1  | /a | MISSING_HOST
            2001:db8::1 - - TIME "GET /a HTTP/2.0" 304 - "-" "x" 0.003 "HIT"    | /a      | /a | MISSING_HOST
            proxy.example - jo doe TIME "POST /a HTTP/1.1" 200 5                | /a      | /a | MISSING_HOST
            192.0.2.1, 192.0.2.2 - - TIME "GET /a HTTP/1.1" 200 5               | /a      | /a | MISSING_HOST
            "192.0.2.1, ::1" - "" TIME "GET /a HTTP/1.1" 200 5                  | /a      | /a | MISSING_HOST
            nginx: 192.0.2.1 - - TIME "GET /a HTTP/1.1" 200 5                   | /a      | /a | MISSING_HOST
            edge1 nginx h.example 192.0.2.1 - - TIME "GET /a HTTP/1.1" 200 5    | /a      | /a | MISSING_HOST
            2027-01-08T10:00:10Z ::1 - - TIME "GET /a HTTP/1.1" 200 5           | /a      | /a | MISSING_HOST
            h.example:443 192.0.2.1 - - TIME "GET /a?b HTTP/1.1" 200 5          | /a?b    | /a | h.example/a
            h.example 192.0.2.1, ::1 - - TIME "GET /a HTTP/1.1" 200 5           | /a      | /a | h.example/a
            127.0.0.1 192.0.2.1 - - TIME "GET /a HTTP/1.1" 200 5                | /a      | /a | MISSING_HOST
            [::1]:80 ::1 - - TIME "GET /a HTTP/1.1" 200 5                       | /a      | /a | [::1]/a
            ::1 - - TIME "GET http://u:p@h:81/a?b HTTP/1.1" 200 5   | http://u:p@h:81/a?b | /a | h/a
            ::1 - - TIME "GET http://h?b HTTP/1.1" 200 5                     | http://h?b | /  | h/
            h ::1 - - TIME "GET http://other/a HTTP/1.1" 200 5           | http://other/a | /a | h/a
            h ::1 - - TIME "GET /a" 200 5                                       | /a      | /a | h/a
            h ::1 - - TIME "GET  /a b  HTTP/1.1" 400 5                          | /a b    | /a b | h/a b
            h ::1 - - TIME "GET /\\x22%20 HTTP/1.1" 200 5              | /\\x22%20 | /\\x22%20 | h/\\x22%20
            h ::1 - - TIME "GET /\\"\\\\" 200 5                        | /\\"\\\\  | /\\"\\\\  | h/\\"\\\\
            h ::1 - x] \\"GET /b TIME "GET /a HTTP/1.1" 401 5 "-" "unterminated | /a      | /a | h/a
            h ::1 - - TIME "OPTIONS * HTTP/1.1" 200 5                           | *       | MISSING_PATH | MISSING_PATH
            <1>1 - e n - - [a b="\\]"] h ::1 - - TIME "GET /a HTTP/1.1" 200 5   | /a      | /a | h/a
            <1>Jan 18 10:00:01 nginx: h ::1 - - TIME "GET /a HTTP/1.1" 200 5    | /a      | /a | h/a
            """)
    void findsTheKey(String template, String target, String path, String hostPath) {
        String line = template.replace("TIME", TIME);
        assertThat(readText("format=combined", line)).containsExactly(target);
        assertThat(readText("format=common&key_part=path", line)).containsExactly(path);
        assertThat(readText("format=COMBINED&key_part=Host_Path", line)).containsExactly(hostPath);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ::1 - - TIME "" 400 0 "-" "-"                           | EMPTY_REQUEST
            ::1 - - TIME "-" 408 -                                  | EMPTY_REQUEST
            ::1 - - TIME "\\x16\\x03\\x01 \\x00" 400 157            | INVALID_REQUEST
            ::1 - - TIME "quit" 400 157                             | INVALID_REQUEST
            ::1 - - TIME "GET HTTP/1.1" 400 157                     | INVALID_REQUEST
            ::1 - - TIME "OPTIONS / RTSP/1.0" 400 157               | INVALID_REQUEST
            ::1 - - TIME "GET /cut-short                            | NOT_AN_ACCESS_LOG_LINE
            ::1 - - TIME "GET /cut::1 - - TIME "GET /b HTTP/1.1" 200 | NOT_AN_ACCESS_LOG_LINE
            ::1 - - TIME "GET /a HTTP/1.1"                          | NOT_AN_ACCESS_LOG_LINE
            /just/a/key                                             | NOT_AN_ACCESS_LOG_LINE
            """)
    void rejectsLineWithoutATarget(String template, String cause) {
        assertThat(readText("format=combined", template.replace("TIME", TIME))).containsExactly(cause);
    }

    @Test
    void extractsEveryField() {
        String text = """
                h:443 192.0.2.1, ::1 - ann TIME "PUT /a?b=1 HTTP/1.1" 503 12 "http://r/" "say \\"hi\\"" 0.1
                ::1 - - TIME "GET /a HTTP/1.1" 304 -
                """.replace("TIME", TIME);
        String[] fields = "client host method target path query status bytes referer user_agent TIME".split(" ", -1);
        assertThat(readText("format=combined", text, fields))
                .containsExactly(
                        "192.0.2.1;h;PUT;/a?b=1;/a;b=1;503;12;http://r/;say \\\"hi\\\";2027-01-08T00:30:00Z",
                        "::1;ABSENT;GET;/a;/a;;304;0;ABSENT;ABSENT;2027-01-08T00:30:00Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            192.0.2.1 h.example              | 192.0.2.1;h.example
            2001:db8::1 h.example:8080       | 2001:db8::1;h.example
            192.0.2.1 _                      | 192.0.2.1;_
            192.0.2.1, 192.0.2.2 h.example   | 192.0.2.1;h.example
            192.0.2.1, 192.0.2.2 192.0.2.3   | 192.0.2.1;ABSENT
            2001:db8::1 10.0.0.1             | 2001:db8::1;ABSENT
            192.0.2.1 172.20.0.1             | 192.0.2.1;ABSENT
            192.0.2.9 192.0.2.1              | ABSENT;ABSENT
            10.0.0.9 10.0.0.1                | ABSENT;ABSENT
            127.0.0.1 127.0.0.1              | 127.0.0.1;127.0.0.1
            192.0.2.9:80 client.example      | client.example;192.0.2.9
            h.example client.example         | client.example;h.example
            - 10.0.0.1                       | 10.0.0.1;ABSENT
            """)
    void tellsTheClientFromTheHostInEitherOrder(String columns, String expected) {
        String line = columns + " - - " + TIME + " \"GET /a HTTP/1.1\" 200 5";
        assertThat(readText("format=combined", line, "client", "host")).containsExactly(expected);
    }

    @Test
    void rejectsLineThatJoinsOthersWithCarriageReturns() {
        String line = "::1 - - " + TIME + " \"GET /a HTTP/1.1\" 200 5";
        assertThat(readText("format=combined", line + "\r" + line + "\n" + line + "\0\n" + line))
                .containsExactly("LINE_HAS_CARRIAGE_RETURN", "LINE_HAS_NUL", "/a");
    }
}
