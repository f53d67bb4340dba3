package io.edgetopk.records;

import static io.edgetopk.records.ReadResult.readText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SplitLineTest {
    private static final String TIME = "2027-01-08T10:00:10Z ";

    @Test
    void joinsThePartsOfEachCriStream() {
        String text = """
                TIME stdout P /fir
                TIME stderr P /er
                TIME stdout P st
                TIME stdout F -second
                TIME stderr F ror
                TIME stdout F
                TIME stdout P /exact
                TIME stdout F
                /unwrapped
                TIME stdout P /unfinished
                """.replace("TIME ", TIME);
        assertThat(readText("wrapper=cri", text))
                .containsExactly("/first-second", "/error", "/exact", "MISSING_WRAPPER", "PARTIAL_LINE");
    }

    @Test
    void joinsThePartsOfEachDockerStream() {
        String text = """
                {"log":"/a\\u00e9","stream":"stdout"}
                {"log":"/error\\n","stream":"stderr"}
                {"log":"b\\r\\n","stream":"stdout"}
                """;
        assertThat(readText("wrapper=docker", text)).containsExactly("/error", "/a\303\251b");
    }

    @Test
    void validatesTheJoinedLine() {
        String part = TIME + "stdout P " + "a".repeat(600_000) + "\n";
        String last = TIME + "stdout F b\n";
        assertThat(readText("wrapper=cri", part + part + part + last + TIME + "stdout P \377\n" + last + last))
                .containsExactly("LINE_TOO_LONG", "KEY_NOT_UTF8", "b");
    }

    @Test
    void textEndsBeforeTrailingPartsAndNamesTheStreamsThatStayOpen() {
        var format = LogFormat.fromQuery("wrapper=cri");
        String first = TIME + "stdout P /head\n" + TIME + "stderr F /error\n";
        byte[] bytes = (first + TIME + "stderr P /a\r\n" + TIME + "stderr P b\n").getBytes(UTF_8);
        assertThat(format.trimPartialLines(bytes, 0, bytes.length)).isEqualTo(first.length());
        assertThat(readText(format, first)).containsExactly("/error", "PARTIAL_LINE");

        LogFormat next =
                LogFormat.fromQuery(format.advance(bytes, 0, first.length()).toQuery());
        String second = TIME + "stdout F /tail\n" + TIME + "stdout F /whole\n";
        assertThat(readText(next, second)).containsExactly("PARTIAL_LINE", "/whole");
        assertThat(next.advance(second.getBytes(UTF_8), 0, second.length())).isEqualTo(format);
    }
}
