package io.edgetopk.site.ingest;

import io.edgetopk.client.format.ByteArrays;
import io.edgetopk.client.format.Rejection;
import io.edgetopk.transport.http.HttpException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/** Splits a request body into records. */
final class BodyParser {
    static final int MAX_LINE_BYTES = 1 << 20;

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final byte[] GZIP_MAGIC = {0x1F, (byte) 0x8B, 0x08};
    private static final byte[] UTF16_LITTLE_ENDIAN_MARK = {(byte) 0xFF, (byte) 0xFE};
    private static final byte[] UTF16_BIG_ENDIAN_MARK = {(byte) 0xFE, (byte) 0xFF, 0};

    @FunctionalInterface
    private interface LineConsumer {
        void acceptLine(int line, byte[] bytes, int start, int end, boolean isAscii);
    }

    private BodyParser() {}

    /** Parses {@code body} in place: the result's keys are in its array. Throws 400 if it is unreadable. */
    static BatchBuilder parseBody(IngestOptions options, ByteBuffer body, LongConsumer memoryReserver) {
        byte[] bytes = body.array();
        int start = body.arrayOffset() + body.position();
        int end = start + body.remaining();
        checkIsText(bytes, start, end);
        if (ByteArrays.startsWith(bytes, start, end, BYTE_ORDER_MARK)) {
            start += BYTE_ORDER_MARK.length;
        }
        if (options.syntax() == IngestOptions.Syntax.LINES) {
            checkLineEnds(bytes, start, end);
        }
        var builder = new BatchBuilder(options, bytes, start, end, memoryReserver);
        if (options.syntax() == IngestOptions.Syntax.LINES) {
            splitLines(bytes, start, end, builder, builder::addRecord);
            return builder;
        }
        try (var json = new JsonRecordReader(options, builder)) {
            if (options.syntax() == IngestOptions.Syntax.JSON_LINES) {
                splitLines(
                        bytes,
                        start,
                        end,
                        builder,
                        (line, text, from, to, isAscii) -> json.readLine(line, text, from, to));
            } else {
                json.readDocument(bytes, start, end);
            }
        }
        return builder;
    }

    /** Some of the "lines" of such a body would be valid keys, so rejecting records one by one is not enough. */
    private static void checkIsText(byte[] bytes, int start, int end) {
        if (ByteArrays.startsWith(bytes, start, end, GZIP_MAGIC)) {
            throw new HttpException(400, "invalid_body", "the body is gzip data; send 'Content-Encoding: gzip'");
        }
        if (ByteArrays.startsWith(bytes, start, end, UTF16_BIG_ENDIAN_MARK)
                || (ByteArrays.startsWith(bytes, start, end, UTF16_LITTLE_ENDIAN_MARK)
                        && end - start > 3
                        && bytes[start + 3] == 0)) {
            throw new HttpException(400, "invalid_body", "the body is UTF-16; convert it to UTF-8");
        }
    }

    /** A body with CR line ends would count as one event. A key may contain a CR if its body also has an LF. */
    private static void checkLineEnds(byte[] bytes, int start, int end) {
        if (ByteArrays.find(bytes, start, end, '\n') == end && ByteArrays.find(bytes, start, end, '\r') < end) {
            throw new HttpException(400, "invalid_body", "the lines end in CR; convert them to LF or CRLF");
        }
    }

    private static void splitLines(byte[] bytes, int start, int end, BatchBuilder builder, LineConsumer consumer) {
        int lineStart = start;
        for (int line = 1; lineStart < end; line++) {
            int lineFeed = ByteArrays.findLineFeedOrNonAscii(bytes, lineStart, end);
            boolean isAscii = lineFeed == end || bytes[lineFeed] == '\n';
            if (!isAscii) {
                lineFeed = ByteArrays.find(bytes, lineFeed, end, '\n');
            }
            boolean endsWithCrLf = lineFeed < end && lineFeed > lineStart && bytes[lineFeed - 1] == '\r';
            int lineEnd = endsWithCrLf ? lineFeed - 1 : lineFeed;
            if (lineEnd - lineStart > MAX_LINE_BYTES) {
                builder.rejectRecord(line, Rejection.LINE_TOO_LONG.getDescription());
            } else if (lineEnd > lineStart) {
                consumer.acceptLine(line, bytes, lineStart, lineEnd, isAscii);
            }
            lineStart = lineFeed + 1;
        }
    }
}
