package io.edgetopk.records;

/** Input of which no record may be counted, because it would be misread as a whole. */
public final class InvalidInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean isJsonError;

    InvalidInputException(String message) {
        this(message, false);
    }

    InvalidInputException(String message, boolean isJsonError) {
        super(message);
        this.isJsonError = isJsonError;
    }

    public boolean isJsonError() {
        return isJsonError;
    }
}
