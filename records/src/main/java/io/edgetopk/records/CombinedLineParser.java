package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.findLast;
import static io.edgetopk.records.ByteArrays.findUnescapedQuote;
import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.skipDigits;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses the common and combined log formats of nginx, Apache and varnishncsa:
 *
 * <pre>[vhost[:port] ]client[ vhost] ident user [time] "request" status[ bytes[ "referer" "user_agent"]] ...</pre>
 *
 * <p>The request is located by the first {@code ] "}. Servers escape quotes in the fields that clients control, so no
 * user name or forwarded-for list can contain that sequence. The text before the time and after the status is read only
 * for requested fields, which stay absent if it has another shape.
 */
final class CombinedLineParser implements LineParser {
    private static final int TIME_FIELD_LENGTH = "[08/Jan/2027:10:00:10 +0000] ".length();
    private static final int MIN_CLIENT_PORT = 32768;
    private static final int IPV6_GROUP_LENGTH = 4;

    private final ParsedRecord record;
    private final RequestFields fields;
    private final boolean needsTime;

    CombinedLineParser(ParsedRecord record, boolean needsTime) {
        this.record = record;
        this.fields = new RequestFields(record);
        this.needsTime = needsTime;
    }

    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        int openingQuote = findOpeningQuote(line, start, end);
        int timeStart = openingQuote - TIME_FIELD_LENGTH;
        if (timeStart < start || line[timeStart] != '[') {
            timeStart = findLast(line, start, openingQuote, '[');
        }
        int closingQuote = findClosingQuote(line, openingQuote + 1, end);
        if (timeStart < 0 || closingQuote == end) {
            return Rejection.NOT_AN_ACCESS_LOG_LINE;
        }
        Rejection rejection = fields.setRequestLine(line, openingQuote + 1, closingQuote);
        if (rejection != null) {
            return rejection;
        }
        if (JoinedLines.hasRequestAfterTime(line, closingQuote + 1, end)) {
            return Rejection.JOINED_LINES;
        }
        if (needsTime) {
            record.parseTime(line, timeStart + 1, openingQuote - 2);
        }
        if (fields.clientIndex >= 0 || fields.hostIndex >= 0) {
            readAddresses(line, start, timeStart);
        }
        int statusStart = closingQuote + 2;
        int statusEnd = findStatusEnd(line, statusStart, end);
        record.setField(fields.statusIndex, line, statusStart, statusEnd);
        // Envoy's default format starts with the time, and has other fields after the status.
        if (timeStart > start && isAt(line, statusEnd, end, ' ')) {
            readResponseFields(line, statusEnd + 1, end);
        }
        return null;
    }

    /** Reads {@code [column ]column - }, where a column is a host, an address or a list. The client is the first address of a forwarded-for list. */
    private void readAddresses(byte[] line, int start, int end) {
        int firstEnd = findListEnd(line, start, end);
        int secondEnd = findListEnd(line, firstEnd + 1, end);
        int thirdEnd = find(line, secondEnd + 1, end, ' ');
        if (thirdEnd == end - 1 || (secondEnd < end && isDash(line, firstEnd + 1, secondEnd))) {
            setClient(line, start, firstEnd);
        } else if (thirdEnd < end && isDash(line, secondEnd + 1, thirdEnd)) {
            readTwoColumns(line, start, firstEnd, secondEnd);
        }
    }

    /** Tells {@code $host $remote_addr} from {@code $remote_addr $host} and from a forwarded-for list before a proxy. */
    private void readTwoColumns(byte[] line, int start, int firstEnd, int end) {
        int secondStart = firstEnd + 1;
        boolean isFirstList = find(line, start, firstEnd, ',') < firstEnd;
        if (isPublicClientWithPort(line, start, firstEnd) && IpAddresses.isPrivate(line, secondStart, end)) {
            setClient(line, start, firstEnd);
        } else if (!isFirstList && !IpAddresses.isAddress(line, start, firstEnd)) {
            setClient(line, secondStart, end);
            if (isHost(line, start, firstEnd)) {
                fields.setHost(line, start, firstEnd);
            }
        } else if (isHost(line, secondStart, end) && !IpAddresses.isAddress(line, secondStart, end)) {
            setClient(line, start, firstEnd);
            fields.setHost(line, secondStart, end);
        } else if (isFirstList) {
            setClient(line, start, firstEnd);
        } else if (IpAddresses.isPrivate(line, secondStart, end) && !IpAddresses.isPrivate(line, start, firstEnd)) {
            setClient(line, start, firstEnd);
            record.markAmbiguousHost(); // A health check of a public address from a private one has the same form.
        } else if (Arrays.equals(line, start, firstEnd, line, secondStart, end)) {
            setClient(line, start, firstEnd);
            // An absolute target takes precedence over a server's address.
            if (isHost(line, start, firstEnd) && !(fields.hostIndex >= 0 && record.has(fields.hostIndex))) {
                fields.setHost(line, start, firstEnd);
            }
        } else {
            record.markAmbiguousHost(); // Either address can be the client's, so both fields stay absent.
        }
    }

    /** A port below {@link #MIN_CLIENT_PORT}, the start of Linux's ephemeral range, is taken for a server's. */
    private static boolean isPublicClientWithPort(byte[] line, int start, int end) {
        int addressEnd = IpAddresses.findAddressEnd(line, start, end);
        return addressEnd < end
                && ByteArrays.parseDigits(line, findLast(line, start, end, ':') + 1, end) >= MIN_CLIENT_PORT
                && !IpAddresses.isPrivate(line, line[start] == '[' ? start + 1 : start, addressEnd);
    }

    /** Leaves the client absent if a prefix, such as the file name that grep writes, is attached to it. */
    private void setClient(byte[] line, int columnStart, int columnEnd) {
        boolean isQuoted = columnEnd - columnStart >= 2 && line[columnStart] == '"';
        int start = isQuoted ? columnStart + 1 : columnStart;
        int end = find(line, start, isQuoted ? columnEnd - 1 : columnEnd, ',');
        if (!hasFileNamePrefix(line, start, end)) {
            fields.setClient(line, start, end);
        }
    }

    /** A client can be any word, such as a hash or a masked IPv6 address, whose first group is too short for a prefix. */
    private static boolean hasFileNamePrefix(byte[] line, int start, int end) {
        int colon = find(line, start, end, ':');
        return colon < end
                && colon - start > IPV6_GROUP_LENGTH
                && !isHost(line, start, end)
                && (find(line, start, colon, '.') < colon || IpAddresses.isAddress(line, colon + 1, end));
    }

    private static boolean isDash(byte[] line, int start, int end) {
        return end == start + 1 && line[start] == '-';
    }

    private void readResponseFields(byte[] line, int start, int end) {
        boolean needsHeaders = fields.refererIndex >= 0 || fields.userAgentIndex >= 0;
        if (fields.bytesIndex >= 0 || needsHeaders) {
            int bytesEnd = find(line, start, end, ' ');
            fields.setBytes(line, start, bytesEnd);
            if (needsHeaders) {
                int refererEnd = readQuotedField(fields.refererIndex, line, bytesEnd, end);
                readQuotedField(fields.userAgentIndex, line, refererEnd, end);
            }
        }
    }

    /** Reads a space and a quoted value. Returns the index after them, or {@code end} if they are not there. */
    private int readQuotedField(int fieldIndex, byte[] line, int start, int end) {
        int closingQuote = isAt(line, start + 1, end, '"') ? findUnescapedQuote(line, start + 2, end) : end;
        if (closingQuote == end) {
            return end;
        }
        record.setField(fieldIndex, line, start + 2, closingQuote);
        return closingQuote + 1;
    }

    private static int findListEnd(byte[] line, int start, int end) {
        int index = find(line, start, end, ' ');
        while (index < end && index > start && line[index - 1] == ',') {
            index = find(line, index + 1, end, ' ');
        }
        return index;
    }

    /** Excludes a time stamp, a program's tag and a file name, which other tools put before a line. */
    private static boolean isHost(byte[] line, int start, int end) {
        int colon = isAt(line, start, end, '[') ? find(line, start, end, ']') + 1 : find(line, start, end, ':');
        return find(line, start, end, '/') == end
                && find(line, start, end, ',') == end
                && (colon == end || (colon + 1 < end && skipDigits(line, colon + 1, end) == end));
    }

    private static int findOpeningQuote(byte[] line, int start, int end) {
        int index = find(line, start + 2, end, '"');
        while (index < end && (line[index - 1] != ' ' || line[index - 2] != ']')) {
            index = find(line, index + 1, end, '"');
        }
        return index;
    }

    /**
     * Finds the quote before the status. A server that does not escape can have quotes in the target. Then the request
     * must end with its protocol, and must not contain the start of another line that was appended to a truncated one.
     */
    private static int findClosingQuote(byte[] line, int start, int end) {
        int index = findUnescapedQuote(line, start, end);
        if (index == end || precedesStatus(line, index, end)) {
            return index;
        }
        do {
            if (line[index - 1] == ' ' && line[index - 2] == ']') {
                return end;
            }
            index = find(line, index + 1, end, '"');
        } while (index < end && !precedesStatus(line, index, end));
        return index < end && RequestFields.findProtocol(line, start, index) < index ? index : end;
    }

    private static boolean precedesStatus(byte[] line, int quote, int end) {
        int statusEnd = findStatusEnd(line, quote + 2, end);
        return isAt(line, quote + 1, end, ' ')
                && statusEnd > quote + 2
                && (statusEnd == end || !RequestFields.isLetter(line[statusEnd]));
    }

    private static int findStatusEnd(byte[] line, int start, int end) {
        return isAt(line, start, end, '-') ? start + 1 : skipDigits(line, start, end);
    }
}
