package io.edgetopk.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the examples' Lua callback in each shipper's interpreter, and posts its records to the URI of each config, in
 * the shipper's body format. The shippers themselves are not run.
 */
@Tag("system")
class ShipperExamplesTest extends SiteFixture {
    private static final Path EXAMPLES = Path.of("..", "examples", "shippers");
    private static final String LINE = "::1 - - [07/Jan/2027:23:00:00 +0000] \"GET /a HTTP/1.1\" 200 5";

    enum Shipper {
        VECTOR("vector.yaml", "lua5.4", "message", "%s({log = record}, function(event) record = event.log end)"),
        FLUENT_BIT("fluent-bit.conf", "luajit", "log", "record = select(3, %s('tag', 1.5, record))");

        final String configName;
        final String interpreter;
        final String lineField;
        final String callTemplate;

        Shipper(String configName, String interpreter, String lineField, String callTemplate) {
            this.configName = configName;
            this.interpreter = interpreter;
            this.lineField = lineField;
            this.callTemplate = callTemplate;
        }
    }

    @ParameterizedTest
    @EnumSource
    void identicalLinesCountAndRetriedBatchesDoNot(Shipper shipper) throws Exception {
        startReadySite();
        List<String> records = stampRecords(shipper);
        assertThat(postBatch(shipper, records.subList(4, 6))).isEqualTo(2);
        assertThat(postBatch(shipper, records.subList(0, 3))).isEqualTo(5);
        stopSite();
        startReadySite();
        assertThat(postBatch(shipper, records.subList(4, 6))).as("retry").isEqualTo(5);
        assertThat(postBatch(shipper, records))
                .as("retry with other boundaries")
                .isEqualTo(6);
        assertThat(postBatch(shipper, stampRecords(shipper))).as("next run").isEqualTo(12);
        waitForRanking("/a=12");
    }

    /** Returns six records of the same line from one run of the script. */
    private static List<String> stampRecords(Shipper shipper) throws Exception {
        String call = shipper.callTemplate.formatted(findInConfig(shipper, "(stamp_\\w+)"));
        String program = """
                dofile('edgetopk.lua')
                for _ = 1, 6 do
                  local record = {%1$s = [=[%2$s]=]}
                  %3$s
                  print(('{"date":1.5,"%1$s":%%q,"offset":%%d,"source":%%q}'):format(record.%1$s, record.offset, record.source))
                end
                """.formatted(shipper.lineField, LINE, call);
        Process lua = new ProcessBuilder(shipper.interpreter, "-e", program)
                .directory(EXAMPLES.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(lua.getInputStream().readAllBytes(), UTF_8);
        assertThat(lua.waitFor()).as(output).isZero();
        return output.lines().toList();
    }

    /** Returns the watermark after the batch. */
    private long postBatch(Shipper shipper, List<String> records) throws Exception {
        String query = findInConfig(shipper, "/v1/events(\\S+)");
        Reply reply = shipper == Shipper.VECTOR
                ? postEvents(query, "[" + String.join(",", records) + "]", "Content-Type", "application/json")
                : postEvents(query, String.join("\n", records) + "\n", "Content-Type", "application/x-ndjson");
        assertThat(reply.status()).as(reply.json().toString()).isEqualTo(200);
        return reply.json().get("watermark").asLong();
    }

    private static String findInConfig(Shipper shipper, String regex) throws Exception {
        Matcher matcher = Pattern.compile(regex).matcher(Files.readString(EXAMPLES.resolve(shipper.configName)));
        assertThat(matcher.find()).as(regex).isTrue();
        return matcher.group(1);
    }
}
