package io.edgetopk.site.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.transport.http.HttpException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OtlpLogsTest {
    private static final Set<String> FIELD_NAMES = Set.of("body", "n", OtlpLogs.TIME_FIELD);
    private static final byte[] JSON = """
            {"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1","body":{"stringValue":"x"},
            "attributes":[{"key":"n","value":{"intValue":5}}],"observedTimeUnixNano":"2"}]}]}]}""".getBytes(UTF_8);
    private static final byte[] PROTOBUF = HexFormat.of()
            .parseHex("0a24" + "1222" + "1220" + "090100000000000000" + "2a030a0178" + "32070a016e12021805"
                    + "590200000000000000");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventTimeTakesPrecedenceOverObservedTime(boolean isJson) {
        ByteBuffer lines =
                OtlpLogs.convertToJsonLines(ByteBuffer.wrap(isJson ? JSON : PROTOBUF), isJson, FIELD_NAMES, size -> {});
        assertThat(UTF_8.decode(lines).toString()).isEqualTo("{\"body\":\"x\",\"n\":\"5\",\"time_unix_nano\":\"1\"}\n");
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
}
