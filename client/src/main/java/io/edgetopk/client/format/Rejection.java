package io.edgetopk.client.format;

/** The cause for which a line has no valid key. */
public enum Rejection {
    NOT_AN_ACCESS_LOG_LINE("not a common or combined log line: expected [time] \"request\" status"),
    EMPTY_REQUEST("the request line is empty"),
    INVALID_REQUEST("the request line is not METHOD TARGET [PROTOCOL]"),
    MISSING_HOST("the line has neither a virtual-host prefix nor an absolute request target"),
    INVALID_JSON("not a single valid JSON object"),
    MISSING_FIELD("a key field is missing, or is not a string or a number"),
    EMPTY_KEY("the key is empty"),
    KEY_TOO_LONG("the key is longer than 8192 bytes"),
    KEY_NOT_UTF8("the key is not valid UTF-8"),
    KEY_HAS_LINE_FEED("the key contains a line feed"),
    LINE_HAS_CARRIAGE_RETURN("the line contains a carriage return (CR); convert CR line ends to LF or CRLF"),
    LINE_TOO_LONG("the line is longer than 1 MiB");

    private final String description;

    Rejection(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
