package io.edgetopk.records;

/** Receives the records of a text in order. {@code line} starts at 1; in a JSON document it is the record's number. */
public interface RecordHandler {
    /** {@code record} is valid only during the call. A line that syslog marks as repeated causes several calls. */
    void handleRecord(int line, ParsedRecord record);

    void handleRejection(int line, Rejection cause);
}
