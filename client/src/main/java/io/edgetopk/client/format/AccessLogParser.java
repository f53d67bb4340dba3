package io.edgetopk.client.format;

import static io.edgetopk.client.format.ByteArrays.find;
import static io.edgetopk.client.format.ByteArrays.findLast;
import static io.edgetopk.client.format.ByteArrays.startsWith;
import static java.nio.charset.StandardCharsets.US_ASCII;

import org.jspecify.annotations.Nullable;

/**
 * Parses the common and combined log formats of nginx, Apache and varnishncsa, without allocation:
 *
 * <pre>[vhost[:port] ]client ident user [time] "METHOD target[ protocol]" status ...</pre>
 *
 * <p>The request is located by the first {@code ] "}. Servers escape quotes in the fields that clients control, so no
 * user name or forwarded-for list can contain that sequence. Nothing after the status is read. Escapes such as
 * {@code \x22} and {@code %20} stay as written.
 */
public final class AccessLogParser extends KeyParser {
    private static final byte[] PROTOCOL_PREFIX = "HTTP/".getBytes(US_ASCII);
    private static final byte[] SCHEME_SEPARATOR = "://".getBytes(US_ASCII);
    private static final byte[] ROOT_PATH = {'/'};

    /** The part of the request that is the key. */
    public enum KeyPart {
        /** The request target as written. */
        TARGET,
        /** The target without scheme, host and query. */
        PATH,
        /** The host without its port, then the path. The host is the line's prefix, or that of an absolute target. */
        HOST_PATH
    }

    private final KeyPart keyPart;
    private byte[] joinedKey = new byte[256];

    public AccessLogParser(KeyPart keyPart) {
        this.keyPart = keyPart;
    }

    @Override
    public @Nullable Rejection parse(byte[] line, int start, int end) {
        int openingQuote = findOpeningQuote(line, start, end);
        int timeStart = openingQuote == end ? -1 : findLast(line, start, openingQuote, '[');
        if (timeStart < 0) {
            return Rejection.NOT_AN_ACCESS_LOG_LINE;
        }
        int requestStart = openingQuote + 1;
        int requestEnd = findClosingQuote(line, requestStart, end);
        if (!isStatusField(line, requestEnd + 1, end)) {
            return Rejection.NOT_AN_ACCESS_LOG_LINE;
        }
        if (requestEnd == requestStart || (requestEnd == requestStart + 1 && line[requestStart] == '-')) {
            return Rejection.EMPTY_REQUEST;
        }
        int methodEnd = skipLetters(line, requestStart, requestEnd);
        int targetStart = methodEnd;
        while (line[targetStart] == ' ') { // The closing quote ends the loop.
            targetStart++;
        }
        int targetEnd = findTargetEnd(line, methodEnd, requestEnd);
        if (methodEnd == requestStart || targetStart == methodEnd || targetStart >= targetEnd) {
            return Rejection.INVALID_REQUEST;
        }
        if (keyPart == KeyPart.TARGET) {
            setKey(line, targetStart, targetEnd);
            return null;
        }

        int pathEnd = find(line, targetStart, targetEnd, '?');
        int schemeEnd = skipLetters(line, targetStart, pathEnd);
        boolean isAbsolute = startsWith(line, schemeEnd, pathEnd, SCHEME_SEPARATOR);
        int authorityStart = isAbsolute ? schemeEnd + SCHEME_SEPARATOR.length : targetStart;
        int pathStart = isAbsolute ? find(line, authorityStart, pathEnd, '/') : targetStart;
        if (isAbsolute && pathStart == pathEnd) {
            setKey(ROOT_PATH, 0, 1);
        } else {
            setKey(line, pathStart, pathEnd);
        }
        if (keyPart == KeyPart.PATH) {
            return null;
        }
        int virtualHostEnd = findVirtualHostEnd(line, start, timeStart);
        return virtualHostEnd > start
                ? prependHost(line, start, virtualHostEnd)
                : prependHost(line, authorityStart, pathStart);
    }

    private @Nullable Rejection prependHost(byte[] line, int start, int end) {
        int colon = findLast(line, start, end, ':');
        boolean hasPort = colon > findLast(line, start, end, ']'); // An IPv6 literal has colons inside brackets.
        int hostLength = (hasPort ? colon : end) - start;
        if (hostLength == 0) {
            return Rejection.MISSING_HOST;
        }
        int length = hostLength + getKeyLength();
        if (length > joinedKey.length) {
            joinedKey = new byte[2 * length];
        }
        System.arraycopy(line, start, joinedKey, 0, hostLength);
        System.arraycopy(getKeyBuffer(), getKeyOffset(), joinedKey, hostLength, getKeyLength());
        setKey(joinedKey, 0, length);
        return null;
    }

    /** Returns the end of the virtual-host prefix, or {@code start} if the first field is the client. */
    private static int findVirtualHostEnd(byte[] line, int start, int timeStart) {
        int firstEnd = find(line, start, timeStart, ' ');
        int secondEnd = find(line, firstEnd + 1, timeStart, ' ');
        int thirdEnd = find(line, secondEnd + 1, timeStart, ' ');
        if (firstEnd == start || thirdEnd + 1 >= timeStart) {
            return start;
        }
        boolean isForwardedForList = line[firstEnd - 1] == ',';
        boolean isSecondFieldIdent = secondEnd == firstEnd + 2 && line[firstEnd + 1] == '-';
        return isForwardedForList || isSecondFieldIdent ? start : firstEnd;
    }

    private static int findOpeningQuote(byte[] line, int start, int end) {
        int index = find(line, start + 2, end, '"');
        while (index < end && (line[index - 1] != ' ' || line[index - 2] != ']')) {
            index = find(line, index + 1, end, '"');
        }
        return index;
    }

    /** Apache writes a quote as {@code \"} and a backslash as {@code \\}. */
    private static int findClosingQuote(byte[] line, int start, int end) {
        for (int index = find(line, start, end, '"'); index < end; index = find(line, index + 1, end, '"')) {
            int backslashCount = 0;
            while (line[index - backslashCount - 1] == '\\') { // The opening quote ends the loop.
                backslashCount++;
            }
            if (backslashCount % 2 == 0) {
                return index;
            }
        }
        return end;
    }

    private static boolean isStatusField(byte[] line, int start, int end) {
        if (start + 1 >= end || line[start] != ' ') {
            return false;
        }
        byte first = line[start + 1];
        return first == '-' || (first >= '0' && first <= '9');
    }

    /** The protocol is absent in HTTP/0.9, and a malformed target can contain spaces. */
    private static int findTargetEnd(byte[] line, int methodEnd, int requestEnd) {
        int lastSpace = findLast(line, methodEnd, requestEnd, ' ');
        int end =
                lastSpace >= 0 && startsWith(line, lastSpace + 1, requestEnd, PROTOCOL_PREFIX) ? lastSpace : requestEnd;
        while (line[end - 1] == ' ') { // The opening quote ends the loop.
            end--;
        }
        return end;
    }

    /** Skips the characters of a method or a scheme. */
    private static int skipLetters(byte[] line, int start, int end) {
        int index = start;
        while (index < end && isLetter(line[index])) {
            index++;
        }
        return index;
    }

    private static boolean isLetter(byte value) {
        return (value >= 'A' && value <= 'Z') || (value >= 'a' && value <= 'z') || value == '-' || value == '_';
    }
}
