package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.client.api.IngestAck.RecordError;
import io.edgetopk.client.api.Json;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.ActiveProjections;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.transport.http.HttpException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchBuilderTest {
    private static final String TEXT = "text/plain";
    private static final String JSON = "application/json";
    private static final String NDJSON = "application/x-ndjson";
    private static final String LOG_LINE =
            "10.0.0.1 - - [07/Jan/2027:23:00:00 +0000] \"GET /a?b=1 HTTP/1.1\" 200 5 \"-\" \"curl\"";

    @Test
    void plainKeysAreExactAndEndOnlyAtLfOrCrLf() {
        BatchBuilder parsed = parseText(TEXT, "\uFEFFa\r\n\n\r\n A\t\nb\rc\n\uFEFFé\nd\r\r\ne\r");
        assertThat(getKeys(parsed)).containsExactly("a", " A\t", "b\rc", "\uFEFFé", "d\r", "e\r");
        assertThat(parsed.getRejections().getCount()).isZero();
    }

    @Test
    void invalidKeysAreRejectedWithLineAndCause() {
        String longest = "x".repeat(8192);
        byte[] body = ("ÿþ\n" + longest + "\r\n\n" + longest + "y\nÀ¯\nok").getBytes(ISO_8859_1);
        BatchBuilder parsed = parseBytes(createOptions(TEXT), body);
        assertThat(getKeys(parsed)).containsExactly(longest, "ok");
        assertThat(parsed.getRejections().getFirstErrors())
                .containsExactly(
                        new RecordError(1, "the key is not valid UTF-8"),
                        new RecordError(4, "the key is longer than 8192 bytes"),
                        new RecordError(5, "the key is not valid UTF-8"));
    }

    @Test
    void reportsFewErrorsButCountsAll() {
        BatchBuilder parsed = parseText(NDJSON, "{}\n".repeat(1000));
        assertThat(parsed.getRejections().getCount()).isEqualTo(1000);
        assertThat(parsed.getRejections().getFirstErrors()).hasSize(RejectedRecords.MAX_REPORTED_ERRORS);
    }

    @Test
    void refusesUtf16AndUndeclaredGzip() {
        IngestOptions options = createOptions(TEXT);
        assertThatThrownBy(() -> parseBytes(options, "a\nb\n".getBytes(UTF_16))).hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> parseBytes(options, "\uFEFFa\nb\n".getBytes(UTF_16LE)))
                .hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> parseBytes(options, new byte[] {0x1f, (byte) 0x8b, 8, '\n', 'a'}))
                .hasMessageContaining("Content-Encoding: gzip");
    }

    @Test
    void refusesAccessLogWithCrLineEnds() {
        var options = createOptions(TEXT, "format=combined");
        assertThatThrownBy(() -> parseBytes(options, (LOG_LINE + "\r" + LOG_LINE).getBytes(UTF_8)))
                .hasMessageContaining("end in CR");
    }

    @Test
    void refusesKeysWithCrLineEnds() {
        for (String body : List.of("/a\r/b\r", "/a\r/b", "/a\r")) {
            assertThatThrownBy(() -> parseText(TEXT, body)).hasMessageContaining("end in CR");
        }
        assertThat(getKeys(parseText(TEXT, "/a\r/b\n"))).containsExactly("/a\r/b");
    }

    @Test
    void brokenJsonLineRejectsOnlyItself() {
        String deep = "{\"key\":\"deep\",\"x\":" + "[".repeat(64) + "]".repeat(64) + "}";
        BatchBuilder parsed = parseText(
                NDJSON,
                String.join(
                        "\n",
                        "{\"x\":{\"key\":\"nested\"},\"key\":\"\\u00e9\\ud83d\\ude00\"}",
                        "{\"key\":\"truncated\",\"x\":",
                        "{\"key\":12.50,\"x\":NaN}",
                        "  ",
                        "{\"key\":null}",
                        "{\"key\":\"a\"}{\"key\":\"b\"}",
                        "{\"key\":\"\\ud800\"}",
                        "{\"key\":\"a\\nb\"}",
                        "[{\"key\":\"a\"},{\"key\":\"b\"}]",
                        deep,
                        "{\"key\":\"a\",",
                        "\"x\":1}",
                        "{\"key\":\"last\"}"));
        assertThat(getKeys(parsed)).containsExactly("é😀", "12.50", "last");
        assertThat(parsed.getRejections().getFirstErrors())
                .extracting(RecordError::line)
                .containsExactly(2L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L);
    }

    @Test
    void recordCannotContinueOnTheNextLine() {
        BatchBuilder parsed = parseText(NDJSON, "{\"key\":\"a\",\"x\":[{}\n{}]}\n\t{\"key\":\"b\"} ");
        assertThat(getKeys(parsed)).containsExactly("b");
        assertThat(parsed.getRejections().getCount()).isEqualTo(2);
    }

    @Test
    void linesLongerThanTheParserBufferKeepTheirKeys() {
        for (int padding = 3980; padding < 4010; padding++) {
            String record = "{\"x\":\"" + "x".repeat(padding) + "\",\"key\":\"😀é\"}";
            BatchBuilder parsed = parseText(NDJSON, record + "\n" + record + "{}\n" + record);
            assertThat(getKeys(parsed)).as("padding=%d", padding).containsExactly("😀é", "😀é");
        }
    }

    @Test
    void limitsSourcesOfOneBody() {
        var options = createOptions(JSON, "source_field=s", "offset_field=o");
        List<String> records = IntStream.rangeClosed(0, 1024)
                .mapToObj("{\"key\":1,\"s\":%d,\"o\":0}"::formatted)
                .toList();
        String largest = String.join("", records.subList(0, 1024)).repeat(2);
        assertThat(getKeys(parseBytes(options, largest.getBytes(UTF_8)))).hasSize(2048);
        assertThatThrownBy(() -> parseBytes(options, String.join("", records).getBytes(UTF_8)))
                .hasMessageContaining("at most 1024 sources");
    }

    @Test
    void rejectsSourceNamesThatAreNotUtf8() {
        String body = Stream.of("müller", "m\\udcfcller", "m\\ufffdller", "m\\u00fcller")
                .map(source -> "{\"key\":\"a\",\"s\":\"" + source + "\",\"o\":0}\n")
                .collect(Collectors.joining());

        BatchBuilder parsed =
                parseBytes(createOptions(NDJSON, "source_field=s", "offset_field=o"), body.getBytes(ISO_8859_1));

        String cause = "field 's' must have 1 to 341 characters of valid UTF-8";
        assertThat(parsed.getRejections().getFirstErrors())
                .containsExactly(new RecordError(1, cause), new RecordError(2, cause));
        assertThat(getKeys(parsed)).hasSize(2);
    }

    @Test
    void offsetOfARejectedRecordCountsWhenItIsSentAgain() throws IOException {
        var options = createOptions(NDJSON, "source_field=s", "offset_field=o");
        String valid = "{\"key\":\"a\",\"s\":\"f\",\"o\":0}\n";
        String invalid = "{\"key\":\"\",\"s\":\"f\",\"o\":1}\n";
        String corrected = "{\"key\":\"b\",\"s\":\"f\",\"o\":1}\n";
        StoreSettings settings = StoreSettings.forMemoryLimit(StoreSettings.MIN_MEMORY_LIMIT_BYTES);
        List<AppendResult> results = new ArrayList<>();

        try (SiteStore store = SiteStore.open(new MemoryDisk(), settings, Runnable::run, new Random(1))) {
            for (String body : List.of(valid + invalid, valid + corrected)) {
                store.append(parseBytes(options, body.getBytes(UTF_8)).getBatch(), results::add);
                store.commit();
            }
        }

        assertThat(results)
                .containsExactly(new AppendResult.Saved(1, 1, false, 0, 0), new AppendResult.Saved(2, 2, false, 1, 0));
    }

    @Test
    void limitsEvents() {
        String largest = "a\n".repeat(BatchBuilder.MAX_EVENTS);
        assertThat(parseText(TEXT, largest).getBatch().getEventCount()).isEqualTo(1_000_000);
        assertThatThrownBy(() -> parseText(TEXT, largest + "a")).hasMessageContaining("more than 1000000 events");

        var options = createOptions(NDJSON, "source_field=s", "offset_field=o");
        byte[] records = "{\"key\":1,\"s\":1,\"o\":1}\n"
                .repeat(BatchBuilder.MAX_EVENTS_WITH_SOURCES + 1)
                .getBytes(UTF_8);
        assertThatThrownBy(() -> parseBytes(options, records)).hasMessageContaining("more than 250000 events");
    }

    @Test
    void limitsKeyBytesToOneArray() {
        var keys = new KeyBuffer(0, byteCount -> {});
        keys.allocate(1);
        assertThatThrownBy(() -> keys.allocate(1 << 30))
                .isInstanceOfSatisfying(
                        HttpException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(413));
    }

    @Test
    void limitsSyntaxErrors() {
        assertThatThrownBy(() -> parseText(NDJSON, "{x}\n".repeat(1_000_000)))
                .hasMessageContaining("more than 50000 objects have syntax errors");
    }

    @Test
    void jsonIsAnArrayOrObjectsBackToBack() {
        assertThat(getKeys(parseText(JSON, "\uFEFF[{\"key\":\"a\"},\r\n{\"key\":\"b\"}]")))
                .containsExactly("a", "b");
        assertThat(getKeys(parseText(JSON, "{\"key\":\"a\"}{\n\"key\":\"b\"\n}")))
                .containsExactly("a", "b");
        BatchBuilder parsed = parseText(JSON, "[1,[{\"key\":\"x\"}],{\"key\":\"\"},{\"key\":\"a\"}]");
        assertThat(getKeys(parsed)).containsExactly("a");
        assertThat(parsed.getRejections().getFirstErrors())
                .extracting(RecordError::line)
                .containsExactly(1L, 2L, 3L);
        assertThatThrownBy(() -> parseText(JSON, "[{\"key\":\"a\"},\n{\"key\"")).hasMessageContaining("line 2");
        assertThatThrownBy(() -> parseText(JSON, "[".repeat(100_000))).hasMessageContaining("nesting depth");
    }

    /** Each X is an element beyond a limit. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "[A,X,B]",
                "[X,A,X ,\r\n X,B,X]",
                "X A\nX X B X",
                "[A,X][X] X [B]",
                "[\"s\",X,A,1,X,B]",
                "1 X A B"
            })
    void elementBeyondAJsonLimitIsRejectedAlone(String layout) {
        List<String> excessiveElements = List.of(
                "{\"key\":\"x\",\"" + "n".repeat(1025) + "\":\"}]\\\"\\\\\"}",
                "{\"" + "n".repeat(20_000) + "\":1,\"key\":\"x\"}",
                "{\"key\":\"x\",\"y\":" + "[".repeat(10_000) + "{\"key\":\"y\"}" + "]".repeat(10_000) + "}",
                "{\"key\":\"x\",\"y\":" + "1".repeat(5000) + "}",
                "1".repeat(5000));
        String body = layout.replace("A", "{\"key\":\"a\"}").replace("B", "{\"key\":\"b\"}");
        List<Long> expectedNumbers =
                parseText(JSON, body.replace("X", "null")).getRejections().getFirstErrors().stream()
                        .map(RecordError::line)
                        .toList();
        for (String element : excessiveElements) {
            BatchBuilder parsed = parseText(JSON, body.replace("X", element));
            assertThat(getKeys(parsed)).containsExactly("a", "b");
            assertThat(parsed.getRejections().getFirstErrors())
                    .extracting(RecordError::line)
                    .isEqualTo(expectedNumbers);
        }
    }

    @Test
    void syntaxErrorAfterAnElementBeyondALimitHasItsOwnPosition() {
        String element = "{\"" + "n".repeat(1025) + "\":\n1}";
        assertThatThrownBy(() -> parseText(JSON, "[" + element + ",\n{\"key\" 1}]"))
                .hasMessageContaining("line 3, column 8");
        assertThatThrownBy(() -> parseText(JSON, "[" + element + ",{\"key\":\"a\"}"))
                .hasMessageContaining("end-of-input");
        assertThatThrownBy(() -> parseText(JSON, "[" + element + "{\"key\":\"a\"}]"))
                .hasMessageContaining("comma");
    }

    @ParameterizedTest
    @ValueSource(strings = {JSON, NDJSON})
    void invalidUtf8MattersOnlyInsideTheKey(String mediaType) {
        String line = LOG_LINE.replace("\"", "\\\"");
        String body = "{\"agent\":\"Ã\",\"key\":\"" + line.replace("curl", "ÿ") + "\"}\n{\"key\":\""
                + line.replace("/a", "/ÿ") + "\"}";
        BatchBuilder parsed = parseBytes(createOptions(mediaType, "format=combined"), body.getBytes(ISO_8859_1));
        assertThat(getKeys(parsed)).containsExactly("/a?b=1");
        assertThat(parsed.getRejections().getFirstErrors())
                .containsExactly(new RecordError(2, "the key is not valid UTF-8"));
    }

    @Test
    void accessLogLinesGiveTheChosenPart() {
        byte[] body = ("example.org:443 " + LOG_LINE + "\r\nnonsense\n").getBytes(UTF_8);
        Map.of("target", "/a?b=1", "path", "/a", "host-path", "example.org/a").forEach((part, expected) -> {
            BatchBuilder parsed = parseBytes(createOptions(TEXT, "format=combined", "key_part=" + part), body);
            assertThat(getKeys(parsed)).containsExactly(expected);
            assertThat(parsed.getRejections().getCount()).isEqualTo(1);
        });
    }

    @Test
    void chargesTheMemoryOfManySmallEvents() {
        var reservedBytes = new AtomicLong();
        ByteBuffer body = ByteBuffer.wrap("a\n".repeat(100_000).getBytes(UTF_8));
        BatchBuilder.parseBody(createOptions(TEXT), ActiveProjections.INITIAL, body, reservedBytes::addAndGet);
        assertThat(reservedBytes.get()).isGreaterThanOrEqualTo(100_000L * 2 * Integer.BYTES);
    }

    @Test
    void randomLinesMatchAReferenceSplit() {
        String[] pieces = {"\n", "\r", "\r\n", "a", "\u000b", "\0", "Ã©", "Ã", "\u008a", "0123456", "x".repeat(4096)};
        for (int seed = 0; seed < 5000; seed++) {
            String body = joinRandomPieces(new Random(seed), pieces);
            if (body.contains("\r") && !body.contains("\n")) {
                assertThatThrownBy(() -> parseBytes(createOptions(TEXT), body.getBytes(ISO_8859_1)))
                        .as("seed=%d", seed)
                        .hasMessageContaining("end in CR");
                continue;
            }
            List<String> expected = new ArrayList<>();
            int expectedRejections = 0;
            for (String line : body.split("\r?\n", -1)) {
                byte[] bytes = line.getBytes(ISO_8859_1);
                String key = new String(bytes, UTF_8);
                if (bytes.length > 8192 || !Arrays.equals(key.getBytes(UTF_8), bytes)) {
                    expectedRejections++;
                } else if (!key.isEmpty()) {
                    expected.add(key);
                }
            }
            BatchBuilder parsed = parseBytes(createOptions(TEXT), body.getBytes(ISO_8859_1));
            assertThat(getKeys(parsed)).as("seed=%d", seed).isEqualTo(expected);
            assertThat(parsed.getRejections().getCount()).as("seed=%d", seed).isEqualTo(expectedRejections);
        }
    }

    @Test
    void randomKeysSurviveJsonEncoding() {
        String[] pieces = {"\"", "\\", "\r", "\0", "é", "😀", "\uFEFF", "\uFFFD", "key", "}", "x".repeat(200)};
        for (int seed = 0; seed < 1000; seed++) {
            var random = new Random(seed);
            List<String> keys = IntStream.range(0, 5)
                    .mapToObj(index -> "/" + joinRandomPieces(random, pieces))
                    .toList();
            List<String> records = keys.stream()
                    .map(key -> new String(Json.toBytes(Map.of("key", key)), UTF_8))
                    .toList();
            assertThat(getKeys(parseText(NDJSON, String.join("\n", records))))
                    .as("seed=%d", seed)
                    .isEqualTo(keys);
            assertThat(getKeys(parseText(JSON, "[" + String.join(",", records) + "]")))
                    .as("seed=%d", seed)
                    .isEqualTo(keys);
        }
    }

    /** A mutated line is counted or rejected, and has no effect on the lines around it. */
    @Test
    void mutatedJsonLinesAreCountedOrRejectedOneByOne() {
        var options = createOptions(
                NDJSON,
                "format=combined",
                "key_field=log",
                "key_part=path",
                "source_field=s",
                "offset_field=o",
                "length_field=n");
        String record =
                "{\"s\":\"f\",\"o\":7,\"n\":1,\"x\":[{},1e5],\"log\":\"" + LOG_LINE.replace("\"", "\\\"") + "\"}";
        for (int seed = 0; seed < 20_000; seed++) {
            String mutated = mutateText(new Random(seed), record);
            BatchBuilder alone = parseBytes(options, ("\n" + mutated).getBytes(ISO_8859_1));
            BatchBuilder parsed = parseBytes(
                    options, String.join("\n", record, mutated, record).getBytes(ISO_8859_1));
            List<String> expected = new ArrayList<>(List.of("/a", "/a"));
            expected.addAll(1, getKeys(alone));
            assertThat(getKeys(parsed)).as("seed=%d", seed).isEqualTo(expected);
            assertThat(expected.size() + parsed.getRejections().getCount())
                    .as("seed=%d", seed)
                    .isEqualTo(3);
        }
    }

    @Test
    void mutatedJsonDocumentIsParsedOrRefusedWith400() {
        String document = "[{\"key\":\"a\\u00e9\",\"x\":[{},null,-1.5e3]},{\"key\":7}] {\"key\":\"b\"}";
        int refusedCount = 0;
        for (int seed = 0; seed < 20_000; seed++) {
            try {
                parseBytes(
                        createOptions(JSON),
                        mutateText(new Random(seed), document).getBytes(ISO_8859_1));
            } catch (HttpException e) {
                assertThat(e.getStatus()).as("seed=%d", seed).isEqualTo(400);
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1, 19_999);
    }

    private static String mutateText(Random random, String text) {
        String alphabet = "{}[]\",:\\ -.e09u\0\rÃÿ";
        var mutated = new StringBuilder(text);
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            int start = random.nextInt(mutated.length());
            String inserted = String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())));
            mutated.replace(
                    start,
                    start + random.nextInt(3),
                    inserted.repeat(random.nextInt(10) == 0 ? 25 : random.nextInt(2)));
        }
        return random.nextInt(10) == 0
                ? mutated.substring(0, 1 + random.nextInt(mutated.length()))
                : mutated.toString();
    }

    private static String joinRandomPieces(Random random, String[] pieces) {
        var text = new StringBuilder();
        random.ints(random.nextInt(40), 0, pieces.length).forEach(index -> text.append(pieces[index]));
        return text.toString();
    }

    private static IngestOptions createOptions(String mediaType, String... parameters) {
        return IngestOptions.fromParameters(
                mediaType,
                Arrays.stream(parameters)
                        .map(pair -> pair.split("=", 2))
                        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
    }

    private static BatchBuilder parseText(String mediaType, String body) {
        return parseBytes(createOptions(mediaType), body.getBytes(UTF_8));
    }

    /** Surrounds the body with other bytes, as a pooled buffer does. */
    private static BatchBuilder parseBytes(IngestOptions options, byte[] body) {
        byte[] padding = "\nz\r".getBytes(UTF_8);
        ByteBuffer buffer = ByteBuffer.allocate(body.length + 2 * padding.length);
        buffer.put(padding).put(body).put(padding);
        return BatchBuilder.parseBody(
                options, ActiveProjections.INITIAL, buffer.slice(padding.length, body.length), byteCount -> {});
    }

    private static List<String> getKeys(BatchBuilder parsed) {
        EventBatch batch = parsed.getBatch();
        return IntStream.range(0, batch.getEventCount())
                .mapToObj(index -> new String(
                        batch.getKeys().getBytes(),
                        batch.getKeys().getOffset(index),
                        batch.getKeys().getLength(index),
                        UTF_8))
                .toList();
    }
}
