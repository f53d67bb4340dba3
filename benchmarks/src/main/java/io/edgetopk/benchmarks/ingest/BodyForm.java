package io.edgetopk.benchmarks.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdOutputStream;
import io.edgetopk.workload.stream.KeyFormat;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;

/** A way to write events in a request body. */
enum BodyForm {
    KEYS("text/plain", "", "", ""),
    /** Keys, with a new connection for each batch, as a script around curl sends them. */
    RECONNECT("text/plain", "", "", ""),
    GZIP("text/plain", "", "", ""),
    ZSTD("text/plain", "", "", ""),
    NDJSON("application/x-ndjson", "", Fields.JSON_PREFIX, Fields.JSON_SUFFIX),
    JSON("application/json", "", Fields.JSON_PREFIX, Fields.JSON_SUFFIX),
    COMBINED("text/plain", "?format=combined", Fields.LOG_PREFIX, Fields.LOG_SUFFIX),
    /** An access-log line inside NDJSON, as a log shipper sends it. */
    SHIPPER(
            "application/x-ndjson",
            "?format=combined&key_field=log",
            "{\"date\":1799362800.123456,\"log\":\"" + Fields.LOG_PREFIX.replace("\"", "\\\""),
            Fields.LOG_SUFFIX.replace("\"", "\\\"") + "\"}");

    private final String contentType;
    private final String query;
    private final String prefix;
    private final String suffix;

    private static final class Fields {
        static final String JSON_PREFIX = "{\"time\":\"2027-01-07T23:00:00Z\",\"key\":\"";
        static final String JSON_SUFFIX = "\",\"status\":200}";
        static final String LOG_PREFIX = "203.0.113.7 - - [07/Jan/2027:23:00:00 +0000] \"GET ";
        static final String LOG_SUFFIX =
                " HTTP/1.1\" 200 48213 \"https://example.org/\" \"Mozilla/5.0 (X11; Linux x86_64) Firefox/140.0\"";
    }

    BodyForm(String contentType, String query, String prefix, String suffix) {
        this.contentType = contentType;
        this.query = query;
        this.prefix = prefix;
        this.suffix = suffix;
    }

    /** Returns the request line and the headers that describe this form. */
    String getRequestHead() {
        return "POST /v1/events" + query + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: " + contentType + "\r\n"
                + (this == GZIP || this == ZSTD ? "Content-Encoding: " + name() + "\r\n" : "");
    }

    private OutputStream openEncoder(OutputStream body) throws IOException {
        return switch (this) {
            case GZIP -> new BufferedOutputStream(new GZIPOutputStream(body));
            case ZSTD -> new BufferedOutputStream(new ZstdOutputStream(body));
            default -> body;
        };
    }

    void writeBody(KeyFormat keys, int[] keyIds, int count, ByteArrayOutputStream body) throws IOException {
        byte[] start = prefix.getBytes(UTF_8);
        byte[] end = (suffix + "\n").getBytes(UTF_8);
        byte[] record = Arrays.copyOf(start, start.length + keys.getMaxWriteLength() + end.length);
        try (OutputStream output = openEncoder(body)) {
            for (int index = 0; index < count; index++) {
                int keyEnd = keys.writeLine(keyIds[index], record, start.length) - 1;
                System.arraycopy(end, 0, record, keyEnd, end.length);
                output.write(record, 0, keyEnd + end.length);
            }
        }
    }
}
