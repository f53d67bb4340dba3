package io.edgetopk.records;

import static io.edgetopk.records.ReadResult.readText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines whose client, host, key or time is easily misread. */
class AccessFieldsTest {
    private static final String REQUEST = "[08/Jan/2027:10:00:10 +0000] \"GET /a HTTP/1.1\" 200 512";
    private static final String COMBINED_LINE = "192.0.2.1 - - " + REQUEST + " \"-\" \"agent\"";
    private static final String COMMON_FORMAT =
            "$remote_addr - $remote_user [$time_local] \"$request\" $status $bytes_sent";
    private static final String COMBINED_FORMAT = COMMON_FORMAT + " \"$http_referer\" \"$http_user_agent\"";
    private static final String HAPROXY_LINE = "192.0.2.1:40001 [08/Jan/2027:10:00:10.120] web origin/o1 0/0/1/2/3"
            + " 200 512 - - ---- 1/1/0/0/0 0/0 \"GET /a HTTP/1.1\"";
    private static final String SQUID_LINE =
            "1799402410.120 9 192.0.2.1 TCP_MISS/200 512 GET http://h/a - HIER_DIRECT/192.0.2.9 text/html";
    private static final String S3_START = "00aa bucket [08/Jan/2027:10:00:10 +0000] 192.0.2.1 - REQ1 REST.GET.OBJECT a"
            + " \"GET /a HTTP/1.1\" 200 - 512 512 9 8 ";
    private static final String ALB_LINE =
            "https 2027-01-08T10:00:10Z app/lb 192.0.2.1:4000 10.0.0.1:80 0 0 0 200 200 9 512"
                    + " \"GET https://h:443/a HTTP/1.1\" \"agent\" ECDHE TLSv1.2 arn \"Root=1\" \"h\" \"-\" 0 \"forward\"";

    private static LogFormat createFormat(String logFormat) {
        return LogFormat.fromParameters(Map.of("log_format", logFormat));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            203.0.113.5:40001                 | 203.0.113.5
            203.0.113.5:40001, 192.0.2.2:5000 | 203.0.113.5
            [2001:db8::1]:40001               | 2001:db8::1
            [2001:db8::1], 192.0.2.2          | 2001:db8::1
            2001:db8::1                       | 2001:db8::1
            unknown, 192.0.2.2                | 192.0.2.2
            _hidden,[2001:db8::1]:80          | 2001:db8::1
            , 192.0.2.2                       | 192.0.2.2
            unknown                           | ABSENT
            Unknown, unknown                  | ABSENT
            (null)                            | ABSENT
            -                                 | ABSENT
            """)
    void clientIsTheFirstAddressWithoutItsPort(String list, String expected) {
        assertThat(readText(createFormat("$request_uri \"$http_x_forwarded_for\""), "/a \"" + list + "\"", "client"))
                .containsExactly(expected);
        assertThat(readText("format=combined", list + " - - " + REQUEST, "client"))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-", "", "unknown", "unknown, _hidden", "123", "${jndi:x}"})
    void peerIsTheClientIfTheForwardedListHasNoAddress(String list) {
        LogFormat format = createFormat("$remote_addr $request_uri \"$http_x_forwarded_for\"");
        assertThat(readText(format, "192.0.2.1 /a \"" + list + "\"", "client")).containsExactly("192.0.2.1");
    }

    @Test
    void dashIsNoClientInAnyFormat() {
        assertThat(readText(createFormat(COMMON_FORMAT), "- - - " + REQUEST, "client"))
                .containsExactly("ABSENT");
        assertThat(readText("format=w3c", "#Fields: c-ip cs-uri-stem\n- /a", "client"))
                .containsExactly("ABSENT");
        assertThat(readText("format=squid", SQUID_LINE.replace("192.0.2.1", "-"), "client"))
                .containsExactly("ABSENT");
        assertThat(readText("format=alb", ALB_LINE.replace("192.0.2.1:4000", "-"), "client"))
                .containsExactly("ABSENT");
        assertThat(readText("format=s3", S3_START.replace("192.0.2.1", "-") + "- -", "client"))
                .containsExactly("ABSENT");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            127.0.0.1 198.51.100.1, 203.0.113.9 -       | 198.51.100.1;ABSENT
            203.0.113.9 10.0.0.7, 198.51.100.1 ann      | 10.0.0.7;ABSENT
            127.0.0.1 198.51.100.1 -                    | 198.51.100.1;ABSENT
            198.51.100.1 10.0.0.1 -                     | 198.51.100.1;ABSENT
            203.0.113.9 198.51.100.1 -                  | ABSENT;ABSENT
            203.0.113.9 unknown -                       | 203.0.113.9;ABSENT
            203.0.113.9 198.51.100.1,10.0.0.1 - -       | 198.51.100.1;ABSENT
            203.0.113.9 (198.51.100.1) - -              | 198.51.100.1;ABSENT
            203.0.113.9 "unknown, 198.51.100.1" - -     | 198.51.100.1;ABSENT
            203.0.113.9 (-) - -                         | 203.0.113.9;ABSENT
            203.0.113.9 unknown - -                     | 203.0.113.9;ABSENT
            203.0.113.9 - - -                           | 203.0.113.9;ABSENT
            unknown 203.0.113.9 - -                     | 203.0.113.9;ABSENT
            "-" 203.0.113.9 - -                         | 203.0.113.9;ABSENT
            10.0.0.1 - 198.51.100.1, 10.0.0.2           | 198.51.100.1;ABSENT
            10.0.0.1 - - 2001:db8::1                    | 2001:db8::1;ABSENT
            10.0.0.1 - [198.51.100.1, 10.0.0.2] - -     | 198.51.100.1;ABSENT
            h.example 198.51.100.1 -                    | 198.51.100.1;h.example
            h.example:443 - - -                         | ABSENT;h.example
            10.0.0.1 - 12345                            | 10.0.0.1;ABSENT
            10.0.0.1 - doe, jo                          | 10.0.0.1;ABSENT
            """)
    void combinedFindsAForwardedListInAnyColumn(String columns, String expected) {
        assertThat(readText("format=combined", columns + " " + REQUEST, "client", "host"))
                .containsExactly(expected);
    }

    /** The requests are as Varnish 7.1 and Squid 5 log them, but for the last four. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET http://cdn.example:8080/a HTTP/1.1                    | cdn.example;/a
            GET http://cdn.example?x=1 HTTP/1.1                       | cdn.example;/
            GET http://cdn.example//a HTTP/1.1                        | cdn.example;//a
            OPTIONS http://cdn.example* HTTP/1.1                      | cdn.example;ABSENT
            OPTIONS http://cdn.example:8080* HTTP/1.1                 | cdn.example;ABSENT
            OPTIONS http://:80* HTTP/1.1                              | ABSENT;ABSENT
            CONNECT http://cdn.exampleother.example:443 HTTP/1.1      | ABSENT;ABSENT
            GET http://cdn.examplehttps://other.example/a HTTP/1.1    | other.example;/a
            GET http://cdn.example:81https://cdn.example/a HTTP/1.1   | cdn.example;/a
            GET http://cdn.examplehttp://other.example HTTP/1.1       | other.example;/
            GET error:request-too-large HTTP/1.1                      | INVALID_REQUEST
            NONE error:transaction-end-before-headers HTTP/0.0        | INVALID_REQUEST
            GET - HTTP/1.1                                            | INVALID_REQUEST
            GET https://cdn.example:443- HTTP/1.1                     | cdn.example;ABSENT
            GET http://[::1] HTTP/1.1                                 | [::1];/
            """)
    void targetThatTheServerComposedGivesNoInventedHostOrPath(String request, String expected) {
        String line = COMBINED_LINE.replace("GET /a HTTP/1.1", request);
        assertThat(readText("format=combined", line, "host", "path")).containsExactly(expected);
        assertThat(readText(createFormat(COMBINED_FORMAT), line, "host", "path"))
                .containsExactly(expected);
    }

    /** Asserts the symptom of a known issue: varnishncsa logs this for the host cdn.example and the target a.mp4. */
    @Test
    void knownBugRelativeTargetIsReadAsPartOfTheHost() {
        String line = COMBINED_LINE.replace("GET /a HTTP/1.1", "GET http://cdn.examplea.mp4 HTTP/1.1");
        assertThat(readText("format=combined", line, "host", "path")).containsExactly("cdn.examplea.mp4;/");
    }

    @Test
    void squidErrorIsNoTargetInAColumnOfItsOwn() {
        assertThat(readText(createFormat("$request_method \"$request_uri\""), "NONE \"error:invalid-request\""))
                .containsExactly("INVALID_REQUEST");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            {cdn.example:8080}                                                  ! cdn.example
            {a#7Cb #7Bc#7D|cdn.example|unknown, 192.0.2.1} {text/html}          ! cdn.example
            {https://other.example/|curl/8.0|cdn.example|cdn.example}           ! cdn.example
            {localhost:8080} {origin.example}                                   ! localhost
            {} {origin.example}                                                 ! ABSENT
            {||}                                                                ! ABSENT
            {192.0.2.1|gzip|v1.2}                                               ! ABSENT
            {cdn.example|other.example}                                         ! ABSENT
            """)
    void haproxyHostIsTheOneCapturedHostName(String captures, String expected) {
        String line = HAPROXY_LINE.replace("0/0 \"", "0/0 " + captures + " \"");
        assertThat(readText("format=haproxy", line, "host")).containsExactly(expected);
    }

    @Test
    void logFormatNamesHaproxyCaptures() {
        LogFormat format = createFormat(
                "$client_address [$time_local] $frontend $server $timers $status $bytes_sent $cookie1 $cookie2 $state $connections $queues"
                        + " {$http_x_forwarded_for|$host|$http_user_agent} \"$request\"");
        String line = HAPROXY_LINE.replace("0/0 \"", "0/0 {198.51.100.1, 10.0.0.1|192.0.2.9|a (b c)} \"");
        assertThat(readText(format, line, "client", "host", "key")).containsExactly("198.51.100.1;192.0.2.9;/a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            203.0.113.5 ::1                       | 203.0.113.5
            203.0.113.5 fd12:3456::1              | 203.0.113.5
            203.0.113.5 FE80::1%eth0              | 203.0.113.5
            203.0.113.5 ::ffff:10.0.0.1           | 203.0.113.5
            203.0.113.5 ::ffff:192.0.2.1          | ABSENT
            203.0.113.5 fd::1                     | ABSENT
            fd12::1 10.0.0.1                      | ABSENT
            203.0.113.5:40001 10.0.0.1            | 203.0.113.5
            203.0.113.5:443 10.0.0.1              | 10.0.0.1
            203.0.113.5:8443 10.0.0.1             | 10.0.0.1
            k3/Zq8+vT1mW0aXe                      | k3/Zq8+vT1mW0aXe
            2001:db8:7::/48                       | 2001:db8:7::/48
            2001:db8:xxxx::                       | 2001:db8:xxxx::
            sha256:9f86d081                       | sha256:9f86d081
            access_log:2001:db8::1                | ABSENT
            unix:                                 | unix:
            Jan  8 10:00:10 e local7.info n: ::1  | ::1
            Jan  8 10:00:10 e n 192.0.2.1         | ABSENT
            `web-1  | 192.0.2.1`                  | ABSENT
            access.log:192.0.2.1                  | ABSENT
            <6>192.0.2.1                          | 192.0.2.1
            """)
    void combinedTakesNeitherAProxyNorAPrefixForTheClient(String columns, String expected) {
        assertThat(readText("format=combined", columns + " - - " + REQUEST, "client"))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<6>",
                "2027-01-08T10:00:10.120+00:00 ",
                "Jan  8 10:00:10 lb1 local0.info haproxy[8]: ",
                "2027-01-08T10:00:10Z stdout F <134>Jan  8 10:00:10 haproxy[8]: "
            })
    void haproxyClientExcludesThePrefix(String prefix) {
        assertThat(readText("format=haproxy", prefix + HAPROXY_LINE, "client")).containsExactly("192.0.2.1");
    }

    @Test
    void syslogHeaderInsideAContainerLineGivesTheOffset() {
        String prefix = "2027-01-08T09:00:10Z stdout F <134>1 2027-01-08T10:00:10+01:00 lb1 haproxy 8 - - ";
        assertThat(readText("format=haproxy", prefix + HAPROXY_LINE, "TIME"))
                .containsExactly("2027-01-08T09:00:10.123Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-08T10:00:10Z stdout F ", "Jan  8 10:00:10 edge1 nginx: "})
    void unnamedWrapperIsNoPartOfTheFirstVariable(String prefix) {
        assertThat(readText(createFormat(COMBINED_FORMAT), prefix + COMBINED_LINE, "client"))
                .containsExactly("192.0.2.1");
        assertThat(readText(createFormat("$host " + COMBINED_FORMAT), prefix + "h " + COMBINED_LINE, "host"))
                .containsExactly("h");
        assertThat(readText("format=squid", prefix + SQUID_LINE, "client")).containsExactly("192.0.2.1");
    }

    @Test
    void formatCanDescribeTheWrapperItself() {
        LogFormat format = createFormat("$time_iso8601 $stream $tag $request_uri");
        assertThat(readText(format, "2027-01-08T10:00:10Z stdout F /a", "stream", "key"))
                .containsExactly("stdout;/a");
    }

    @Test
    void unknownPrefixRejectsTheLine() {
        assertThat(readText(createFormat(COMBINED_FORMAT), "web-1 | " + COMBINED_LINE))
                .containsExactly("LOG_FORMAT_MISMATCH");
    }

    @Test
    void appendedFieldIsNoPartOfAFinalAddress() {
        LogFormat format = createFormat("\"$request\" $remote_addr");
        assertThat(readText(format, "\"GET /a HTTP/1.1\" 192.0.2.1 0.012", "key", "client"))
                .containsExactly("/a;192.0.2.1");
    }

    @Test
    void rowWithSomeColumnNamesIsNoHeader() {
        String text = "time,type,query\n10:00,query,time\n10:01,query,news\n";
        assertThat(readText("format=csv&key_field=query", text)).containsExactly("time", "news");
    }

    @Test
    void readsCloudFrontRealTimeAndStandardColumns() {
        String text = """
                #Fields: timestamp cs-host cs-uri-stem cs-uri-query x-host-header
                1799402410.120 www.example /a?w=2 w=2 d1.cloudfront.example
                #Fields: date time cs(Host) cs-uri-stem cs-uri-query x-host-header
                2027-01-08 10:00:10 d1.cloudfront.example /a w=2 www.example
                """;
        assertThat(readText("format=w3c", text, "host", "key", "query"))
                .containsExactly("www.example;/a?w=2;w=2", "www.example;/a?w=2;w=2");
    }

    @Test
    void rejectsTwoLinesWithoutALineFeed() {
        assertRejectedIfDoubled(LogFormat.fromQuery("format=combined"), COMBINED_LINE);
        assertRejectedIfDoubled(LogFormat.fromQuery("format=combined"), "::1 - - " + REQUEST);
        assertRejectedIfDoubled(createFormat(COMBINED_FORMAT), COMBINED_LINE);
        assertRejectedIfDoubled(createFormat(COMMON_FORMAT), "192.0.2.1 - - " + REQUEST);
        assertRejectedIfDoubled(createFormat("$host \"$request_uri\""), "h \"/a\"");
        assertRejectedIfDoubled(LogFormat.fromQuery("format=haproxy"), HAPROXY_LINE);
        assertRejectedIfDoubled(LogFormat.fromQuery("format=squid"), SQUID_LINE);
        assertRejectedIfDoubled(LogFormat.fromQuery("format=alb"), ALB_LINE);
        assertRejectedIfDoubled(LogFormat.fromQuery("format=s3"), S3_START + "\"-\" \"agent\" -");
    }

    private static void assertRejectedIfDoubled(LogFormat format, String line) {
        assertThat(readText(format, line + "\n" + line + line, "path")).containsExactly("/a", "JOINED_LINES");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"\"Mozilla/5.0\"\"", "\"curl\"rt=0.1"})
    void textAfterTheLastQuoteIsNoSecondLine(String userAgent) {
        assertThat(readText(createFormat("$request_uri \"$http_user_agent\""), "/a " + userAgent))
                .containsExactly("/a");
    }

    @Test
    void headerThatResemblesARequestIsNoSecondLine() {
        String headers = " \"GET /b HTTP/1.1\" \"x [1] \" \"GET /c HTTP/1.1\"";
        assertThat(readText("format=combined", "::1 - - " + REQUEST + headers)).containsExactly("/a");
        assertThat(readText(createFormat(COMBINED_FORMAT), "::1 - - " + REQUEST + headers))
                .containsExactly("/a");
        assertThat(readText("format=s3", S3_START + headers.strip())).containsExactly("/a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "-" "agent" - id= SigV4 ECDHE AuthHeader b.s3.example TLSv1.2 - - | -;agent;b.s3.example
            - - - id= - - - b.s3.example                                      | -;-;b.s3.example
            - "a "b" c" - id= SigV4 ECDHE AuthHeader b.s3.example -           | -;a "b" c;b.s3.example
            "http://r/" - -                                                   | http://r/;-;ABSENT
            """)
    void s3HasAHostAndUnquotedDashes(String fields, String expected) {
        assertThat(readText("format=s3", S3_START + fields, "referer", "user_agent", "host"))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {",", "\t"})
    void concatenatedTablesCanOrderTheirColumnsDifferently(String separator) {
        String text =
                "key,client\n/a,c1\nkey,c2\nclient,key\nc3,/b\nstatus,key,client\n200,/c,c4\n".replace(",", separator);
        LogFormat format = LogFormat.fromQuery(separator.equals(",") ? "format=csv" : "format=tsv");
        List<String> expected = List.of("/a;c1", "key;c2", "/b;c3", "/c;c4");
        assertThat(readText(format, text, "key", "client")).isEqualTo(expected);
        List<String> rows = new ArrayList<>();
        for (String line : text.split("(?<=\n)", -1)) {
            rows.addAll(readText(format, line, "key", "client"));
            format = format.advance(line.getBytes(UTF_8), 0, line.length());
        }
        assertThat(rows).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            $host $sent_http_content_type       | h text/html; charset=utf-8 | /a
            $http_range $sent_http_content_type | - text/html; charset=utf-8 | /a
            $args $sent_http_content_type       | - text/html; charset=utf-8 | /a
            $host $custom                       | h two words                | AMBIGUOUS_COLUMNS
            $first $second                      | - two words                | AMBIGUOUS_COLUMNS
            """)
    void wordsOfALaterColumnAreNoPartOfTheUri(String variables, String values, String expected) {
        LogFormat format = createFormat("$uri " + variables + " $body_bytes_sent $http_user_agent");
        assertThat(readText(format, "/a " + values + " 4 curl/8.0")).containsExactly(expected);
    }

    @Test
    void durationIsAddedToTheTimeField() {
        LogFormat format = LogFormat.fromParameters(
                Map.of("log_format", "$start $request_uri $duration_us", "time_field", "start"));
        assertThat(readText(format, "2027-01-08T10:00:00Z /a 60000000", "TIME"))
                .containsExactly("2027-01-08T10:01:00Z");
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-08T10:00Z, 2027-01-08T10:00:00Z",
        "2027-01-08 10:00, 2027-01-08T10:00:00Z",
        "2027-01-08T11:00+01:00, 2027-01-08T10:00:00Z",
        "2027-01-08T10:00.5Z, INVALID_TIME",
        "2027-01-08T10:00:1, INVALID_TIME"
    })
    void timeNeedsNoSeconds(String time, String expected) {
        assertThat(readText("format=csv&time_field=t", "key,t\n/a," + time, "TIME"))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027/01/09 2:00:01.403                  | 2027-01-09T02:00:01.403Z
            2027/1/9 2:00                           | 2027-01-09T02:00:00Z
            2027.01.09 14:00:01 +01:00              | 2027-01-09T13:00:01Z
            2027-01-09 2:00:01 PM                   | 2027-01-09T14:00:01Z
            2027/01/09, 12:00:01 am                 | 2027-01-09T00:00:01Z
            2027/01/09 - 02:00:01                   | 2027-01-09T02:00:01Z
            2027-01-09 02:00:01.5 UTC               | 2027-01-09T02:00:01.500Z
            2027-01-09 03:00:01 +0100 CET           | 2027-01-09T02:00:01Z
            Sat, 09 Jan 2027 02:00:01 GMT           | 2027-01-09T02:00:01Z
            9-JAN-2027 02:00:01                     | 2027-01-09T02:00:01Z
            Jan 9, 2027 @ 02:00:01.403              | 2027-01-09T02:00:01.403Z
            Sat Jan  9 02:00:01 UTC 2027            | 2027-01-09T02:00:01Z
            01/09/2027 02:00:01                     | INVALID_TIME
            2027/13/09 02:00:01                     | INVALID_TIME
            2027/01/09 13:00:01 PM                  | INVALID_TIME
            2027/01/09 02:00:01 EST                 | INVALID_TIME
            2027/01/09                              | INVALID_TIME
            """)
    void readsEveryDateWhoseOrderIsCertain(String time, String expected) {
        assertThat(readText("format=tsv&time_field=t", "key\tt\n/a\t" + time, "TIME"))
                .containsExactly(expected);
    }

    @Test
    void otherSpellingsUseTheTimeZoneAndW3cColumns() {
        assertThat(readText(
                        "format=w3c&time_zone=Asia/Tokyo", "#Fields: date time cs-uri\n2027/1/9 9:00:01 /a", "TIME"))
                .containsExactly("2027-01-09T00:00:01Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "log_format main '$request_uri $status\\n';",
                "$request_uri $status\\r\\n",
                "$request_uri $status\n"
            })
    void formatCanEndWithALineBreak(String logFormat) {
        assertThat(readText(createFormat(logFormat), "/a 200\n\n")).containsExactly("/a");
    }
}
