package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.isAt;

import org.jspecify.annotations.Nullable;

/**
 * Parses an S3 server access log. A referer or user agent is in quotes, which S3 does not escape, or is an unquoted
 * {@code -}. The fields after them have no quotes, and older logs lack most of them.
 */
final class S3LineParser implements LineParser {
    private static final LinePattern LEADING_FIELDS =
            LinePattern.parse("$bucket_owner $bucket [$time_local] $remote_addr"
                    + " $requester $request_id $operation $object \"$request\" $status $error_code $bytes_sent $object_size"
                    + " $duration_ms $turn_around_time ");
    /** The version ID, the host ID, the signature version, the cipher suite and the authentication type. */
    private static final int FIELD_COUNT_BEFORE_HOST = 5;

    private final ParsedRecord record;
    private final RequestFields fields;
    private final PatternLineParser leadingFieldsParser;
    private final int[] refererIndexes;
    private final int[] userAgentIndexes;

    S3LineParser(ParsedRecord record, boolean needsTime) {
        this.record = record;
        fields = new RequestFields(record);
        leadingFieldsParser = new PatternLineParser(LEADING_FIELDS, FormatType.S3, record, needsTime);
        refererIndexes = new int[] {fields.refererIndex, record.findIndex("http_referer")};
        userAgentIndexes = new int[] {fields.userAgentIndex, record.findIndex("http_user_agent")};
    }

    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        Rejection rejection = leadingFieldsParser.parseLine(line, start, end);
        if (rejection != null) {
            return rejection;
        }
        int refererStart = leadingFieldsParser.getRemainderStart();
        int refererQuote = find(line, refererStart + 1, end, '"');
        while (refererQuote < end && !isAt(line, refererQuote + 1, end, ' ')) {
            refererQuote = find(line, refererQuote + 1, end, '"');
        }
        int index = readHeader(refererIndexes, line, refererStart, refererQuote, end);
        if (index >= 0) {
            index = readHeader(userAgentIndexes, line, index, ByteArrays.findLast(line, index + 1, end, '"'), end);
        }
        if (index < 0) {
            return Rejection.LOG_FORMAT_MISMATCH;
        }
        for (int count = 0; count < FIELD_COUNT_BEFORE_HOST; count++) {
            index = find(line, index, end, ' ') + 1;
        }
        if (index < end) {
            fields.setHost(line, index, find(line, index, end, ' '));
        }
        return null;
    }

    /** Returns the start of the next field, or -1 if the value is neither quoted nor {@code -}. */
    private int readHeader(int[] fieldIndexes, byte[] line, int start, int closingQuote, int end) {
        boolean isQuoted = isAt(line, start, end, '"') && closingQuote > start && closingQuote < end;
        if (!isQuoted && !isAt(line, start, end, '-')) {
            return -1;
        }
        for (int fieldIndex : fieldIndexes) {
            record.setField(fieldIndex, line, isQuoted ? start + 1 : start, isQuoted ? closingQuote : start + 1);
        }
        return (isQuoted ? closingQuote : start) + 2;
    }
}
