package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.isAt;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Finds a second log line in the text after a format's last field, which parsers otherwise ignore. Concatenating a file
 * that lacks its final line feed produces such lines.
 */
final class JoinedLines {
    private static final Pattern SQUID_RESULT = Pattern.compile(" [A-Z_]++/\\d{3} \\d++ [A-Z]++ ");
    private static final int SQUID_SPACE_COUNT = 9;

    private JoinedLines() {}

    /** Looks for {@code ] "METHOD TARGET HTTP/}. No header can contain that, because its quotes are escaped. */
    static boolean hasRequestAfterTime(byte[] line, int start, int end) {
        for (int index = find(line, start, end, ']'); index < end; index = find(line, index + 1, end, ']')) {
            if (isQuotedRequest(line, index + 1, end)) {
                return true;
            }
        }
        return false;
    }

    /** Looks for a quoted request line that follows an unquoted value, and so is not one of a series of headers. */
    static boolean hasQuotedRequest(byte[] line, int start, int end) {
        for (int index = find(line, start + 2, end, '"'); index < end; index = find(line, index + 1, end, '"')) {
            if (line[index - 2] != '"' && isQuotedRequest(line, index - 1, end)) {
                return true;
            }
        }
        return false;
    }

    static boolean hasSquidResult(byte[] line, int start, int end) {
        return ByteArrays.count(line, start, end, ' ') >= SQUID_SPACE_COUNT
                && SQUID_RESULT
                        .matcher(new String(line, start, end - start, StandardCharsets.ISO_8859_1))
                        .find();
    }

    /** Returns true if a space and a request line in quotes are at {@code start}. */
    private static boolean isQuotedRequest(byte[] line, int start, int end) {
        int methodStart = start + 2;
        if (!isAt(line, start, end, ' ') || !isAt(line, start + 1, end, '"')) {
            return false;
        }
        int methodEnd = methodStart;
        while (methodEnd < end && line[methodEnd] >= 'A' && line[methodEnd] <= 'Z') {
            methodEnd++;
        }
        if (methodEnd == methodStart || !isAt(line, methodEnd, end, ' ')) {
            return false;
        }
        int requestEnd = find(line, methodEnd, end, '"');
        return RequestFields.findProtocol(line, methodEnd, requestEnd) < requestEnd;
    }
}
