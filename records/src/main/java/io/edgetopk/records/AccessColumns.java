package io.edgetopk.records;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Turns the values of nginx variables or W3C fields into a record. Each value is a field under its own name, and the
 * well-known ones also give the fields of {@link RequestFields} and the event time.
 */
final class AccessColumns {
    private static final int ABSENT = -1;

    private final ParsedRecord record;
    private final RequestFields fields;
    private final List<String> lowercaseNames;
    private final int[] starts;
    private final int[] ends;

    /** A column and the index of the requested field that takes its value unchanged, interleaved. */
    private int[] copies = {};

    private final int requestColumn;
    private final int targetColumn;
    private final int pathColumn;
    private final int queryColumn;
    private final int clientAddressColumn;
    private final int hostColumn;
    private final int statusColumn;
    private final int bytesColumn;
    private final int dateColumn;
    private final int timeColumn;
    private final int durationColumn;
    private final double durationUnitMs;
    private final int forwardedForColumn;
    private final int uriWithArgsColumn;
    private final boolean isHaproxy;

    AccessColumns(List<String> names, FormatType type, ParsedRecord record, boolean needsTime) {
        isHaproxy = type == FormatType.HAPROXY;
        this.record = record;
        fields = new RequestFields(record);
        lowercaseNames =
                names.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
        starts = new int[names.size()];
        ends = new int[names.size()];
        for (int column = 0; column < names.size(); column++) {
            addCopy(column, names.get(column).equals("host") ? ABSENT : record.findIndex(names.get(column)));
        }
        statusColumn = findColumn("status", "sc-status");
        addCopy(statusColumn, fields.statusIndex);
        addCopy(findColumn("remote_addr", "c-ip"), fields.clientIndex);
        addCopy(findColumn("request_method", "cs-method"), fields.methodIndex);
        addCopy(findColumn("http_referer", "cs(referer)"), fields.refererIndex);
        addCopy(findColumn("http_user_agent", "cs(user-agent)"), fields.userAgentIndex);
        clientAddressColumn = fields.clientIndex == ABSENT ? ABSENT : findColumn("client_address");
        requestColumn = findColumn("request");
        uriWithArgsColumn = findColumn(LinePattern.URI_WITH_ARGS_OR_DASH);
        targetColumn =
                findColumn("request_uri", "cs-uri", LinePattern.URI_WITH_ARGS, LinePattern.URI_WITH_ARGS_OR_DASH);
        forwardedForColumn =
                fields.clientIndex == ABSENT ? ABSENT : findColumn("http_x_forwarded_for", "proxy_add_x_forwarded_for");
        pathColumn = findColumn("uri", "document_uri", "cs-uri-stem");
        queryColumn = findColumn("args", "query_string", "cs-uri-query");
        // In CloudFront's logs, cs(Host) is the distribution's name, and x-host-header is what the client asked for.
        hostColumn = findColumn("host", "http_host", "server_name", "x-host-header", "cs-host", "cs(host)");
        bytesColumn = findColumn("body_bytes_sent", "bytes_sent", "sc-bytes");
        timeColumn = needsTime
                ? findColumn(
                        "msec", "time_iso8601", "time_local", "timestamp", "timestamp(ms)", "datetime", "time", "date")
                : ABSENT;
        dateColumn = timeColumn == findColumn("time") ? findColumn("date") : ABSENT;
        durationColumn = findColumn("duration_ms", "duration_us", "duration_s");
        durationUnitMs = switch (durationColumn == ABSENT ? "" : lowercaseNames.get(durationColumn)) {
            case "duration_us" -> 0.001;
            case "duration_s" -> 1000;
            default -> 1;
        };
    }

    int getColumnCount() {
        return starts.length;
    }

    void setValue(int column, int start, int end) {
        starts[column] = start;
        ends[column] = end;
    }

    int getEnd(int column) {
        return ends[column];
    }

    int getStart(int column) {
        return starts[column];
    }

    /** Returns false if the format has a status, and the line has something else in its column. */
    boolean hasValidStatus(byte[] line) {
        return statusColumn == ABSENT || isUnset(line, statusColumn) || isDigits(line, statusColumn);
    }

    /** Fills the record after every column has its value in {@code line}. */
    @Nullable
    Rejection fillRecord(byte[] line) {
        if (!hasValidStatus(line)) {
            return Rejection.LOG_FORMAT_MISMATCH;
        }
        Rejection rejection = setRequest(line);
        for (int index = 0; index < copies.length; index += 2) {
            record.setField(copies[index + 1], line, starts[copies[index]], ends[copies[index]]);
        }
        if (clientAddressColumn != ABSENT) { // An IPv6 address has colons too, so the port follows the last.
            int start = starts[clientAddressColumn];
            int colon = ByteArrays.findLast(line, start, ends[clientAddressColumn], ':');
            record.setField(fields.clientIndex, line, start, colon < 0 ? ends[clientAddressColumn] : colon);
        }
        if (forwardedForColumn != ABSENT && !isUnset(line, forwardedForColumn)) {
            int start = starts[forwardedForColumn];
            record.setField(
                    fields.clientIndex, line, start, ByteArrays.find(line, start, ends[forwardedForColumn], ','));
        }
        if (hostColumn != ABSENT) {
            fields.setHost(line, starts[hostColumn], ends[hostColumn]);
        }
        if (bytesColumn != ABSENT) {
            fields.setBytes(line, starts[bytesColumn], ends[bytesColumn]);
        }
        if (timeColumn != ABSENT) {
            setTime(line);
        }
        return rejection;
    }

    /** A duration says that the time stamp is the request's start. Its end is when the line is written. */
    private void setTime(byte[] line) {
        Timestamps timestamps = record.getTimestamps();
        long timeMs = dateColumn == ABSENT
                ? timestamps.parseTime(line, starts[timeColumn], ends[timeColumn])
                : timestamps.parseDateAndTime(
                        line, starts[dateColumn], ends[dateColumn], starts[timeColumn], ends[timeColumn]);
        if (durationColumn != ABSENT && timeMs != ParsedRecord.UNREADABLE_TIME) {
            long integer = ByteArrays.parseDigits(line, starts[durationColumn], ends[durationColumn]);
            double duration = integer >= 0
                    ? (double) integer
                    : ParsedRecord.parseNumber(line, starts[durationColumn], ends[durationColumn]);
            timeMs += duration > 0 ? (int) (duration * durationUnitMs) : 0;
        }
        record.setTimeMs(timeMs);
    }

    private @Nullable Rejection setRequest(byte[] line) {
        if (requestColumn != ABSENT) {
            Rejection rejection = fields.setRequestLine(line, starts[requestColumn], ends[requestColumn]);
            if (isHaproxy && rejection == null) {
                fields.removeHttp2Authority(line, ends[requestColumn]);
            }
            return rejection;
        }
        int column = targetColumn != ABSENT ? targetColumn : pathColumn;
        if (column == ABSENT) {
            return null;
        } else if (isUnset(line, column)) {
            return Rejection.EMPTY_REQUEST;
        } else if (column == uriWithArgsColumn) {
            int end = ends[column];
            boolean hasNoArgs = line[end - 1] == '-' && ByteArrays.find(line, starts[column], end, '?') == end;
            fields.setTarget(line, starts[column], hasNoArgs ? end - 1 : end);
            return null;
        } else if (column == targetColumn || queryColumn == ABSENT || isUnset(line, queryColumn)) {
            fields.setTarget(line, starts[column], ends[column]);
            return null;
        }
        int pathLength = ends[pathColumn] - starts[pathColumn];
        int queryLength = ends[queryColumn] - starts[queryColumn];
        int start = record.allocateScratch(pathLength + 1 + queryLength);
        byte[] target = record.getScratch();
        System.arraycopy(line, starts[pathColumn], target, start, pathLength);
        target[start + pathLength] = '?';
        System.arraycopy(line, starts[queryColumn], target, start + pathLength + 1, queryLength);
        fields.setTarget(target, start, start + pathLength + 1 + queryLength);
        return null;
    }

    private boolean isUnset(byte[] line, int column) {
        return RequestFields.isUnset(line, starts[column], ends[column]);
    }

    /** HAProxy logs the status -1 for an aborted request. */
    private boolean isDigits(byte[] line, int column) {
        int start = line[starts[column]] == '-' ? starts[column] + 1 : starts[column];
        return ByteArrays.skipDigits(line, start, ends[column]) == ends[column];
    }

    /** Returns the column of the first of {@code candidateNames} that the format has. */
    private int findColumn(String... candidateNames) {
        for (String name : candidateNames) {
            if (lowercaseNames.contains(name)) {
                return lowercaseNames.indexOf(name);
            }
        }
        return ABSENT;
    }

    private void addCopy(int column, int fieldIndex) {
        if (column != ABSENT && fieldIndex != ABSENT) {
            copies = Arrays.copyOf(copies, copies.length + 2);
            copies[copies.length - 2] = column;
            copies[copies.length - 1] = fieldIndex;
        }
    }
}
