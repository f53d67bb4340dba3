package io.edgetopk.records;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Throws {@link InvalidInputException} for an input that would be misread as a whole, judging by its start. */
public final class InputChecks {
    /** Bounds the time of the patterns below. */
    private static final int MAX_SAMPLE_LENGTH = 2048;

    /** Compressed data has these bytes at a rate of 10%, and text has none. */
    private static final Pattern CONTROL_BYTES = Pattern.compile("(?:[^\\x01-\\x08\\x0e-\\x1a]*+.){3}", Pattern.DOTALL);

    private static final Pattern JSON =
            Pattern.compile("^\\s*(\\[\\s*)?\\{\\s*\"|^\\s*(\\{|\\[|\\[\\s*\\{)\\s*$|: \\{\"");
    private static final Pattern LOG_LINE = Pattern.compile("\\] \"[^\"]*\" \\d{1,3}\\b|\"[A-Z]+ \\S+ HTTP/\\d"
            + "|^#(Version|Software|Fields):|^\\d{10}\\.\\d{3} +\\d+ \\S+ [A-Z_]+/\\d{3} ");

    private InputChecks() {}

    static void checkIsText(byte[] bytes, int start, int end) {
        String name = BinaryFormats.findName(bytes, start, end);
        if (name == null) {
            return;
        }
        String remedy = switch (name) {
            case "gzip", "zstd" -> "send 'Content-Encoding: " + name + "'";
            case "UTF-16", "UTF-32" -> "convert it to UTF-8";
            default -> "unpack it first";
        };
        throw new InvalidInputException("the body is " + name + " data; " + remedy);
    }

    /** Such a body would count as one event. An exact key may contain a CR if its body also has an LF. */
    static void checkLineEnds(byte[] bytes, int start, int end) {
        if (ByteArrays.find(bytes, start, end, '\n') == end && ByteArrays.find(bytes, start, end, '\r') < end) {
            throw new InvalidInputException("the lines end in CR; convert them to LF or CRLF");
        }
    }

    /** Checks a text whose lines would be keys only because no format is named. */
    public static void checkIsKeys(byte[] bytes, int start, int end) {
        int length = Math.min(end - start, BinaryFormats.HEAD_LENGTH);
        if (ByteArrays.findNonAscii(bytes, start, start + length) < start + length && isBinary(bytes, start, length)) {
            throw new InvalidInputException("the body is compressed or binary data; send UTF-8 text");
        }
        var lines = new LineScanner(bytes, start, end, LineScanner.Mode.RECORDS);
        if (!lines.findNextLine() || (bytes[lines.start] == '/' && !hasSpace(bytes, lines))) {
            return;
        }
        int lineLength = Math.min(lines.end - lines.start, MAX_SAMPLE_LENGTH);
        var line = new String(bytes, lines.start, lineLength, StandardCharsets.ISO_8859_1);
        String remedy = ", or format=keys to count whole lines";
        if (JSON.matcher(line).find()) {
            throw new InvalidInputException(
                    "line " + lines.number + " is JSON, but no format is named; name format=json" + remedy);
        } else if (LOG_LINE.matcher(line).find()) {
            throw new InvalidInputException("line " + lines.number
                    + " is from an access log, but no format is named; name one such as format=combined" + remedy);
        }
    }

    private static boolean hasSpace(byte[] bytes, LineScanner lines) {
        return ByteArrays.find(bytes, lines.start, lines.end, ' ') < lines.end;
    }

    /** Brotli and raw DEFLATE have no signature. */
    private static boolean isBinary(byte[] bytes, int start, int length) {
        boolean isInvalidUtf8 = StandardCharsets.UTF_8
                .newDecoder()
                .decode(ByteBuffer.wrap(bytes, start, length), CharBuffer.allocate(length), false)
                .isError();
        var head = new String(bytes, start, length, StandardCharsets.ISO_8859_1);
        return isInvalidUtf8 && CONTROL_BYTES.matcher(head).lookingAt();
    }
}
