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
            unknown                           | unknown
            """)
    void forwardedClientHasNoPort(String list, String expected) {
        assertThat(readText(createFormat("$request_uri \"$http_x_forwarded_for\""), "/a \"" + list + "\"", "client"))
                .containsExactly(expected);
        assertThat(readText("format=combined", list + " - - " + REQUEST, "client"))
                .containsExactly(expected);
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
