package io.edgetopk.site.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.transport.http.HttpException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OtlpLogsTest {
    private static final Set<String> FIELD_NAMES = Set.of("body", "body.1", "n", OtlpLogs.TIME_FIELD);
    private static final byte[] JSON = """
            {"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1","body":{"stringValue":"x"},
            "attributes":[{"key":"n","value":{"intValue":5}}],"observedTimeUnixNano":"2"}]}]}]}""".getBytes(UTF_8);
    private static final byte[] PROTOBUF = HexFormat.of()
            .parseHex("0a24" + "1222" + "1220" + "090100000000000000" + "2a030a0178" + "32070a016e12021805"
                    + "590200000000000000");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventTimeTakesPrecedenceOverObservedTime(boolean isJson) {
        ByteBuffer lines = OtlpLogs.convertToJsonLines(
                        ByteBuffer.wrap(isJson ? JSON : PROTOBUF), isJson, FIELD_NAMES, size -> {})
                .lines();
        assertThat(UTF_8.decode(lines).toString()).isEqualTo("{\"body\":\"x\",\"n\":\"5\",\"time_unix_nano\":\"1\"}\n");
    }

    @ParameterizedTest
    @CsvSource({
        "404,404",
        "404.0,404",
        "-0.0,0",
        "12345678,12345678",
        "1.2345678E7,12345678",
        "0.00025,0.00025",
        "2.50e-1,0.25",
        "1e20,100000000000000000000",
        "1e23,1.0E23",
        "1e-300,1.0E-300",
        "NaN,NaN",
        "-Infinity,-Infinity"
    })
    void doubleHasOneSpellingInBothEncodings(String written, String expected) {
        ByteBuffer protobuf = ByteBuffer.allocate(17).order(ByteOrder.LITTLE_ENDIAN);
        protobuf.put(HexFormat.of().parseHex("0a0f" + "120d" + "120b" + "2a09"));
        protobuf.put((byte) 0x21).putDouble(Double.parseDouble(written));
        String expectedLine = "{\"body\":\"" + expected + "\"}\n";

        assertThat(convertBody(protobuf.array(), false)).isEqualTo(expectedLine);
        assertThat(convertRecord("{\"body\":{\"doubleValue\":" + written + "}}"))
                .isEqualTo(expectedLine);
        assertThat(convertRecord("{\"body\":{\"doubleValue\":\"" + written + "\"}}"))
                .isEqualTo(expectedLine);
    }

    @Test
    void integerMayHaveAnExponent() {
        assertThat(convertRecord("{\"body\":{\"intValue\":404.0},\"timeUnixNano\":1.8e18}"))
                .isEqualTo("{\"body\":\"404\",\"time_unix_nano\":\"1800000000000000000\"}\n");
    }

    @Test
    void readsProtobufFieldNamesAndAByteOrderMark() {
        String json = """
                \uFEFF{"resource_logs":[{"scope_logs":[{"log_records":[{},
                {"body":{"string_value":"x"},"time_unix_nano":"1"}]}]}]}""";

        assertThat(convertBody(json.getBytes(UTF_8), true))
                .isEqualTo("{}\n{\"body\":\"x\",\"time_unix_nano\":\"1\"}\n");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"key\":\"a\"}|key",
                "{\"resourceSpans\":[{}]}|resourceSpans",
                "{\"resourceLogs\":[{\"instrumentationLibraryLogs\":[{}],\"resource\":{}}]}|instrumentationLibraryLogs",
                "{\"resourceLogs\":[{\"scopeLogs\":[{\"logRecords\":[{}]},{\"logs\":[{}],\"scope\":{}}]}]}|logs"
            })
    void warnsOfAnUnknownFieldInThePlaceOfRecords(String json, String name) {
        assertThat(convertRequest(json.getBytes(UTF_8), true).warning().orElseThrow())
                .contains("the unknown field '" + name + "'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"timeUnixNano":"1799402410123456000"}                                              | true
            {"timeUnixNano":"1799402410000000000","observedTimeUnixNano":"1799402410123456789"} | true
            {"timeUnixNano":"1799402410123000000"},{"timeUnixNano":"1799402410124000000"}       | true
            {"timeUnixNano":"1799402410123000000"},{"timeUnixNano":"1799402410123000000"}       | false
            {"timeUnixNano":"1799402410000000000"},{"timeUnixNano":"1799402411000000000"}       | false
            {"observedTimeUnixNano":"1799402410123000000","timeUnixNano":"1799402410122999808"} | false
            {"observedTimeUnixNano":"1799402410123000000","timeUnixNano":"1799402410123000064"} | false
            {"observedTimeUnixNano":"1799402410123000000","timeUnixNano":"1799402410122000000"} | false
            {"observedTimeUnixNano":"1799402410123000000","timeUnixNano":"1799402410115345679"} | true
            {"observedTimeUnixNano":"1799402410123000000","timeUnixNano":"x"}                   | false
            {"observedTimeUnixNano":"9000000","timeUnixNano":"7000000"},{"observedTimeUnixNano":"9000000","timeUnixNano":"6999808"} | false
            {"observedTimeUnixNano":"9000000","timeUnixNano":"7000000"},{"observedTimeUnixNano":"9000000","timeUnixNano":"8000000"} | true
            {},{"timeUnixNano":"0"}                                                             | false
            """)
    void requestIsUniqueIfItsTimesAreFineEnough(String records, boolean expected) {
        String json = "{\"resourceLogs\":[{\"scopeLogs\":[{\"logRecords\":[" + records + "]}]}]}";

        assertThat(convertRequest(json.getBytes(UTF_8), true).isUnique()).isEqualTo(expected);
    }

    @Test
    void acceptsEmptyMessagesAndUnknownFieldsBesideRecords() {
        String json = """
                {"new":1,"resourceLogs":[{"resource":{},"schemaUrl":"u"},
                {"new":1,"scopeLogs":[{"scope":{"name":"n"},"schemaUrl":"u"},{"logRecords":[{"new":1}],"new":1}]}]}""";

        assertThat(convertBody(json.getBytes(UTF_8), true)).isEqualTo("{}\n");
        assertThat(convertBody("{}".getBytes(UTF_8), true)).isEmpty();
        assertThat(convertBody(HexFormat.of().parseHex("0a0a" + "1a0175" + "1205" + "0a00" + "1a0175"), false))
                .isEmpty();
        assertThat(convertRequest(json.getBytes(UTF_8), true).warning()).isEmpty();
        assertThat(convertRequest(HexFormat.of().parseHex("0a03" + "c23e00"), false)
                        .warning()
                        .orElseThrow())
                .contains("the unknown field number 1000");
    }

    @Test
    void arrayGivesItsElementsByIndexAndItsOnlyElementWithout() {
        String template = "{\"body\":{\"arrayValue\":{\"values\":[%s]}}}";

        assertThat(convertRecord(template.formatted("{\"stringValue\":\"x\"}"))).isEqualTo("{\"body\":\"x\"}\n");
        assertThat(convertRecord(template.formatted("{\"stringValue\":\"x\"},{\"intValue\":2}")))
                .isEqualTo("{\"body.1\":\"2\"}\n");
        assertThat(convertBody(
                        HexFormat.of().parseHex("0a0d" + "120b" + "1209" + "2a07" + "2a05" + "0a03" + "0a0178"), false))
                .isEqualTo("{\"body\":\"x\"}\n");
    }

    @Test
    void leavesOutAMapThatIsNestedTooDeeply() {
        String map = "{\"kvlistValue\":{\"values\":[{\"key\":\"k\",\"value\":".repeat(100) + "{}" + "}]}}".repeat(100);

        assertThat(convertRecord("{\"attributes\":[{\"key\":\"k\",\"value\":" + map + "}],\"body\":{\"intValue\":1}}"))
                .isEqualTo("{\"body\":\"1\"}\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mutatedRequestIsConvertedOrRefusedWith400(boolean isJson) {
        var random = new Random(1);
        int refusedCount = 0;
        for (int count = 0; count < 10_000; count++) {
            byte[] body = (isJson ? JSON : PROTOBUF).clone();
            for (int changeCount = 1 + random.nextInt(3); changeCount > 0; changeCount--) {
                body[random.nextInt(body.length)] =
                        random.nextBoolean() ? body[random.nextInt(body.length)] : (byte) random.nextInt(256);
            }
            try {
                OtlpLogs.convertToJsonLines(ByteBuffer.wrap(body), isJson, FIELD_NAMES, size -> {});
            } catch (HttpException e) {
                assertThat(e.getStatus()).isEqualTo(400);
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1, 9999);
    }

    private static String convertRecord(String record) {
        String json = "{\"resourceLogs\":[{\"scopeLogs\":[{\"logRecords\":[" + record + "]}]}]}";
        return convertBody(json.getBytes(UTF_8), true);
    }

    private static String convertBody(byte[] body, boolean isJson) {
        return UTF_8.decode(convertRequest(body, isJson).lines()).toString();
    }

    private static OtlpLogs.Conversion convertRequest(byte[] body, boolean isJson) {
        return OtlpLogs.convertToJsonLines(ByteBuffer.wrap(body), isJson, FIELD_NAMES, size -> {});
    }
}
