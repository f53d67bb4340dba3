package io.edgetopk.records;

/** The values of the parameter {@code format}. The vendors' formats are nginx format strings of their leading fields. */
enum FormatType {
    KEYS,
    COMBINED,
    JSON,
    NGINX,
    W3C,
    CSV,
    TSV,
    ALB,
    S3,
    HAPROXY,
    SQUID;

    private static final LinePattern ALB_PATTERN =
            LinePattern.parse("$type $time_iso8601 $elb $client_address $target_address"
                    + " $request_processing_time $target_processing_time $response_processing_time $status $target_status"
                    + " $received_bytes $bytes_sent \"$request\" \"$http_user_agent\"");
    private static final LinePattern HAPROXY_PATTERN = LinePattern.parse("$client_address [$time_local] $frontend"
            + " $backend/$server $request_ms/$queue_ms/$connect_ms/$response_ms/$duration_ms $status $bytes_sent $request_cookie $response_cookie $termination_state"
            + " $details \"$request\"");
    private static final LinePattern SQUID_PATTERN = LinePattern.parse(
            "$msec $elapsed $remote_addr $result/$status $bytes_sent $request_method $request_uri $user ");

    boolean isAccessLog() {
        return this != KEYS && this != JSON && this != CSV && this != TSV;
    }

    boolean hasHeader() {
        return this == W3C || this == CSV || this == TSV;
    }

    /** Creates a parser that fills {@code record}, and also reads the line's time stamp if {@code needsTime}. */
    LineParser createParser(LogFormat format, ParsedRecord record, boolean needsTime) {
        return switch (this) {
            case KEYS ->
                (line, start, end) -> {
                    record.setField(ParsedRecord.KEY_INDEX, line, start, end);
                    return null;
                };
            case COMBINED -> new CombinedLineParser(record, needsTime);
            case JSON -> new JsonRecordParser(record, format.getKeyFields());
            case W3C -> new W3cLineParser(record, needsTime);
            case CSV, TSV -> new TableLineParser(format, record);
            case NGINX -> new PatternLineParser(format.getLinePattern(), this, record, needsTime);
            case ALB -> new PatternLineParser(ALB_PATTERN, this, record, needsTime);
            case S3 -> new S3LineParser(record, needsTime);
            case HAPROXY -> new PatternLineParser(HAPROXY_PATTERN, this, record, needsTime);
            case SQUID -> new PatternLineParser(SQUID_PATTERN, this, record, needsTime);
        };
    }
}
