package io.edgetopk.coordinator.replication;

/** The replica cannot serve a request now. A retry, here or on another replica, may succeed. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String message) {
        super(message, null, false, false);
    }
}
