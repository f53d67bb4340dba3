package io.edgetopk.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnknownFieldSet;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.logs.Logger;
import io.opentelemetry.exporter.otlp.http.logs.OtlpHttpLogRecordExporter;
import io.opentelemetry.sdk.logs.SdkLoggerProvider;
import io.opentelemetry.sdk.logs.export.BatchLogRecordProcessor;
import io.opentelemetry.sdk.resources.Resource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compressed bodies and OTLP logs, posted to a running site. */
class IngestEncodingTest extends SiteFixture {
    private static final String PROTOBUF = "application/x-protobuf";

    @Test
    void compressedBodyCountsWholeOrNotAtAll() throws Exception {
        startReadySite();
        byte[] keys = "/a\n/b\n/a\n".getBytes(UTF_8);
        byte[] zstd = Zstd.compress(keys);
        byte[] gzip = compressGzip(keys);
        assertThat(postEncoded("zstd", Arrays.copyOf(zstd, zstd.length - 1))).isEqualTo("400 invalid_zstd");
        assertThat(postEncoded("zstd", zstd, keys)).isEqualTo("400 invalid_zstd");
        assertThat(postEncoded("zstd", Zstd.compress(new byte[33 << 20]))).isEqualTo("413 body_too_large");
        assertThat(postEncoded("gzip", gzip, keys)).isEqualTo("400 invalid_gzip");
        assertThat(postEncoded("gzip", gzip, new byte[40_000])).isEqualTo("400 invalid_gzip");
        assertThat(postEncoded("gzip", compressGzip(gzip))).isEqualTo("400 invalid_body");
        assertThat(postEncoded("identity", zstd)).isEqualTo("400 invalid_body");
        assertThat(postEncoded("zstd", zstd, zstd)).isEqualTo("200 ");
        assertThat(postEncoded("gzip", gzip, gzip, compressGzip(new byte[0]))).isEqualTo("200 ");
        waitForRanking("/a=8", "/b=4");
    }

    @Test
    void countsLogsOfTheOpenTelemetrySdk() throws Exception {
        startReadySite();
        exportLogs("?key_field=service.name,url.path,code", logger -> {
            for (String path : new String[] {"/é", "/\"b", "/é"}) {
                logger.logRecordBuilder()
                        .setAttribute("url.path", path)
                        .setAttribute("code", -7L)
                        .emit();
            }
            logger.logRecordBuilder().setBody("no attributes").emit();
        });
        String line = "::1 - - [08/Jan/2027:10:00:10 +0000] \"GET /c?x HTTP/1.1\" 200 5";
        exportLogs(
                "?format=combined&key_part=path",
                logger -> logger.logRecordBuilder().setBody(line).emit());
        waitForRanking("edge/é-7=2", "/c=1", "edge/\"b-7=1");
    }

    @Test
    void answersOtlpInTheEncodingOfTheRequest() throws Exception {
        startReadySite();
        String json = """
                {"resourceLogs": [{"resource": {"attributes": [{"key": "a.b", "value": {"stringValue": "resource"}}]},
                  "scopeLogs": [{"scope": {"name": "n"}, "logRecords": [
                    {"timeUnixNano": "1799402410000000000", "body": null, "attributes": []},
                    {"attributes": [{"key": "a", "value": {"kvlistValue": {"values": [
                      {"key": "list", "value": {"arrayValue": {"values": [{"intValue": 1}]}}},
                      {"key": "b", "value": {"intValue": "5"}}]}}}]}]}]},
                  {"scopeLogs": [{"logRecords": [{}]}]}]}""";
        assertThat(new String(
                        postLogs("?key_field=a.b", "application/json", json.getBytes(UTF_8))
                                .body(),
                        UTF_8))
                .startsWith(
                        "{\"partialSuccess\":{\"rejectedLogRecords\":\"1\",\"errorMessage\":\"record 3: field 'a.b'");

        byte[] bodyAndEmptyRecord = HexFormat.of().parseHex("0a0b" + "1209" + "12052a030a0178" + "1200");
        UnknownFieldSet reply = UnknownFieldSet.parseFrom(
                postLogs("?key_field=body", PROTOBUF, bodyAndEmptyRecord).body());
        UnknownFieldSet partialSuccess = UnknownFieldSet.parseFrom(
                reply.getField(1).getLengthDelimitedList().get(0));
        assertThat(partialSuccess.getField(1).getVarintList()).containsExactly(1L);

        assertThat(postLogs("", PROTOBUF, bodyAndEmptyRecord).statusCode()).isEqualTo(400);
        assertThat(postLogs("", "text/plain", bodyAndEmptyRecord).statusCode()).isEqualTo(415);
        for (int length = 1; length < bodyAndEmptyRecord.length; length++) {
            byte[] truncated = Arrays.copyOf(bodyAndEmptyRecord, length);
            assertThat(postLogs("?key_field=body", PROTOBUF, truncated).statusCode())
                    .isEqualTo(400);
        }
        for (String invalid : new String[] {"", "[]", json.substring(0, 300), json + "{}", "{\"resourceLogs\": [1]}"}) {
            assertThat(postLogs("?key_field=a.b", "application/json", invalid.getBytes(UTF_8))
                            .statusCode())
                    .isEqualTo(400);
        }
        waitForRanking("5=1", "resource=1", "x=1");
    }

    @Test
    void readsOtlpInAnyFieldOrderAndWithALargeResource() throws Exception {
        startReadySite();
        String reversed = """
                {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"attributes": [{"value": {"kvlistValue": {"values": [
                    {"value": {"stringValue": "/a"}, "key": "path"}]}}, "key": "url"}]}]}],
                  "resource": {"attributes": [{"value": {"stringValue": "h"}, "key": "host"}]}}]}""";
        postLogs("?key_field=host,url.path", "application/json", reversed.getBytes(UTF_8));

        // The Collector's batch has 8,192 records, and it appends the path to the whole `endpoint`.
        String large = """
                {"resourceLogs": [{"resource": {"attributes": [{"key": "k8s", "value": {"stringValue": "%s"}}]},
                  "scopeLogs": [{"logRecords": [%s]}]}]}""".formatted(
                "x".repeat(5000), String.join(",", Collections.nCopies(8192, "{\"body\":{\"stringValue\":\"/b\"}}")));
        assertThat(postLogs("?key_field=body", "application/json", large.getBytes(UTF_8))
                        .statusCode())
                .isEqualTo(200);
        assertThat(postLogs("?key_field=body/v1/logs", "application/json", large.getBytes(UTF_8))
                        .statusCode())
                .isEqualTo(200);
        waitForRanking("/b=16384", "h/a=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"?unknown=1", "?format=unknown", "?key_field=body"})
    void otlpErrorIsAStatus(String query) throws Exception {
        startReadySite();
        byte[] truncated = {0x0a, 0x0b};
        HttpResponse<byte[]> response = postLogs(query, PROTOBUF, truncated);
        assertThat(response.headers().firstValue("Content-Type")).contains(PROTOBUF);
        assertThat(UnknownFieldSet.parseFrom(response.body())
                        .getField(2)
                        .getLengthDelimitedList()
                        .get(0)
                        .toStringUtf8())
                .startsWith("invalid_");
        assertThat(new String(postLogs(query, "application/json", truncated).body(), UTF_8))
                .startsWith("{\"message\":\"invalid_");
    }

    @Test
    void otlpReplyWarnsOfARankingAtItsLimit() throws Exception {
        leader.submitCommand(Commands.putRanking("heavy", RankingDefinition.fromFields(Map.of("weight", "bytes"))));
        startReadySite();
        for (int batch = 0; batch < 2; batch++) {
            postEvents("?format=csv", "key,bytes\n" + ("a," + (1L << 40) + "\n").repeat(600_000));
        }
        String logs = """
                {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "a"},
                  "attributes": [{"key": "bytes", "value": {"intValue": "1"}}]}]}]}]}""";

        assertThat(new String(
                        postLogs("?key_field=body", "application/json", logs.getBytes(UTF_8))
                                .body(),
                        UTF_8))
                .contains("\"rejectedLogRecords\":\"0\"", "ranking heavy has over_limit=1");
    }

    private void exportLogs(String query, Consumer<Logger> emitter) {
        var exporter = OtlpHttpLogRecordExporter.builder()
                .setEndpoint(getBaseUrl() + "/v1/logs" + query)
                .setCompression("gzip")
                .build();
        try (var provider = SdkLoggerProvider.builder()
                .setResource(Resource.create(Attributes.of(AttributeKey.stringKey("service.name"), "edge")))
                .addLogRecordProcessor(BatchLogRecordProcessor.builder(exporter).build())
                .build()) {
            emitter.accept(provider.get("test"));
        }
    }

    private HttpResponse<byte[]> postLogs(String query, String contentType, byte[] body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getBaseUrl() + "/v1/logs" + query))
                .header("Content-Type", contentType)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofByteArray());
    }

    private String postEncoded(String encoding, byte[]... parts) throws Exception {
        var body = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(body::writeBytes);
        return postEvents("", body.toByteArray(), "Content-Encoding", encoding).getCode();
    }

    private static byte[] compressGzip(byte[] content) throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed)) {
            output.write(content);
        }
        return compressed.toByteArray();
    }
}
